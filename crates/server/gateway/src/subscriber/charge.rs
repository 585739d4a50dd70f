//! Decides how a message counts against its replica's [budget](super::budget).

use std::time::Duration;

use qlease_core::feed::FeedMessage;
use qlease_core::{Attestation, Epoch, ReplicaId, SiteVersion};

use super::{Subscriber, select_largest};

/// The most repeated signatures that a replica can save up by not answering subscriptions.
const REPETITION_COUNT_MAX: u8 = 6;

/// A second signature of one header is redundant if it follows the first sooner than this.
const CHAIN_DURATION_MIN: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Charge {
    /// The gateway has requested it, or every replica must send it once.
    Exempt,
    Normal,
    /// It is invalid, or signs no new version.
    Redundant,
    /// A redundant signature that abandons a chain for none, so another is due at each tick.
    Unchained,
}

/// What a correct replica may still send on one connection.
#[derive(Debug, Default)]
pub(super) struct ExpectedMessages {
    pub(super) snapshot_count: u32,
    /// The fragments that have arrived since the last restored frame.
    pub(super) fragment_count: usize,
    /// The changes that close this epoch and later ones.
    pub(super) epoch: Epoch,
    /// The updates after this version. It outlasts the connection, so reconnecting earns no exemption.
    pub(super) version: SiteVersion,
    /// The subscriptions whose answer may repeat an attestation.
    repetition_count: u8,
    has_unattested_update: bool,
    has_attested: bool,
}

impl ExpectedMessages {
    pub(super) fn add_repetition(&mut self) {
        self.repetition_count = REPETITION_COUNT_MAX.min(self.repetition_count + 1);
    }
}

impl Subscriber {
    pub(super) fn classify_message(&mut self, replica: ReplicaId, message: &FeedMessage) -> Charge {
        let feed = &mut self.feeds[usize::from(replica.0)];
        let expected = &mut feed.connection.expected;
        match message {
            FeedMessage::Snapshot(_) if expected.snapshot_count > 0 => {
                expected.snapshot_count -= 1;
                Charge::Exempt
            }
            FeedMessage::EpochChange(change)
                if (expected.epoch.next()..=self.bundle.epoch.next())
                    .contains(&change.next_bundle.epoch) =>
            {
                expected.epoch = change.next_bundle.epoch;
                Charge::Exempt
            }
            FeedMessage::Update(update) => {
                expected.has_unattested_update = true;
                // A replica that catches up sends at once what the others have sent over time.
                if update.header.version > expected.version && self.site_sync.has_applied(update) {
                    expected.version = update.header.version;
                    return Charge::Exempt;
                }
                Charge::Normal
            }
            FeedMessage::Attestation {
                header_hash,
                attestation,
            } => {
                let follows_update = std::mem::take(&mut expected.has_unattested_update);
                let is_useful = match feed.attestations.find_candidate(*header_hash) {
                    _ if !std::mem::replace(&mut expected.has_attested, true) => true,
                    _ if feed.connection.epoch.differs_from(self.bundle.epoch) => true,
                    Some(previous) if previous.attestation == *attestation => {
                        let is_requested = expected.repetition_count > 0;
                        expected.repetition_count -= u8::from(is_requested);
                        is_requested
                    }
                    Some(previous) => is_renewal(&previous.attestation, attestation),
                    // A datagram can overtake its update, which another replica has then usually sent.
                    None => follows_update || self.site_sync.contains_header(*header_hash),
                };
                let has_chains = self.feeds.each_ref().map(|feed| {
                    let current = feed
                        .attestations
                        .find_candidate(self.site_sync.get_header_hash());
                    let chain = current.and_then(|current| current.attestation.chain);
                    chain.is_some_and(|chain| {
                        chain.compute_extension_duration(chain.length) >= CHAIN_DURATION_MIN
                    })
                });
                // Replicas that are configured with short chains all sign often.
                let uses_chains = select_largest(has_chains, self.bundle.get_fault_count_max() + 1);
                if is_useful || !uses_chains {
                    Charge::Normal
                } else if has_chains[usize::from(replica.0)] && attestation.chain.is_none() {
                    Charge::Unchained
                } else {
                    Charge::Redundant
                }
            }
            _ => Charge::Normal,
        }
    }
}

/// Returns whether the chain of `next` starts or ends clearly later than that of `previous`. Signed
/// times tell a backlog from a flood, which arrival times do not.
fn is_renewal(previous: &Attestation, next: &Attestation) -> bool {
    let compute_last_expiry = |attestation: &Attestation| {
        let duration = attestation
            .chain
            .map(|chain| chain.compute_extension_duration(chain.length));
        attestation.expiry + duration.unwrap_or_default()
    };
    next.expiry >= previous.expiry + CHAIN_DURATION_MIN
        || compute_last_expiry(next) >= compute_last_expiry(previous) + CHAIN_DURATION_MIN
}
