//! The datagrams that a thread has read and not served yet, and its reaction to an overload.
//!
//! Reading a datagram costs a tenth of serving it, so a thread first empties its socket. While no datagram is
//! *late*, it serves them in order. Otherwise it serves by [`Priority`] and newest first, so that each reply
//! arrives before its robot repeats the request.
//!
//! During an *overload*, the robots that sync while a datagram is late are advised to send no extra syncs for
//! one period. Their share thus follows the missing CPU time, and no state outlasts the overload by more than that
//! period. `journal/gateway-overload.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::session::{QueueDelay, RadioAdvice, RequestKind, SYNC_PERIOD_MAX, Shedding};
use qlease_core::timing::RENEWAL_BUDGET;
use qlease_core::{DatagramType, MonotonicTime};

use crate::AddressPair;

/// The most bytes of one priority: a socket's buffer. The oldest datagrams make room for a new one.
const QUEUE_SIZE_MAX: usize = 8 << 20;
/// A datagram that has waited longer is late. Robots repeat requests from 75 ms on.
const LATE_DELAY: Duration = Duration::from_millis(50);
/// Only a longer wait begins or prolongs an overload. The robots that resume their extra syncs cause shorter ones.
const OVERLOAD_DELAY: Duration = Duration::from_millis(150);
/// An overload begins when datagrams have been late for this long, which a burst or a pause rarely causes.
const OVERLOAD_ONSET_DELAY: Duration = Duration::from_millis(250);
/// It ends when none has been late for this long: the advice has then ended at all robots.
const OVERLOAD_END_DELAY: Duration = Duration::from_millis(1500);
/// The time in which the advised delay returns to zero.
const DELAY_DECAY_DURATION: Duration = Duration::from_secs(1);

/// Highest first.
#[derive(Clone, Copy)]
enum Priority {
    /// What a robot repeats until it has a reply. The retry of a renewal selects no fragments, so all count.
    Renewal,
    /// Forwarded syncs, hellos and contact reports.
    Background,
    /// What the next scheduled sync repeats, discovery, and malformed datagrams.
    Extra,
}

impl Priority {
    fn from_datagram(datagram: &[u8]) -> Self {
        match DatagramType::read(datagram) {
            Some(DatagramType::SessionRequest) => match RequestKind::from_datagram(datagram) {
                Some(RequestKind::Renewal) => Self::Renewal,
                Some(RequestKind::Contacts) => Self::Background,
                Some(RequestKind::ExtraSync) | None => Self::Extra,
            },
            Some(DatagramType::Request) => Self::Renewal,
            Some(DatagramType::ForwardedSyncs | DatagramType::Hello) => Self::Background,
            _ => Self::Extra,
        }
    }
}

#[derive(Debug)]
pub(crate) struct QueuedDatagram {
    /// Orders the datagrams of all priorities.
    number: u64,
    pub(crate) arrival_time: MonotonicTime,
    pub(crate) source: AddressPair,
    pub(crate) bytes: Box<[u8]>,
}

impl QueuedDatagram {
    fn get_size(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

#[derive(Debug, Default)]
struct Queue {
    /// Oldest first.
    datagrams: VecDeque<QueuedDatagram>,
    size: usize,
}

impl Queue {
    fn compute_delay(&self, now: MonotonicTime) -> Duration {
        let oldest = self.datagrams.front();
        oldest.map_or(Duration::ZERO, |oldest| {
            now.saturating_duration_since(oldest.arrival_time)
        })
    }

    fn pop_datagram(&mut self, is_newest: bool) -> Option<QueuedDatagram> {
        let datagram = match is_newest {
            true => self.datagrams.pop_back(),
            false => self.datagrams.pop_front(),
        };
        datagram.inspect(|datagram| self.size -= datagram.get_size())
    }
}

#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// By [`Priority`].
    queues: [Queue; 3],
    pushed_count: u64,
    shed_count: u64,
    /// Since when every batch has found a late datagram.
    late_since: Option<MonotonicTime>,
    overloaded_until: MonotonicTime,
    /// The highest recent delay of a late renewal, and the time from which it decays.
    peak_delay: (Duration, MonotonicTime),
}

impl Backlog {
    pub(crate) fn push_datagram(
        &mut self,
        arrival_time: MonotonicTime,
        source: AddressPair,
        bytes: &[u8],
    ) {
        let queue = &mut self.queues[Priority::from_datagram(bytes) as usize];
        self.pushed_count += 1;
        let datagram = QueuedDatagram {
            number: self.pushed_count,
            arrival_time,
            source,
            bytes: bytes.into(),
        };
        queue.size += datagram.get_size();
        queue.datagrams.push_back(datagram);
        while queue.size > QUEUE_SIZE_MAX {
            queue.pop_datagram(false);
            self.shed_count += 1;
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.datagrams.is_empty())
    }

