//! A UDP socket with batched system calls and segmentation offload.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::cmsg_space;
use nix::errno::Errno;
use nix::libc::{self, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage,
    recvmmsg, sendmmsg, sendmsg, setsockopt, sockopt,
};
use nix::sys::time::TimeSpec;
use qlease_config::UdpConfig;
use qlease_core::DatagramType;
use qlease_core::radio::{DATAGRAM_SIZE_MAX, FragmentSize, IP_TRAFFIC_CLASS};
use qlease_net::packet_info::{
    PacketInfo, allocate_control_buffer, find_local_ip, find_source, request_local_ips,
};
use smallvec::SmallVec;
use socket2::{Domain, SockRef, Socket, Type};

use crate::{AddressPair, Outbox};

/// The requested size of each kernel buffer in bytes: one request from each robot of the largest
/// site. The kernel limits it to `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_SIZE: usize = 8 << 20;

/// The smallest limit in bytes that is not reported. Linux's usual 212,992 hold about 500 datagrams,
/// fewer than the requests or deliveries of one large site.
const SOCKET_BUFFER_SIZE_MIN: usize = 4 << 20;

/// The most datagrams in one segmented message, whose size must stay below 64 KiB.
const SEGMENT_COUNT_MAX: usize = 44;

/// One byte more than a valid datagram, so that the decoder sees that a longer one is too long.
const RECEIVE_BUFFER_SIZE: usize = DATAGRAM_SIZE_MAX + 1;

/// Binds `socket_count` sockets to one address. The kernel assigns each source to one of them.
pub fn bind_sockets(mut address: SocketAddr, socket_count: usize) -> io::Result<Vec<UdpSocket>> {
    let mut sockets = Vec::new();
    for _ in 0..socket_count {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(socket_count > 1)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_SIZE)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_SIZE)?;
        socket.set_tos_v4(IP_TRAFFIC_CLASS)?;
        if address.is_ipv6() {
            socket.set_tclass_v6(IP_TRAFFIC_CLASS)?;
        }
        request_local_ips(&socket, address)?;
        socket.bind(&address.into())?;
        let socket = UdpSocket::from(socket);
        address = socket.local_addr()?;
        sockets.push(socket);
    }
    if socket_count > 1 {
        spread_forwarded_syncs(&sockets[0], socket_count as u32)?;
    }
    Ok(sockets)
}

/// Gives each forwarding datagram to a random socket, because all of another gateway's have one source.
fn spread_forwarded_syncs(socket: &UdpSocket, socket_count: u32) -> nix::Result<()> {
    use libc::{BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_MOD, BPF_RET};
    // Each instruction has a code, the instructions to skip if its test fails, and an operand.
    let mut instructions = [
        (BPF_LD | BPF_B | BPF_ABS, 0, 1),
        (BPF_JMP | BPF_JEQ, 3, DatagramType::ForwardedSyncs as u32),
        (
            BPF_LD | BPF_ABS,
            0,
            (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM).cast_unsigned(),
        ),
        (BPF_ALU | BPF_MOD, 0, socket_count),
        (BPF_RET | BPF_A, 0, 0),
        // An invalid index selects the socket by the hash of the source (socket(7)).
        (BPF_RET, 0, u32::MAX),
    ]
    .map(|(code, jf, k)| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf,
        k,
    });
    let program = libc::sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_mut_ptr(),
    };
    setsockopt(socket, sockopt::AttachReusePortCbpf, &program)
}

/// Fails if the kernel gave a socket from [`bind_sockets`] small buffers, which it does silently.
pub fn check_buffer_sizes(socket: &UdpSocket) -> io::Result<()> {
    let socket = SockRef::from(socket);
    // Linux reports twice the size that it granted (socket(7)).
    for (limit_name, size) in [
        ("rmem_max", socket.recv_buffer_size()? / 2),
        ("wmem_max", socket.send_buffer_size()? / 2),
    ] {
        if size < SOCKET_BUFFER_SIZE_MIN {
            return Err(io::Error::other(format!(
                "net.core.{limit_name} is {size}, expected at least {SOCKET_BUFFER_SIZE_MIN}"
            )));
        }
    }
    Ok(())
}

