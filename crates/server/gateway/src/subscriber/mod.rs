//! The replica side of the gateway: verifies the feeds and publishes what a quorum supports.
//!
//! Nothing here relies on who is at the other end of a connection. Attestations, clock readings and
//! epoch changes carry signatures, and grants must hash to a header that a quorum attests.

mod attestations;
mod budget;
mod datagrams;
mod site_sync;
mod standby;
mod time_batcher;
mod transport;

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::feed::{FeedMessage, FeedRefusal, FeedRequest};
use qlease_core::radio::{OBJECT_SIZE_MAX, ObjectSizeError};
use qlease_core::{
    Digest, Epoch, EpochChange, MonotonicTime, ReplicaId, SiteId, SiteVersion, TimeNonce,
    TrustBundle, VerifyError, codec,
};

use self::attestations::AttestationLog;
use self::budget::Budgets;
use self::datagrams::DatagramPath;
use self::site_sync::SiteSync;
use self::standby::FeedDelays;
use self::time_batcher::TimeBatcher;
use crate::catalog::Publication;

/// The timeout of a subscription that repairs a feed doubles to this value.
const REPAIR_TIMEOUT_MAX: Duration = Duration::from_secs(1);

/// The most time requests to a replica that has sent nothing since. Without this limit, a replica
/// that resumes from a long pause would first sign a backlog of useless batches.
const UNANSWERED_COUNT_MAX: u8 = 4;

/// The epoch changes before the configured trust bundle that every feed delivers. The runtime
/// fetches older ones when a robot asks for them.
const EARLIER_EPOCH_COUNT_MAX: u32 = 2;

