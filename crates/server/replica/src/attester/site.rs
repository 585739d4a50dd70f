//! The attestations of one site (R1).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use qlease_config::ATTESTATION_INTERVAL_MS_MAX;
use qlease_core::chain::CHAIN_LENGTH_MAX;
use qlease_core::feed::datagram::{ChainTag, OVERLAP_CHAIN_COUNT_MAX};
use qlease_core::feed::{
    CHAIN_RESTART_DELAY, FeedFilter, FeedMessage, THROTTLED_INTERVAL_MS, UPDATE_SIZE_MAX,
};
use qlease_core::{
    AttestationStatement, ChainExtension, Digest, HashChain, Height, SiteId, SiteVersion, WallTime,
};
use rand::Rng;

use super::EpochSigner;
use super::announcements::AnnouncementQueue;
use crate::link::{LinkId, Outbox, encode_frame};
use crate::site_table::SiteTable;

/// The least time between the ticks of two groups of sites. With a long interval and many gateways,
/// the groups spread a replica's packets over the interval (`journal/scale.md`).
const GROUP_SPACING_MIN_MS: u16 = 4;

/// With a shorter interval all sites are one group, which saves wake-ups.
const GROUPED_INTERVAL_MIN_MS: u16 = 32;

/// After a gap of this length, grouped sites resume at their next tick and not all at once.
const STALL_DURATION_MIN_MS: u64 = 1000;

/// The chain values that a replica sends to all gateways in one second, each in a packet of its own.
/// It gives 2,000 gateways 40 ms, for about 45 Mbit/s (`journal/feed-scale.md`).
const VALUES_PER_SECOND_MAX: usize = 50_000;

/// An interval that the load determines is a multiple of this. Each change restarts every chain.
const INTERVAL_STEP_MS: usize = 5;

/// When a replica attests, and for how long one signature can be extended.
///
/// All replicas attest a site at the same instants, called ticks, one interval apart, and start its
/// next chain at the same tick. A lease is therefore equally fresh whichever five replicas answer,
/// and a robot downloads new signatures once per chain instead of once per replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttestationSchedule {
    interval_ms: u16,
    ticks_per_signature: u16,
}

impl AttestationSchedule {
    /// Creates a schedule. With a `chain_duration_ms` of 0 every attestation is a new signature.
    /// Values are clamped to an interval of at least 1 ms and to the longest chain that verifiers accept.
    pub fn new(interval_ms: u16, chain_duration_ms: u32) -> Self {
        let interval_ms = interval_ms.max(1);
        let tick_count =
            (chain_duration_ms / u32::from(interval_ms)).clamp(1, CHAIN_LENGTH_MAX.into());
        Self {
            interval_ms,
            ticks_per_signature: tick_count as u16,
        }
    }

    /// Lengthens the interval as far as `gateway_count` gateways require, and keeps the chain duration.
    pub(super) fn adapt_to_load(self, gateway_count: usize) -> Self {
        let required_ms = (gateway_count * 1000 / VALUES_PER_SECOND_MAX)
            .next_multiple_of(INTERVAL_STEP_MS)
            .min(ATTESTATION_INTERVAL_MS_MAX.into());
        Self::new(
            self.interval_ms.max(required_ms as u16),
            u32::from(self.interval_ms) * u32::from(self.ticks_per_signature),
        )
    }

    /// Returns the time from `time` to the next tick of any site.
    pub(super) fn compute_next_tick_delay(&self, time: WallTime) -> Duration {
        (0..self.count_groups())
            .map(SiteId)
            .map(|site| self.compute_tick_time(site, self.compute_tick(site, time) + 1))
            .fold(WallTime::MAX, Ord::min)
            .saturating_duration_since(time)
    }

    fn count_groups(&self) -> u32 {
        if self.interval_ms < GROUPED_INTERVAL_MIN_MS {
            return 1;
        }
        (self.interval_ms / GROUP_SPACING_MIN_MS).into()
    }

    fn should_skip_tick(&self, last_tick: u64, tick: u64) -> bool {
        self.count_groups() > 1
            && (tick - last_tick) * u64::from(self.interval_ms) >= STALL_DURATION_MIN_MS
    }

