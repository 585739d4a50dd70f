//! Which positions the proxy vouches for, and how it dates them.

use std::time::Duration;

use proptest::prelude::*;
use qlease_core::{ClockReading, MonotonicTime, WallTime};
use qlease_vehicle::{
    Location, PositionFault, PositionTracker, Report, Timestamp, VehicleSettings, decode_object,
};
use serde_json::json;

const EPOCH_US: u64 = 1_800_000_000_000_000;

/// A vehicle at 1 m/s, whose x is the true time of the sample. Arguments are in true milliseconds.
struct Simulation {
    tracker: PositionTracker,
    offset_us: i64,
    drift_ppm: i64,
    resolution_us: i64,
    has_clock_requests: bool,
    /// The most by which an interval may start after the true time.
    hidden_delay_max: Duration,
    request_count: usize,
}

fn read_clocks(time_ms: u64) -> ClockReading {
    ClockReading {
        monotonic: MonotonicTime::from_millis(time_ms),
        wall: WallTime::from_micros(EPOCH_US + time_ms * 1000),
    }
}

impl Simulation {
    fn new(offset_us: i64) -> Self {
        Self {
            tracker: PositionTracker::new(VehicleSettings::default(), 1),
            offset_us,
            drift_ppm: 0,
            resolution_us: 1000,
            has_clock_requests: true,
            hidden_delay_max: Duration::ZERO,
            request_count: 0,
        }
    }

    fn read_vehicle_clock(&self, time_ms: u64) -> Timestamp {
        let drift_us = time_ms as i64 * self.drift_ppm / 1000;
        let micros = (EPOCH_US + time_ms * 1000) as i64 + self.offset_us + drift_us;
        Timestamp {
            micros: micros - micros.rem_euclid(self.resolution_us),
            resolution_us: self.resolution_us,
        }
    }

    /// Delivers a position of `sample_ms`, and answers a due request after `downlink_ms`. Returns the
    /// width of the pose's interval in milliseconds, and panics unless that holds the true time.
    fn deliver_position(
        &mut self,
        sample_ms: u64,
        delay_ms: u64,
        downlink_ms: u64,
    ) -> Result<u128, PositionFault> {
        let now = read_clocks(sample_ms + delay_ms);
        let location = Location {
            map_id: "floor-1".into(),
            position_m: [sample_ms as f64 / 1000.0, 0.0],
            yaw_rad: 0.0,
            velocity_m_s: [1.0, 0.0],
            yaw_rate_rad_s: None,
            deviation_m: 0.0,
        };
        let report = Report {
            timestamp: self.read_vehicle_clock(sample_ms),
            has_clock_requests: self.has_clock_requests,
            location: Some(Ok(location)),
        };
        self.tracker.handle_report(now, report);
        if let Some(action) = self.tracker.poll_request(now.monotonic) {
            self.request_count += 1;
            let state = json!({ "errors": [{ "errorReferences": [{ "referenceValue": action.action_id }] }] });
            let timestamp = self.read_vehicle_clock(sample_ms + delay_ms + downlink_ms);
            self.tracker
                .find_answer(state.as_object().unwrap(), timestamp);
        }
        let pose = self.tracker.get_pose(now.monotonic)?;
        let true_time = MonotonicTime::from_millis((pose.values.x * 1000.0).round() as u64);
        assert!(
            (pose.interval.earliest_time - self.hidden_delay_max..=pose.interval.latest_time)
                .contains(&true_time),
            "{pose:?}"
        );
        Ok(pose.interval.get_width().as_millis())
    }

    /// Returns the result of the last position.
    fn run_interval(
        &mut self,
        range_s: std::ops::Range<u64>,
        delay_ms: u64,
    ) -> Result<u128, PositionFault> {
        let times_ms = range_s.start * 5..range_s.end * 5;
        let results = times_ms.map(|index| self.deliver_position(index * 200, delay_ms, 5));
        results.collect::<Vec<_>>().pop().unwrap()
    }
}

