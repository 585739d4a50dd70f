//! `check_surroundings` without a lease: its arguments, its contacts, and a dead or frozen agent.

use std::os::unix::net::UnixListener;

use qlease_agent::protocol::{LimitReason, MotionReason, Request, Response};
use qlease_agent::{AgentClient, Connection};
use qlease_clock::read_monotonic_time;
use qlease_core::zone_names::compute_zone_name_hash;
use qlease_fixtures::wait_until;
use serde_json::json;

use crate::fixture::Fixture;

fn create_ids(prefix: &str, count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|index| format!("{prefix}{index:060}")))
}

fn list_contacts(client: &AgentClient) -> Vec<String> {
    let peers = client.fetch_status().unwrap().peers;
    peers.keys().map(ToString::to_string).collect()
}

#[test]
fn contacts_outlive_the_connection_are_bounded_and_end_once_calls_omit_them() {
    let fixture = Fixture::new();
    let _agent = fixture.start_agent();
    let check_surroundings = |neighbours: &[String], approaching: &[String]| {
        let request = json!({"method": "check_surroundings", "zone": "dock", "neighbours": neighbours, "approaching": approaching});
        let request: Request = serde_json::from_value(request).unwrap();
        let (mut connection, _) = Connection::open(&fixture.config.socket_path).unwrap();
        let Response::Surroundings(result) = connection.send_request(&request).unwrap() else {
            panic!("unexpected response type");
        };
        assert_eq!(result.speed_limit_m_s, Some(0.2));
        assert_eq!(result.untrusted.len(), neighbours.len());
    };
    let client = fixture.connect_client();
    let (far, near, last) = (
        create_ids("far", 100),
        create_ids("near", 900),
        create_ids("last", 1),
    );
    check_surroundings(&["own".into()], &far);
    assert_eq!(list_contacts(&client), far[..64]);
    check_surroundings(&near, &far);
    assert_eq!(list_contacts(&client), near[..256]);
    check_surroundings(&last, &[]);
    assert_eq!(list_contacts(&client), last);
    check_surroundings(&[], &[]);
    wait_until("the contact ends", || list_contacts(&client).is_empty());
}

#[test]
fn invalid_arguments_get_errors_that_name_the_cause() {
    let fixture = Fixture::new();
    let _agent = fixture.start_agent();
    let client = fixture.connect_client();
    for (zone, neighbours, approaching, expected) in [
        ("", &[][..], &[][..], "zone has 0 bytes"),
        (
            "dock",
            &[None, Some("a/b")],
            &[],
            "neighbours[1]: robot ID \"a/b\"",
        ),
        ("dock", &[], &[""], "approaching[0]: robot ID has 0 bytes"),
        ("dock", &[None; 1024], &["a"], "1025 entries"),
    ] {
        let error = client
            .check_surroundings(zone, neighbours, approaching)
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn client_of_a_dead_observe_only_agent_gets_the_limit_and_its_contacts_after_a_restart() {
    let mut fixture = Fixture::new();
    fixture.config.observe_only = true;
    let agent = fixture.start_agent();
    let client = fixture.connect_client();
    let get_limit = || {
        let result = client.check_surroundings("dock", &[Some("peer")], &[]);
        result.unwrap().speed_limit_m_s
    };
    assert_eq!(get_limit(), None);
    drop(agent);
    wait_until("the limit applies", || get_limit() == Some(0.2));
    let _agent = fixture.start_agent();
    let observer = fixture.connect_client();
    wait_until("the contact begins again", || {
        get_limit().is_none() && list_contacts(&observer) == ["peer"]
    });
}

#[test]
fn frozen_agent_blocks_no_call_and_full_speed_ends_at_its_deadline() {
    let fixture = Fixture::new();
    let listener = UnixListener::bind(&fixture.config.socket_path).unwrap();
    let deadline = read_monotonic_time() + std::time::Duration::from_secs(2);
    let frozen_agent = std::thread::spawn(move || {
        let (stream, _) = listener.accept().unwrap();
        let zones = json!({"admitted": [0], "name_hashes": [compute_zone_name_hash("dock")], "observe_only": false});
        crate::fixture::write_first_update(
            &stream,
            json!({"motion": {"mode": "normal", "valid_until_us": deadline}, "peers": {}, "zones": zones}),
        );
        stream
    });
    let client = fixture.connect_client();
    let _stream = frozen_agent.join().unwrap();
    // Together these requests are ten times the size of the socket's buffer.
    for index in 0..32 {
        let ids = create_ids(&index.to_string(), 1024);
        let approaching = Vec::from_iter(ids.iter().map(String::as_str));
        let result = client
            .check_surroundings("dock", &[], &approaching)
            .unwrap();
        assert!(result.speed_limit_m_s.is_none() || read_monotonic_time() >= deadline);
    }
    wait_until("the deadline passes", || read_monotonic_time() >= deadline);
    let result = client.check_surroundings("dock", &[], &[]).unwrap();
    assert_eq!(result.speed_limit_m_s, Some(0.2));
    assert_eq!(
        result.reason,
        Some(LimitReason::Motion(MotionReason::AgentUnavailable))
    );
}

#[test]
fn each_of_several_checks_in_a_cycle_reaches_the_agent() {
    let fixture = Fixture::new();
    let _agent = fixture.start_agent();
    let client = fixture.connect_client();
    let robot_ids = Vec::from_iter((10..40).map(|index| format!("peer-{index}")));
    wait_until("all contacts exist together", || {
        for robot_id in &robot_ids {
            client
                .check_surroundings("dock", &[Some(robot_id)], &[])
                .unwrap();
        }
        client.fetch_status().unwrap().peers.len() == robot_ids.len()
    });
}
