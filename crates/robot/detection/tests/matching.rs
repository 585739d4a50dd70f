//! The matcher against true positions.

use std::f64::consts::TAU;

use proptest::prelude::*;
use qlease_core::pose::PeerPose;
use qlease_core::{MonotonicTime, SitePolicy};
use qlease_detection::*;

const SEPARATION_M: f64 = 0.7;
const START_MS: u64 = 1_000_000;

fn create_pose(x: f64, vx: f64) -> OwnPose {
    OwnPose {
        map: "floor-1".into(),
        x,
        vx,
        sigma_m: 0.03,
        ..OwnPose::default()
    }
}

fn create_detection(x: f64, y: f64) -> Detection {
    Detection {
        x,
        y,
        sigma_m: 0.04,
        class: ObjectClass::Robot,
    }
}

fn create_scan<'a>(
    time_ms: u64,
    pose: &OwnPose,
    detections: &'a [Detection],
) -> Result<Scan<'a>, ScanError> {
    Scan::new(
        MonotonicTime::from_millis(START_MS + time_ms),
        pose,
        detections,
        &DetectionSettings::default(),
    )
}

/// Returns `pose` as a peer gets it that knows only that it was sampled within `times_ms`.
fn create_peer(pose: &OwnPose, times_ms: [i64; 2]) -> PeerPose {
    let [earliest_time, latest_time] =
        times_ms.map(|time_ms| MonotonicTime::from_millis(START_MS.strict_add_signed(time_ms)));
    PeerPose {
        pose: create_scan(0, pose, &[]).unwrap().get_pose(),
        earliest_time,
        latest_time,
    }
}

fn find_match(
    matcher: &mut Matcher,
    time_ms: u64,
    pose: &OwnPose,
    detections: &[Detection],
    peer: Option<PeerPose>,
) -> Option<usize> {
    let (scan, mut result) = (create_scan(time_ms, pose, detections).unwrap(), None);
    matcher.match_scan(
        &scan,
        SEPARATION_M,
        peer.map(|peer| ((), peer)).into_iter(),
        |(), index| result = Some(index),
    );
    result
}

#[test]
fn each_uncertainty_closes_the_gate() {
    let (own, peer, detection) = (
        create_pose(0.0, 0.0),
        create_pose(3.0, 2.0),
        create_detection(3.4, 0.0),
    );
    let is_matched = |time_ms, own: &OwnPose, detection, peer: &OwnPose, times_ms| {
        find_match(
            &mut Matcher::default(),
            time_ms,
            own,
            &[detection],
            Some(create_peer(peer, times_ms)),
        )
        .is_some()
    };
    assert!(is_matched(200, &own, detection, &peer, [-50, 50]));
    assert!(!is_matched(200, &own, detection, &peer, [-200, 0]));
    assert!(!is_matched(200, &own, detection, &peer, [0, 200]));
    assert!(!is_matched(
        700,
        &own,
        create_detection(4.4, 0.0),
        &peer,
        [0, 0]
    ));
    assert!(!is_matched(
        200,
        &own,
        create_detection(3.4, 0.4),
        &peer,
        [0, 0]
    ));
    for detection in [
        Detection {
            sigma_m: 0.14,
            ..detection
        },
        Detection {
            class: ObjectClass::Person,
            ..detection
        },
    ] {
        assert!(!is_matched(200, &own, detection, &peer, [0, 0]));
    }
    let changes: [fn(&mut OwnPose); 3] = [
        |pose| pose.sigma_m = 0.14,
        |pose| pose.sigma_m = 1e9,
        |pose| pose.map = "floor-2".into(),
    ];
    for change in changes {
        let [mut changed_own, mut changed_peer] = [own.clone(), peer.clone()];
        change(&mut changed_own);
        change(&mut changed_peer);
        assert!(!is_matched(200, &changed_own, detection, &peer, [0, 0]));
        assert!(!is_matched(200, &own, detection, &changed_peer, [0, 0]));
    }
    assert!(!is_matched(
        200,
        &OwnPose {
            yaw_sigma_rad: 0.05,
            ..own.clone()
        },
        detection,
        &peer,
        [0, 0]
    ));
    let unbounded = OwnPose {
        velocity_sigma_m_s: 1.0,
        ..peer
    };
    assert!(!is_matched(
        0,
        &own,
        create_detection(3.0, 0.0),
        &unbounded,
        [0, 0]
    ));
}

