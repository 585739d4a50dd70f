//! A thread that answers the datagrams of one socket.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::socket::{setsockopt, sockopt};
use qlease_clock::read_monotonic_time;
use qlease_config::UdpConfig;
use qlease_core::{MonotonicTime, TimeNonce};
use tokio::sync::{mpsc, oneshot};

use super::metrics::OutcomeCounts;
use super::{BatchSocket, Shared};
use crate::Outbox;
use crate::pause_detector::TICK_INTERVAL;
use crate::responder::Responder;

/// A busy thread sleeps this long between short batches, because a wake-up for each datagram would cost
/// it, and the sender on a shared host, more than the datagram itself.
const COALESCING_DELAY: Duration = Duration::from_micros(500);

/// The most batches that are read for each that is served, so that a flood takes at most half of the time.
const RECEIVED_BATCH_COUNT_MAX: usize = 8;

/// In an overload, an older certificate makes the UDP threads yield to the feeds.
const CERTIFICATE_AGE_MAX: Duration = Duration::from_millis(120);
const FEED_YIELD_PERIOD: Duration = Duration::from_millis(40);

#[derive(Debug)]
struct Signal {
    event: EventFd,
    is_stopped: AtomicBool,
}

/// Controls a worker thread. Dropping it stops the thread.
#[derive(Debug)]
pub(super) struct WorkerHandle(Arc<Signal>);

impl WorkerHandle {
    /// Starts a thread. The receiver completes when the thread ends, and fails if it panicked.
    pub(super) fn spawn(
        socket: UdpSocket,
        config: UdpConfig,
        responder: Responder,
        shared: Arc<Shared>,
        nonces: mpsc::Sender<TimeNonce>,
    ) -> io::Result<(Self, oneshot::Receiver<io::Result<()>>)> {
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        let event = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        let signal = Arc::new(Signal {
            event,
            is_stopped: AtomicBool::new(false),
        });
        let handle = Self(signal.clone());
        let (result_sender, result) = oneshot::channel();
        std::thread::Builder::new()
            .name("gateway-udp".to_owned())
            .spawn(move || {
                let socket = BatchSocket::new(socket, &config);
                let worker = Worker {
                    socket,
                    responder,
                    shared,
                    nonces,
                    signal,
                    outbox: Outbox::default(),
                    batch_size: config.batch_size,
                    drained_at: MonotonicTime::ZERO,
                };
                drop(result_sender.send(worker.run()));
            })?;
        Ok((handle, result))
    }

    /// Makes the thread look at the catalog, for notices and time replies to send.
    pub(super) fn wake(&self) {
        // The only possible error is an overflow of the counter, in which case it is readable.
        let _ = self.0.event.write(1);
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::Release);
        self.wake();
    }
}

struct Worker {
    socket: BatchSocket,
    responder: Responder,
    shared: Arc<Shared>,
    nonces: mpsc::Sender<TimeNonce>,
    signal: Arc<Signal>,
    outbox: Outbox,
    batch_size: usize,
    /// When the socket was last empty.
    drained_at: MonotonicTime,
}

impl Worker {
    fn run(mut self) -> io::Result<()> {
        let mut is_busy = false;
        while !self.signal.is_stopped.load(Ordering::Acquire) {
            let has_received = self.fill_backlog()?;
            let deadline = self.serve_batch();
            self.yield_to_feeds();
            if !self.responder.backlog.is_empty() || self.socket.is_batch_full() {
                continue;
            }
            if is_busy && has_received {
                std::thread::sleep(COALESCING_DELAY);
            } else {
                let start = Instant::now();
                self.wait_until(deadline)?;
                is_busy = start.elapsed() < COALESCING_DELAY / 2;
            }
        }
        Ok(())
    }

    /// Moves the socket's datagrams to the backlog, and returns whether there were any.
    fn fill_backlog(&mut self) -> io::Result<bool> {
        let mut has_received = false;
        for _ in 0..RECEIVED_BATCH_COUNT_MAX {
            self.socket.receive_batch()?;
            let now = read_monotonic_time();
            // The socket's timestamps follow the wall clock, which can step.
            let arrival_time = (now - self.socket.measure_queue_delay()).max(self.drained_at);
            for (source, datagram) in self.socket.iter_batch() {
                self.responder
                    .backlog
                    .push_datagram(arrival_time, source, datagram);
                has_received = true;
            }
            if !self.socket.is_batch_full() {
                self.drained_at = now;
                break;
            }
        }
        Ok(has_received)
    }

    /// Answers one batch and returns the responder's next timeout. No system call runs under the
    /// catalog's lock.
    fn serve_batch(&mut self) -> Option<MonotonicTime> {
        let mut counts = OutcomeCounts::default();
        let catalog = self.shared.catalog.read();
        let now = read_monotonic_time();
        self.responder.pause_detector.record_tick(now);
        self.responder.serve_backlog(
            now,
            &catalog,
            self.batch_size,
            &mut self.outbox,
            |outcome| counts[outcome as usize] += 1,
        );
        self.responder
            .handle_timeout(now, &catalog, &mut self.outbox);
        let deadline = self.responder.poll_timeout(&catalog);
        drop(catalog);

        let byte_count = self.outbox.get_byte_count();
        let error_count = self.socket.send_all(&mut self.outbox);
        self.shared
            .metrics
            .record_batch(&counts, byte_count, error_count);
        for nonce in self.responder.drain_nonces() {
            // A robot whose nonce does not fit the queue retries.
            let _ = self.nonces.try_send(nonce);
        }
        deadline
    }

    /// With more threads than cores, the feeds wait behind every UDP thread each time that they block, and in an
    /// overload the certificate would expire. All threads then pause in the same half of each [`FEED_YIELD_PERIOD`].
    fn yield_to_feeds(&self) {
        if self.responder.backlog.is_empty() {
            return;
        }
        let now = read_monotonic_time();
        let is_stale = || {
            let refresh = self.shared.catalog.read().get_last_refresh();
            refresh.is_some_and(|refresh| refresh.monotonic + CERTIFICATE_AGE_MAX < now)
        };
        if self.responder.backlog.is_overloaded(now) && is_stale() {
            let phase =
                Duration::from_micros(now.as_micros() % FEED_YIELD_PERIOD.as_micros() as u64);
            std::thread::sleep((FEED_YIELD_PERIOD / 2).saturating_sub(phase));
        }
    }

    /// Waits for a datagram, a wake-up or `deadline`, for at most [`TICK_INTERVAL`].
    fn wait_until(&self, deadline: Option<MonotonicTime>) -> io::Result<()> {
        let duration = deadline.map_or(TICK_INTERVAL, |deadline| {
            deadline
                .saturating_duration_since(read_monotonic_time())
                .min(TICK_INTERVAL)
        });
        let timeout =
            PollTimeout::try_from(duration.as_micros().div_ceil(1000)).unwrap_or(PollTimeout::MAX);
        let mut descriptors = [self.signal.event.as_fd(), self.socket.as_fd()]
            .map(|descriptor| PollFd::new(descriptor, PollFlags::POLLIN));
        match poll(&mut descriptors, timeout) {
            Ok(_) | Err(Errno::EINTR) => {}
            Err(error) => return Err(error.into()),
        }
        if descriptors[0].any() == Some(true) {
            self.signal.event.read()?;
        }
        Ok(())
    }
}
