//! Property: a vehicle's topic parses only into the parts that form it, and no heartbeat of another
//! proxy makes this one active.

#[path = "../../../crates/proxy/proxy/src/topics.rs"]
mod topics;

use qlease_core::MonotonicTime;
use qlease_vehicle::{Election, Heartbeat, VdaVersion};

use self::topics::{Interface, Protocol, parse_topic};

const INSTANCE_ID: u64 = 7;

pub(crate) fn check_input(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    check_topic(&text) | check_heartbeat(input) | text.parse::<VdaVersion>().is_ok()
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let samples = [
        "uagv/v2/acme-robotics/serial-000001/state",
        "massrobotics/acme-robotics/serial-000001/statusReport",
        r#"{"instance_id":1234567890,"sent_at":1234567890,"is_claim":true,"has_gateway":true}"#,
        "2.1.0",
    ];
    samples.map(|sample| sample.into()).into()
}

fn check_topic(topic: &str) -> bool {
    let version = "2.1.0".parse().expect("2.1.0 is a version");
    let interfaces = [
        ("uagv/v2", Protocol::Vda5050(version)),
        ("massrobotics", Protocol::MassRobotics),
    ]
    .map(|(prefix, protocol)| Interface {
        prefix: prefix.into(),
        protocol,
    });
    parse_topic(&interfaces, topic).is_some_and(|parts| {
        let mut filters = interfaces[parts.interface_index].iter_filters(parts.vehicle, true);
        assert!(
            filters.any(|filter| filter == topic),
            "{topic:?} is no topic of {:?}",
            parts.vehicle
        );
        true
    })
}

fn check_heartbeat(input: &[u8]) -> bool {
    let Ok(heartbeat) = serde_json::from_slice::<Heartbeat>(input) else {
        return false;
    };
    let mut election = Election::new(INSTANCE_ID);
    election.handle_heartbeat(MonotonicTime::from_millis(1000), heartbeat);
    for now in (1000..3000).step_by(100).map(MonotonicTime::from_millis) {
        election.create_heartbeat(now, true);
        assert_eq!(election.get_active_deadline(now), None);
    }
    true
}
