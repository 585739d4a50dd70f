//! Detects the messages that no correct replica sends (`journal/feed-violations.md`).
//!
//! No rule reads an arrival time or a volume, so no pause or backlog can break one. Datagrams can be
//! forged, repeated and reordered, so only their verified signatures count.

use std::time::Duration;

use qlease_config::ATTESTATION_INTERVAL_MS_MAX;
use qlease_core::feed::{CHAIN_RESTART_DELAY, FeedMessage, UPDATE_SIZE_MAX};
use qlease_core::radio::OBJECT_SIZE_MAX;
use qlease_core::{Digest, ReplicaId, SiteVersion, WallTime};

use super::Subscriber;
use super::budget::Charge;

/// A replica that is configured with chains of this duration has one at every interval.
const CHAIN_DURATION_MIN: Duration = Duration::from_millis(2 * ATTESTATION_INTERVAL_MS_MAX as u64);

/// Exceeds an update and an attestation.
const UNREQUESTED_FRAME_SIZE_MAX: usize = 2 * UPDATE_SIZE_MAX;

/// Exceeds the signatures of every suite. A clock reading is free, so it must not be padded.
const SIGNATURE_SIZE_MAX: usize = 4 << 10;

/// The early restarts of a chain that one connection may have. With none, robots would download the
/// attestation that causes the suspension, because its replica would still rank as a stable signer.
const RESTART_COUNT_MAX: u64 = 2;

/// Why a feed is suspended. All but the last prove that its replica is faulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum Violation {
    #[error("sent a malformed frame or an invalid signature on its connection")]
    InvalidFrame,
    #[error("sent a larger frame than any request permits")]
    OversizedFrame,
    #[error("sent a delta, an epoch change or a clock reading that was not requested")]
    UnrequestedAnswer,
    #[error("repeated a site version on its connection")]
    RepeatedUpdate,
    #[error("restarts its chains within {CHAIN_RESTART_DELAY:?}")]
    RestartedChain,
    #[error("signs without a chain; attestation.chain_duration_ms must be equal on all replicas")]
    MissingChain,
    #[error("sends more than the site's versions and the requests explain")]
    ExcessVolume,
}

/// What a correct replica may still send on one connection.
#[derive(Debug, Default)]
pub(super) struct ExpectedMessages {
    delta_count: u64,
    delta_size_max: usize,
    pub(super) change_count: u64,
    pub(super) time_count: u64,
    /// The updates after this version.
    pub(super) version: Option<SiteVersion>,
    /// The last attested header, and the expiries with which it is not signed again.
    excluded_expiries: (Digest, std::ops::Range<WallTime>),
    restart_count: u64,
    /// The violation of the message that is being handled.
    pub(super) violation: Option<Violation>,
}

impl ExpectedMessages {
    /// Returns the state of the next connection. A request can leave on it before the driver reports it.
    pub(super) fn create_successor(self) -> Self {
        Self {
            delta_count: self.delta_count.min(1),
            delta_size_max: self.delta_size_max,
            change_count: self.change_count.min(1),
            time_count: self.time_count,
            ..Self::default()
        }
    }

    pub(super) fn expect_delta(&mut self, size_max: usize) {
        self.delta_size_max = size_max.max(self.delta_size_max);
        self.delta_count += 1;
    }

    pub(super) fn get_frame_size_max(&self) -> usize {
        let change_size_max = OBJECT_SIZE_MAX * usize::from(self.change_count > 0);
        (UNREQUESTED_FRAME_SIZE_MAX.max(change_size_max)).max(self.delta_size_max)
    }

    /// Checks a `message` of the connection.
    pub(super) fn check_message(&mut self, message: &FeedMessage) -> Charge {
        match message {
            FeedMessage::Delta(_) | FeedMessage::NoDelta { .. } if self.delta_count > 0 => {
                self.delta_count -= 1;
                self.delta_size_max *= usize::from(self.delta_count > 0);
                return Charge::Exempt;
            }
            FeedMessage::Time { time, .. }
                if self.time_count > 0 && time.signature.as_bytes().len() <= SIGNATURE_SIZE_MAX =>
            {
                self.time_count -= 1;
                return Charge::Exempt;
            }
            FeedMessage::EpochChange(_) if self.change_count > 0 => {
                self.change_count -= 1;
                return Charge::Exempt;
            }
            FeedMessage::Delta(_)
            | FeedMessage::NoDelta { .. }
            | FeedMessage::Time { .. }
            | FeedMessage::EpochChange(_) => self.violation = Some(Violation::UnrequestedAnswer),
            FeedMessage::Update(update) if Some(update.header.version) > self.version => {
                self.version = Some(update.header.version);
            }
            FeedMessage::Update(_) => self.violation = Some(Violation::RepeatedUpdate),
            _ => {}
        }
        Charge::Normal
    }
}

impl Subscriber {
    /// Checks the verified attestation of `header_hash` that `replica` has just sent.
    pub(super) fn check_attestation(
        &mut self,
        replica: ReplicaId,
        header_hash: Digest,
    ) -> Option<()> {
        let uses_chains = self.has_long_chains();
        let feed = &mut self.feeds[usize::from(replica.0)];
        let attestation = &feed.attestations.find_candidate(header_hash)?.attestation;
        let (expected, expiry) = (&mut feed.connection.expected, attestation.expiry);
        let end = expiry
            + attestation
                .compute_chain_duration()
                .min(CHAIN_RESTART_DELAY);
        let (previous_hash, excluded) = std::mem::replace(
            &mut expected.excluded_expiries,
            (header_hash, expiry + Duration::from_micros(1)..end),
        );
        if uses_chains && attestation.chain.is_none() {
            expected.violation = Some(Violation::MissingChain);
        } else if previous_hash == header_hash && excluded.contains(&expiry) {
            expected.restart_count += 1;
            expected.violation =
                (expected.restart_count > RESTART_COUNT_MAX).then_some(Violation::RestartedChain);
        }
        Some(())
    }

    pub(super) fn has_long_chains(&self) -> bool {
        self.find_chain_schedule().1 >= CHAIN_DURATION_MIN
    }
}