    /// Returns whether throttled feeds omit the value of `tick`, if the one before was of `last_tick`.
    /// All replicas omit the same ticks.
    fn is_value_optional(&self, last_tick: u64, tick: u64) -> bool {
        let tick_count = u64::from(THROTTLED_INTERVAL_MS / self.interval_ms).max(1);
        last_tick / tick_count == tick / tick_count
    }

    /// Returns the last tick of `site` that is not after `time`.
    fn compute_tick(&self, site: SiteId, time: WallTime) -> u64 {
        let elapsed = time.saturating_duration_since(self.compute_tick_time(site, 0));
        elapsed.as_millis() as u64 / u64::from(self.interval_ms)
    }

    fn compute_tick_time(&self, site: SiteId, tick: u64) -> WallTime {
        let (interval_ms, group_count) = (u64::from(self.interval_ms), self.count_groups());
        let offset_ms = interval_ms * u64::from(site.0 % group_count) / u64::from(group_count);
        WallTime::from_millis(tick * interval_ms + offset_ms)
    }

    /// Returns the number of ticks from `tick` until the next chain of `site` starts. The site ID
    /// shifts the boundary, so that hundreds of sites do not need new signatures in one tick.
    fn compute_chain_length(&self, site: SiteId, tick: u64) -> u16 {
        let period = u64::from(self.ticks_per_signature);
        (period - (tick + u64::from(site.0)) % period) as u16
    }
}

/// The last signed attestation of one header.
#[derive(Debug)]
pub(super) struct SignedAttestation {
    first_tick: u64,
    last_tick: u64,
    /// The tick of the next signature, and of the chain's last value.
    end_tick: u64,
    chain: Option<(ChainTag, HashChain)>,
    frame: Bytes,
    extension_frame: Option<Bytes>,
}

impl SignedAttestation {
    /// Releases the chain value of `tick`, which must be after `last_tick`, if the chain has one.
    fn release_value(&mut self, tick: u64) -> Option<(ChainTag, ChainExtension)> {
        let (tag, chain) = self.chain.as_ref()?;
        let extension = chain.get_extension(u16::try_from(tick - self.first_tick).ok()?)?;
        self.last_tick = tick;
        Some((*tag, extension))
    }
}

/// An attestation that is decided but not yet signed. Any thread can do that.
pub(super) struct SigningJob {
    pub(super) site: SiteId,
    statement: AttestationStatement,
    tick: u64,
    tick_count: u16,
    /// The chain's secret seed and its step in milliseconds.
    chain: Option<([u8; 32], u16)>,
}

impl SigningJob {
    pub(super) fn sign_attestation(mut self, signer: &EpochSigner) -> SignedAttestation {
        let chain = (self.chain)
            .map(|(seed, step_ms)| self.statement.attach_chain(seed, step_ms, self.tick_count));
        let attestation = self.statement.sign(&signer.attestation_key);
        SignedAttestation {
            first_tick: self.tick,
            last_tick: self.tick,
            end_tick: self.tick + u64::from(self.tick_count),
            chain: ChainTag::from_attestation(&attestation).zip(chain),
            frame: encode_frame(&FeedMessage::Attestation {
                header_hash: self.statement.header_hash,
                attestation,
            }),
            extension_frame: None,
        }
    }
}

#[derive(Debug)]
pub(super) struct SiteAttester {
    site: SiteId,
    schedule: AttestationSchedule,
    version: SiteVersion,
    /// `None` while gateways wait for the site to be created.
    header_hash: Option<Digest>,
    attestation: Option<SignedAttestation>,
    /// The attestations in an overlap, each with the height that replaced its header.
    replaced: Vec<(Height, SignedAttestation)>,
    /// The header and the tick time of the last signature. It outlasts a discarded chain.
    last_signature: (Digest, WallTime),
    pub(super) subscribers: BTreeMap<LinkId, FeedFilter>,
    pub(super) table: SiteTable,
    pub(super) announcements: AnnouncementQueue,
}

impl SiteAttester {
    pub(super) fn new(site: SiteId, schedule: AttestationSchedule) -> Self {
        Self {
            site,
            schedule,
            version: SiteVersion::default(),
            header_hash: None,
            attestation: None,
            replaced: Vec::new(),
            last_signature: Default::default(),
            subscribers: BTreeMap::new(),
            table: SiteTable::default(),
            announcements: AnnouncementQueue::default(),
        }
    }

