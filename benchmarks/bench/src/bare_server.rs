//! The roofline: a UDP server that answers every datagram with one recorded reply.
//!
//! It uses batching and segmentation offload like the gateway, but parses nothing, keeps no state and
//! never sleeps. Its only work is to copy the reply and set the request ID.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use qlease_config::UdpConfig;
use qlease_core::DatagramType;
use qlease_core::radio::{Cookie, DATAGRAM_SIZE_MAX, GatewayMessage};
use qlease_gateway::Outbox;
use qlease_gateway::runtime::{BatchSocket, bind_sockets};

use crate::cores::{CURRENT_THREAD, pin_thread};
use crate::generator::{REQUEST_ID_RANGE, Target, locate_request_id};

/// The longest wait for a datagram of the recorded reply.
const RECORDING_TIMEOUT: Duration = Duration::from_secs(5);

/// A request ID that no other field of a sync or a delivery is likely to equal.
const RECORDED_REQUEST_ID: u32 = 0x5a17_c3e8;

struct RecordedReply {
    /// The fragments, back to back, and the delivery, each with the position of the request ID.
    bursts: [(Vec<u8>, usize); 2],
    /// The position of the request ID in a sync.
    request_offset: usize,
}

/// Records one reply of the gateway `original`, serves it with one thread on each of `cores`, and
/// calls `measure` with the bare server as its target.
pub fn run_bare_server<T>(
    original: &Target,
    cores: &[usize],
    measure: impl FnOnce(&Target) -> Result<T>,
) -> Result<T> {
    let reply = record_reply(original)?;
    let sockets = bind_sockets((Ipv4Addr::LOCALHOST, 0).into(), cores.len())?;
    let target = Target {
        address: sockets[0].local_addr()?,
        ..original.clone()
    };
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
    socket.connect(target.address)?;
    let encode_request = |cookie| target.encode_request(RECORDED_REQUEST_ID, cookie, 0, None);
    let locate = |datagram: &[u8]| {
        locate_request_id(datagram, RECORDED_REQUEST_ID)
            .ok_or(anyhow!("datagram lacks the request ID"))
    };
    socket.send(&encode_request(Cookie::default()))?;
    let (mut fragments, mut buffer) = (Vec::new(), [0; DATAGRAM_SIZE_MAX]);
    loop {
        let size = socket.recv(&mut buffer)?;
        let datagram = &buffer[..size];
        if DatagramType::read(datagram) == Some(DatagramType::SessionReply) {
            return Ok(RecordedReply {
                bursts: [
                    (fragments, REQUEST_ID_RANGE.start),
                    (datagram.to_vec(), locate(datagram)?),
                ],
                request_offset: locate(&encode_request(Cookie::default()))?,
            });
        }
        match GatewayMessage::decode(datagram)? {
            GatewayMessage::Cookie(reply) => drop(socket.send(&encode_request(reply.cookie))?),
            GatewayMessage::Fragment(_) => fragments.extend_from_slice(datagram),
            message => bail!("gateway sent {message:?}, expected a lease"),
        }
    }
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
        for (source, request) in socket.receive_batch()? {
            let Some(request_id) = request.get(reply.request_offset..reply.request_offset + 4)
            else {
                continue;
            };
            for (burst, offset) in &reply.bursts {
                outbox.write_burst(source, |output| {
                    let start = output.len();
                    output.extend_from_slice(burst);
                    for datagram in output[start..].chunks_mut(DATAGRAM_SIZE_MAX) {
                        datagram[*offset..][..4].copy_from_slice(request_id);
                    }
                });
            }
        }
        socket.send_all(&mut outbox);
    }
    Ok(())
}
