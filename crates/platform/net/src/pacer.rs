//! Limits how much bulk data is in flight (`journal/slow-links.md`).
//!
//! TCP's usual congestion control fills the queue of a slow link, and so delays the votes and
//! attestations of every other connection on it.

use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::RawFd;
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::delay_window::{DelayWindow, QUEUE_DELAY_TARGET};
use tokio::time::Instant;

/// The smallest window in segments. With fewer, the receiver delays its acknowledgements.
const SEGMENT_COUNT_MIN: usize = 4;

/// After this long without a paced write, any queue is due to other traffic.
const IDLE_DURATION: Duration = Duration::from_secs(1);

/// For [`IDLE_DURATION`] after a long queue, a window below this many bytes grows as if half the target
/// delay remained. A slow link is idle between bursts of votes, which is no spare capacity.
const SMALL_WINDOW_SIZE: usize = 128 << 10;

#[derive(Debug)]
pub(crate) struct Pacer {
    /// The owner of the pacer keeps it open.
    socket: RawFd,
    start_time: Instant,
    window: DelayWindow,
    /// The shortest round trip since the last idle period. A transfer does not yield to a queue
    /// that existed before it, which would starve it.
    base_round_trip: Duration,
    idle_at: MonotonicTime,
    congested_until: MonotonicTime,
    /// The time and the socket's state before each unacknowledged write.
    writes: VecDeque<(MonotonicTime, SocketState)>,
}

#[derive(Clone, Copy, Debug)]
struct SocketState {
    round_trip: Duration,
    segment_size: usize,
    written_size: u64,
    acknowledged_size: u64,
    /// Written bytes that the peer has not acknowledged, even selectively.
    outstanding_size: usize,
}

impl Pacer {
    pub(crate) fn new(socket: RawFd) -> Self {
        Self {
            socket,
            start_time: Instant::now(),
            window: DelayWindow::default(),
            base_round_trip: Duration::ZERO,
            idle_at: MonotonicTime::ZERO,
            congested_until: MonotonicTime::ZERO,
            writes: VecDeque::new(),
        }
    }

    /// Returns when to ask again, unless the socket and `buffered_size` make up less than one window.
    pub(crate) fn poll_delay(&mut self, buffered_size: usize) -> Option<Duration> {
        let mut state = read_socket_state(self.socket)?;
        state.outstanding_size += buffered_size;
        let is_admitted = self.admit_write(MonotonicTime::ZERO + self.start_time.elapsed(), state);
        (!is_admitted).then(|| (state.round_trip / 16).max(Duration::from_micros(500)))
    }

    fn admit_write(&mut self, now: MonotonicTime, state: SocketState) -> bool {
        let mut round_trip = state.round_trip;
        if now >= std::mem::replace(&mut self.idle_at, now + round_trip + IDLE_DURATION) {
            (self.window, self.base_round_trip) = (DelayWindow::default(), round_trip);
        }
        self.base_round_trip = self.base_round_trip.min(round_trip);
        if round_trip > self.base_round_trip + QUEUE_DELAY_TARGET {
            self.congested_until = now + IDLE_DURATION;
        } else if now < self.congested_until && self.window.get_size() < SMALL_WINDOW_SIZE {
            round_trip = round_trip.max(self.base_round_trip + QUEUE_DELAY_TARGET / 2);
        }
        let acknowledged_count = self
            .writes
            .partition_point(|(_, before)| before.written_size < state.acknowledged_size);
        if let Some((written_at, before)) = self.writes.drain(..acknowledged_count).next_back() {
            let delivered_size = state.acknowledged_size - before.acknowledged_size;
            let duration = now.saturating_duration_since(written_at).max(round_trip);
            // A sender that used less than half of its window measures its own rate, not the link's.
            if 2 * delivered_size >= self.window.get_size() as u64 {
                let flight_size = delivered_size as f64 * round_trip.div_duration_f64(duration);
                self.window.record_sample(
                    now,
                    flight_size as usize,
                    round_trip,
                    self.base_round_trip,
                );
            }
        }
        let size_min = SEGMENT_COUNT_MIN * state.segment_size;
        let is_admitted = state.outstanding_size < self.window.get_size().max(size_min);
        self.writes.extend(is_admitted.then_some((now, state)));
        is_admitted
    }
}