    /// Removes the `count_max` datagrams that are to be served next, and sheds those that newer ones have replaced.
    pub(crate) fn take_batch(
        &mut self,
        now: MonotonicTime,
        count_max: usize,
    ) -> Vec<QueuedDatagram> {
        let age_max = match self.is_overloaded(now) {
            true => RENEWAL_BUDGET,
            false => SYNC_PERIOD_MAX,
        };
        for queue in &mut self.queues {
            while queue.compute_delay(now) > age_max {
                queue.pop_datagram(false);
                self.shed_count += 1;
            }
        }
        let is_late = self.record_delays(now);
        let datagrams = std::iter::from_fn(|| {
            let mut queues = self
                .queues
                .iter_mut()
                .filter(|queue| !queue.datagrams.is_empty());
            let queue = match is_late {
                true => queues.next(),
                false => queues.min_by_key(|queue| queue.datagrams[0].number),
            };
            queue?.pop_datagram(is_late)
        });
        let mut batch = Vec::with_capacity(count_max);
        batch.extend(datagrams.take(count_max));
        // A robot's datagrams depend on each other, as a proof does on the ciphertext of its key.
        batch.sort_unstable_by_key(|datagram| datagram.number);
        batch
    }

    pub(crate) fn take_shed_count(&mut self) -> u64 {
        std::mem::take(&mut self.shed_count)
    }

    pub(crate) fn is_overloaded(&self, now: MonotonicTime) -> bool {
        now < self.overloaded_until
    }

    /// Returns whether renewals need the time that pushes would take.
    pub(crate) fn sheds_pushes(&self, now: MonotonicTime) -> bool {
        self.is_overloaded(now)
            && self.queues[Priority::Renewal as usize].compute_delay(now) > LATE_DELAY
    }

    /// Returns the advice for a robot whose datagram has waited for `own_delay`.
    pub(crate) fn get_advice(&self, now: MonotonicTime, own_delay: Duration) -> RadioAdvice {
        let delay = own_delay.max(self.compute_peak_delay(now));
        // The latest late batch has set `overloaded_until`.
        let is_late = now + (OVERLOAD_END_DELAY - LATE_DELAY) < self.overloaded_until;
        let shedding = match self.is_overloaded(now) {
            true if is_late => Shedding::ExtraSyncs,
            false if delay <= LATE_DELAY => return RadioAdvice::default(),
            // Retries then do not count as outages of the radio.
            _ => Shedding::Precautions,
        };
        RadioAdvice {
            shedding,
            queue_delay: QueueDelay::new(delay),
        }
    }

    /// Returns whether a datagram is late.
    fn record_delays(&mut self, now: MonotonicTime) -> bool {
        let delays = self.queues.each_ref().map(|queue| queue.compute_delay(now));
        if delays.iter().all(|&delay| delay <= LATE_DELAY) {
            self.late_since = None;
            return false;
        }
        let is_lasting = *self.late_since.get_or_insert(now) + OVERLOAD_ONSET_DELAY <= now;
        if (is_lasting || self.is_overloaded(now))
            && delays.iter().any(|&delay| delay > OVERLOAD_DELAY)
        {
            self.overloaded_until = now + OVERLOAD_END_DELAY;
        }
        let renewal_delay = delays[Priority::Renewal as usize].min(RENEWAL_BUDGET);
        if renewal_delay > self.compute_peak_delay(now).max(LATE_DELAY) {
            self.peak_delay = (renewal_delay, now);
        }
        true
    }

    fn compute_peak_delay(&self, now: MonotonicTime) -> Duration {
        let (delay, time) = self.peak_delay;
        match (time + DELAY_DECAY_DURATION).saturating_duration_since(now) {
            Duration::ZERO => Duration::ZERO,
            remainder => delay.mul_f32(remainder.div_duration_f32(DELAY_DECAY_DURATION)),
        }
    }
}