/// A socket that moves many datagrams with each system call, and never blocks.
#[derive(Debug)]
pub struct BatchSocket {
    socket: UdpSocket,
    /// The datagrams in one message: 1 without segmentation offload.
    segment_count: usize,
    receive_headers: MultiHeaders<SockaddrStorage>,
    receive_buffers: Vec<[u8; RECEIVE_BUFFER_SIZE]>,
    /// The source and size of the datagram in each filled receive buffer.
    received: Vec<(Option<AddressPair>, usize)>,
    /// When the last datagram of a full batch arrived.
    last_arrival_time: Option<SystemTime>,
    /// For messages without and with a source address, and then the same with a segment size.
    send_headers: [MultiHeaders<SockaddrStorage>; 4],
    destinations: Vec<Option<SockaddrStorage>>,
}

impl BatchSocket {
    /// Wraps `socket`. Segmentation offload is used if `config` and the kernel allow it.
    pub fn new(socket: UdpSocket, config: &UdpConfig) -> Self {
        let batch_size = config.batch_size.max(1);
        let has_offload = config.segmentation_offload
            && setsockopt(&socket, sockopt::UdpGsoSegment, &(DATAGRAM_SIZE_MAX as i32)).is_ok();
        let is_ipv6 = socket.local_addr().is_ok_and(|address| address.is_ipv6());
        let allocate_headers = |index: usize| {
            let source = (index & 1 == 1).then(|| allocate_control_buffer(is_ipv6));
            let buffers = source
                .into_iter()
                .chain((index >= 2).then(|| cmsg_space!(u16)));
            MultiHeaders::preallocate(
                batch_size,
                buffers.reduce(|left, right| [left, right].concat()),
            )
        };
        Self {
            socket,
            segment_count: if has_offload { SEGMENT_COUNT_MAX } else { 1 },
            receive_headers: MultiHeaders::preallocate(
                batch_size,
                Some(cmsg_space!(in6_pktinfo, TimeSpec)),
            ),
            last_arrival_time: None,
            receive_buffers: vec![[0; RECEIVE_BUFFER_SIZE]; batch_size],
            received: Vec::with_capacity(batch_size),
            send_headers: std::array::from_fn(allocate_headers),
            destinations: Vec::new(),
        }
    }