/// Returns `None` if the kernel does not report the state, which turns pacing off, or if the
/// connection has failed, after which its unsent bytes never decrease.
#[cfg(target_os = "linux")]
fn read_socket_state(socket: RawFd) -> Option<SocketState> {
    /// From `include/net/tcp_states.h`.
    const TCP_CLOSE: u8 = 7;
    let info = read_tcp_info(socket)?;
    let segment_size = info.tcpi_snd_mss as usize;
    let unacknowledged_size = read_send_queue_size(socket)?;
    (info.tcpi_state != TCP_CLOSE && info.tcpi_bytes_sent > 0).then(|| SocketState {
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        segment_size,
        written_size: info.tcpi_bytes_acked + unacknowledged_size as u64,
        acknowledged_size: info.tcpi_bytes_acked,
        outstanding_size: unacknowledged_size
            .saturating_sub(info.tcpi_sacked as usize * segment_size),
    })
}

/// Returns the stream offsets of the bytes that were written to `socket` and are not acknowledged.
pub(crate) fn read_unacknowledged_range(socket: RawFd) -> Option<Range<u64>> {
    read_socket_state(socket).map(|state| state.acknowledged_size..state.written_size)
}

/// Returns the bytes that `socket` has received in order, or `None` if the kernel does not report them.
pub(crate) fn read_received_size(socket: RawFd) -> Option<u64> {
    #[cfg(target_os = "linux")]
    return read_tcp_info(socket).map(|info| info.tcpi_bytes_received);
    #[cfg(not(target_os = "linux"))]
    {
        let _ = socket;
        None
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither socket2 nor rustix wraps TCP_INFO")]
fn read_tcp_info(socket: RawFd) -> Option<libc::tcp_info> {
    // SAFETY: the structure has only integer fields, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `info`, and keeps neither pointer.
    let result = unsafe {
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut length,
        )
    };
    (result == 0).then_some(info)
}

/// Returns the written bytes that the peer has not acknowledged. `TCP_INFO` cannot give this size:
/// `tcpi_bytes_sent` also counts segments that had no route, and those are never acknowledged.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither socket2 nor rustix wraps SIOCOUTQ")]
fn read_send_queue_size(socket: RawFd) -> Option<usize> {
    let mut size: libc::c_int = 0;
    // SAFETY: the kernel writes one `c_int` to `size`, and does not keep the pointer. Linux defines
    // `SIOCOUTQ` as `TIOCOUTQ`.
    nix::errno::Errno::result(unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut size) })
        .ok()?;
    size.try_into().ok()
}

#[cfg(not(target_os = "linux"))]
fn read_socket_state(_: RawFd) -> Option<SocketState> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use super::*;

    /// Returns the largest backlog in milliseconds of a sender of 13 MB/s. The link has a round trip of
    /// 40 ms, which is 60 ms for a fifth of the time.
    fn simulate_backlog_ms(segment_size: usize) -> u64 {
        const FRAME_SIZE: u64 = 2650;
        let (mut pacer, mut written_sizes) = (Pacer::new(-1), vec![0; 60]);
        let (mut written_size, mut acknowledged_size, mut backlog_ms) = (0, 0, 0);
        for time_ms in 0..5000 {
            let round_trip_ms = if time_ms % 500 < 400 { 40 } else { 60 };
            acknowledged_size =
                written_sizes[written_sizes.len() - round_trip_ms].max(acknowledged_size);
            while written_size < 5 * FRAME_SIZE * time_ms {
                let state = SocketState {
                    round_trip: Duration::from_millis(round_trip_ms as u64),
                    segment_size,
                    written_size,
                    acknowledged_size,
                    outstanding_size: (written_size - acknowledged_size) as usize,
                };
                if !pacer.admit_write(MonotonicTime::from_millis(time_ms), state) {
                    break;
                }
                written_size += FRAME_SIZE;
            }
            written_sizes.push(written_size);
            backlog_ms = backlog_ms.max(time_ms - written_size / (5 * FRAME_SIZE));
        }
        backlog_ms
    }

    #[test]
    fn window_opens_within_five_round_trips_and_survives_jitter() {
        for segment_size in [1448, 8948, 59_948] {
            let backlog_ms = simulate_backlog_ms(segment_size);
            assert!(
                backlog_ms < 200,
                "{backlog_ms} ms with segments of {segment_size} bytes"
            );
        }
    }

    #[test]
    fn wait_ends_when_the_connection_is_reset() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let receiver = listener.accept().unwrap();
        sender.set_nonblocking(true).unwrap();
        while sender.write(&[0; 1 << 16]).is_ok() {}
        let mut pacer = Pacer::new(sender.as_raw_fd());
        assert!(pacer.poll_delay(0).is_some());
        drop(receiver);
        let deadline = Instant::now() + Duration::from_secs(5);
        while pacer.poll_delay(0).is_some() {
            assert!(
                Instant::now() < deadline,
                "the next write must report the reset"
            );
        }
    }
}