#[test]
fn detections_are_in_the_robot_frame() {
    let own = OwnPose {
        yaw: TAU / 4.0,
        ..create_pose(1.0, 0.0)
    };
    let detections = [
        create_detection(2.0, 0.0),
        create_detection(0.0, 2.0),
        create_detection(0.0, -2.0),
    ];
    let peer = create_peer(&create_pose(3.0, 0.0), [0, 0]);
    assert_eq!(
        find_match(&mut Matcher::default(), 0, &own, &detections, Some(peer)),
        Some(2)
    );
}

#[test]
fn late_pose_is_tracked_through_earlier_scans_until_its_maximum_age() {
    let (mut matcher, peer) = (
        Matcher::default(),
        create_peer(&create_pose(2.0, 1.0), [-40, 40]),
    );
    matcher.enable_measurement();
    for time_ms in (0..2000).step_by(20) {
        // The peer brakes to a stop, and the robot's localisation jumps.
        let braking_s = (time_ms as f64 / 1000.0).min(0.5);
        let detection = create_detection(2.0 + braking_s - braking_s * braking_s, 0.0);
        let own = create_pose(if time_ms < 300 { 0.0 } else { 0.15 }, 0.0);
        let result = find_match(
            &mut matcher,
            time_ms,
            &own,
            &[detection],
            (time_ms >= 800).then_some(peer),
        );
        assert_eq!(
            result.is_some(),
            (800..=1460).contains(&time_ms),
            "at {time_ms} ms"
        );
    }
    let errors = matcher.get_position_errors();
    assert_eq!(
        (errors.pose_count, errors.compute_time_error_s()),
        (1, 0.04)
    );
}

#[test]
fn p6_track_does_not_follow_a_scan_from_another_position() {
    let peer = Some(create_peer(&create_pose(1.0, 0.0), [0, 0]));
    let (mut matcher, detections) = (Matcher::default(), [create_detection(1.0, 0.0)]);
    let first_door = create_pose(0.0, 0.0);
    for time_ms in (0..1400).step_by(100) {
        let result = find_match(&mut matcher, time_ms, &first_door, &detections, peer);
        assert_eq!(result, Some(0), "at {time_ms} ms");
        for (delay_ms, y) in [(30, 0.7), (30, 1.5), (90, 0.7), (90, 1.5)] {
            let (second_door, mut matcher) = (
                OwnPose {
                    y,
                    ..first_door.clone()
                },
                matcher.clone(),
            );
            for time_ms in [time_ms + delay_ms, time_ms + 2 * delay_ms] {
                let result = find_match(&mut matcher, time_ms, &second_door, &detections, peer);
                assert_eq!(result, None, "at {time_ms} ms and {y} m");
            }
        }
    }
}

#[test]
fn invalid_input_is_refused_by_name() {
    let describe_error = |pose: OwnPose, detections: &[Detection]| {
        create_scan(0, &pose, detections).unwrap_err().to_string()
    };
    let (pose, detection) = (create_pose(0.0, 0.0), create_detection(1.0, 1.0));
    for value in [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 1e300] {
        for (name, pose) in [
            (
                "x",
                OwnPose {
                    x: value,
                    ..pose.clone()
                },
            ),
            (
                "yaw",
                OwnPose {
                    yaw: value,
                    ..pose.clone()
                },
            ),
            (
                "vy",
                OwnPose {
                    vy: value,
                    ..pose.clone()
                },
            ),
            (
                "sigma_m",
                OwnPose {
                    sigma_m: value,
                    ..pose.clone()
                },
            ),
            (
                "yaw_sigma_rad",
                OwnPose {
                    yaw_sigma_rad: value,
                    ..pose.clone()
                },
            ),
            (
                "velocity_sigma_m_s",
                OwnPose {
                    velocity_sigma_m_s: value,
                    ..pose.clone()
                },
            ),
        ] {
            assert!(describe_error(pose, &[]).starts_with(&format!("pose.{name} is")));
        }
        for invalid in [
            Detection {
                y: value,
                ..detection
            },
            Detection {
                sigma_m: value,
                ..detection
            },
        ] {
            assert!(
                describe_error(pose.clone(), &[detection, invalid]).starts_with("detections[1].")
            );
        }
    }
    assert!(describe_error(pose, &[detection; 257]).contains("257 entries"));
    assert!(describe_error(OwnPose::default(), &[]).starts_with("pose.map"));
}

