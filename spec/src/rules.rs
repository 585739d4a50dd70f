//! The parameters of the rules, and the mutants that each break one of them.

use std::time::Duration;

use qlease_core::Timing;
use qlease_core::timing::REPLICA_CLOCK_ERROR;
use qlease_robot::peer::KEY_PROOF_LIFETIME;

/// Everything that a mutant can change. The default is the product's protocol and timing.
#[derive(Clone, Debug)]
pub(crate) struct Rules {
    pub(crate) lease_duration_ms: i32,
    pub(crate) revocation_bound_ms: i32,
    pub(crate) receipt_delay_ms: i32,
    pub(crate) replica_clock_error_ms: i32,
    pub(crate) robot_clock_error_ms: i32,
    pub(crate) drift_allowance_ms: i32,
    /// How far ahead of its clock a replica releases chain preimages.
    pub(crate) chain_lead_ms: i32,
    pub(crate) receipt_quorum: usize,
    pub(crate) attestation_quorum: usize,
    pub(crate) closing_quorum: usize,
    pub(crate) reads_clock_before_header: bool,
    pub(crate) reads_boottime_before_wall_clock: bool,
    pub(crate) syncs_before_receipt: bool,
    pub(crate) waits_again_after_restart: bool,
    pub(crate) requires_recovery_nonce: bool,
    pub(crate) ends_chain_before_receipt: bool,
    pub(crate) restarts_delay_after_value: bool,
    pub(crate) ends_chains_with_epoch: bool,
    /// The longest backward step for whose whole length a replica signs no time.
    pub(crate) awaited_step_max_ms: i32,
    pub(crate) stores_attested_time: bool,
    pub(crate) key_proof_lifetime_ms: i32,
    pub(crate) dates_proof_from_its_time: bool,
    pub(crate) proof_states_lower_bound: bool,
    pub(crate) checks_proof_against_upper_bound: bool,
    pub(crate) discards_proofs_of_former_key: bool,
    pub(crate) mac_covers_time: bool,
    pub(crate) mac_covers_sender: bool,
    pub(crate) checks_key_hash: bool,
    pub(crate) checks_robot_id: bool,
    pub(crate) keeps_proofs_by_gateway: bool,
    pub(crate) checks_notice_version: bool,
    pub(crate) discards_outdated_notices: bool,
    pub(crate) awaits_pending_revocation: bool,
    pub(crate) renewal_ends_dispute: bool,
    pub(crate) accepts_proofs_after_dispute: bool,
    /// How many of its two gateways must report a robot's own removal.
    pub(crate) withdrawal_notice_count: usize,
    pub(crate) removes_cached_grants: bool,
    pub(crate) discards_proofs_after_gap: bool,
    pub(crate) checks_header_chain: bool,
    pub(crate) checks_proof_window: bool,
    pub(crate) checks_removals_after_proof: bool,
    pub(crate) limits_verdict_to_end: bool,
    pub(crate) applies_allowance_to_end: bool,
    pub(crate) lists_earlier_end_as_removal: bool,
    pub(crate) receives_revocations: bool,
    pub(crate) receives_only_same_robot: bool,
    pub(crate) departs_at_version: bool,
    pub(crate) waits_before_activation: bool,
    pub(crate) cancels_only_after_change: bool,
    pub(crate) reads_until_stable: bool,
    pub(crate) revokes_only_named_move: bool,
    pub(crate) follows_rejections: bool,
    pub(crate) checks_certificate_source: bool,
    pub(crate) departs_after_last_grant: bool,
    pub(crate) departs_after_arrival: bool,
    pub(crate) stores_cell_before_use: bool,
    pub(crate) keeps_last_departure: bool,
}

