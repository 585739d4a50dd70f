//! The conditions of one direction between two nodes, shared by all their connections.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::watch;
use tokio::time::Instant;

use super::lock_mutex;
use crate::UplinkConfig;

/// TCP payload of one packet at a 1,500-byte MTU.
const SEGMENT_BYTES: usize = 1448;

/// The IPv4 and UDP headers. TCP is charged only for its payload.
const DATAGRAM_HEADER_BYTES: usize = 28;

/// A lost segment is resent by a tail loss probe, two round trips later.
const RETRANSMISSION_ONE_WAY_DELAYS: u32 = 4;

/// What becomes of a packet that finds a queue full.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Overflow {
    Drop,
    /// The packet is lost, and its retransmission takes capacity after the queued data.
    Retransmit,
}

#[derive(Debug)]
pub(super) struct PathConditions {
    pub(super) one_way_delay: Duration,
    pub(super) jitter_ms: f64,
    pub(super) loss_percent: f64,
    pub(super) blocks_udp: bool,
    pub(super) bottlenecks: Vec<Arc<Bottleneck>>,
}

#[derive(Debug)]
pub(super) struct Path {
    conditions: PathConditions,
    random: Mutex<ChaCha8Rng>,
    /// Number of partitions that block this direction.
    pub(super) block_count: watch::Sender<u32>,
    pub(super) sent_bytes: AtomicU64,
    pub(super) delivered_bytes: AtomicU64,
    pub(super) blocked_bytes: AtomicU64,
}

impl Path {
    pub(super) fn new(conditions: PathConditions, seed: u64) -> Self {
        Self {
            conditions,
            random: Mutex::new(ChaCha8Rng::seed_from_u64(seed)),
            block_count: watch::Sender::new(0),
            sent_bytes: AtomicU64::new(0),
            delivered_bytes: AtomicU64::new(0),
            blocked_bytes: AtomicU64::new(0),
        }
    }

    /// Reserves capacity for `byte_count` bytes sent at `now`, and returns when they arrive.
    pub(super) fn schedule_arrival(&self, now: Instant, byte_count: usize) -> Instant {
        let (arrival, is_lost) = self.transmit_bytes(now, byte_count, Overflow::Retransmit);
        arrival + self.conditions.one_way_delay * RETRANSMISSION_ONE_WAY_DELAYS * is_lost.into()
    }

    /// Like [`Self::schedule_arrival`], for a datagram. Returns `None` if it is lost.
    pub(super) fn schedule_datagram(&self, now: Instant, byte_count: usize) -> Option<Instant> {
        let (arrival, is_lost) =
            self.transmit_bytes(now, byte_count + DATAGRAM_HEADER_BYTES, Overflow::Drop);
        if self.is_blocked() {
            self.blocked_bytes
                .fetch_add(byte_count as u64, Ordering::Relaxed);
            return None;
        }
        (!is_lost && !self.conditions.blocks_udp).then_some(arrival)
    }

    pub(super) fn is_blocked(&self) -> bool {
        *self.block_count.borrow() > 0
    }

    /// Returns the arrival time, and whether a packet is lost.
    fn transmit_bytes(
        &self,
        now: Instant,
        byte_count: usize,
        overflow: Overflow,
    ) -> (Instant, bool) {
        self.sent_bytes
            .fetch_add(byte_count as u64, Ordering::Relaxed);
        let conditions = &self.conditions;
        let (mut arrival, mut has_overflowed) = (now, false);
        for bottleneck in &conditions.bottlenecks {
            has_overflowed |= bottleneck.is_full(arrival);
            if has_overflowed && overflow == Overflow::Drop {
                return (arrival, true);
            }
            arrival = bottleneck.reserve_capacity(arrival, byte_count);
        }
        let mut random = lock_mutex(&self.random);
        arrival += conditions.one_way_delay
            + Duration::from_secs_f64(random.random::<f64>() * conditions.jitter_ms / 1e3);
        let is_lost = (0..byte_count.div_ceil(SEGMENT_BYTES))
            .any(|_| random.random_bool(conditions.loss_percent / 100.0));
        (arrival, is_lost || has_overflowed)
    }

    /// Returns when `arrival` has passed and the path is not blocked.
    pub(super) async fn wait_for_delivery(&self, arrival: Instant) {
        // The timer rounds up to 1 ms, which would slow a path without delay.
        if arrival > Instant::now() {
            tokio::time::sleep_until(arrival).await;
        }
        // `self` holds the sender, so the channel cannot close.
        let _ = self
            .block_count
            .subscribe()
            .wait_for(|count| *count == 0)
            .await;
    }
}

/// A link of limited capacity that serves its users in arrival order.
#[derive(Debug)]
pub(super) struct Bottleneck {
    capacity_mbit_s: f64,
    queue_duration: Duration,
    busy_until: Mutex<Instant>,
}

impl Bottleneck {
    pub(super) fn new(uplink: &UplinkConfig) -> Self {
        Self {
            capacity_mbit_s: uplink.capacity_mbit_s,
            queue_duration: Duration::from_secs_f64(uplink.queue_ms / 1e3),
            busy_until: Mutex::new(Instant::now()),
        }
    }

    fn is_full(&self, now: Instant) -> bool {
        self.capacity_mbit_s.is_finite()
            && *lock_mutex(&self.busy_until) > now + self.queue_duration
    }

    fn reserve_capacity(&self, earliest_start: Instant, byte_count: usize) -> Instant {
        let mut busy_until = lock_mutex(&self.busy_until);
        let transmission_time =
            Duration::from_secs_f64(byte_count as f64 * 8e-6 / self.capacity_mbit_s);
        *busy_until = earliest_start.max(*busy_until) + transmission_time;
        *busy_until
    }
}