#[test]
fn policy_raises_the_separation_only_to_the_robot_limit() {
    let separations_m = [None, Some(500), Some(900), Some(5000)].map(|separation_mm| {
        DetectionSettings::default().select_separation_m(&SitePolicy {
            separation_mm,
            ..SitePolicy::default()
        })
    });
    assert_eq!(separations_m, [0.7, 0.5, 0.9, 1.0]);
}

/// A robot that accelerates at its bound, in a direction that changes at some steps.
#[derive(Clone, Copy, Debug)]
struct Body {
    position: [f64; 2],
    velocity: [f64; 2],
}

impl Body {
    fn advance_time(&mut self, step_s: f64, angle: f64) {
        let acceleration = add_offset(
            [0.0; 2],
            DetectionSettings::default().acceleration_max_m_s2,
            angle,
        );
        for axis in [0, 1] {
            self.position[axis] +=
                (self.velocity[axis] + acceleration[axis] * step_s / 2.0) * step_s;
            self.velocity[axis] += acceleration[axis] * step_s;
        }
    }

    /// Returns a pose whose errors are at their bounds, in the direction `angle`.
    fn measure_pose(&self, sigma_m: f64, angle: f64) -> OwnPose {
        let velocity_sigma_m_s = DetectionSettings::default().velocity_sigma_m_s;
        let [x, y] = add_offset(self.position, ERROR_BOUND_SIGMA_COUNT * sigma_m, angle);
        let [vx, vy] = add_offset(
            self.velocity,
            ERROR_BOUND_SIGMA_COUNT * velocity_sigma_m_s,
            angle,
        );
        OwnPose {
            y,
            vy,
            sigma_m,
            ..create_pose(x, vx)
        }
    }
}

fn add_offset([x, y]: [f64; 2], length: f64, angle: f64) -> [f64; 2] {
    [x + length * angle.cos(), y + length * angle.sin()]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    /// Each scan is repeated with an impostor that touches and hides the peer, from every direction,
    /// with its detection error pointing at the peer.
    #[test]
    fn p6_impostor_never_matches_while_errors_are_within_their_bounds(
        velocities in prop::array::uniform2(prop::array::uniform2(-3.0..3.0)),
        sigma_m in prop_oneof![Just(0.01), 0.01..0.05],
        [time_lead_ms, time_lag_ms] in prop::array::uniform2(0..100_i64),
        base_angles in prop::array::uniform3(0.0..TAU),
        steps in prop::collection::vec((20..160_u64, prop::bool::weighted(0.7), prop::array::uniform3(prop::bool::weighted(0.3))), 1..14),
    ) {
        let mut own = Body { position: [0.0; 2], velocity: velocities[0] };
        let mut peer = Body { position: [2.0, 1.0], velocity: velocities[1] };
        let peer_pose = create_peer(&peer.measure_pose(sigma_m, base_angles[2]), [-time_lead_ms, time_lag_ms]);
        let (mut matcher, mut time_ms) = (Matcher::default(), 0);
        for (step_ms, is_visible, reversals) in steps {
            let angles = [0, 1, 2].map(|index| base_angles[index] + if reversals[index] { TAU / 2.0 } else { 0.0 });
            time_ms += step_ms;
            own.advance_time(step_ms as f64 / 1000.0, angles[0]);
            peer.advance_time(step_ms as f64 / 1000.0, angles[1]);
            let yaw = ERROR_BOUND_SIGMA_COUNT * DetectionSettings::default().yaw_sigma_rad * angles[2].cos();
            let pose = OwnPose { yaw, ..own.measure_pose(sigma_m, -angles[2]) };
            let detect_body = |position, error_angle| {
                let [x, y] = add_offset(position, ERROR_BOUND_SIGMA_COUNT * sigma_m, error_angle);
                Detection { sigma_m, ..create_detection(x - own.position[0], y - own.position[1]) }
            };
            let detections = Vec::from_iter(is_visible.then(|| detect_body(peer.position, angles[2])));
            let angles = (0..48).map(|index| f64::from(index) * TAU / 48.0);
            let impostors = angles.map(|angle| detect_body(add_offset(peer.position, SEPARATION_M, angle), angle + TAU / 2.0));
            let mut attacked_matcher = matcher.clone();
            prop_assert_eq!(find_match(&mut attacked_matcher, time_ms, &pose, &Vec::from_iter(impostors), Some(peer_pose)), None);
            find_match(&mut matcher, time_ms, &pose, &detections, Some(peer_pose));
        }
    }
}
