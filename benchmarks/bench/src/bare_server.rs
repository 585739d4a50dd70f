//! The roofline: a UDP server that answers every datagram with one recorded reply.
//!
//! It uses batching and segmentation offload like the gateway, but parses nothing, keeps no state and
//! never sleeps. Its only work is to copy the reply and set the request ID.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use qlease_config::UdpConfig;
use qlease_core::radio::{Cookie, DATAGRAM_SIZE_MAX, GatewayMessage};
use qlease_gateway::Outbox;
use qlease_gateway::runtime::{BatchSocket, bind_sockets};

use crate::cores::{CURRENT_THREAD, pin_thread};
use crate::generator::{REQUEST_ID_RANGE, SESSION_REQUEST_ID_RANGE, Target};

/// The longest wait for a datagram of the recorded reply.
const RECORDING_TIMEOUT: Duration = Duration::from_secs(5);

/// The fragments, back to back, and the summary.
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
    socket.send(&target.encode_request(0, Cookie::default(), 0))?;
    let (mut fragments, mut buffer) = (Vec::new(), [0; DATAGRAM_SIZE_MAX]);
    loop {
        let size = socket.recv(&mut buffer)?;
        match GatewayMessage::decode(&buffer[..size])? {
            GatewayMessage::Cookie(reply) => {
                socket.send(&target.encode_request(0, reply.cookie, 0))?;
            }
            GatewayMessage::Fragment(_) => fragments.extend_from_slice(&buffer[..size]),
            GatewayMessage::Summary(_) => return Ok([fragments, buffer[..size].to_vec()]),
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
        for (source, request) in socket
            .receive_batch()?
            .filter(|(_, request)| request.len() >= SESSION_REQUEST_ID_RANGE.end)
        {
            for burst in reply {
                outbox.write_burst(source, |output| {
                    let start = output.len();
                    output.extend_from_slice(burst);
                    for datagram in output[start..].chunks_mut(DATAGRAM_SIZE_MAX) {
                        datagram[REQUEST_ID_RANGE]
                            .copy_from_slice(&request[SESSION_REQUEST_ID_RANGE]);
                    }
                });
            }
        }
        socket.send_all(&mut outbox);
    }
    Ok(())
}
