//! Property: no message of a vehicle makes the proxy panic, and a pose for which it vouches is current.

use std::time::Duration;

use qlease_core::{ClockReading, MonotonicTime, WallTime};
use qlease_vehicle::{
    PauseState, PauseTracker, PositionTracker, Report, VehicleName, VehicleSettings, decode_object,
};

const NOW: ClockReading = ClockReading {
    monotonic: MonotonicTime::from_millis(60_000),
    wall: WallTime::from_millis(1_800_000_000_000),
};

pub(crate) fn check_message(input: &[u8]) -> bool {
    if let Some(name) = VehicleName::parse(&String::from_utf8_lossy(input)) {
        name.derive_robot_id();
    }
    let Ok(fields) = decode_object(input) else {
        return false;
    };
    let mut pause = PauseTracker::new(VehicleName::new("acme", "1").unwrap(), 0);
    pause.poll_action(NOW.monotonic);
    match PauseState::new(&fields) {
        Ok(state) => pause.handle_state(NOW.monotonic, state),
        Err(error) => pause.handle_undecodable_state(&error),
    }
    let reports = [
        Report::from_vda5050(&fields),
        Report::from_massrobotics(&fields),
    ];
    for (report, clock_error_ms) in reports
        .iter()
        .flatten()
        .flat_map(|report| [(report, None), (report, Some(20))])
    {
        let settings = VehicleSettings {
            clock_error_ms,
            ..VehicleSettings::default()
        };
        let mut tracker = PositionTracker::new(settings, 0);
        for _ in 0..3 {
            tracker.handle_report(NOW, report.clone());
            if let Some(action) = tracker.poll_request(NOW.monotonic) {
                let mut state = fields.clone();
                state.insert("actionId".into(), action.action_id.into());
                tracker.find_answer(&state, report.timestamp);
            }
        }
        if let Ok(pose) = tracker.get_pose(NOW.monotonic) {
            assert!(pose.interval.latest_time == NOW.monotonic);
            assert!(pose.interval.get_width() <= Duration::from_millis(500));
        }
    }
    reports.iter().any(Result::is_ok)
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let bodies = [
        r#""paused":true,"actionStates":[{"actionId":"a","actionStatus":"FAILED"}],"velocity":{"vx":1,"omega":NaN}"#,
        r#""agvPosition":{"x":1.5,"y":2,"theta":0.1,"mapId":"a","positionInitialized":true},"velocity":{"vx":1,"vy":0}"#,
        r#""mobileRobotPosition":{"x":1,"y":2e3,"theta":3,"mapId":"a","localized":true,"deviationRange":0.1,"localizationScore":0.5},"velocity":{"vx":-1}"#,
        r#""operationalState":"idle","errorCodes":["Robot Stuck"],"velocity":{"linear":1},"location":{"x":1,"y":2,"planarDatum":"a","angle":{"x":0,"y":0,"z":0,"w":1}}"#,
    ];
    let format_message =
        |body| format!(r#"{{"timestamp":"2027-01-15T08:00:00.00Z",{body}}}"#).into();
    bodies.map(format_message).into()
}