    /// Replaces the batch by waiting datagrams.
    pub fn receive_batch(&mut self) -> io::Result<()> {
        self.received.clear();
        self.last_arrival_time = None;
        let batch_size = self.receive_buffers.len();
        let mut slices: Vec<_> = self
            .receive_buffers
            .iter_mut()
            .map(|buffer| [IoSliceMut::new(buffer)])
            .collect();
        match recvmmsg(
            self.socket.as_raw_fd(),
            &mut self.receive_headers,
            &mut slices,
            MsgFlags::MSG_DONTWAIT,
            None,
        ) {
            Ok(messages) => self
                .received
                .extend(messages.enumerate().map(|(index, message)| {
                    if index + 1 == batch_size {
                        self.last_arrival_time = find_arrival_time(&message);
                    }
                    let remote = find_source(&message);
                    let local_ip = find_local_ip(&message);
                    (
                        remote.map(|remote| AddressPair { remote, local_ip }),
                        message.bytes,
                    )
                })),
            Err(Errno::EAGAIN | Errno::EINTR | Errno::ENOMEM) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Iterates over the datagrams of the batch, with their sources.
    pub fn iter_batch(&self) -> impl Iterator<Item = (AddressPair, &[u8])> + Clone {
        let datagrams = self.received.iter().zip(&self.receive_buffers);
        datagrams.filter_map(|(&(source, size), buffer)| Some((source?, buffer.get(..size)?)))
    }

    /// Returns whether more datagrams were probably waiting.
    pub fn is_batch_full(&self) -> bool {
        self.received.len() == self.receive_buffers.len()
    }

    /// Returns the age of a full batch's last datagram if the socket has `SO_TIMESTAMPNS`, or else zero.
    pub fn measure_queue_delay(&self) -> Duration {
        let age = self.last_arrival_time.and_then(|time| time.elapsed().ok());
        age.unwrap_or_default()
    }

    /// Sends and removes the datagrams in `outbox`, and returns the number of messages that the
    /// kernel refused. Those are lost like any datagram, and do not affect the other messages.
    pub fn send_all(&mut self, outbox: &mut Outbox) -> usize {
        let mut messages = Vec::with_capacity(self.destinations.capacity());
        messages.extend(outbox.iter_chunks(self.segment_count));
        // The messages of one system call share their source address and their segment size. The sort is
        // stable, and large fragments stay before their summary.
        let get_group =
            |(destination, size, _): &(AddressPair, FragmentSize, _)| (destination.local_ip, *size);
        messages.sort_by_key(get_group);
        let error_count = messages
            .chunk_by(|left, right| get_group(left) == get_group(right))
            .map(|group| self.send_group(group))
            .sum();
        outbox.clear();
        error_count
    }

    /// Sends `messages`, at least one and all with the same local address and size, and counts the refused.
    fn send_group(&mut self, messages: &[(AddressPair, FragmentSize, &[u8])]) -> usize {
        let packet_info = messages[0].0.local_ip.map(PacketInfo::new);
        let source = packet_info.as_ref().map(PacketInfo::as_control_message);
        let size = messages[0].1;
        let segment_size = size.get_datagram_size() as u16;
        let has_segment_size = size != FragmentSize::Small && self.segment_count > 1;
        let segmentation =
            has_segment_size.then_some(ControlMessage::UdpGsoSegments(&segment_size));
        let controls: SmallVec<[_; 2]> = source.into_iter().chain(segmentation).collect();
        let header_index = usize::from(source.is_some()) + 2 * usize::from(has_segment_size);
        self.destinations.clear();
        let mut slices = Vec::with_capacity(messages.len());
        for (destination, _, bytes) in messages {
            self.destinations.push(Some(destination.remote.into()));
            slices.push([IoSlice::new(bytes)]);
        }
        let (mut index, mut error_count) = (0, 0);
        while index < slices.len() {
            let descriptor = self.socket.as_raw_fd();
            let result = sendmmsg(
                descriptor,
                &mut self.send_headers[header_index],
                &slices[index..],
                &self.destinations[index..],
                &controls[..],
                MsgFlags::MSG_DONTWAIT,
            );
            match result.map(Iterator::count) {
                Ok(sent_count) => index += sent_count,
                Err(error) => {
                    let (destination, _, bytes) = messages[index];
                    let is_sent = self.retry_without_offload(
                        error,
                        source,
                        destination.remote,
                        (size, bytes),
                    );
                    error_count += usize::from(!is_sent);
                    index += 1;
                }
            }
        }
        error_count
    }

    /// Sends a segmented message again as single datagrams. The kernel refuses segmentation on
    /// routes through IPsec, through a device without checksum offload, or with a small MTU.
    fn retry_without_offload(
        &self,
        error: Errno,
        source: Option<ControlMessage<'_>>,
        destination: SocketAddr,
        (size, bytes): (FragmentSize, &[u8]),
    ) -> bool {
        let address = SockaddrStorage::from(destination);
        let mut controls = vec![ControlMessage::UdpGsoSegments(&0)];
        controls.extend(source);
        let send_datagram = |datagram| {
            sendmsg(
                self.socket.as_raw_fd(),
                &[IoSlice::new(datagram)],
                &controls,
                MsgFlags::MSG_DONTWAIT,
                Some(&address),
            )
            .is_ok()
        };
        self.segment_count > 1
            && matches!(error, Errno::EIO | Errno::EINVAL | Errno::EMSGSIZE)
            && bytes.chunks(size.get_datagram_size()).all(send_datagram)
    }
}

fn find_arrival_time<S>(message: &RecvMsg<'_, '_, S>) -> Option<SystemTime> {
    message.cmsgs().ok()?.find_map(|control| match control {
        ControlMessageOwned::ScmTimestampns(time) => UNIX_EPOCH.checked_add(time.into()),
        _ => None,
    })
}

impl AsFd for BatchSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use qlease_fixtures::{WAIT_TIMEOUT, wait_until};

    use super::*;

    fn create_socket(config: &UdpConfig) -> (BatchSocket, SocketAddr) {
        let socket = bind_sockets(([127, 0, 0, 1], 0).into(), 1)
            .unwrap()
            .remove(0);
        let address = socket.local_addr().unwrap();
        (BatchSocket::new(socket, config), address)
    }

    #[test]
    fn socket_marks_datagrams_as_signalling() {
        let (BatchSocket { socket, .. }, _) = create_socket(&UdpConfig::default());
        assert_eq!(SockRef::from(&socket).tos_v4().unwrap(), 0xa0);
    }

    #[test]
    fn small_receive_buffer_is_reported() {
        let (BatchSocket { socket, .. }, _) = create_socket(&UdpConfig::default());
        SockRef::from(&socket).set_recv_buffer_size(65_536).unwrap();
        assert_eq!(
            check_buffer_sizes(&socket).unwrap_err().to_string(),
            "net.core.rmem_max is 65536, expected at least 4194304"
        );
    }

    #[test]
    fn only_forwarded_syncs_of_one_source_reach_several_sockets() {
        for (datagram_type, expected) in [
            (DatagramType::SessionRequest, 1),
            (DatagramType::ForwardedSyncs, 3),
        ] {
            let sockets = bind_sockets(([127, 0, 0, 1], 0).into(), 3).unwrap();
            let (address, client) = (
                sockets[0].local_addr().unwrap(),
                UdpSocket::bind("127.0.0.1:0").unwrap(),
            );
            for _ in 0..100 {
                client.send_to(&[1, datagram_type as u8], address).unwrap();
            }
            let mut servers = Vec::from_iter(
                sockets
                    .into_iter()
                    .map(|socket| (BatchSocket::new(socket, &UdpConfig::default()), 0)),
            );
            wait_until("every datagram arrives", || {
                let counts = servers.iter_mut().map(|(server, count)| {
                    server.receive_batch().unwrap();
                    *count += server.iter_batch().count();
                    *count
                });
                counts.sum::<usize>() == 100
            });
            assert_eq!(
                servers.iter().filter(|(_, count)| *count > 0).count(),
                expected
            );
        }
    }

    #[test]
    fn only_a_full_batch_has_a_queue_delay() {
        let (mut server, address) = create_socket(&UdpConfig {
            batch_size: 2,
            ..UdpConfig::default()
        });
        setsockopt(&server, sockopt::ReceiveTimestampns, &true).unwrap();
        let (client, delay) = (
            UdpSocket::bind("127.0.0.1:0").unwrap(),
            Duration::from_millis(20),
        );
        // The kernel enables timestamps asynchronously.
        wait_until("a batch has a delay", || {
            for _ in 0..3 {
                client.send_to(&[0], address).unwrap();
            }
            std::thread::sleep(delay);
            let delays = [(); 2].map(|()| {
                server.receive_batch().unwrap();
                server.measure_queue_delay()
            });
            delays[0] >= delay && delays[1].is_zero()
        });
    }

    /// A connected socket, like a stateful firewall, accepts datagrams only from its peer's address.
    #[test]
    fn wildcard_socket_replies_from_the_address_of_each_request() {
        let ipv4_hosts = ["127.0.0.2", "127.0.0.1", "127.0.0.3", "127.0.0.2"];
        let mut cases = vec![("0.0.0.0:0", ipv4_hosts.to_vec())];
        if UdpSocket::bind("[::1]:0").is_ok() {
            cases.push(("[::]:0", [&ipv4_hosts[..], &["::1"]].concat()));
        }
        for (bind_address, hosts) in cases {
            let socket = bind_sockets(bind_address.parse().unwrap(), 1)
                .unwrap()
                .remove(0);
            let port = socket.local_addr().unwrap().port();
            let mut server = BatchSocket::new(socket, &UdpConfig::default());
            let clients = Vec::from_iter(hosts.iter().map(|&host| {
                let local_host = if host == "::1" { host } else { "127.0.0.1" };
                let client = UdpSocket::bind((local_host, 0)).unwrap();
                client.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
                client.connect((host, port)).unwrap();
                client.send(&[0]).unwrap();
                client
            }));
            let mut outbox = Outbox::default();
            wait_until("every request arrives", || {
                server.receive_batch().unwrap();
                for (source, _) in server.iter_batch() {
                    outbox.write_burst(source, |output| output.extend([0; DATAGRAM_SIZE_MAX + 1]));
                }
                outbox.iter_chunks(2).count() >= clients.len()
            });
            assert_eq!(server.send_all(&mut outbox), 0);
            for client in clients {
                let sizes = [0; 2].map(|_| client.recv(&mut [0; RECEIVE_BUFFER_SIZE]).ok());
                assert_eq!(sizes, [Some(DATAGRAM_SIZE_MAX), Some(1)], "{bind_address}");
            }
        }
    }

    #[test]
    fn large_fragments_arrive_whole_and_before_their_summary() {
        for (ip, segmentation_offload) in [
            (None, false),
            (None, true),
            (Some([127, 0, 0, 1].into()), true),
        ] {
            let config = UdpConfig {
                segmentation_offload,
                ..UdpConfig::default()
            };
            let (mut sender, _) = create_socket(&config);
            let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
            receiver.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
            let destination = AddressPair {
                remote: receiver.local_addr().unwrap(),
                local_ip: ip,
            };
            let mut outbox = Outbox::default();
            for (size, byte_count) in [(FragmentSize::Large, 3000), (FragmentSize::Small, 1300)] {
                outbox.write_sized_burst(destination, size, |output| {
                    output.resize(output.len() + byte_count, 0)
                });
            }
            assert_eq!(sender.send_all(&mut outbox), 0);
            let sizes = [(); 5].map(|()| receiver.recv(&mut [0; 2000]).unwrap());
            assert_eq!(sizes, [1452, 1452, 96, 1200, 100]);
        }
    }

    #[test]
    fn bursts_arrive_as_datagrams_despite_a_refused_message() {
        for (batch_size, segmentation_offload) in [(1, false), (32, false), (1, true), (32, true)] {
            let config = UdpConfig {
                batch_size,
                segmentation_offload,
                ..UdpConfig::default()
            };
            let (mut sender, sender_address) = create_socket(&config);
            let (mut receiver, address) = create_socket(&config);
            let mut outbox = Outbox::default();
            // The kernel refuses destination port 0.
            outbox.write_burst(SocketAddr::new(address.ip(), 0).into(), |output| {
                output.push(0)
            });
            for size in [
                3,
                SEGMENT_COUNT_MAX * DATAGRAM_SIZE_MAX + 7,
                DATAGRAM_SIZE_MAX,
            ] {
                outbox.write_burst(address.into(), |output| {
                    output.extend((0..size).map(|index| index as u8))
                });
            }
            let expected: Vec<_> = outbox
                .iter_datagrams()
                .skip(1)
                .map(|(_, bytes)| (sender_address, bytes.to_vec()))
                .collect();
            assert_eq!(sender.send_all(&mut outbox), 1);

            let mut actual = Vec::new();
            wait_until(&format!("every datagram arrives with {config:?}"), || {
                receiver.receive_batch().unwrap();
                actual.extend(
                    receiver
                        .iter_batch()
                        .map(|(source, bytes)| (source.remote, bytes.to_vec())),
                );
                actual.len() >= expected.len()
            });
            assert!(
                actual == expected,
                "{config:?}: received {} datagrams",
                actual.len()
            );
        }
    }
}
