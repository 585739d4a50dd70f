//! The socket protocol of an agent whose gateway never answers.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::thread;
use std::time::Duration;

use qlease_agent::protocol::{ErrorCode, Mode, MotionReason};
use qlease_agent::{AgentError, ClientError, run_agent};
use qlease_clock::read_monotonic_time;
use qlease_core::ZoneId;
use qlease_fixtures::wait_until;
use qlease_robot::peer::CONTACT_COUNT_MAX;
use qlease_robot::{DistrustReason, Verdict};
use serde_json::{Value, json};

use crate::fixture::Fixture;

#[test]
fn invalid_requests_get_errors_that_name_the_cause() {
    let fixture = Fixture::new();
    let _agent = fixture.start_agent();
    let mut stream = UnixStream::connect(&fixture.config.socket_path).unwrap();
    let mut lines = BufReader::new(stream.try_clone().unwrap()).lines().skip(1);
    for (request, expected) in [
        ("[", "EOF"),
        (r#"{"method":"stop"}"#, "unknown variant `stop`"),
        (
            r#"{"method":"get_motion","zone":1}"#,
            "unknown field `zone`",
        ),
        (
            r#"{"method":"check_peer","robot_id":"a/b","zone":0}"#,
            "contains '/'",
        ),
        (
            r#"{"method":"check_peer","robot_id":"a","zone":-1}"#,
            "expected u16",
        ),
        (
            r#"{"method":"begin_contact","robot_id":"own"}"#,
            "ID of this robot",
        ),
        (
            r#"{"method":"authenticate_message","robot_id":"a","payload":"00"}"#,
            "no contact",
        ),
        (r#"{"method":"get_lease"}"#, "no unexpired lease"),
        (
            r#"{"method":"relay_datagram","address":"127.0.0.77:9","payload":"00"}"#,
            "a gateway of the agent",
        ),
        (&" ".repeat(132_100), "at most 132096 bytes"),
    ] {
        stream.write_all(format!("{request}\n").as_bytes()).unwrap();
        let response: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        assert!(
            response["message"].as_str().unwrap().contains(expected),
            "{response}"
        );
    }
    assert_eq!(
        fixture.connect_client().fetch_status().unwrap().peers.len(),
        0
    );
}

#[test]
fn contact_lasts_until_its_last_owner_ends_it_or_disconnects() {
    let fixture = Fixture::new();
    let _agent = fixture.start_agent();
    let (first, second, peer) = (
        fixture.connect_client(),
        fixture.connect_client(),
        "peer".parse().unwrap(),
    );
    first.begin_contact(&peer, None).unwrap();
    second.begin_contact(&peer, None).unwrap();
    first.end_contact(&peer).unwrap();
    assert!(first.fetch_status().unwrap().peers.contains_key(&peer));
    wait_until("the contact begins", || {
        first.check_peer("peer", ZoneId(0)) == Verdict::Untrusted(DistrustReason::NoCertificate)
    });
    drop(second);
    wait_until("the contact ends", || {
        first.check_peer("peer", ZoneId(0)) == Verdict::Untrusted(DistrustReason::NoContact)
    });
}

#[test]
fn contact_count_is_limited() {
    let fixture = Fixture::new();
    let _agent = fixture.start_agent();
    let client = fixture.connect_client();
    let begin_contact =
        |index| client.begin_contact(&format!("peer-{index}").parse().unwrap(), None);
    (0..CONTACT_COUNT_MAX).try_for_each(begin_contact).unwrap();
    assert!(
        matches!(begin_contact(CONTACT_COUNT_MAX), Err(ClientError::Refused(error)) if error.code == ErrorCode::LimitReached)
    );
}

#[test]
fn subscriber_that_stops_reading_delays_no_other_client() {
    const CONTACT_COUNT: usize = 100;
    let fixture = Fixture::new();
    let _agent = fixture.start_agent();
    let mut subscriber = UnixStream::connect(&fixture.config.socket_path).unwrap();
    subscriber
        .set_write_timeout(Some(Duration::from_secs(1)))
        .unwrap();
    subscriber
        .write_all(b"{\"method\":\"subscribe\"}\n")
        .unwrap();
    // A write times out once unread responses have filled the socket and blocked the agent's write.
    while subscriber
        .write_all(b"{\"method\":\"get_motion\"}\n")
        .is_ok()
    {}

    // `begin_contact` needs a response, and `check_peer` needs an update.
    let client = fixture.connect_client();
    for index in 0..CONTACT_COUNT {
        let peer = format!("peer-{index}");
        client.begin_contact(&peer.parse().unwrap(), None).unwrap();
        wait_until("the contact begins", || {
            client.check_peer(&peer, ZoneId(0)) == Verdict::Untrusted(DistrustReason::NoCertificate)
        });
    }

    // The subscriber gets all the changes that it missed in one update.
    subscriber
        .set_read_timeout(Some(Duration::from_secs(30)))
        .unwrap();
    let peer_count = BufReader::new(subscriber).lines().find_map(|line| {
        let response: Value = serde_json::from_str(&line.unwrap()).unwrap();
        Some(response["peers"].as_object()?.len()).filter(|count| *count > 0)
    });
    assert_eq!(peer_count, Some(CONTACT_COUNT));
}

#[test]
fn client_is_conservative_without_its_agent_and_restores_contacts_after_a_restart() {
    let mut fixture = Fixture::new();
    fixture.config.observe_only = true;
    let agent = fixture.start_agent();
    let client = fixture.connect_client();
    client
        .begin_contact(&"peer".parse().unwrap(), None)
        .unwrap();
    drop(agent);
    wait_until("the agent is unavailable", || {
        client.get_motion().reason == Some(MotionReason::AgentUnavailable)
    });
    assert_eq!(client.get_motion().speed_limit_m_s, Some(0.2));
    let _agent = fixture.start_agent();
    wait_until("the client restores the contact", || {
        client.check_peer("peer", ZoneId(0)) == Verdict::Untrusted(DistrustReason::NoCertificate)
    });
}

#[test]
fn only_an_observe_only_agent_reports_normal_mode_without_a_lease() {
    for (observe_only, expected) in [(false, Mode::Conservative), (true, Mode::Normal)] {
        let mut fixture = Fixture::new();
        fixture.config.observe_only = observe_only;
        let _agent = fixture.start_agent();
        let motion = fixture.connect_client().fetch_status().unwrap().motion;
        assert_eq!(motion.mode, expected);
        assert!(matches!(motion.reason, Some(MotionReason::Renewal(_))));
    }
}

#[test]
fn agent_in_another_time_namespace_is_refused() {
    let fixture = Fixture::new();
    let listener = UnixListener::bind(&fixture.config.socket_path).unwrap();
    thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        let time = read_monotonic_time() + Duration::from_secs(3600);
        let greeting = json!({"type": "greeting", "protocol_version": 1, "robot_id": "own", "conservative_speed_m_s": 0.2, "time_us": time});
        writeln!(stream, "{greeting}").unwrap();
    });
    let error = qlease_agent::Connection::open(&fixture.config.socket_path).unwrap_err();
    assert!(error.to_string().contains("time namespace"), "{error}");
}