impl Default for Rules {
    fn default() -> Self {
        let timing = Timing::default();
        let to_ms = |duration: Duration| duration.as_millis() as i32;
        Self {
            lease_duration_ms: to_ms(timing.get_lease_duration()),
            revocation_bound_ms: to_ms(timing.get_revocation_bound()),
            receipt_delay_ms: to_ms(timing.get_receipt_delay()),
            replica_clock_error_ms: to_ms(REPLICA_CLOCK_ERROR),
            robot_clock_error_ms: to_ms(timing.get_drift_allowance()),
            drift_allowance_ms: to_ms(timing.get_drift_allowance()),
            chain_lead_ms: 0,
            receipt_quorum: 5,
            attestation_quorum: 5,
            closing_quorum: 5,
            reads_clock_before_header: true,
            reads_boottime_before_wall_clock: true,
            syncs_before_receipt: true,
            waits_again_after_restart: true,
            requires_recovery_nonce: true,
            ends_chain_before_receipt: true,
            restarts_delay_after_value: true,
            ends_chains_with_epoch: true,
            awaited_step_max_ms: i32::MAX,
            stores_attested_time: true,
            key_proof_lifetime_ms: to_ms(KEY_PROOF_LIFETIME),
            dates_proof_from_its_time: true,
            proof_states_lower_bound: true,
            checks_proof_against_upper_bound: true,
            discards_proofs_of_former_key: true,
            mac_covers_time: true,
            mac_covers_sender: true,
            checks_key_hash: true,
            checks_robot_id: true,
            keeps_proofs_by_gateway: true,
            checks_notice_version: true,
            discards_outdated_notices: true,
            awaits_pending_revocation: true,
            renewal_ends_dispute: true,
            accepts_proofs_after_dispute: true,
            withdrawal_notice_count: 2,
            removes_cached_grants: true,
            discards_proofs_after_gap: true,
            checks_header_chain: true,
            checks_proof_window: true,
            checks_removals_after_proof: true,
            limits_verdict_to_end: true,
            applies_allowance_to_end: true,
            lists_earlier_end_as_removal: true,
            receives_revocations: true,
            receives_only_same_robot: true,
            departs_at_version: true,
            waits_before_activation: true,
            cancels_only_after_change: true,
            reads_until_stable: true,
            revokes_only_named_move: true,
            follows_rejections: true,
            checks_certificate_source: true,
            departs_after_last_grant: true,
            departs_after_arrival: true,
            stores_cell_before_use: true,
            keeps_last_departure: true,
        }
    }
}

/// One of the models that are checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Configuration {
    /// Replicas that sign each attestation.
    Signatures,
    /// Replicas that extend attestations with hash chains.
    Chains,
    /// Replicas with hash chains, one of which is replaced just before the revocation.
    Reconfiguration,
    /// A robot that accepts a certificate.
    Robot,
    /// A robot that starts after a backward step of the replicas' clocks.
    ClockStep,
    /// A robot that checks a neighbour's key proofs.
    Holder,
    /// Robots that receive removal notices from a correct and a faulty gateway.
    Notice,
    /// A robot that keeps a neighbour's grant across site versions.
    CarryOver,
    /// A robot whose neighbour's grant has an end.
    GrantEnd,
    /// Cells between which a robot moves while it is revoked.
    Transfer,
    /// A robot that follows its moves between cells.
    Switch,
}

impl Configuration {
    pub(crate) const ALL: [Self; 11] = [
        Self::Signatures,
        Self::Chains,
        Self::Reconfiguration,
        Self::Robot,
        Self::ClockStep,
        Self::Holder,
        Self::Notice,
        Self::CarryOver,
        Self::GrantEnd,
        Self::Transfer,
        Self::Switch,
    ];
}

