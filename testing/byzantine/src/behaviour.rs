//! The behaviours, and the selection of them that applies to one frame.

use std::cell::{RefCell, RefMut};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{ReplicaId, SiteId, WallTime};
use rand::distr::{Distribution, StandardUniform};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;

/// What a Byzantine replica does.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
    strum::IntoStaticStr,
    clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Behaviour {
    /// Hides site updates and epoch changes, and keeps attesting the previous header with fresh expiries.
    SignStaleState,
    /// Attests expiries 40 ms, 1 s or 1 h too late, or releases a hash chain three times too fast.
    SignFutureExpiry,
    /// Signs a predicted receipt on submission, and the true one without the receipt delay.
    AcknowledgeEarly,
    /// Sends half of its peers another block without the revocations, and attests a forked header.
    Equivocate,
    /// Omits revocations from proposals, votes against them and withholds their receipts.
    CensorRevocations,
    /// Omits the nonces and key registrations of replicas from proposals.
    CensorRecovery,
    /// Forwards and proposes reinstatements with a stolen or its own signature.
    ForgeDecisions,
    /// Forwards and proposes decisions that have already applied.
    ReplayDecisions,
    /// Falsifies blocks, snapshots, site updates, receipts and robot records, and ignores transfers.
    FalseHistory,
    /// Claims heights from 0 to 2^64 - 1, and tells peers that their disks were rolled back.
    FalseHeight,
    /// Reports and signs times that are 300 ms or 1 h off, in both directions.
    #[serde(alias = "lie_about_time")]
    FalsifyTime,
    /// Sends no attestation, vote, receipt or time.
    WithholdSignatures,
    /// Withholds them in every other half second.
    IntermittentSignatures,
    /// Sends well-formed but wrong signatures and chain values.
    InvalidSignatures,
    /// Delays every frame by `delay_ms`.
    DelayMessages,
    /// Follows each frame with an old one.
    ReplayMessages,
    /// Sends old frames with altered signatures, and requests the whole log.
    FloodMessages,
    /// Truncates, extends or damages every fourth frame.
    MalformMessages,
    /// Replaces each chain value with a false update of the largest permitted size.
    SendFalseUpdates,
    /// Replaces each chain value with a false update of 1 MB.
    SendHugeFrames,
    /// Proposes only empty blocks.
    ProposeEmptyBlocks,
    /// Turns every vote into a nil vote.
    VoteNil,
    /// Always reports height 0.
    UnderstateHeight,
    /// Always reports a time one hour in the past.
    UnderstateTime,
    /// Adds an hour to each attestation. In `qlease-dst`, it attests a lagging replica's header.
    ProlongLaggingState,
}

/// The behaviours of one fault, and their parameters.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ByzantineSettings {
    /// The active behaviours.
    pub behaviours: Vec<Behaviour>,
    /// All replicas of the fault. They do not equivocate to each other.
    pub colluding_replicas: Vec<ReplicaId>,
    /// The sites whose gateways are affected; all if empty.
    pub sites: Vec<SiteId>,
    /// The delay of `delay_messages`.
    pub delay_ms: u32,
    /// The frames per link of `flood_messages`.
    pub flood_rate_per_s: u32,
}

impl ByzantineSettings {
    /// Returns whether the fault affects a link. `site` is the site of a gateway link.
    pub fn applies_to(&self, site: Option<SiteId>) -> bool {
        self.sites.is_empty() || site.is_none_or(|site| self.sites.contains(&site))
    }
}

/// The Byzantine behaviours that apply to one frame.
pub struct Behaviours<'a> {
    now: WallTime,
    rng: RefCell<ChaCha8Rng>,
    record_action: Box<dyn Fn(usize, Behaviour) + 'a>,
    selected: Vec<(usize, ByzantineSettings)>,
}

impl<'a> Behaviours<'a> {
    /// `selected` holds each fault's index and settings. `record_action` receives that index at
    /// every action. All random choices derive from `rng`.
    pub fn new(
        now: WallTime,
        selected: Vec<(usize, ByzantineSettings)>,
        rng: &mut impl Rng,
        record_action: impl Fn(usize, Behaviour) + 'a,
    ) -> Self {
        Self {
            now,
            rng: RefCell::new(ChaCha8Rng::from_rng(rng)),
            record_action: Box::new(record_action),
            selected,
        }
    }

    pub(crate) fn sample_value<T>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.rng.borrow_mut().random()
    }

    pub(crate) fn borrow_rng(&self) -> RefMut<'_, ChaCha8Rng> {
        self.rng.borrow_mut()
    }

    /// Returns whether no fault applies.
    pub fn is_empty(&self) -> bool {
        self.selected.is_empty()
    }

    /// Returns the settings of `behaviour` if it is active.
    pub fn find_settings(&self, behaviour: Behaviour) -> Option<&ByzantineSettings> {
        self.selected
            .iter()
            .map(|(_, settings)| settings)
            .find(|settings| settings.behaviours.contains(&behaviour))
    }

    /// Returns whether `behaviour` is active, and if so counts one action as evidence. Call it as
    /// the last condition before the action.
    pub fn begin_action(&self, behaviour: Behaviour) -> bool {
        let faults = self
            .selected
            .iter()
            .filter(|(_, settings)| settings.behaviours.contains(&behaviour));
        let mut is_active = false;
        for (fault_index, _) in faults {
            (self.record_action)(*fault_index, behaviour);
            is_active = true;
        }
        is_active
    }

    /// Returns whether to drop a signed message. `intermittent_signatures` drops them in every
    /// second half of a second, which makes gateways change their choice of signers.
    pub fn should_withhold_signature(&self) -> bool {
        let is_second_half = self.now.0 % 1_000_000 >= 500_000;
        self.begin_action(Behaviour::WithholdSignatures)
            || is_second_half && self.begin_action(Behaviour::IntermittentSignatures)
    }
}
