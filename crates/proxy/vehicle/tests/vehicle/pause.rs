//! The repeats of `startPause`, in virtual time.

use std::collections::BTreeSet;
use std::time::Duration;

use qlease_core::{MonotonicTime, WallTime};
use qlease_vehicle::{MessageError, PauseState, PauseTracker, VehicleName, decode_object};
use serde_json::{Value, json};

struct Simulation {
    tracker: PauseTracker,
    now: MonotonicTime,
    last_action_id: String,
    failure_count: usize,
}

fn create_name() -> VehicleName {
    VehicleName::new("acme", "1").unwrap()
}

impl Simulation {
    fn new() -> Self {
        Self {
            tracker: PauseTracker::new(create_name(), 1),
            now: MonotonicTime::ZERO,
            last_action_id: String::new(),
            failure_count: 0,
        }
    }

    /// Returns the sent action IDs. Each second the vehicle sends `state` unless that is null, with the
    /// last action's ID in place of `ACTION_ID`.
    fn run_hour(&mut self, state: &Value) -> Vec<String> {
        let mut action_ids = Vec::new();
        for _ in 0..3600 {
            self.now += Duration::from_secs(1);
            self.failure_count += usize::from(self.tracker.poll_failure(self.now).is_some());
            if let Some(action) = self.tracker.poll_action(self.now) {
                self.last_action_id.clone_from(&action.action_id);
                action_ids.push(action.action_id);
            }
            match decode_object(
                state
                    .to_string()
                    .replace("ACTION_ID", &self.last_action_id)
                    .as_bytes(),
            ) {
                _ if state.is_null() => {}
                Ok(fields) => self
                    .tracker
                    .handle_state(self.now, PauseState::new(&fields).unwrap()),
                Err(error) => self.tracker.handle_undecodable_state(&error),
            }
        }
        action_ids
    }
}

fn report_status(status: &str, mut state: Value) -> Value {
    state["instantActionStates"] = json!([{ "actionId": "ACTION_ID", "actionStatus": status }]);
    state
}

#[test]
fn repeats_are_bounded() {
    let version_2 = json!({ "driving": false, "actionStates": [{ "actionId": "ACTION_ID", "actionStatus": "FINISHED" }] });
    for (state, message_count, action_count, failure_count) in [
        (Value::Null, 5, 1, 1),
        (json!({ "driving": true, "actionStates": 1 }), 5, 1, 1),
        (json!({ "paused": true }), 1, 1, 0),
        (
            report_status("RUNNING", json!({ "paused": false })),
            1,
            1,
            1,
        ),
        (report_status("FAILED", json!({ "paused": false })), 1, 1, 1),
        (
            report_status("FINISHED", json!({ "driving": false })),
            1,
            1,
            0,
        ),
        (version_2, 1, 1, 0),
        (
            report_status("FINISHED", json!({ "paused": false })),
            3,
            3,
            1,
        ),
    ] {
        let mut simulation = Simulation::new();
        let action_ids = simulation.run_hour(&state);
        assert_eq!(
            (
                action_ids.len(),
                BTreeSet::from_iter(&action_ids).len(),
                simulation.failure_count
            ),
            (message_count, action_count, failure_count),
            "{state}"
        );
    }
}

#[test]
fn offline_vehicle_gets_the_same_bounded_repeats_once_it_sends_any_state() {
    for state in [json!({ "paused": false }), json!("undecodable")] {
        let mut simulation = Simulation::new();
        let expected = simulation.run_hour(&Value::Null);
        assert_eq!(
            BTreeSet::from_iter(simulation.run_hour(&state)),
            BTreeSet::from_iter(expected.clone())
        );
        assert_eq!(simulation.run_hour(&state), [""; 0]);
    }
    let mut simulation = Simulation::new();
    let expected = simulation.run_hour(&Value::Null);
    assert_eq!(simulation.run_hour(&json!("undecodable")), expected);
}

