//! Checks on a site whose zones are `dock`, to which the robot is admitted, and `lift`.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::*;
use crate::protocol::Response;

const LEASE_DEADLINE: MonotonicTime = MonotonicTime(3000);

fn create_zones() -> ZoneState {
    ZoneState {
        ending: Vec::new(),
        admitted: vec![ZoneId(0)],
        name_hashes: Some(["dock", "lift"].map(compute_zone_name_hash).into()),
        former_name_hashes: Vec::new(),
        observe_only: false,
    }
}

fn run_check(motion: Motion, zones: &ZoneState, zone: &str, neighbours: Value) -> Value {
    let create_peer = |zone, deadline| PeerState {
        proxied: false,
        ending_zones: Vec::new(),
        pose: None,
        zones: vec![ZoneId(zone)],
        valid_until_us: MonotonicTime(deadline),
        reason: DistrustReason::NoKeyProof,
    };
    let peers = BTreeMap::from([
        ("trusted", create_peer(0, 2000)),
        ("expired", create_peer(0, 1000)),
        ("other-zone", create_peer(1, 1500)),
        ("revoked", DistrustReason::GrantRemoved.into()),
    ]);
    let context = CheckContext {
        now: MonotonicTime(1000),
        own_id: &"own".parse().unwrap(),
        conservative_speed_m_s: 0.3,
        motion,
        zones,
    };
    let neighbours = Vec::deserialize(&neighbours).unwrap();
    let result = context.check_surroundings(zone, &neighbours, |id| peers.get(id));
    json!(result.map_or_else(Response::Error, Response::Surroundings))
}

fn run_leased_check(zones: &ZoneState, zone: &str, neighbours: Value) -> Value {
    run_check(
        Motion::create_normal(LEASE_DEADLINE, None),
        zones,
        zone,
        neighbours,
    )
}

#[test]
fn r15_admission_that_ends_before_the_lease_limits_the_result() {
    let (zone, end) = (ZoneId(0), MonotonicTime(500));
    let lasting_peer = PeerState {
        zones: vec![zone],
        valid_until_us: MonotonicTime(900),
        ..DistrustReason::NoKeyProof.into()
    };
    let ending_peer = PeerState {
        zones: Vec::new(),
        ending_zones: vec![(zone, end)],
        ..lasting_peer.clone()
    };
    let create_state = |admitted, ending| ZoneState {
        admitted,
        ending,
        name_hashes: Some([compute_zone_name_hash("dock")].into()),
        ..ZoneState::default()
    };
    for (zones, peer) in [
        (create_state(vec![zone], Vec::new()), ending_peer),
        (create_state(Vec::new(), vec![(zone, end)]), lasting_peer),
    ] {
        let check_at = |now| {
            let context = CheckContext {
                now,
                own_id: &"own".parse().unwrap(),
                conservative_speed_m_s: 0.3,
                motion: Motion::create_normal(MonotonicTime(1000), None),
                zones: &zones,
            };
            context
                .check_surroundings("dock", &[Some("peer")], |_| Some(&peer))
                .unwrap()
        };
        let result = check_at(MonotonicTime(499));
        assert_eq!((result.speed_limit_m_s, result.valid_until_us), (None, end));
        assert_eq!(check_at(end).speed_limit_m_s, Some(0.3));
    }
}

#[test]
fn trusted_neighbours_give_no_limit_until_the_first_deadline() {
    assert_eq!(
        run_leased_check(&create_zones(), "dock", json!(["trusted"])),
        json!({"type": "surroundings", "speed_limit_m_s": null, "untrusted": [], "valid_until_us": 2000})
    );
}

#[test]
fn id_that_two_neighbours_show_is_untrusted() {
    let untrusted = json!([{"robot_id": "trusted", "reason": "identity_mismatch"}]);
    assert_eq!(
        run_leased_check(&create_zones(), "dock", json!(["trusted", "trusted"])),
        json!({"type": "surroundings", "speed_limit_m_s": 0.3, "untrusted": untrusted, "valid_until_us": 3000})
    );
}

#[test]
fn each_kind_of_untrusted_neighbour_gives_the_limit() {
    for (robot_id, reason, entry_count) in [
        (json!("revoked"), "grant_removed", 1),
        (json!("expired"), "no_key_proof", 1),
        (json!("other-zone"), "zone_not_admitted", 1),
        (json!("absent"), "no_contact", 1),
        (json!("own"), "own_id", 1),
        (json!(null), "unidentified", 2),
    ] {
        let untrusted = vec![json!({"robot_id": robot_id, "reason": reason}); entry_count];
        assert_eq!(
            run_leased_check(
                &create_zones(),
                "dock",
                json!([robot_id, "trusted", robot_id])
            ),
            json!({"type": "surroundings", "speed_limit_m_s": 0.3, "untrusted": untrusted, "valid_until_us": 2000})
        );
    }
}

#[test]
fn zone_without_admission_or_a_verified_name_never_gives_full_speed() {
    let (mut without_names, mut outdated) = (create_zones(), create_zones());
    without_names.name_hashes = None;
    outdated.admitted.push(ZoneId(2));
    for (zones, zone, reason) in [
        (create_zones(), "lift", "zone_not_admitted"),
        (without_names, "dock", "zone_names_unavailable"),
        (outdated, "yard", "zone_names_unavailable"),
    ] {
        let response = run_leased_check(&zones, zone, json!([]));
        assert_eq!(response["speed_limit_m_s"], 0.3);
        assert_eq!(response["reason"], reason);
    }
    let response = run_leased_check(&create_zones(), "Dock", json!([]));
    assert_eq!(response["code"], "invalid_request");
}

#[test]
fn observe_only_agent_reports_reasons_and_limits_only_once_it_is_unavailable() {
    let mut zones = create_zones();
    zones.observe_only = true;
    let response = run_leased_check(&zones, "lift", json!(["revoked"]));
    assert_eq!(response["speed_limit_m_s"], Value::Null);
    assert_eq!(response["reason"], "zone_not_admitted");
    assert_eq!(response["untrusted"][0]["reason"], "grant_removed");
    let motion = Motion::create_conservative(0.3, MotionReason::AgentUnavailable);
    assert_eq!(
        run_check(motion, &zones, "dock", json!([]))["speed_limit_m_s"],
        0.3
    );
}
