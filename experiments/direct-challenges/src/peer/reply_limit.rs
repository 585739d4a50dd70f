//! Limits on the large or expensive replies that others can request.
//!
//! Each kind of reply has its own limits, and each source its own share of them, so that one flood
//! blocks neither other sources nor other kinds.

use core::hash::BuildHasher;
use core::time::Duration;

use alloc::boxed::Box;
use foldhash::fast::FixedState;
use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;

use super::route::Route;

/// The buckets that sources without a contact are hashed to.
const SOURCE_BUCKET_COUNT: usize = 32;
/// All sources without a contact together get the replies of this many.
const UNKNOWN_SOURCE_SHARE_COUNT: u32 = 3;

#[derive(Clone, Copy)]
pub(super) enum ReplyKind {
    /// As long as its request, and without cryptography.
    PublicKey,
    /// Costs an encapsulation and a decapsulation.
    Ciphertext,
    /// Ten times as long as its request, which can be replayed.
    Proof,
    /// Any reply through a gateway, which counts against the robot's own rate limit there.
    Relayed,
}

impl ReplyKind {
    /// Returns the replies a second for one source, and how many it may get at once.
    fn get_rate_and_burst(self) -> (u32, u32) {
        match self {
            Self::PublicKey => (64, 20),
            Self::Ciphertext | Self::Proof => (10, 10),
            // Half of that limit if every reply is a key exchange step.
            Self::Relayed => (25, 25),
        }
    }
}

/// The limits of one source.
#[derive(Clone, Copy, Default)]
pub(super) struct ReplyLimit([TokenBucket; 4]);

impl ReplyLimit {
    pub(super) fn try_acquire(&mut self, now: MonotonicTime, kind: ReplyKind) -> bool {
        self.try_acquire_share(now, kind, 1)
    }

    fn try_acquire_share(&mut self, now: MonotonicTime, kind: ReplyKind, share_count: u32) -> bool {
        let (rate, burst) = kind.get_rate_and_burst();
        let cost = Duration::from_secs(1) / rate;
        self.0[kind as usize].try_charge_cost(now, cost / share_count, cost * burst)
    }
}

/// The limits of the sources that are not contacts.
pub(super) struct UnknownSourceLimits {
    hasher: FixedState,
    by_source: Option<Box<[ReplyLimit; SOURCE_BUCKET_COUNT]>>,
    total: ReplyLimit,
}

impl UnknownSourceLimits {
    pub(super) fn new(hash_seed: u64) -> Self {
        Self {
            hasher: FixedState::with_seed(hash_seed),
            by_source: None,
            total: ReplyLimit::default(),
        }
    }

    pub(super) fn try_acquire(
        &mut self,
        now: MonotonicTime,
        source: &Route,
        kind: ReplyKind,
    ) -> bool {
        let index = self.hasher.hash_one(source) as usize % SOURCE_BUCKET_COUNT;
        self.by_source.get_or_insert_default()[index].try_acquire(now, kind)
            // A faulty gateway can invent senders, and would exhaust a total for all gateways.
            && (matches!(kind, ReplyKind::Relayed) || self
                .total
                .try_acquire_share(now, kind, UNKNOWN_SOURCE_SHARE_COUNT))
    }
}