#[test]
fn resume_or_mode_change_gets_a_new_action() {
    for (state, later_state) in [
        (
            report_status("FINISHED", json!({ "paused": true })),
            json!({ "paused": false }),
        ),
        (
            report_status("FINISHED", json!({ "driving": false })),
            json!({ "driving": true }),
        ),
        (
            report_status(
                "FAILED",
                json!({ "driving": true, "operatingMode": "MANUAL" }),
            ),
            json!({ "driving": true, "operatingMode": "AUTOMATIC" }),
        ),
    ] {
        let mut simulation = Simulation::new();
        let action_ids = [
            simulation.run_hour(&state),
            simulation.run_hour(&later_state),
        ]
        .concat();
        assert_eq!(BTreeSet::from_iter(action_ids).len(), 2, "{state}");
    }
}

#[test]
fn reconnections_do_not_postpone_the_error() {
    let mut tracker = PauseTracker::new(create_name(), 1);
    for time_s in 0..=10 {
        let now = MonotonicTime::from_millis(time_s * 1000);
        tracker.reset_action();
        tracker.poll_action(now);
        assert_eq!(tracker.poll_failure(now).is_some(), time_s == 10);
    }
}

#[test]
fn retransmissions_try_each_form() {
    for (version, expected) in [
        ("2.0.0", [(true, true), (true, false), (false, true)]),
        ("2.1.0", [(true, false); 3]),
    ] {
        let mut tracker = PauseTracker::new(create_name(), 1);
        let actions = (0..4)
            .filter_map(|time_s| tracker.poll_action(MonotonicTime::from_millis(time_s * 1000)));
        let forms = actions.map(|action| {
            let text = action.encode(&create_name(), version.parse().unwrap(), 0, WallTime::ZERO);
            let message: Value = serde_json::from_str(&text).unwrap();
            let has_field = |name| message["actions"][0][name] == "startPause";
            (has_field("actionType"), has_field("actionName"))
        });
        assert_eq!(Vec::from_iter(forms), expected);
    }
}

#[test]
fn vehicle_that_falls_silent_loses_its_confirmation() {
    let mut simulation = Simulation::new();
    assert_eq!(simulation.run_hour(&json!({ "paused": true })).len(), 1);
    assert_eq!(simulation.run_hour(&Value::Null).len(), 5);
    assert_eq!(simulation.failure_count, 1);
}

#[test]
fn state_is_decoded_despite_its_encoding() {
    let units = "\u{feff}{\"paused\":true,\"text\":\"prüfen\"}".encode_utf16();
    let little_endian = Vec::from_iter(units.clone().flat_map(u16::to_le_bytes));
    let big_endian = Vec::from_iter(units.flat_map(u16::to_be_bytes));
    for payload in [
        &b"{\"paused\":true,\"text\":\"pr\xfcfen\"}"[..],
        &little_endian,
        &little_endian[2..],
        &big_endian[2..],
        b"\xef\xbb\xbf{\"paused\":true}",
        b"{\"paused\":true,\"text\":\"a\tb\r\n\"}\r\n",
        b"{\"paused\":true,\"speed\":NaN}\0\0rest of a buffer",
    ] {
        assert_eq!(
            decode_object(payload).unwrap()["paused"],
            true,
            "{payload:?}"
        );
    }
    let fields = decode_object(br#"{"a":"\\","b":"\"NaN","c":-Infinity}"#).unwrap();
    assert_eq!(
        Value::from(fields),
        json!({ "a": "\\", "b": "\"NaN", "c": null })
    );
}

#[test]
fn other_payload_gives_an_error() {
    let check_state = |payload| PauseState::new(&decode_object(payload)?).map(drop);
    let (nested, oversized) = (vec![b'['; 100_000], vec![b' '; 2 << 20]);
    for payload in [
        &b"{\"paused\":tr"[..],
        b"[]",
        b"{\"paused\":\"true\"}",
        b"\x1f\x8b\x08",
        &nested,
        b"\0",
        b"{}",
    ] {
        assert!(check_state(payload).is_err(), "{payload:?}");
    }
    assert_eq!(
        check_state(&oversized),
        Err(MessageError::TooLarge(2 << 20))
    );
}