    pub(super) fn has_header(&self) -> bool {
        self.header_hash.is_some()
    }

    pub(super) fn set_header(&mut self, version: SiteVersion, header_hash: Digest, height: Height) {
        self.version = version;
        self.header_hash = Some(header_hash);
        self.replaced.extend(
            self.attestation
                .take()
                .map(|attestation| (height, attestation)),
        );
        self.replaced.truncate(OVERLAP_CHAIN_COUNT_MAX);
    }

    /// Forgets the unreleased chain values of the headers that were replaced up to `height`.
    pub(super) fn end_overlap(&mut self, height: Height) {
        self.replaced
            .retain(|(replaced_at, _)| *replaced_at > height);
    }

    /// A chain's step is signed, so another schedule needs a new chain.
    pub(super) fn set_schedule(&mut self, schedule: AttestationSchedule) {
        if std::mem::replace(&mut self.schedule, schedule) != schedule {
            self.discard_chain();
        }
    }

    /// Forgets the unreleased chain values, so that the last attestation can never be extended.
    pub(super) fn discard_chain(&mut self) {
        self.attestation = None;
        self.replaced.clear();
    }

    /// Attests the header at the last tick, unless that is done or nobody listens. If that takes a new
    /// signature, the caller passes the job's result to [`Self::publish_attestation`] before any other call.
    /// R1: the tick is not after the reading `now`, which bounds the expiry.
    pub(super) fn attest_header(
        &mut self,
        now: WallTime,
        signer: &EpochSigner,
        rng: &mut impl Rng,
        outbox: &mut Outbox,
    ) -> Option<SigningJob> {
        let header_hash = self.header_hash?;
        let tick = self.schedule.compute_tick(self.site, now);

        if self.subscribers.is_empty() || self.extend_attestation(tick, outbox) {
            return None;
        }
        let tick_time = self.schedule.compute_tick_time(self.site, tick);
        let (signed_hash, signed_at) = self.last_signature;
        if self.attestation.is_none()
            && signed_hash == header_hash
            && (signed_at..signed_at + CHAIN_RESTART_DELAY).contains(&tick_time)
        {
            return None;
        }
        self.last_signature = (header_hash, tick_time);
        let expiry = tick_time + signer.bundle.timing.get_lease_duration();
        let chain = (self.schedule.ticks_per_signature > 1).then(|| {
            let mut seed = [0; 32];
            rng.fill_bytes(&mut seed);
            (seed, self.schedule.interval_ms)
        });
        Some(SigningJob {
            site: self.site,
            statement: AttestationStatement::new(
                &signer.bundle,
                signer.replica,
                header_hash,
                expiry,
            ),
            tick,
            tick_count: self.schedule.compute_chain_length(self.site, tick),
            chain,
        })
    }

    pub(super) fn publish_attestation(
        &mut self,
        attestation: SignedAttestation,
        outbox: &mut Outbox,
    ) {
        self.broadcast_frame(&attestation.frame, outbox);
        self.attestation = Some(attestation);
    }

    /// Sends what has already been released to a new subscriber.
    pub(super) fn repeat_attestation(&self, link: LinkId, outbox: &mut Outbox) {
        let Some(attestation) = &self.attestation else {
            return;
        };
        for frame in [&attestation.frame]
            .into_iter()
            .chain(&attestation.extension_frame)
        {
            outbox.send_frame([link], frame);
        }
    }

    pub(super) fn broadcast_update(&self, frame: &Bytes, outbox: &mut Outbox) {
        let is_large = frame.len() > UPDATE_SIZE_MAX / 4;
        let receivers = select_receivers(&self.subscribers, self.version, false);
        let receivers =
            receivers.filter(|link| !(is_large && self.subscribers[link].omits_large_updates));
        outbox.send_frame(receivers, frame);
    }

    /// Sends the queued revocations if they are due. A throttled feed has no capacity for them.
    pub(super) fn announce_revocations(&mut self, now: WallTime, outbox: &mut Outbox) {
        if let Some(message) = self.announcements.poll_announcement(now) {
            let receivers = select_receivers(&self.subscribers, self.version, true);
            outbox.send_frame(receivers, &encode_frame(&message));
        }
    }