/// A name, the model that must find a counterexample, and the change to the rules.
pub(crate) type Mutant = (&'static str, Configuration, fn(&mut Rules));

#[rustfmt::skip]
pub(crate) const MUTANTS: [Mutant; 55] = {
    use Configuration::{CarryOver, Chains, ClockStep, GrantEnd, Holder, Notice, Reconfiguration, Robot, Signatures, Switch, Transfer};
    [
        ("three-receipts", Signatures, |rules| rules.receipt_quorum = 3),
        ("four-receipts", Signatures, |rules| rules.receipt_quorum = 4),
        ("four-attestations", Signatures, |rules| rules.attestation_quorum = 4),
        ("no-receipt-delay", Signatures, |rules| rules.receipt_delay_ms = 0),
        ("no-delay-after-restart", Signatures, |rules| rules.waits_again_after_restart = false),
        ("receipt-before-durable", Signatures, |rules| rules.syncs_before_receipt = false),
        ("replica-read-order", Signatures, |rules| rules.reads_clock_before_header = false),
        ("replica-clock-250-ms", Signatures, |rules| rules.replica_clock_error_ms = 250),
        ("empty-disk-rejoins", Signatures, |rules| rules.requires_recovery_nonce = false),
        ("chain-outlives-overlap", Chains, |rules| rules.ends_chain_before_receipt = false),
        ("delay-before-last-value", Chains, |rules| rules.restarts_delay_after_value = false),
        ("chain-outlives-epoch", Reconfiguration, |rules| rules.ends_chains_with_epoch = false),
        ("chain-released-early", Chains, |rules| rules.chain_lead_ms = 250),
        ("four-closings", Reconfiguration, |rules| rules.closing_quorum = 4),
        ("drift-allowance-reversed", Robot, |rules| rules.drift_allowance_ms *= -1),
        ("drift-allowance-zero", Robot, |rules| rules.drift_allowance_ms = 0),
        ("robot-read-order", Robot, |rules| rules.reads_boottime_before_wall_clock = false),
        ("wait-ends-after-2-s", ClockStep, |rules| rules.awaited_step_max_ms = 2000),
        ("restart-ends-wait", ClockStep, |rules| rules.stores_attested_time = false),
        ("proof-dated-from-arrival", Holder, |rules| rules.dates_proof_from_its_time = false),
        ("proof-states-upper-bound", Holder, |rules| rules.proof_states_lower_bound = false),
        ("proof-checked-against-lower-bound", Holder, |rules| rules.checks_proof_against_upper_bound = false),
        ("proof-outlives-key", Holder, |rules| rules.discards_proofs_of_former_key = false),
        ("mac-without-time", Holder, |rules| rules.mac_covers_time = false),
        ("mac-without-sender", Holder, |rules| rules.mac_covers_sender = false),
        ("grant-of-other-key", Holder, |rules| rules.checks_key_hash = false),
        ("grant-of-other-robot", Holder, |rules| rules.checks_robot_id = false),
        ("notice-cancels-all-proofs", Notice, |rules| rules.keeps_proofs_by_gateway = false),
        ("notice-affects-newer-grant", Notice, |rules| rules.checks_notice_version = false),
        ("notice-outlives-reinstatement", Notice, |rules| rules.discards_outdated_notices = false),
        ("header-refutes-pending-notice", Notice, |rules| rules.awaits_pending_revocation = false),
        ("dispute-times-out-despite-renewal", Notice, |rules| rules.renewal_ends_dispute = false),
        ("dispute-blocks-later-proofs", Notice, |rules| rules.accepts_proofs_after_dispute = false),
        ("one-notice-withdraws-lease", Notice, |rules| rules.withdrawal_notice_count = 1),
        ("grant-outlives-removal", CarryOver, |rules| rules.removes_cached_grants = false),
        ("proofs-outlive-gap", CarryOver, |rules| rules.discards_proofs_after_gap = false),
        ("unchained-headers", CarryOver, |rules| rules.checks_header_chain = false),
        ("proof-before-gap", CarryOver, |rules| rules.checks_proof_window = false),
        ("proof-before-removal", CarryOver, |rules| rules.checks_removals_after_proof = false),
        ("verdict-outlasts-end", GrantEnd, |rules| rules.limits_verdict_to_end = false),
        ("end-without-allowance", GrantEnd, |rules| rules.applies_allowance_to_end = false),
        ("earlier-end-is-no-removal", GrantEnd, |rules| rules.lists_earlier_end_as_removal = false),
        ("move-drops-revocations", Transfer, |rules| rules.receives_revocations = false),
        ("duplicate-replaces-departed", Transfer, |rules| rules.receives_only_same_robot = false),
        ("departure-without-version", Transfer, |rules| rules.departs_at_version = false),
        ("activation-without-wait", Transfer, |rules| rules.waits_before_activation = false),
        ("cancellation-before-change", Transfer, |rules| rules.cancels_only_after_change = false),
        ("one-read-of-each-cell", Transfer, |rules| rules.reads_until_stable = false),
        ("revocation-of-any-incoming", Transfer, |rules| rules.revokes_only_named_move = false),
        ("rejection-is-success", Transfer, |rules| rules.follows_rejections = false),
        ("certificate-of-other-cell", Switch, |rules| rules.checks_certificate_source = false),
        ("departure-before-last-grant", Switch, |rules| rules.departs_after_last_grant = false),
        ("departure-before-arrival", Switch, |rules| rules.departs_after_arrival = false),
        ("switch-before-storage", Switch, |rules| rules.stores_cell_before_use = false),
        ("itinerary-of-first-departures", Switch, |rules| rules.keeps_last_departure = false),
    ]
};