#[test]
fn answers_of_a_frozen_agent_end_at_their_deadline() {
    let fixture = Fixture::new();
    let listener = UnixListener::bind(&fixture.config.socket_path).unwrap();
    let deadline = read_monotonic_time() + Duration::from_secs(2);
    let frozen_agent = thread::spawn(move || {
        let (stream, _) = listener.accept().unwrap();
        let motion = json!({"mode": "normal", "valid_until_us": deadline});
        let peer = json!({"zones": [0], "valid_until_us": deadline, "reason": "no_certificate"});
        crate::fixture::write_first_update(
            &stream,
            json!({"motion": motion, "peers": {"peer": peer}}),
        );
        stream
    });
    let client = fixture.connect_client();
    let _stream = frozen_agent.join().unwrap();
    wait_until("the state expires", || {
        let is_expired = read_monotonic_time() >= deadline;
        let answers = [
            client.get_motion().mode == Mode::Normal,
            client.check_peer("peer", ZoneId(0)).is_trusted(),
        ];
        if is_expired || read_monotonic_time() < deadline {
            assert_eq!(answers, [!is_expired; 2]);
        }
        is_expired
    });
}

#[test]
fn calls_of_several_threads_to_a_frozen_agent_time_out_together() {
    const THREAD_COUNT: u32 = 30;
    let fixture = Fixture::new();
    let listener = UnixListener::bind(&fixture.config.socket_path).unwrap();
    let frozen_agent = thread::spawn(move || {
        let (stream, _) = listener.accept().unwrap();
        let motion = json!({"mode": "normal", "valid_until_us": 0});
        crate::fixture::write_first_update(&stream, json!({"motion": motion, "peers": {}}));
        (listener, stream)
    });
    let client = fixture.connect_client();
    let _sockets = frozen_agent.join().unwrap();
    let start_time = read_monotonic_time();
    thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| {
                assert!(matches!(
                    client.fetch_status(),
                    Err(ClientError::Unavailable(_))
                ))
            });
        }
    });
    // One after another, the calls take 2 s each.
    assert!(read_monotonic_time() < start_time + THREAD_COUNT * Duration::from_secs(1));
}

#[test]
fn agent_listens_again_after_its_socket_is_deleted_and_leaves_another_file_alone() {
    let fixture = Fixture::new();
    let (agent, path) = (fixture.start_agent(), &fixture.config.socket_path);
    std::fs::remove_file(path).unwrap();
    wait_until("the agent listens", || UnixStream::connect(path).is_ok());
    fixture.connect_client().fetch_status().unwrap();
    let other_path = path.with_extension("other");
    std::fs::write(&other_path, "data").unwrap();
    std::fs::rename(other_path, path).unwrap();
    drop(agent);
    assert_eq!(std::fs::read(path).unwrap(), b"data");
}

#[test]
fn agent_starts_despite_a_stale_socket_and_damaged_pair_keys() {
    let fixture = Fixture::new();
    drop(UnixListener::bind(&fixture.config.socket_path).unwrap());
    let pair_key_path = fixture.config.state_directory.join("pair-keys.bin");
    qlease_config::write_file(
        &pair_key_path,
        &[1, 2, 3],
        qlease_config::FileAccess::Private,
    )
    .unwrap();
    let _agent = fixture.start_agent();
    assert_eq!(
        fixture
            .config
            .socket_path
            .metadata()
            .unwrap()
            .permissions()
            .mode()
            & 0o777,
        0o660
    );
}

#[tokio::test]
async fn agent_does_not_replace_a_regular_file_with_its_socket() {
    let fixture = Fixture::new();
    std::fs::write(&fixture.config.socket_path, "data").unwrap();
    assert!(matches!(
        run_agent(fixture.config.clone(), async {}).await,
        Err(AgentError::UnixSocket { .. })
    ));
    assert_eq!(std::fs::read(&fixture.config.socket_path).unwrap(), b"data");
}
