//! Robots that identify each other from their poses alone (P6).

use std::time::Duration;

use qlease_core::pose::{MapTag, Pose, PoseValues};
use qlease_robot::{DistrustReason, Proximity};

use crate::fleet::Fleet;

fn create_pose(x_m: f64) -> Pose {
    let values = PoseValues {
        map: MapTag::compute("floor-1"),
        position_m: [x_m, 0.0],
        velocity_m_s: [0.0; 2],
        position_sigma_m: 0.03,
        velocity_sigma_m_s: 0.02,
        acceleration_max_m_s2: 2.0,
        neighbour_radius_m: 5.0,
    };
    Pose::encode(&values).unwrap()
}

/// Runs `fleet` with each robot at its position in `positions_m`.
fn run_at_positions(
    fleet: &mut Fleet,
    positions_m: &[f64],
    duration_ms: u64,
    mut after_step: impl FnMut(&mut Fleet),
) {
    fleet.run_steps(duration_ms, |fleet| {
        for (robot, &x_m) in fleet.robots.iter_mut().zip(positions_m) {
            robot.set_pose(fleet.now, fleet.now, create_pose(x_m));
        }
        after_step(fleet);
    });
}

#[test]
fn introduced_robots_prove_fresh_poses_whatever_contacts_the_application_opens() {
    let (mut fleet, positions_m) = (Fleet::boot(3), [0.0, 3.0, 100.0]);
    run_at_positions(&mut fleet, &positions_m, 8000, |_| {});
    let peer_id = fleet.site.create_robot_config(1).robot_id;
    let (handle, ..) = fleet.robots[0].iter_located_peers().next().unwrap();
    let contact = fleet.robots[0]
        .open_contact(fleet.now, &peer_id, Proximity::Near)
        .unwrap();
    assert!(fleet.is_trusted(0, contact));
    fleet.robots[0].end_contact(contact);
    run_at_positions(&mut fleet, &positions_m, 10_000, |fleet| {
        let peers = Vec::from_iter(fleet.robots[0].iter_located_peers());
        let [(located_handle, robot_id, pose)] = peers[..] else {
            panic!("expected one located peer, got {peers:?}");
        };
        assert_eq!(
            (located_handle, robot_id, pose.pose),
            (handle, &peer_id, create_pose(3.0))
        );
        let [width, age] = [pose.latest_time, fleet.now]
            .map(|time| time.saturating_duration_since(pose.earliest_time));
        assert!(width <= Duration::from_millis(60), "width is {width:?}");
        assert!(age <= Duration::from_millis(600), "age is {age:?}");
        assert!(fleet.is_trusted(0, handle));
    });
    assert_eq!(fleet.robots[2].iter_located_peers().count(), 0);

    run_at_positions(&mut fleet, &[0.0, 50.0, 100.0], 3000, |_| {});
    assert_eq!(fleet.robots[0].iter_located_peers().count(), 0);
    assert_eq!(
        fleet.robots[0].get_peer_lease(fleet.now, handle),
        Err(DistrustReason::NoContact)
    );
}
