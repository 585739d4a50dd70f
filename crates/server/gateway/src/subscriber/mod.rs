//! The replica side of the gateway: verifies the feeds and publishes what a quorum supports.
//!
//! Nothing here relies on who is at the other end of a connection. Attestations, clock readings and
//! epoch changes carry signatures, and grants must hash to a header that a quorum attests.

mod announcements;
mod attestations;
mod budget;
mod datagrams;
mod deltas;
mod download;
mod draft;
mod epochs;
mod next_bundle;
mod policy;
mod preview;
mod settings;
mod site_sync;
mod state;
mod suspension;
mod time_batcher;
mod transport;
mod uplink;
mod violation;

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::feed::{FeedMessage, FeedRefusal, FeedRequest, FeedSettings};
use qlease_core::{
    Digest, MonotonicTime, ReplicaId, SignedTime, SiteId, SiteVersion, TimeNonce, TrustBundle,
    VerifyError, codec,
};

use self::announcements::AnnouncementLog;
use self::attestations::AttestationLog;
use self::budget::Budget;
use self::datagrams::DatagramPath;
use self::download::Download;
use self::epochs::{CatchUp, FeedEpoch};
use self::next_bundle::{FeedOutlines, NextBundle};
use self::settings::StandbyMonitor;
use self::site_sync::SiteSync;
use self::state::FeedEvent;
pub(crate) use self::state::FeedState;
use self::suspension::SuspensionHistory;
use self::time_batcher::TimeBatcher;
use self::uplink::UplinkEstimator;
use self::violation::ExpectedMessages;
pub use self::violation::Violation;
use crate::catalog::Publication;

/// A feed returns to TCP after this long without a chain value, or after this many attestation
/// intervals if they are longer.
const IDLE_TIMEOUT_MIN: Duration = Duration::from_millis(300);
const IDLE_INTERVAL_COUNT: u16 = 4;

