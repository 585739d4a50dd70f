use qlease_core::ZoneId;
use qlease_core::site_map::{Floor, ZonePolygon};
use qlease_core::zone_names::compute_zone_name_hash;
use qlease_detection::ObjectClass;
use qlease_robot::DistrustReason;
use serde_json::{Value, json};

use super::*;
use crate::protocol::{Motion, ZoneState};

const NOW: MonotonicTime = MonotonicTime::from_millis(10_000);

/// A robot at x = 5 m. Zone 0 ends at x = 10 m, where zone 1 begins, and it is admitted to zone 0.
struct Fixture {
    time: MonotonicTime,
    zone: Option<&'static str>,
    pose: OwnPose,
    state: DetectionState,
    observe_only: bool,
    peers: Vec<(RobotId, PeerState)>,
}

impl Fixture {
    fn new() -> Self {
        let polygons = [0, 1].map(|zone| ZonePolygon {
            zone: ZoneId(zone),
            vertices_mm: [[0, -9], [10, -9], [10, 9], [0, 9]]
                .map(|[x, y]| [(x + 10 * i32::from(zone)) * 1000, y * 1000])
                .into(),
        });
        let floors = vec![Floor {
            map_id: "floor-1".into(),
            polygons: polygons.into(),
        }];
        let state = DetectionState {
            map: Some(IndexedMap::new(SiteMap { floors }).unwrap().into()),
            ..DetectionState::default()
        };
        Self {
            time: NOW,
            zone: None,
            pose: OwnPose {
                map: "floor-1".into(),
                x: 5.0,
                sigma_m: 0.03,
                ..OwnPose::default()
            },
            state: serde_json::from_value(json!(state)).unwrap(),
            observe_only: false,
            peers: Vec::new(),
        }
    }

    fn add_peer(&mut self, robot_id: &str, x: f64, zone: u16, valid_until_ms: u64) {
        let pose = OwnPose {
            x,
            ..self.pose.clone()
        };
        let pose = Scan::new(NOW, &pose, &[], &self.state.settings)
            .unwrap()
            .get_pose();
        let state = PeerState {
            proxied: false,
            ending_zones: Vec::new(),
            zones: vec![ZoneId(zone)],
            valid_until_us: MonotonicTime::from_millis(valid_until_ms),
            reason: DistrustReason::GrantRemoved,
            pose: Some(PeerPose {
                pose,
                earliest_time: NOW,
                latest_time: NOW,
            }),
        };
        self.peers.push((robot_id.parse().unwrap(), state));
    }

    fn check_detections(&self, objects: &[(f64, ObjectClass)]) -> Value {
        let detections = Vec::from_iter(objects.iter().map(|&(x, class)| Detection {
            x,
            y: 0.0,
            sigma_m: 0.04,
            class,
        }));
        let request = ScanRequest {
            time_us: self.time,
            zone: self.zone,
            pose: &self.pose,
            detections: &detections,
            hashes: Default::default(),
        };
        let context = CheckContext {
            now: NOW,
            own_id: &"own".parse().unwrap(),
            conservative_speed_m_s: 0.3,
            motion: Motion::create_normal(MonotonicTime::from_millis(12_000), None),
            zones: &ZoneState {
                ending: Vec::new(),
                admitted: vec![ZoneId(0)],
                name_hashes: Some(["dock", "aisle"].map(compute_zone_name_hash).into()),
                former_name_hashes: Vec::new(),
                observe_only: self.observe_only,
            },
        };
        let scan = request.validate(&self.state.settings).unwrap();
        let peers = self.peers.iter().map(|(robot_id, peer)| (robot_id, peer));
        json!(
            context
                .check_detections(
                    &mut Matcher::default(),
                    &self.state,
                    (&request, &scan),
                    peers,
                    Vec::new()
                )
                .unwrap()
        )
    }
}

