//! Who can open a session and report in it.

use qlease_core::session::{HandshakeReply, SessionKey, SessionRequest, Sync};
use qlease_core::status::{Report, RobotStatus};
use qlease_gateway::Outcome;

use crate::harness::ALL;
use crate::scripted_fleet::{ScriptedFleet, create_keyed_grant};

fn create_report(mode_duration_ms: u64) -> Report {
    Report {
        status: RobotStatus {
            conservative_reason: None,
            mode_duration_ms,
            site_version: None,
        },
        is_observe_only: false,
    }
}

fn create_request(mode_duration_ms: u64) -> SessionRequest {
    SessionRequest::Sync(Sync {
        report: Some(create_report(mode_duration_ms)),
        ..Sync::default()
    })
}

fn send_report(fleet: &mut ScriptedFleet, mode_duration_ms: u64) -> Outcome {
    fleet.send_request(0, &create_request(mode_duration_ms))
}

fn get_report(fleet: &ScriptedFleet) -> Option<Report> {
    let (_, stored) = fleet
        .harness
        .gateway
        .list_reports(fleet.harness.now)
        .pop()?;
    Some(Report {
        status: stored.status,
        is_observe_only: stored.is_observe_only,
    })
}

#[test]
fn latest_report_counts_until_a_sync_has_another() {
    let mut fleet = ScriptedFleet::new(1);
    send_report(&mut fleet, 1);
    let report = Some(Report {
        is_observe_only: true,
        ..create_report(2)
    });
    fleet.send_sync(
        0,
        Sync {
            report,
            ..Sync::default()
        },
    );
    fleet.send_sync(0, Sync::default());
    assert_eq!(get_report(&fleet), report);
    send_report(&mut fleet, 3);
    assert_eq!(get_report(&fleet), Some(create_report(3)));
}

#[test]
fn only_the_holder_of_the_granted_key_can_report() {
    let mut fleet = ScriptedFleet::new(1);
    assert!(fleet.open_session(0, 9).is_none());
    let key = std::mem::replace(&mut fleet.sessions[0].0, SessionKey::new(&[0; 32]));
    assert_eq!(send_report(&mut fleet, 1), Outcome::Unauthenticated);
    assert_eq!(get_report(&fleet), None);
    fleet.sessions[0].0 = key;
    send_report(&mut fleet, 1);
    assert_eq!(get_report(&fleet), Some(create_report(1)));
}

#[test]
fn replayed_hello_and_reports_change_nothing() {
    let mut fleet = ScriptedFleet::new(1);
    let datagram = fleet.encode_request(0, &create_request(1));
    fleet.send_datagram(0, &datagram);
    send_report(&mut fleet, 2);
    assert_eq!(fleet.open_session(0, 0).unwrap().1, fleet.sessions[0].1);
    assert_eq!(
        fleet.send_datagram(0, &datagram).0,
        Outcome::Unauthenticated
    );
    assert_eq!(fleet.send_datagram(9, &datagram).0, Outcome::Cookie);
    assert_eq!(get_report(&fleet), Some(create_report(2)));
    send_report(&mut fleet, 3);
    assert_eq!(get_report(&fleet), Some(create_report(3)));
}

#[test]
fn session_survives_revocation_but_not_key_rotation() {
    let mut fleet = ScriptedFleet::new(1);
    fleet.harness.revoke_grants(0..1);
    send_report(&mut fleet, 1);
    assert_eq!(get_report(&fleet), Some(create_report(1)));
    let update = fleet
        .harness
        .commit_version(0..0, [create_keyed_grant(0, 9)]);
    fleet.harness.publish_update(ALL, &update);
    assert_eq!(get_report(&fleet), None);
    let datagram = fleet.encode_request(0, &create_request(2));
    let reply = HandshakeReply::decode(&fleet.send_datagram(0, &datagram).1[0]);
    assert!(matches!(reply, Ok(HandshakeReply::UnknownSession { .. })));
}