/// The most time requests to a replica that has sent nothing since. Without this limit, a replica
/// that resumes from a long pause would first sign a backlog of useless batches.
const UNANSWERED_COUNT_MAX: u8 = 4;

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
    #[error("delta was not requested")]
    UnexpectedDelta,
    #[error("headers of a delta are missing or not hash-linked")]
    InvalidDeltaHeaders,
    #[error("grants from replica {replica} do not match the certified header of version {version}")]
    GrantMismatch {
        replica: ReplicaId,
        version: SiteVersion,
    },
    #[error("replica does not know the site")]
    UnknownSite,
    #[error(transparent)]
    Refused(#[from] FeedRefusal),
    #[error(transparent)]
    Decode(#[from] codec::DecodeError),
    #[error("replica {0}; its feed is suspended for up to {1:?}")]
    Suspended(Violation, Duration),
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
    state: FeedState,
    connection: Connection,
    attestations: AttestationLog,
    announcements: AnnouncementLog,
    outlines: FeedOutlines,
    /// When the feed last ended a standby by lagging.
    lagged_at: Option<MonotonicTime>,
    /// The last time at which the feed was on standby.
    standby_time: Option<MonotonicTime>,
    suspensions: SuspensionHistory,
    budget: Budget,
    /// Until then the feed stays on TCP, and its datagrams are ignored.
    datagram_resume_time: MonotonicTime,
}

/// What ends with a feed's connection.
#[derive(Debug, Default)]
struct Connection {
    path: DatagramPath,
    epoch: FeedEpoch,
    expected: ExpectedMessages,
    /// What the replica was last asked for.
    settings: FeedSettings,
    /// When the replica is asked to sign the open time batch, if that still lacks a quorum.
    time_request_at: Option<MonotonicTime>,
    /// The root of the last time request, and when it was sent.
    last_time_request: Option<(Digest, MonotonicTime)>,
    /// The time requests since the replica's last message.
    unanswered_count: u8,
}

#[derive(Debug)]
pub(crate) struct Subscriber {
    site: SiteId,
    bundle: TrustBundle,
    next_bundle: NextBundle,
    preview: Option<preview::PreviewAssembly>,
    catch_up: CatchUp,
    /// The last suspension, or the last fresh quorum since then.
    last_quorum_time: MonotonicTime,
    /// Until then, `publications` wait for the first certificate of the new epoch.
    publication_deadline: Option<MonotonicTime>,
    feeds: [Feed; REPLICA_COUNT_MAX],
    site_sync: SiteSync,
    download: Download,
    time_batcher: TimeBatcher,
    credited_version: SiteVersion,
    tick_credit_time: Option<MonotonicTime>,
    idle_timeout: Duration,
    uplink: UplinkEstimator,
    standby: StandbyMonitor,
    /// Secret. It advances with each token.
    token_seed: Digest,
    probes: VecDeque<(ReplicaId, Vec<u8>)>,
    requests: VecDeque<(ReplicaId, FeedRequest)>,
    publications: VecDeque<Publication>,
}

impl Subscriber {
    pub(crate) fn new(site: SiteId, bundle: TrustBundle, seed: [u8; 32]) -> Self {
        Self {
            site,
            next_bundle: NextBundle::new(&bundle),
            preview: None,
            catch_up: CatchUp::default(),
            last_quorum_time: MonotonicTime::ZERO,
            publication_deadline: None,
            idle_timeout: IDLE_TIMEOUT_MIN,
            credited_version: SiteVersion::default(),
            tick_credit_time: None,
            uplink: UplinkEstimator::new(&bundle),
            standby: StandbyMonitor::default(),
            token_seed: Digest(seed),
            probes: VecDeque::new(),
            bundle,
            feeds: Default::default(),
            site_sync: SiteSync::new(site),
            download: Download::default(),
            time_batcher: TimeBatcher::default(),
            requests: VecDeque::new(),
            publications: VecDeque::new(),
        }
    }

    pub(crate) fn handle_connected(&mut self, replica: ReplicaId) {
        self.replace_connection(replica, FeedEvent::Connected);
        if !self.get_state(replica).is_connected() {
            return;
        }
        self.token_seed = Digest::compute("qlease/feed-token", &self.token_seed);
        let connection = &mut self.feeds[usize::from(replica.0)].connection;
        connection.path = DatagramPath::new(self.token_seed.get_prefix());
        connection.time_request_at = self
            .time_batcher
            .get_open_root()
            .map(|_| MonotonicTime::ZERO);
        // A replica that catches up would otherwise send the versions that the gateway has.
        let version = self.site_sync.get_version();
        if version > SiteVersion(0) {
            connection.settings.filter.version_min = version;
            (self.requests).push_back((replica, self.get_settings_request(replica)));
        }
        // Credit for this one would reward a replica that keeps closing its connection.
        let site = self.site;
        (self.requests).push_back((replica, FeedRequest::Subscribe { site }));
    }

    pub(crate) fn handle_disconnected(&mut self, replica: ReplicaId) {
        self.replace_connection(replica, FeedEvent::Disconnected);
    }

    pub(crate) fn get_state(&self, replica: ReplicaId) -> FeedState {
        let feed = self.feeds.get(usize::from(replica.0));
        feed.map_or(FeedState::Disconnected, |feed| feed.state)
    }

    /// Returns the bundle of the last verified epoch change, which may not be published yet.
    pub(crate) fn get_bundle(&self) -> &TrustBundle {
        &self.bundle
    }

    pub(crate) fn has_attestation(&self, replica: ReplicaId) -> bool {
        let attestations = &self.feeds[usize::from(replica.0)].attestations;
        attestations.get_latest_hash().is_some()
    }

    /// Returns the size in bytes of the largest frame that a correct `replica` can send next.
    pub(crate) fn get_frame_size_max(&self, replica: ReplicaId) -> usize {
        let connection = &self.feeds[usize::from(replica.0)].connection;
        connection.expected.get_frame_size_max()
    }

    /// Applies an `event` that starts or ends a connection.
    fn replace_connection(&mut self, replica: ReplicaId, event: FeedEvent) {
        if let Some(feed) = self.feeds.get_mut(usize::from(replica.0)) {
            feed.state.apply_event(event);
            let previous = std::mem::take(&mut feed.connection).expected;
            feed.connection.expected = previous.create_successor();
            self.download.cancel_request(replica);
            self.uplink.reset_path(replica);
        }
    }

    fn handle_message(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        message: FeedMessage,
    ) -> Result<(), FeedError> {
        let feed = &mut self.feeds[usize::from(replica.0)];
        feed.connection.unanswered_count = 0;
        if let FeedMessage::Extension(_) = message {
            feed.state
                .apply_event(FeedEvent::ValueReceived(now + self.idle_timeout));
        }
        let is_other_epoch = feed.connection.epoch.differs_from(self.bundle.epoch);
        if let FeedMessage::Attestation { .. } = message {
            feed.connection.epoch.unverified_attestation = Some(message.clone());
        }
        let attested_hash = match message {
            // An attestation does not wait for the announcement of its epoch, which TCP may have lost.
            FeedMessage::Attestation { .. }
                if feed.connection.epoch.announced > Some(self.bundle.epoch) =>
            {
                return Ok(());
            }
            FeedMessage::Extension(_) | FeedMessage::Time { .. } if is_other_epoch => return Ok(()),
            FeedMessage::Attestation {
                header_hash,
                attestation,
            } => {
                check_signer(replica, attestation.replica)?;
                match feed.attestations.insert_attestation(
                    now,
                    &self.bundle,
                    header_hash,
                    attestation,
                ) {
                    Err(_) if is_other_epoch => return Ok(()),
                    result => result?,
                }
                feed.connection.epoch.unverified_attestation = None;
                if let Some((chain, extension)) = feed.connection.path.unknown_value {
                    // Otherwise the lease would be one interval older until the next value.
                    feed.attestations
                        .apply_extension(now, Some(chain), extension)
                        .ok();
                }
                self.check_attestation(replica, header_hash);
                header_hash
            }
            FeedMessage::Extension(extension) => {
                let result = feed.attestations.apply_extension(now, None, extension);
                match result {
                    Ok(header_hash) => {
                        feed.connection.path.finish_repair();
                        self.uplink
                            .record_value(now, replica, feed.get_expiry(header_hash), false);
                    }
                    Err(_) => self.repair_feed(now, replica),
                }
                match result {
                    // The value was in flight during an epoch change, or its attestation is lost.
                    Err(FeedError::UnexpectedExtension) => return Ok(()),
                    result => result?,
                }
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
                return self.handle_update(now, replica, update);
            }
            FeedMessage::Delta(delta) => return self.handle_delta(now, replica, Ok(delta)),
            FeedMessage::NoDelta { required_size } => {
                return self.handle_delta(now, replica, Err(required_size));
            }
            FeedMessage::Time { nonce_root, time } => {
                return self.handle_time(now, replica, nonce_root, time);
            }
            FeedMessage::EpochChange(change) => {
                return self.handle_whole_change(now, replica, &change);
            }
            FeedMessage::NextBundle { outline, closing } => {
                return self.handle_outline(now, replica, outline, closing);
            }
            FeedMessage::SealedClosing(hash, closing) => {
                return self.handle_sealed_closing(replica, hash, closing);
            }
            FeedMessage::PendingRevocations { version, indexes } => {
                self.handle_announcement(now, replica, version, indexes);
                return Ok(());
            }
            FeedMessage::Key(key) => return self.handle_key(now, key),
            FeedMessage::CurrentEpoch(epoch) => {
                feed.connection.epoch.announced = Some(epoch);
                return Ok(());
            }
            // The runtime passes it to the key polls.
            FeedMessage::ReadersChanged(_) => return Ok(()),
            FeedMessage::UnknownSite => return Err(FeedError::UnknownSite),
            FeedMessage::Refused(refusal) => return Err(refusal.into()),
        };
        self.handle_attested_header(now, attested_hash)
    }

    fn handle_time(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        nonce_root: Digest,
        time: SignedTime,
    ) -> Result<(), FeedError> {
        let feed = &mut self.feeds[usize::from(replica.0)];
        check_signer(replica, time.replica)?;
        let request = &mut feed.connection.last_time_request;
        if let Some((_, send_time)) = request.take_if(|(root, _)| *root == nonce_root) {
            let round_trip = now.saturating_duration_since(send_time);
            (self.uplink).record_round_trip(replica, round_trip, feed.state == FeedState::Tcp);
        }
        let queue_delay = self.uplink.estimate_uplink(now).queue_delay;
        let batch =
            self.time_batcher
                .insert_time(now, &self.bundle, nonce_root, time, queue_delay)?;
        self.publications.extend(batch.map(Publication::Time));
        Ok(())
    }

    fn handle_attested_header(
        &mut self,
        now: MonotonicTime,
        attested_hash: Digest,
    ) -> Result<(), FeedError> {
        if attested_hash == self.site_sync.get_header_hash() {
            self.publish_attestations();
            return Ok(());
        }
        if !is_certified(&self.feeds, &self.bundle, attested_hash) {
            return Ok(());
        }
        self.site_sync.insert_certified_hash(attested_hash);
        self.advance_site(now)
    }

    pub(crate) fn queue_nonce(&mut self, nonce: TimeNonce) {
        self.time_batcher.queue_nonce(nonce);
    }

    pub(crate) fn handle_timeout(&mut self, now: MonotonicTime) {
        self.publication_deadline.take_if(|time| *time <= now);
        self.handle_transport_timeout(now);
        self.request_due_delta(now);
        self.request_due_keys(now);
        self.request_due_sealed_closing(now);
        if self.time_batcher.close_batch(now).is_some() {
            self.schedule_time_requests(now);
        }
        for (replica, feed) in self.bundle.iter_replica_ids().zip(&mut self.feeds) {
            let connection = &mut feed.connection;
            if connection
                .time_request_at
                .take_if(|time| *time <= now)
                .is_some()
                && let Some(nonce_root) = self.time_batcher.get_open_root()
                && connection.unanswered_count < UNANSWERED_COUNT_MAX
            {
                connection.unanswered_count += 1;
                connection.expected.time_count += 1;
                connection.last_time_request = Some((nonce_root, now));
                self.requests
                    .push_back((replica, FeedRequest::GetTime { nonce_root }));
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        [
            (self.site_sync.find_missing_delta()).map(|_| self.download.poll_timeout()),
            self.time_batcher.poll_timeout(),
            self.poll_quorum_timeout(),
            self.publication_deadline,
            self.catch_up.next_request_time,
            self.next_bundle.poll_timeout(),
            self.preview
                .as_ref()
                .and_then(|preview| preview.poll_timeout()),
        ]
        .into_iter()
        .chain(
            self.feeds
                .iter()
                .flat_map(|feed| [feed.state.poll_timeout(), feed.connection.time_request_at]),
        )
        .flatten()
        .min()
    }

    pub(crate) fn poll_request(&mut self) -> Option<(ReplicaId, FeedRequest)> {
        self.requests.pop_front()
    }

    /// Returns the next change. Readers of the catalog must not run until this returns `None`.
    pub(crate) fn poll_publication(&mut self) -> Option<Publication> {
        if self.publication_deadline.is_some() {
            return None;
        }
        self.publications.pop_front()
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
            self.site_sync.record_served_version();
            if self.publication_deadline.take().is_some() {
                tracing::info!("a quorum has attested the site in the new epoch");
            }
            let timeouts = std::array::from_fn(|index| {
                let chain = candidates.get(index)?.attestation.chain?;
                Some(chain.compute_extension_duration(IDLE_INTERVAL_COUNT))
            });
            let timeout = select_largest(timeouts, self.bundle.get_fault_count_max() + 1);
            self.idle_timeout = timeout.unwrap_or_default().max(IDLE_TIMEOUT_MIN);
            self.publications.push_back(Publication::Attestations {
                candidates,
                quorum_size,
            });
        }
    }
}

/// Returns the value of `rank`, where the largest has rank 1.
fn select_largest<T: Copy + Ord>(mut values: [T; REPLICA_COUNT_MAX], rank: usize) -> T {
    *values.select_nth_unstable(REPLICA_COUNT_MAX - rank).1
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
