//! Limits how much of a large frame is in flight (`journal/slow-links.md`).
//!
//! TCP's usual congestion control fills the queue of a slow link, and so delays the votes and
//! attestations of every other connection on it.

use std::os::fd::RawFd;
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::delay_window::DelayWindow;
use tokio::time::{Instant, sleep};

/// The smallest window in segments. With fewer, the receiver delays its acknowledgements.
const SEGMENT_COUNT_MIN: usize = 4;

/// After this long without a large frame, any queue is due to other traffic.
const IDLE_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Pacer {
    /// The owner of the pacer keeps it open.
    socket: RawFd,
    start_time: Instant,
    window: DelayWindow,
    /// The shortest round trip since the last idle period. A transfer does not yield to a queue
    /// that existed before it, which would starve it.
    base_round_trip: Duration,
    /// The time and the acknowledged bytes of the last sample.
    last_sample: Option<(MonotonicTime, u64)>,
}

struct SocketState {
    round_trip: Duration,
    segment_size: usize,
    acknowledged_size: u64,
    /// Bytes that are written and not acknowledged.
    outstanding_size: usize,
}

impl Pacer {
    pub(crate) fn new(socket: RawFd) -> Self {
        Self {
            socket,
            start_time: Instant::now(),
            window: DelayWindow::default(),
            base_round_trip: Duration::ZERO,
            last_sample: None,
        }
    }

    /// Waits until the socket holds less than one window.
    pub(crate) async fn wait_for_window(&mut self) {
        while let Some(state) = read_socket_state(self.socket) {
            self.update_window(MonotonicTime::ZERO + self.start_time.elapsed(), &state);
            if state.outstanding_size
                < self
                    .window
                    .get_size()
                    .max(SEGMENT_COUNT_MIN * state.segment_size)
            {
                return;
            }
            sleep((state.round_trip / 16).max(Duration::from_micros(500))).await;
        }
    }

    /// Takes one sample in each round trip.
    fn update_window(&mut self, now: MonotonicTime, state: &SocketState) {
        let round_trip = state.round_trip;
        match self.last_sample {
            Some((time, _)) if now <= time + round_trip => return,
            Some((time, acknowledged_size)) if now < time + round_trip + IDLE_DURATION => {
                let fraction = round_trip.div_duration_f64(now.saturating_duration_since(time));
                let flight_size = (state.acknowledged_size - acknowledged_size) as f64 * fraction;
                self.base_round_trip = self.base_round_trip.min(round_trip);
                self.window.record_sample(
                    now,
                    flight_size as usize,
                    round_trip,
                    self.base_round_trip,
                );
            }
            _ => (self.window, self.base_round_trip) = (DelayWindow::default(), round_trip),
        }
        self.last_sample = Some((now, state.acknowledged_size));
    }
}

/// Returns `None` if the kernel does not report the state, which turns pacing off, or if the
/// connection has failed, after which its unsent bytes never decrease.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither socket2 nor rustix wraps TCP_INFO")]
fn read_socket_state(socket: RawFd) -> Option<SocketState> {
    /// From `include/net/tcp_states.h`.
    const TCP_CLOSE: u8 = 7;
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
    let segment_size = info.tcpi_snd_mss as usize;
    let segment_count = info.tcpi_unacked.saturating_sub(info.tcpi_sacked) as usize;
    (result == 0 && info.tcpi_state != TCP_CLOSE && info.tcpi_bytes_acked > 0).then(|| {
        SocketState {
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            segment_size,
            acknowledged_size: info.tcpi_bytes_acked,
            outstanding_size: segment_count * segment_size + info.tcpi_notsent_bytes as usize,
        }
    })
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

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn wait_ends_when_the_connection_is_reset() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let receiver = listener.accept().unwrap();
        sender.set_nonblocking(true).unwrap();
        while sender.write(&[0; 1 << 16]).is_ok() {}
        let mut pacer = Pacer::new(sender.as_raw_fd());
        timeout(Duration::from_millis(20), pacer.wait_for_window())
            .await
            .expect_err("the socket holds more than one window");
        drop(receiver);
        timeout(Duration::from_secs(5), pacer.wait_for_window())
            .await
            .expect("the next write reports the reset");
    }
}