#[test]
fn detection_gets_the_verdict_of_its_peer() {
    let mut fixture = Fixture::new();
    fixture.add_peer("revoked", 6.0, 0, 0);
    fixture.add_peer("foreign", 7.0, 1, 12_000);
    fixture.add_peer("liar", 8.0, 1, 12_000);
    fixture.add_peer("admitted", 8.0, 0, 10_100);
    fixture.add_peer("second-liar", 8.0, 1, 12_000);
    let cases = [
        (
            1.0,
            ObjectClass::Robot,
            json!({"robot_id": "revoked", "reason": "grant_removed"}),
            true,
        ),
        (
            2.0,
            ObjectClass::Robot,
            json!({"robot_id": "foreign", "reason": "zone_not_admitted"}),
            true,
        ),
        (
            3.0,
            ObjectClass::Robot,
            json!({"robot_id": "admitted", "reason": null}),
            false,
        ),
        (
            3.0,
            ObjectClass::Person,
            json!({"robot_id": null, "reason": "not_a_robot"}),
            false,
        ),
        (
            5.1,
            ObjectClass::Robot,
            json!({"robot_id": null, "reason": "unmatched"}),
            true,
        ),
        (
            5.3,
            ObjectClass::Robot,
            json!({"robot_id": null, "reason": "distant"}),
            false,
        ),
    ];
    for (x, class, expected, is_limited) in cases {
        let result = fixture.check_detections(&[(x, class)]);
        let valid_until_us = if expected["reason"].is_null() {
            10_100_000
        } else {
            10_300_000
        };
        assert_eq!(
            result,
            json!({"speed_limit_m_s": is_limited.then_some(0.3), "valid_until_us": valid_until_us, "matches": [expected]})
        );
    }
}

#[test]
fn only_configured_classes_limit_and_observe_only_mode_limits_nothing() {
    let mut fixture = Fixture::new();
    fixture.state.settings.limiting_classes = vec![ObjectClass::Vehicle];
    assert_eq!(
        fixture.check_detections(&[(1.0, ObjectClass::Person)])["speed_limit_m_s"],
        Value::Null
    );
    assert_eq!(
        fixture.check_detections(&[(1.0, ObjectClass::Vehicle)])["speed_limit_m_s"],
        0.3
    );
    fixture.observe_only = true;
    assert_eq!(
        fixture.check_detections(&[(1.0, ObjectClass::Robot)])["speed_limit_m_s"],
        Value::Null
    );
}

#[test]
fn uncertain_time_or_zone_gives_the_limit_and_no_trust() {
    type Change = fn(&mut Fixture);
    let cases: [(Change, &str, &str); 8] = [
        (
            |fixture| fixture.time = NOW - SCAN_AGE_MAX,
            "stale_scan",
            "stale_scan",
        ),
        (
            |fixture| fixture.time = MonotonicTime(NOW.0 + 1),
            "stale_scan",
            "stale_scan",
        ),
        (
            |fixture| fixture.state.map = None,
            "map_unavailable",
            "zone_unknown",
        ),
        (
            |fixture| fixture.pose.map = "floor-2".into(),
            "outside_zones",
            "zone_unknown",
        ),
        (
            |fixture| fixture.pose.y = 9.2,
            "outside_zones",
            "zone_unknown",
        ),
        (
            |fixture| (fixture.pose.y, fixture.pose.sigma_m) = (9.1, 0.04),
            "outside_zones",
            "zone_unknown",
        ),
        (
            |fixture| fixture.pose.x = 9.9,
            "zone_not_admitted",
            "zone_not_admitted",
        ),
        (
            |fixture| fixture.zone = Some("aisle"),
            "zone_not_admitted",
            "zone_not_admitted",
        ),
    ];
    for (change, reason, match_reason) in cases {
        let mut fixture = Fixture::new();
        change(&mut fixture);
        fixture.add_peer("admitted", fixture.pose.x - 2.0, 0, 12_000);
        assert_eq!(fixture.check_detections(&[])["speed_limit_m_s"], 0.3);
        let result = fixture.check_detections(&[(-2.0, ObjectClass::Robot)]);
        assert_eq!(
            [&result["reason"], &result["matches"][0]["reason"]],
            [reason, match_reason]
        );
    }
}

#[test]
fn peer_needs_only_the_zones_at_its_own_position() {
    for (own_x, zone, peer_x, valid_until_ms, expected) in [
        (8.0, None, 11.0, 12_000, Value::Null),
        (8.0, None, 11.0, 0, json!("grant_removed")),
        // Its error bound reaches into the observer's zone.
        (8.0, None, 10.2, 12_000, json!("zone_not_admitted")),
        (8.0, None, 9.0, 12_000, json!("zone_not_admitted")),
        (1.0, None, -1.0, 12_000, json!("zone_not_admitted")),
        (8.0, Some("dock"), 11.0, 12_000, json!("zone_not_admitted")),
        // The observer itself lacks a zone that it touches.
        (9.9, None, 12.0, 12_000, json!("zone_not_admitted")),
    ] {
        let mut fixture = Fixture::new();
        (fixture.pose.x, fixture.zone) = (own_x, zone);
        fixture.add_peer("peer", peer_x, 1, valid_until_ms);
        let result = fixture.check_detections(&[(peer_x - own_x, ObjectClass::Robot)]);
        assert_eq!(result["matches"][0]["reason"], expected, "{own_x} {peer_x}");
        assert_eq!(result["speed_limit_m_s"].is_null(), expected.is_null());
    }
}
