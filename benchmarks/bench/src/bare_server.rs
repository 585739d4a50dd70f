//! The roofline: a UDP server that answers every datagram with one recorded reply.
//!
//! It uses batching and segmentation offload like the gateway, but parses nothing, keeps no state and
//! never sleeps. Its only work is to copy the reply.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use qlease_clock::read_wall_time;
use qlease_config::UdpConfig;
use qlease_core::DatagramType;
use qlease_core::radio::{Cookie, DATAGRAM_SIZE_MAX, GatewayMessage};
use qlease_core::session::{
    DeliveredProof, Delivery, DeliveryItem, SessionReply, SessionRequest, decode_unverified_reply,
};
use qlease_gateway::Outbox;
use qlease_gateway::runtime::{BatchSocket, bind_sockets};

use crate::cores::{CURRENT_THREAD, pin_thread};
use crate::traffic::{Target, create_stamp};

/// The longest wait for a datagram of the recorded reply.
const RECORDING_TIMEOUT: Duration = Duration::from_secs(5);

/// The fragments, back to back, and the delivery.
type RecordedReply = [Vec<u8>; 2];

/// Records one reply of the gateway `original`, serves it with one thread on each of `cores`, and
/// calls `measure` with the bare server as its target.
pub fn run_bare_server<T>(
    original: &Target,
    cores: &[usize],
    measure: impl FnOnce(&Target) -> Result<T>,
) -> Result<T> {
    let reply = record_reply(original)?;
    let sockets = bind_sockets((Ipv4Addr::LOCALHOST, 0).into(), cores.len())?;
    let mut target = original.clone();
    target.servers[0].address = sockets[0].local_addr()?;
    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let threads: Vec<_> = sockets
            .into_iter()
            .zip(cores)
            .map(|(socket, core)| scope.spawn(|| serve_reply(socket, *core, &reply, &is_stopped)))
            .collect();
        let result = measure(&target);
        is_stopped.store(true, Ordering::Relaxed);
        for thread in threads {
            thread
                .join()
                .map_err(|_| anyhow!("the bare server panicked"))??;
        }
        result
    })
}

fn record_reply(target: &Target) -> Result<RecordedReply> {
    let socket = UdpSocket::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)))?;
    socket.set_read_timeout(Some(RECORDING_TIMEOUT))?;
    let server = &target.servers[0];
    socket.connect(server.address)?;
    let request = SessionRequest::Sync(target.create_scheduled_sync(0, true, read_wall_time()));
    let encode_request = |cookie| server.sessions[0].encode_request(cookie, &request);
    socket.send(&encode_request(Cookie::default()))?;
    let (mut fragments, mut buffer) = (Vec::new(), [0; DATAGRAM_SIZE_MAX]);
    loop {
        let size = socket.recv(&mut buffer)?;
        let datagram = &buffer[..size];
        if DatagramType::read(datagram) == Some(DatagramType::SessionReply) {
            // A full inbox precedes the summary in further deliveries.
            if let SessionReply::Delivery(delivery) = decode_unverified_reply(datagram)?
                && delivery.items.iter().any(is_summary)
            {
                return Ok([fragments, encode_with_proofs(target, delivery)]);
            }
            continue;
        }
        match GatewayMessage::decode(datagram)? {
            GatewayMessage::Cookie(reply) => drop(socket.send(&encode_request(reply.cookie))?),
            GatewayMessage::Fragment(_) => fragments.extend_from_slice(datagram),
            message => bail!("gateway sent {message:?}, expected a lease"),
        }
    }
}

fn is_summary(item: &DeliveryItem) -> bool {
    matches!(item, DeliveryItem::Summary(_))
}

/// Replaces what the inbox happened to hold by the proofs of one period.
fn encode_with_proofs(target: &Target, mut delivery: Delivery) -> Vec<u8> {
    let now = read_wall_time();
    delivery.items.retain(is_summary);
    let items = target
        .contacts
        .iter()
        .flat_map(|_| target.create_refreshes(0, now));
    delivery.items.extend(items.map(|item| {
        DeliveryItem::Proof(DeliveredProof {
            peer: item.peer,
            stamp: create_stamp(now, false),
            is_abbreviated: false,
            pose: None,
            proof: item.proof,
        })
    }));
    let mut datagram = Vec::new();
    target.servers[0].sessions[0]
        .key
        .encode_reply(&SessionReply::Delivery(delivery), &mut datagram);
    datagram
}

fn serve_reply(
    socket: UdpSocket,
    core: usize,
    reply: &RecordedReply,
    is_stopped: &AtomicBool,
) -> Result<()> {
    pin_thread(CURRENT_THREAD, &[core])?;
    let (mut socket, mut outbox) = (
        BatchSocket::new(socket, &UdpConfig::default()),
        Outbox::default(),
    );
    while !is_stopped.load(Ordering::Relaxed) {
        socket.receive_batch()?;
        for (source, _) in socket.iter_batch() {
            for burst in reply {
                outbox.write_burst(source, |output| output.extend_from_slice(burst));
            }
        }
        socket.send_all(&mut outbox);
    }
    Ok(())
}