proptest! {
    #[test]
    fn interval_holds_the_true_time_under_any_offset_and_delay(
        offset_us in -1_000_000_000_000_000..1_000_000_000_000_000_i64,
        drift_ppm in prop_oneof![Just(-200_i64), Just(199), -200..199_i64],
        resolution_us in prop::sample::select(vec![1, 1000, 10_000, 100_000]),
        steps in prop::collection::vec((prop_oneof![0..20_u64, 0..2000_u64], 0..300_u64, prop_oneof![9 => Just(0), 1 => 0..5_000_000_i64]), 50..400),
    ) {
        let mut simulation = Simulation { drift_ppm, resolution_us, ..Simulation::new(offset_us) };
        let mut arrival_ms = 0;
        for (index, (delay_ms, downlink_ms, backward_step_us)) in (50..).zip(steps) {
            // An answer is stamped here before the positions that precede it, so no step lies between.
            if downlink_ms < 10 && arrival_ms + 300 < index * 400 {
                simulation.offset_us -= backward_step_us;
            }
            arrival_ms = arrival_ms.max(index * 400 + delay_ms);
            simulation.deliver_position(index * 400, arrival_ms - index * 400, downlink_ms).ok();
        }
    }
}

#[test]
fn constant_delay_is_refused_even_if_the_clock_hides_it() {
    for offset_us in [0, 600_000, -600_000] {
        let mut simulation = Simulation::new(offset_us);
        assert_eq!(
            simulation.run_interval(10..3610, 600),
            Err(PositionFault::Delayed)
        );
        assert!(
            simulation.request_count < 40,
            "{}",
            simulation.request_count
        );
        assert!(simulation.run_interval(3611..3612, 5).unwrap() < 50);
    }
}

#[test]
fn drift_needs_few_requests_and_a_step_only_seconds() {
    let mut simulation = Simulation::new(-5_000_000_000);
    assert!(simulation.run_interval(10..3610, 5).unwrap() <= 42);
    assert!(
        (20..30).contains(&simulation.request_count),
        "{}",
        simulation.request_count
    );
    for (start_s, step_us) in [(3610, 60_000_000), (3650, -90_000_000)] {
        simulation.offset_us += step_us;
        assert!(simulation.run_interval(start_s..start_s + 3, 5).unwrap() < 15);
        simulation
            .run_interval(start_s + 3..start_s + 40, 5)
            .unwrap();
    }
}

#[test]
fn forward_step_hides_no_delay_that_begins_with_it() {
    for delay_ms in [310, 500, 900, 2000, 4500] {
        let mut simulation = Simulation::new(0);
        simulation.run_interval(10..20, 5).unwrap();
        simulation.offset_us = delay_ms as i64 * 1000;
        let width_ms = simulation.run_interval(20..30, delay_ms + 5);
        assert!(
            width_ms == Err(PositionFault::Delayed) || width_ms.unwrap() > delay_ms.into(),
            "{width_ms:?} after {delay_ms} ms"
        );
    }
}

#[test]
fn fast_clock_hides_a_growing_delay_only_until_the_next_request() {
    // The clock gains 100 ppm more than the bound, and the delay grows at that rate.
    let mut simulation = Simulation {
        drift_ppm: 300,
        hidden_delay_max: Duration::from_millis(51),
        ..Simulation::new(0)
    };
    let results =
        (50..36_000).map(|index| simulation.deliver_position(index * 200, 5 + index / 50, 5));
    let results = Vec::from_iter(results);
    assert!(results[100].is_ok());
    assert_eq!(results.last(), Some(&Err(PositionFault::Delayed)));
}

#[test]
fn slow_and_uneven_rates_need_few_requests() {
    for gaps_ms in [
        &[1000][..],
        &[100, 900],
        &[50, 50, 50, 50, 700],
        &[200, 480],
    ] {
        let (mut simulation, mut time_ms) = (Simulation::new(0), 10_000);
        for gap_ms in gaps_ms.iter().cycle() {
            time_ms += gap_ms;
            if simulation.deliver_position(time_ms, 5, 5).is_ok() && time_ms > 3_610_000 {
                break;
            }
            assert!(simulation.request_count < 30, "{gaps_ms:?}");
        }
    }
}

#[test]
fn clock_without_requests_is_not_trusted_by_default() {
    let mut simulation = Simulation {
        has_clock_requests: false,
        ..Simulation::new(2_000_000)
    };
    let result = simulation.run_interval(10..20, 2005);
    let expected = Err(PositionFault::ClockUndeclared);
    assert_eq!((result, simulation.request_count), (expected, 0));
}

