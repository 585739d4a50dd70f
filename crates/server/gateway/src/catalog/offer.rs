//! The attestations of one version, and the choice of a quorum of them for each request.
//!
//! An attestation that a robot lacks costs it 0.7 to 3.3 kB, and one that it holds costs 35 bytes. So each
//! robot keeps the signers that it holds while they are fresh, and a replica that lags is replaced
//! only for the robots that renew during the lag. See `journal/gateway-signer-choice.md`.

use std::sync::Arc;
use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::radio::{AttestationTag, ObjectId};
use qlease_core::{Attestation, ChainExtension, MonotonicTime, ReplicaId, SiteVersion, WallTime};
use smallvec::SmallVec;

use super::{PartialTree, Site};

/// The most expiry that is given up to avoid a download: a third of the renewal budget.
const EXPIRY_TOLERANCE: Duration = Duration::from_millis(100);

/// An offer is stalled once its next chain value is this late: half of the renewal budget.
const STALL_DELAY: Duration = Duration::from_millis(150);

/// Set in the ID of an object that depends on the robot's proof in the version that it holds. The
/// object of an offer has other bytes once the gateway has discarded that version.
pub(crate) const RELATIVE_OBJECT_FLAG: ObjectId = 1 << 31;

/// One replica's verified attestation with its latest extension.
#[derive(Clone, Debug)]
pub(crate) struct Candidate {
    pub(crate) attestation: Attestation,
    pub(crate) tag: AttestationTag,
    pub(crate) extension: Option<ChainExtension>,
    /// The expiry with `extension` applied.
    pub(crate) expiry: WallTime,
    /// When the attestation or its latest extension arrived.
    pub(crate) arrival_time: MonotonicTime,
    /// Whether the replica extends its attestations instead of replacing them.
    pub(crate) is_stable: bool,
}

/// A set of an offer's candidates: bit `i` stands for candidate `i`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SignerSet(u16);

/// A fixed list of attestations of one version. Only their extensions change.
#[derive(Debug)]
pub(crate) struct Offer {
    pub(crate) version: SiteVersion,
    /// The first header for a robot that has none in the window.
    pub(crate) first_recent_version: SiteVersion,
    pub(crate) tree: Arc<PartialTree>,
    /// The expiry that a robot without attestations gets.
    pub(crate) expiry: WallTime,
    /// When `expiry` last advanced.
    pub(crate) refresh_time: MonotonicTime,
    generation: u16,
    quorum_size: usize,
    candidates: Vec<Candidate>,
}

impl Offer {
    /// Creates an offer of the current version of `site` from at least `quorum_size` candidates.
    pub(super) fn new(
        now: MonotonicTime,
        generation: u16,
        site: &Site,
        candidates: Vec<Candidate>,
        quorum_size: usize,
    ) -> Self {
        let expiry = compute_target_expiry(&candidates, quorum_size);
        Self {
            version: site.get_version(),
            first_recent_version: site.find_first_recent_version(now),
            tree: site.tree.clone(),
            expiry,
            refresh_time: now,
            generation,
            quorum_size,
            candidates,
        }
    }

    /// Returns how long ago `expiry` last advanced, if the offer is stalled.
    pub(crate) fn get_stall_duration(&self, now: MonotonicTime) -> Option<Duration> {
        let age = now.saturating_duration_since(self.refresh_time);
        let excess = age.checked_sub(STALL_DELAY)?;
        let chains = self
            .candidates
            .iter()
            .filter_map(|candidate| candidate.attestation.chain.as_ref());
        let step = chains
            .map(|chain| chain.compute_extension_duration(1))
            .min();
        (Some(excess) >= step).then_some(age)
    }

    /// Chooses the fresh quorum that costs the holder of `held_tags` the fewest downloads.
    pub(crate) fn choose_signers(&self, held_tags: &[AttestationTag]) -> SignerSet {
        let mut ranks = SmallVec::<[_; REPLICA_COUNT_MAX]>::new();
        for (index, candidate) in self.candidates.iter().enumerate() {
            let is_held = held_tags.contains(&candidate.tag);
            let rank = match (is_held, candidate.expiry >= self.expiry) {
                (true, true) => Rank::Held,
                (false, true) if candidate.is_stable => Rank::Stable(candidate.arrival_time),
                (false, true) => Rank::Unstable,
                (_, false) => Rank::Stale,
            };
            ranks.push((rank, index));
        }
        ranks.sort_unstable();
        SignerSet(
            ranks
                .iter()
                .take(self.quorum_size)
                .map(|(_, index)| 1 << index)
                .sum(),
        )
    }

