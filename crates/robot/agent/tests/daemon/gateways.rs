//! The agent follows the addresses of its gateways' host names.

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use qlease_agent::{GatewayResolver, ProbeError, probe_gateways};
use qlease_core::DatagramType;
use qlease_fixtures::wait_until;
use qlease_resolver::set_lookup_function;

use crate::fixture::Fixture;

/// Adds the gateway `name` and returns its DNS record. Lookups fail while that is empty.
fn add_gateway(fixture: &mut Fixture, name: &str) -> Arc<Mutex<Vec<SocketAddr>>> {
    let record = Arc::new(Mutex::new(Vec::new()));
    let addresses = Arc::clone(&record);
    set_lookup_function(name, move || {
        Some(addresses.lock().unwrap().clone())
            .filter(|addresses| !addresses.is_empty())
            .ok_or_else(|| io::Error::other("no such name"))
    });
    fixture.config.gateways.push(name.parse().unwrap());
    record
}

/// Replaces the addresses in `record` by those of new sockets.
fn bind_gateways(record: &Mutex<Vec<SocketAddr>>) -> [UdpSocket; 2] {
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    *record.lock().unwrap() = sockets
        .iter()
        .map(|socket| socket.local_addr().unwrap())
        .collect();
    sockets
}

#[track_caller]
fn assert_requests_arrive(sockets: &[UdpSocket]) {
    for socket in sockets {
        socket
            .set_read_timeout(Some(Duration::from_secs(25)))
            .unwrap();
        socket
            .recv(&mut [0; 1500])
            .expect("the agent sends a request");
    }
}

#[test]
fn agent_uses_all_addresses_of_a_name_and_follows_a_changed_record() {
    let mut fixture = Fixture::new();
    let record = add_gateway(&mut fixture, "changed.test:1");
    let sockets = bind_gateways(&record);
    let _agent = fixture.start_agent();
    assert_requests_arrive(&sockets);
    assert_requests_arrive(&bind_gateways(&record));
}

#[test]
fn agent_starts_before_any_name_resolves() {
    let mut fixture = Fixture::new();
    fixture.config.gateways.clear();
    let stalled_record = add_gateway(&mut fixture, "stalled.test:1");
    let _stall = stalled_record.lock();
    let record = add_gateway(&mut fixture, "late.test:1");
    let agent = fixture.start_agent();
    assert_requests_arrive(&bind_gateways(&record));
    let resolver = GatewayResolver::new(&fixture.config.gateways, fixture.config.listen_address);
    assert_eq!(
        agent.block_on(resolver.resolve_addresses()).unwrap().len(),
        2
    );
}

#[test]
fn lasting_silence_changes_the_source_ports_of_renewals_and_lookups() {
    let mut fixture = Fixture::new();
    let gateway = UdpSocket::bind("127.0.0.1:0").unwrap();
    gateway.set_nonblocking(true).unwrap();
    fixture.config.gateways = vec![gateway.local_addr().unwrap().into()];
    let _agent = fixture.start_agent();
    let (mut sources, mut buffer) = ([BTreeSet::new(), BTreeSet::new()], [0; 1500]);
    wait_until("both sockets have a second port", || {
        while let Ok((size, source)) = gateway.recv_from(&mut buffer) {
            let is_lookup = DatagramType::read(&buffer[..size]) == Some(DatagramType::LookUp);
            sources[usize::from(is_lookup)].insert(source);
        }
        sources.iter().all(|sources| sources.len() > 1)
    });
}

#[tokio::test]
async fn probe_names_the_failure_of_each_gateway() {
    let mut fixture = Fixture::new();
    add_gateway(&mut fixture, "absent.test:1");
    *add_gateway(&mut fixture, "ipv6.test:1").lock().unwrap() = vec!["[::1]:1".parse().unwrap()];
    let probes = probe_gateways(&fixture.config, Duration::from_millis(100))
        .await
        .unwrap();
    let errors = Vec::from_iter(probes.into_iter().map(|probe| probe.result.unwrap_err()));
    assert!(matches!(errors[0], ProbeError::Fetch(_)), "{errors:?}");
    assert_eq!(
        errors[1].to_string(),
        "cannot resolve gateway absent.test:1: no such name"
    );
    assert!(errors[2].to_string().contains("IP version"), "{errors:?}");
}

#[test]
fn socket_marks_datagrams_as_signalling() {
    let socket = qlease_agent::bind_udp_socket(([127, 0, 0, 1], 0).into()).unwrap();
    assert_eq!(socket2::SockRef::from(&socket).tos_v4().unwrap(), 0xa0);
}