#[test]
fn declared_doubt_raises_the_sigma_or_ends_the_position() {
    let get_sigma_m = |centre_offset_m, report| {
        let settings = VehicleSettings {
            centre_offset_m,
            clock_error_ms: Some(10),
            ..VehicleSettings::default()
        };
        let (mut tracker, now) = (PositionTracker::new(settings, 1), read_clocks(10_005));
        tracker.handle_report(now, report);
        (tracker.get_pose(now.monotonic)).map(|pose| pose.values.sigma_m)
    };
    let (timestamp, lost) = ("2027-01-15T08:00:10.000Z", Err(PositionFault::NotLocalised));
    for (name, value, offset_m, expected) in [
        ("deviationRange", json!(0.01), 0.0, Ok(0.03)),
        ("deviationRange", json!(1.8), 0.0, Ok(1.0)),
        ("localizationScore", json!(0.1), 0.0, Ok(0.03)),
        ("localizationScore", json!(0), 0.0, lost),
        ("localizationScore", json!(0.0), 0.0, lost),
        // Without `omega`, the velocity of any other point is unknown.
        ("x", json!(1), 1.0, Err(PositionFault::NoVelocity)),
    ] {
        let mut position = json!({ "x": 3, "y": 4, "theta": 0, "mapId": "a", "localized": true });
        position[name] = value;
        let message = json!({ "timestamp": timestamp, "velocity": { "vx": 1 }, "mobileRobotPosition": position });
        let report = Report::from_vda5050(message.as_object().unwrap()).unwrap();
        assert_eq!(get_sigma_m([offset_m, 0.0], report), expected, "{message}");
    }
    for (code, expected) in [
        ("Robot Lost", lost),
        ("ROBOT_LOST", lost),
        ("Battery Low", Ok(0.03)),
    ] {
        let location = json!({ "x": 3, "y": 4, "planarDatum": "a", "angle": { "x": 0, "y": 0, "z": 0, "w": 1 } });
        let message = json!({ "timestamp": timestamp, "operationalState": "idle", "errorCodes": [code], "location": location, "velocity": { "linear": 0 } });
        let report = Report::from_massrobotics(message.as_object().unwrap()).unwrap();
        assert_eq!(get_sigma_m([0.0; 2], report), expected, "{code}");
    }
}

#[test]
fn replayed_position_replaces_no_newer_one_and_ends_no_fault() {
    let mut simulation = Simulation::new(0);
    simulation.run_interval(10..20, 5).unwrap();
    let now = MonotonicTime::from_millis(19_900);
    let expected = simulation.tracker.get_pose(now).cloned();
    simulation.deliver_position(19_600, 300, 5).unwrap();
    assert_eq!(simulation.tracker.get_pose(now).cloned(), expected);
    assert_eq!(
        simulation
            .tracker
            .get_pose(now + Duration::from_millis(1400)),
        Err(PositionFault::Silent)
    );
    simulation
        .tracker
        .withdraw_pose(now, PositionFault::NotLocalised);
    assert_eq!(
        simulation.deliver_position(19_850, 60, 5),
        Err(PositionFault::NotLocalised)
    );
}

#[test]
fn clock_without_requests_must_agree_with_the_proxy() {
    let settings = VehicleSettings {
        clock_error_ms: Some(20),
        ..VehicleSettings::default()
    };
    let create_simulation = |offset_us| Simulation {
        tracker: PositionTracker::new(settings.clone(), 1),
        has_clock_requests: false,
        ..Simulation::new(offset_us)
    };
    assert_eq!(create_simulation(15_000).run_interval(10..12, 5), Ok(10));
    assert_eq!(
        create_simulation(0).run_interval(10..12, 600),
        Err(PositionFault::Delayed)
    );
    let mut simulation = create_simulation(2_000_000);
    assert_eq!(
        simulation.run_interval(10..12, 5),
        Err(PositionFault::ClockAhead)
    );
    assert_eq!(
        simulation.run_interval(12..60, 2000),
        Err(PositionFault::ClockAhead)
    );
}

#[test]
fn centre_and_its_velocity_follow_from_the_reference_point() {
    let settings = VehicleSettings {
        centre_offset_m: [1.0, 0.0],
        clock_error_ms: Some(10),
        ..VehicleSettings::default()
    };
    let payload = br#"{"timestamp":"2027-01-15T09:00:10.00+01:00","velocity":{"vx":2,"omega":0.5},
        "agvPosition":{"x":3,"y":4,"theta":1.5707963,"mapId":"a","positionInitialized":true}}"#;
    let report = Report::from_vda5050(&decode_object(payload).unwrap()).unwrap();
    assert_eq!(report.timestamp.resolution_us, 10_000);
    let (mut tracker, now) = (PositionTracker::new(settings, 1), read_clocks(10_005));
    tracker.handle_report(now, report);
    let values = tracker.get_pose(now.monotonic).unwrap().pose.decode();
    assert_eq!(
        (values.position_m, values.velocity_m_s),
        ([3.0, 5.0], [-0.5, 2.0])
    );
}