    /// Returns the candidates in `held_tags`, if they are a quorum.
    pub(crate) fn find_held_signers(&self, held_tags: &[AttestationTag]) -> Option<SignerSet> {
        let indexed = self.candidates.iter().enumerate();
        let held = indexed.filter(|(_, candidate)| held_tags.contains(&candidate.tag));
        let bits: u16 = held.map(|(index, _)| 1 << index).sum();
        (bits.count_ones() as usize >= self.quorum_size).then_some(SignerSet(bits))
    }

    /// Returns whether `held_tags` has most of the attestations of a quorum.
    pub(super) fn is_mostly_held(&self, held_tags: &[AttestationTag]) -> bool {
        let held = self
            .candidates
            .iter()
            .filter(|own| held_tags.contains(&own.tag));
        2 * held.count() > self.quorum_size
    }

    /// Returns whether no candidate is so far behind `expiry` that a download would replace it.
    pub(super) fn has_only_fresh_candidates(&self, expiry: WallTime) -> bool {
        let mut candidates = self.candidates.iter();
        candidates.all(|candidate| candidate.expiry + EXPIRY_TOLERANCE >= expiry)
    }

    /// Iterates over the newest chain value of each candidate.
    pub(crate) fn iter_links(&self) -> impl Iterator<Item = (ReplicaId, ChainExtension)> {
        let candidates = self.candidates.iter();
        candidates
            .filter_map(|candidate| Some((candidate.attestation.replica, candidate.extension?)))
    }

    /// Iterates over the candidates in `signers`, in replica order.
    pub(crate) fn candidates(
        &self,
        signers: SignerSet,
    ) -> impl Iterator<Item = &Candidate> + Clone {
        let indexed = self.candidates.iter().enumerate();
        indexed.filter_map(move |(index, candidate)| {
            (signers.0 >> index & 1 == 1).then_some(candidate)
        })
    }

    pub(crate) fn compute_object_id(&self, signers: SignerSet) -> ObjectId {
        (ObjectId::from(self.generation) << u16::BITS | ObjectId::from(signers.0))
            & !RELATIVE_OBJECT_FLAG
    }

    /// Inverts [`Self::compute_object_id`], or returns `None` for an ID that it cannot produce.
    pub(super) fn parse_object_id(&self, object_id: ObjectId) -> Option<SignerSet> {
        let signers = SignerSet(object_id as u16);
        (self.compute_object_id(signers) == object_id & !RELATIVE_OBJECT_FLAG
            && self.candidates(signers).count() == self.quorum_size)
            .then_some(signers)
    }

    pub(super) fn has_same_attestations(&self, candidates: &[Candidate]) -> bool {
        self.candidates
            .iter()
            .map(|own| own.tag)
            .eq(candidates.iter().map(|other| other.tag))
    }

    /// Copies the extensions of those `candidates` that this offer contains.
    pub(super) fn apply_extensions(&mut self, now: MonotonicTime, candidates: &[Candidate]) {
        for own in &mut self.candidates {
            if let Some(newer) = candidates
                .iter()
                .find(|other| other.tag == own.tag && other.expiry > own.expiry)
            {
                own.clone_from(newer);
            }
        }
        let expiry = compute_target_expiry(&self.candidates, self.quorum_size);
        if expiry > self.expiry {
            self.refresh_time = now;
        }
        self.expiry = expiry;
    }

    /// Keeps the age of `previous` unless this offer improves on it, so that a minority of replicas
    /// cannot make an expired certificate look fresh.
    pub(super) fn inherit_freshness(&mut self, previous: &Self) {
        if self.version == previous.version && self.expiry <= previous.expiry {
            self.refresh_time = previous.refresh_time;
        }
    }
}

/// A candidate's position in the order of preference, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Held,
    /// The replica whose value arrived first is the least likely to lag at a later renewal.
    Stable(MonotonicTime),
    Unstable,
    Stale,
}

/// Returns the expiry of the best quorum of stable candidates if it is within [`EXPIRY_TOLERANCE`]
/// of the best quorum of all, and otherwise the latter.
fn compute_target_expiry(candidates: &[Candidate], quorum_size: usize) -> WallTime {
    let compute_expiry = |include_unstable: bool| {
        let included = candidates
            .iter()
            .filter(|candidate| include_unstable || candidate.is_stable);
        let mut expiries: SmallVec<[_; REPLICA_COUNT_MAX]> =
            included.map(|candidate| candidate.expiry).collect();
        expiries.sort_unstable();
        expiries.into_iter().nth_back(quorum_size - 1)
    };
    let best = compute_expiry(true).unwrap_or(WallTime::ZERO);
    compute_expiry(false)
        .filter(|&stable| stable + EXPIRY_TOLERANCE >= best)
        .unwrap_or(best)
}
