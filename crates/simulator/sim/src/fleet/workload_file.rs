//! Writes a run's planned workload to `fleet.workload_file`, as JSON, so that real agents can repeat it.

use std::path::Path;
use std::{fs, io};

use serde_json::json;

use crate::time::RunTime;
use crate::world::World;

/// Writes the robots' IDs, the decisions, and each meeting from the first boot to the end of measurement.
pub(super) fn write_workload(path: &Path, world: &World) -> io::Result<()> {
    let robots = 0..world.count_robots();
    let first_boot_time = RunTime::from_seconds(-world.get_lead_time().as_secs_f64());
    let meetings = robots.clone().flat_map(|robot| {
        world
            .schedule_meetings(robot, first_boot_time)
            .take_while(|meeting| meeting.start < world.get_end_time())
            .filter(move |meeting| robot < meeting.peer)
            .map(move |meeting| {
                json!({
                    "robots": [robot, meeting.peer],
                    "start_s": meeting.start.as_seconds(),
                    "end_s": meeting.end.as_seconds(),
                    "is_near": meeting.is_near,
                })
            })
    });
    let decisions = world.get_decisions().iter().map(|decision| {
        json!({
            "robot": decision.robot,
            "at_s": decision.at.as_seconds(),
            "kind": format!("{:?}", decision.kind),
        })
    });
    let workload = json!({
        "robot_ids": Vec::from_iter(robots.map(|robot| world.get_robot_id(robot).to_string())),
        "meetings": Vec::from_iter(meetings),
        "decisions": Vec::from_iter(decisions),
    });
    fs::write(path, workload.to_string()).map_err(|error| {
        let message = format!("cannot write workload_file {}: {error}", path.display());
        io::Error::new(error.kind(), message)
    })
}
