//! Connections to a host name with several addresses and an unreliable name server.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use qlease_core::{SignatureSuite, SigningKey};
use qlease_fixtures::wait_for_ok_async;
use qlease_net::{Endpoint, Identity, Listener, Protocol, ServerKey, connect};

#[tokio::test]
async fn client_finds_the_expected_server_among_all_addresses_during_a_dns_outage() {
    let local_address = SocketAddr::from(([127, 0, 0, 1], 0));
    let keys = [1, 2].map(|seed| SigningKey::from_seed(SignatureSuite::MlDsa44, [seed; 32]));
    let mut listeners = Vec::new();
    for key in &keys {
        listeners.push(
            Listener::bind(local_address, &Identity::new(key).unwrap())
                .await
                .unwrap(),
        );
    }
    let closed_address = TcpListener::bind(local_address)
        .unwrap()
        .local_addr()
        .unwrap();
    let addresses = [
        closed_address,
        listeners[0].get_local_address(),
        listeners[1].get_local_address(),
    ];
    let lookup_count = Arc::new(AtomicU32::new(0));
    let counter = Arc::clone(&lookup_count);
    qlease_resolver::set_lookup_function("replica.test:1", move || {
        match counter.fetch_add(1, Ordering::Relaxed) {
            0 => Ok(addresses.to_vec()),
            _ => Err(io::Error::other("name server is unreachable")),
        }
    });
    let endpoint = Endpoint {
        address: "replica.test:1".to_owned(),
        protocol: Protocol::Client,
        server_key: ServerKey::Pinned(keys[1].get_public_key().clone()),
        identity: None,
    };
    wait_for_ok_async(async || {
        assert_eq!(
            connect(&endpoint).await.unwrap().get_peer_address(),
            addresses[2]
        );
        listeners[1].accept().await;
        match lookup_count.load(Ordering::Relaxed) {
            count @ 0..3 => Err(format!("only {count} lookups")),
            _ => Ok(()),
        }
    })
    .await;
}