    fn broadcast_frame(&self, frame: &Bytes, outbox: &mut Outbox) {
        outbox.send_frame(
            select_receivers(&self.subscribers, self.version, false),
            frame,
        );
    }

    /// Releases the due values of the chains in an overlap. If there was one, returns the height that
    /// replaced the oldest of their headers.
    pub(super) fn extend_replaced_chains(
        &mut self,
        now: WallTime,
        spacing: Duration,
        outbox: &mut Outbox,
    ) -> Option<Height> {
        let mut oldest_height = None;
        for (height, attestation) in &mut self.replaced {
            let tick = self.schedule.compute_tick(self.site, now);
            let skipped_tick_count =
                spacing.as_millis() as u64 / u64::from(self.schedule.interval_ms);
            let is_optional = self.schedule.is_value_optional(attestation.last_tick, tick);
            if tick > attestation.last_tick + skipped_tick_count
                && let Some((tag, extension)) = attestation.release_value(tick)
            {
                let frame = encode_frame(&FeedMessage::OverlapExtension(tag, extension));
                let receivers = select_receivers(&self.subscribers, self.version, is_optional);
                outbox.send_frame(receivers, &frame);
                oldest_height.get_or_insert(*height);
            }
        }
        oldest_height
    }

    /// Returns whether the last signature covers `tick`, releasing a chain value if necessary.
    fn extend_attestation(&mut self, tick: u64, outbox: &mut Outbox) -> bool {
        let Some(attestation) = &mut self.attestation else {
            return false;
        };
        if tick <= attestation.last_tick {
            return true;
        }
        let is_covered = tick < attestation.end_tick;
        if is_covered && self.schedule.should_skip_tick(attestation.last_tick, tick) {
            attestation.last_tick = tick;
            return true;
        }
        // A new signature makes the last value redundant, but overlap values share its datagram.
        if !is_covered && self.replaced.is_empty() {
            return false;
        }
        let is_optional = self.schedule.is_value_optional(attestation.last_tick, tick);
        let Some((_, extension)) = attestation.release_value(tick) else {
            return false;
        };
        let frame = encode_frame(&FeedMessage::Extension(extension));
        attestation.extension_frame = Some(frame.clone());
        let receivers = select_receivers(&self.subscribers, self.version, is_optional);
        outbox.send_frame(receivers, &frame);
        is_covered
    }
}

/// Returns the `subscribers` that get a frame of `version`. Throttled ones get none that `is_optional`.
fn select_receivers(
    subscribers: &BTreeMap<LinkId, FeedFilter>,
    version: SiteVersion,
    is_optional: bool,
) -> impl Iterator<Item = LinkId> {
    subscribers
        .iter()
        .filter(move |(_, filter)| {
            version >= filter.version_min && !(is_optional && filter.is_throttled)
        })
        .map(|(link, _)| *link)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qlease_core::ReplicaId;
    use qlease_fixtures::TestCluster;
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn discarded_chain_of_an_unchanged_header_restarts_only_after_the_delay() {
        let cluster = TestCluster::new(1);
        let signer = EpochSigner {
            replica: ReplicaId(0),
            bundle: Arc::new(cluster.bundle),
            attestation_key: cluster.attestation_keys[0].clone(),
        };
        let schedule = AttestationSchedule::new(25, 2000);
        let mut site = SiteAttester::new(SiteId::from_name("north"), schedule);
        site.subscribers
            .insert(LinkId::Replica(ReplicaId(1)), FeedFilter::default());
        site.set_header(SiteVersion(1), Digest([1; 32]), Height(1));
        let (mut rng, mut outbox) = (ChaCha20Rng::from_seed([0; 32]), Outbox::default());
        let signing_times_ms = (1000..1300).step_by(25).filter(|&time_ms| {
            site.discard_chain();
            let now = WallTime::from_millis(time_ms);
            site.attest_header(now, &signer, &mut rng, &mut outbox)
                .is_some()
        });
        assert_eq!(Vec::from_iter(signing_times_ms), [1000, 1100, 1200]);
    }
}