/// Why a replica's message was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum FeedError {
    #[error(transparent)]
    Verify(#[from] VerifyError),
    #[error(
        "message is signed as replica {actual}, expected {expected}; check the order of replica_addresses"
    )]
    WrongSigner {
        expected: ReplicaId,
        actual: ReplicaId,
    },
    #[error("chain extension follows no valid attestation")]
    UnexpectedExtension,
    #[error("snapshot was not requested")]
    UnexpectedSnapshot,
    #[error("snapshot headers are missing, too many or not hash-linked")]
    InvalidSnapshotHeaders,
    #[error("grants from replica {replica} do not match the certified header of version {version}")]
    GrantMismatch {
        replica: ReplicaId,
        version: SiteVersion,
    },
    #[error("epoch change is too large: {0}")]
    EpochChangeTooLarge(#[from] ObjectSizeError),
    #[error("replica does not know the site")]
    UnknownSite,
    #[error(transparent)]
    Refused(#[from] FeedRefusal),
    #[error(transparent)]
    Decode(#[from] codec::DecodeError),
    #[error("replica sends far more than the others; its feed is suspended for up to {0:?}")]
    BudgetExceeded(Duration),
}

impl FeedError {
    /// Returns the faulty replica if it can differ from the sender of the last message.
    pub fn get_faulty_replica(&self) -> Option<ReplicaId> {
        match self {
            Self::GrantMismatch { replica, .. } => Some(*replica),
            _ => None,
        }
    }
}

#[derive(Debug, Default)]
struct Feed {
    is_connected: bool,
    attestations: AttestationLog,
    /// Whether an epoch change discarded `attestations`, and the replica has sent none since.
    is_attestation_discarded: bool,
    /// The replica has sent the changes up to this epoch, of those before the configured bundle.
    history_epoch: Epoch,
    unanswered_count: u8,
    /// When the replica is asked to sign the open time batch, if that still lacks a quorum.
    time_request_at: Option<MonotonicTime>,
    next_resubscribe_time: MonotonicTime,
    /// The timeout of the last repair, or zero after a valid chain value in a datagram.
    repair_timeout: Duration,
    path: DatagramPath,
    delays: FeedDelays,
    /// The last time at which the feed was on standby.
    standby_time: Option<MonotonicTime>,
    /// Whether the last chain value in a datagram belongs to no known attestation.
    is_chain_unknown: bool,
    /// Whether an update or a subscription has come since the last attestation.
    is_attestation_expected: bool,
    /// Fragments since the last restored frame.
    fragment_count: usize,
    requested_snapshot_count: u32,
    /// Subscriptions whose answer may repeat epoch changes.
    subscription_count: u32,
    /// The next epoch of the last change that the replica sent.
    received_epoch: Epoch,
}

#[derive(Debug)]
pub(crate) struct Subscriber {
    site: SiteId,
    bundle: TrustBundle,
    configured_epoch: Epoch,
    feeds: [Feed; REPLICA_COUNT_MAX],
    site_sync: SiteSync,
    time_batcher: TimeBatcher,
    budgets: Budgets,
    next_standby_time: MonotonicTime,
    /// Since when the active quorum of a standby lags.
    lag_start_time: Option<MonotonicTime>,
    /// Secret. It advances with each token.
    token_seed: Digest,
    probes: VecDeque<(ReplicaId, Vec<u8>)>,
    requests: VecDeque<(ReplicaId, FeedRequest)>,
    publications: VecDeque<Publication>,
}

impl Subscriber {
    pub(crate) fn new(site: SiteId, bundle: TrustBundle, seed: [u8; 32]) -> Self {
        let history_epoch = Epoch(bundle.epoch.0.saturating_sub(EARLIER_EPOCH_COUNT_MAX));
        Self {
            site,
            configured_epoch: bundle.epoch,
            budgets: Budgets::new(bundle.get_fault_count_max()),
            next_standby_time: MonotonicTime::ZERO,
            lag_start_time: None,
            token_seed: Digest(seed),
            probes: VecDeque::new(),
            bundle,
            feeds: std::array::from_fn(|_| Feed {
                history_epoch,
                ..Feed::default()
            }),
            site_sync: SiteSync::new(site),
            time_batcher: TimeBatcher::default(),
            requests: VecDeque::new(),
            publications: VecDeque::new(),
        }
    }

    pub(crate) fn handle_connected(&mut self, replica: ReplicaId) {
        if let Some(feed) = self.feeds.get_mut(usize::from(replica.0))
            && !self.budgets.is_suspended(replica)
        {
            (feed.is_connected, feed.unanswered_count) = (true, 0);
            self.token_seed = Digest::compute("qlease/feed-token", &self.token_seed);
            feed.path = DatagramPath::new(self.token_seed.get_prefix());
            self.send_subscription(replica);
            if let Some(nonce_root) = self.time_batcher.get_open_root() {
                self.requests
                    .push_back((replica, FeedRequest::GetTime { nonce_root }));
            }
        }
    }

    pub(crate) fn handle_disconnected(&mut self, replica: ReplicaId) {
        if let Some(feed) = self.feeds.get_mut(usize::from(replica.0)) {
            feed.is_connected = false;
            feed.path = DatagramPath::default();
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        message: FeedMessage,
    ) -> Result<(), FeedError> {
        self.bundle.get_replica_keys(replica)?;
        let feed = &mut self.feeds[usize::from(replica.0)];
        feed.unanswered_count = 0;
        let attested_hash = match message {
            FeedMessage::Attestation {
                header_hash,
                attestation,
            } => {
                check_signer(replica, attestation.replica)?;
                feed.attestations.insert_attestation(
                    now,
                    &self.bundle,
                    header_hash,
                    attestation,
                )?;
                feed.is_attestation_discarded = false;
                header_hash
            }
            FeedMessage::Extension(_) if feed.is_attestation_discarded => return Ok(()),
            FeedMessage::Extension(extension) => {
                let result = feed.attestations.apply_extension(now, None, extension);
                result.inspect_err(|_| self.repair_feed(now, replica))?
            }
            FeedMessage::OverlapExtension(chain, extension) => match feed
                .attestations
                .apply_extension(now, Some(chain), extension)
            {
                // The next header is already certified.
                Err(FeedError::UnexpectedExtension) => return Ok(()),
                result => result?,
            },
            FeedMessage::Update(update) => {
                if self.site_sync.count_other_senders(replica, &update)
                    == self.bundle.get_fault_count_max()
                {
                    self.publications
                        .push_back(Publication::Committed(update.clone()));
                }
                self.site_sync.insert_update(replica, update);
                return self.advance_site();
            }
            FeedMessage::Snapshot(snapshot) => {
                self.site_sync.insert_snapshot(replica, snapshot)?;
                return self.advance_site();
            }
            FeedMessage::Time { nonce_root, time } => {
                check_signer(replica, time.replica)?;
                let batch = self
                    .time_batcher
                    .insert_time(now, &self.bundle, nonce_root, time)?;
                self.publications.extend(batch.map(Publication::Time));
                return Ok(());
            }
            FeedMessage::EpochChange(change) => return self.handle_epoch_change(replica, &change),
            FeedMessage::UnknownSite => return Err(FeedError::UnknownSite),
            FeedMessage::Refused(refusal) => return Err(refusal.into()),
        };
        self.handle_attested_header(attested_hash)
    }

    fn handle_attested_header(&mut self, attested_hash: Digest) -> Result<(), FeedError> {
        if attested_hash == self.site_sync.get_header_hash() {
            self.publish_attestations();
            return Ok(());
        }
        if !is_certified(&self.feeds, &self.bundle, attested_hash) {
            return Ok(());
        }
        self.site_sync.insert_certified_hash(attested_hash);
        self.advance_site()
    }

    pub(crate) fn queue_nonce(&mut self, nonce: TimeNonce) {
        self.time_batcher.queue_nonce(nonce);
    }

    pub(crate) fn handle_timeout(&mut self, now: MonotonicTime) {
        self.handle_transport_timeout(now);
        let snapshot_source = self
            .site_sync
            .choose_snapshot_source(now, |replica, header_hash| {
                let feed = &self.feeds[usize::from(replica.0)];
                feed.is_connected && feed.attestations.find_candidate(header_hash).is_some()
            });
        if let Some(replica) = snapshot_source {
            self.feeds[usize::from(replica.0)].requested_snapshot_count += 1;
            self.requests.push_back((replica, FeedRequest::GetSnapshot));
        }

        if self.time_batcher.close_batch(now).is_some() {
            self.schedule_time_requests(now);
        }
        for (replica, feed) in self.bundle.iter_replica_ids().zip(&mut self.feeds) {
            if feed.time_request_at.take_if(|time| *time <= now).is_some()
                && let Some(nonce_root) = self.time_batcher.get_open_root()
                && feed.is_connected
                && feed.unanswered_count < UNANSWERED_COUNT_MAX
            {
                feed.unanswered_count += 1;
                self.requests
                    .push_back((replica, FeedRequest::GetTime { nonce_root }));
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        [
            self.site_sync.poll_timeout(),
            self.time_batcher.poll_timeout(),
            self.poll_transport_timeout(),
        ]
        .into_iter()
        .chain(self.feeds.iter().map(|feed| feed.time_request_at))
        .flatten()
        .min()
    }

    pub(crate) fn poll_request(&mut self) -> Option<(ReplicaId, FeedRequest)> {
        self.requests.pop_front()
    }

    /// Returns the next change. Readers of the catalog must not run until this returns `None`.
    pub(crate) fn poll_publication(&mut self) -> Option<Publication> {
        self.publications.pop_front()
    }

    fn advance_site(&mut self) -> Result<(), FeedError> {
        let mut result = Ok(());
        loop {
            match self.site_sync.advance_version() {
                Ok(None) => return result,
                // The faulty data is gone, so the next iteration uses another replica's.
                Err(error) => result = Err(error),
                Ok(Some(transition)) => {
                    for feed in &mut self.feeds {
                        feed.attestations
                            .remove_before(self.site_sync.get_header_hash());
                    }
                    // This drops older headers that reached their quorum after the new one.
                    self.site_sync.retain_certified_hashes(|&hash| {
                        is_certified(&self.feeds, &self.bundle, hash)
                    });
                    self.publications.push_back(Publication::Site(transition));
                    self.publish_attestations();
                }
            }
        }
    }

    fn publish_attestations(&mut self) {
        let header_hash = self.site_sync.get_header_hash();
        let candidates: Vec<_> = self
            .feeds
            .iter()
            .filter_map(|feed| feed.attestations.find_candidate(header_hash))
            .cloned()
            .collect();
        let quorum_size = self.bundle.get_quorum_size();
        if candidates.len() >= quorum_size {
            self.publications.push_back(Publication::Attestations {
                candidates,
                quorum_size,
            });
        }
    }

    fn handle_epoch_change(
        &mut self,
        replica: ReplicaId,
        change: &EpochChange,
    ) -> Result<(), FeedError> {
        let next_epoch = change.next_bundle.epoch;
        if next_epoch > self.bundle.epoch {
            self.bundle = change.verify(&self.bundle)?.clone();
            self.publications.push_back(Publication::EpochChange {
                next_bundle: self.bundle.clone(),
                encoded: codec::encode(change),
            });
            // R11: nothing that was signed in the closed epoch is served again.
            self.time_batcher.requeue_open_batch();
            self.site_sync.retain_certified_hashes(|_| false);
            for feed in &mut self.feeds {
                feed.attestations = AttestationLog::default();
                feed.is_attestation_discarded = true;
            }
            // Attestations of the new epoch that arrived before this change were rejected.
            self.bundle
                .iter_replica_ids()
                .for_each(|replica| self.send_subscription(replica));
            return Ok(());
        }
        let feed = &mut self.feeds[usize::from(replica.0)];
        if next_epoch <= self.configured_epoch && next_epoch > feed.history_epoch {
            let encoded = codec::encode(change);
            if encoded.len() > OBJECT_SIZE_MAX {
                return Err(ObjectSizeError(encoded.len()).into());
            }
            feed.history_epoch = next_epoch;
            let closed_epoch = Epoch(next_epoch.0 - 1);
            self.publications
                .push_back(Publication::EarlierEpochChange {
                    closed_epoch,
                    replica,
                    encoded,
                });
        }
        Ok(())
    }

    /// Asks for the current attestation again, which would otherwise come only with the next chain.
    fn repair_feed(&mut self, now: MonotonicTime, replica: ReplicaId) {
        let feed = &mut self.feeds[usize::from(replica.0)];
        if now >= feed.next_resubscribe_time {
            feed.repair_timeout = (2 * feed.repair_timeout)
                .clamp(feed.path.get_repair_timeout_min(), REPAIR_TIMEOUT_MAX);
            feed.next_resubscribe_time = now + feed.repair_timeout;
            self.send_subscription(replica);
            // A replica can cause a repair, so it earns no exemption from its budget.
            self.feeds[usize::from(replica.0)].subscription_count -= 1;
        }
    }

    fn send_subscription(&mut self, replica: ReplicaId) {
        let feed = &mut self.feeds[usize::from(replica.0)];
        feed.is_attestation_expected = true;
        feed.subscription_count += 1;
        let epoch = if feed.history_epoch < self.configured_epoch {
            feed.history_epoch
        } else {
            self.bundle.epoch
        };
        if feed.is_connected {
            self.requests.push_back((
                replica,
                FeedRequest::Subscribe {
                    site: self.site,
                    epoch,
                },
            ));
        }
    }
}

fn is_certified(feeds: &[Feed], bundle: &TrustBundle, header_hash: Digest) -> bool {
    feeds
        .iter()
        .filter_map(|feed| feed.attestations.find_candidate(header_hash))
        .count()
        >= bundle.get_quorum_size()
}

/// Ensures that each signer is counted through one feed only.
fn check_signer(expected: ReplicaId, actual: ReplicaId) -> Result<(), FeedError> {
    if actual != expected {
        return Err(FeedError::WrongSigner { expected, actual });
    }
    Ok(())
}
