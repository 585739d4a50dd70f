//! The replicas: R1, R2, R3, R6, R11 and hash chains, for one site and one committed revocation.
//!
//! The property: if the revocation is acknowledged by time 0, no certificate for the old header
//! expires after `revocation_bound_ms`. Two Byzantine replicas per epoch sign everything at once,
//! so they have no state and add two to every count. `README.md` justifies the abstractions.

use stateright::{Model, Property};

use crate::rules::{Configuration, Rules};

const BYZANTINE_COUNT: usize = 2;
/// R6: any four status replies suffice.
const STATUS_QUORUM: usize = 4;
/// Every guard that depends on time is constant before this time.
const START_TIME_MS: i32 = -10_000;

pub(crate) struct AuthorityModel {
    pub(crate) rules: Rules,
    pub(crate) configuration: Configuration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    now_ms: i32,
    /// The correct replicas. They are kept sorted, which merges symmetric states.
    replicas: Vec<Replica>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    membership: Membership,
    durable_position: LogPosition,
    memory: Memory,
    has_signed_receipt: bool,
    has_signed_closing: bool,
    /// For each epoch, whether it attested the old header with an expiry beyond the bound.
    has_stale_attestation: [bool; 2],
}

/// The part of a replica's state that a crash destroys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Memory {
    position: LogPosition,
    /// The attester has made the first of its two reads, and the result allows a stale attestation.
    is_attester_between_reads: bool,
    /// The epoch of a chain of the old header that the attester can still extend.
    old_chain_epoch: Option<u8>,
    /// The receipt delay has started early enough to end by time 0.
    is_receipt_due: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Membership {
    #[default]
    BothEpochs,
    OldEpochOnly,
    NewEpochOnly,
}

/// The last entry applied from the committed log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum LogPosition {
    #[default]
    OldEpoch,
    NewEpoch,
    Revocation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    AdvanceTime,
    /// A step of the replica at this index of the sorted list.
    Replica(usize, ReplicaAction),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplicaAction {
    EndChain,
    StartAttestation,
    FinishAttestation,
    ApplyEntry,
    StartReceiptDelay,
    SignReceipt,
    Restart,
    RestartWithEmptyDisk,
}

impl ReplicaAction {
    const ALL: [Self; 8] = [
        Self::EndChain,
        Self::StartAttestation,
        Self::FinishAttestation,
        Self::ApplyEntry,
        Self::StartReceiptDelay,
        Self::SignReceipt,
        Self::Restart,
        Self::RestartWithEmptyDisk,
    ];
}

impl LogPosition {
    fn get_epoch(self) -> u8 {
        (self >= Self::NewEpoch).into()
    }
}

impl State {
    fn count_signers(&self, has_signed: impl Fn(&Replica) -> bool) -> usize {
        BYZANTINE_COUNT
            + self
                .replicas
                .iter()
                .filter(|replica| has_signed(replica))
                .count()
    }
}

impl AuthorityModel {
    fn is_acknowledged(&self, state: &State) -> bool {
        state.count_signers(|replica| replica.has_signed_receipt) >= self.rules.receipt_quorum
    }

    fn has_stale_certificate(&self, state: &State) -> bool {
        (0..2).any(|epoch| {
            state.count_signers(|replica| replica.has_stale_attestation[epoch])
                >= self.rules.attestation_quorum
        })
    }

    /// R1: whether the fastest correct clock, read at `now_ms`, yields an expiry beyond the bound.
    fn is_expiry_beyond_bound(&self, now_ms: i32) -> bool {
        let rules = &self.rules;
        now_ms + rules.replica_clock_error_ms + rules.chain_lead_ms + rules.lease_duration_ms
            > rules.revocation_bound_ms
    }

    /// R2: whether a receipt delay that starts at `now_ms` ends by time 0.
    fn can_finish_delay(&self, now_ms: i32) -> bool {
        now_ms + self.rules.receipt_delay_ms <= 0
    }

    /// Returns the first millisecond after `now_ms` at which a guard has another value. Time stops
    /// at 0, because every action that is enabled later is also enabled then.
    fn find_next_time(&self, now_ms: i32) -> Option<i32> {
        let evaluate_guards = |time_ms| {
            (
                self.is_expiry_beyond_bound(time_ms),
                self.can_finish_delay(time_ms),
                time_ms == 0,
            )
        };
        (now_ms..=0).find(|time_ms| evaluate_guards(*time_ms) != evaluate_guards(now_ms))
    }

    /// Returns the replica at `index` after `action`, or `None` if the action is not enabled.
    fn step_replica(&self, state: &State, index: usize, action: ReplicaAction) -> Option<Replica> {
        let mut replica = state.replicas[index];
        let memory = &mut replica.memory;
        match action {
            ReplicaAction::EndChain => {
                check_guard(memory.position == LogPosition::Revocation)?;
                memory.old_chain_epoch = None;
            }
            ReplicaAction::StartAttestation => {
                check_guard(self.read_for_attestation(state, memory)[0])?;
                memory.is_attester_between_reads = true;
                if self.configuration == Configuration::Reconfiguration {
                    // Pauses between the reads are covered by the two smaller configurations.
                    return self.finish_attestation(state, replica);
                }
            }
            ReplicaAction::FinishAttestation => return self.finish_attestation(state, replica),
            ReplicaAction::ApplyEntry => {
                let position = match memory.position {
                    LogPosition::OldEpoch => LogPosition::NewEpoch,
                    _ => LogPosition::Revocation,
                };
                self.apply_through(&mut replica, position);
            }
            ReplicaAction::StartReceiptDelay => {
                check_guard(
                    memory.position == LogPosition::Revocation
                        && self.can_finish_delay(state.now_ms),
                )?;
                check_guard(replica.membership != Membership::OldEpochOnly)?;
                // R11: the delay starts only after a quorum has closed the old epoch.
                check_guard(
                    state.count_signers(|other| other.has_signed_closing)
                        >= self.rules.closing_quorum,
                )?;
                memory.is_receipt_due = true;
            }
            ReplicaAction::SignReceipt => {
                check_guard(memory.is_receipt_due && state.now_ms == 0)?;
                // R2: the overlap has ended.
                check_guard(
                    memory.old_chain_epoch.is_none() || !self.rules.ends_chain_before_receipt,
                )?;
                memory.is_receipt_due = false;
                replica.has_signed_receipt = true;
            }
            ReplicaAction::Restart => return Some(self.restart_replica(state, index, false)),
            ReplicaAction::RestartWithEmptyDisk => {
                return Some(self.restart_replica(state, index, true));
            }
        }
        Some(replica)
    }

    /// R1: returns, for the attester's two reads in order, whether making that read now allows a
    /// stale attestation. Releasing a chain preimage is attesting.
    fn read_for_attestation(&self, state: &State, memory: &Memory) -> [bool; 2] {
        let is_clock_late = self.is_expiry_beyond_bound(state.now_ms);
        let mut is_header_old = memory.position < LogPosition::Revocation;
        if self.configuration != Configuration::Signatures {
            // In the overlap, which may last for any time, the chain outlives its header.
            is_header_old = memory.old_chain_epoch.is_some();
        }
        if self.rules.reads_clock_before_header {
            [is_clock_late, is_header_old]
        } else {
            [is_header_old, is_clock_late]
        }
    }

    fn finish_attestation(&self, state: &State, mut replica: Replica) -> Option<Replica> {
        check_guard(
            replica.memory.is_attester_between_reads
                && self.read_for_attestation(state, &replica.memory)[1],
        )?;
        let memory = &mut replica.memory;
        let epoch = usize::from(
            memory
                .old_chain_epoch
                .unwrap_or(memory.position.get_epoch()),
        );
        check_guard(
            replica.membership != [Membership::NewEpochOnly, Membership::OldEpochOnly][epoch],
        )?;
        memory.is_attester_between_reads = false;
        // R2: the delay starts after the old chain's last value.
        memory.is_receipt_due &= !self.rules.restarts_delay_after_value;
        replica.has_stale_attestation[epoch] = true;
        Some(replica)
    }

    fn apply_through(&self, replica: &mut Replica, position: LogPosition) {
        let position = position.max(replica.memory.position);
        // R11: no chain continues after the closing of its epoch.
        if self.rules.ends_chains_with_epoch {
            replica
                .memory
                .old_chain_epoch
                .take_if(|epoch| *epoch < position.get_epoch());
        }
        if self.configuration != Configuration::Signatures && position < LogPosition::Revocation {
            replica
                .memory
                .old_chain_epoch
                .get_or_insert(position.get_epoch());
        }
        replica.memory.position = position;
        let synced_position = if self.rules.syncs_before_receipt {
            position
        } else {
            position.min(LogPosition::NewEpoch)
        };
        replica.durable_position = synced_position;
        replica.has_signed_closing |=
            position >= LogPosition::NewEpoch && replica.membership != Membership::NewEpochOnly;
    }

    /// R6: a crash and the following recovery. A replica signs nothing in between.
    fn restart_replica(&self, state: &State, index: usize, is_disk_empty: bool) -> Replica {
        let mut replica = state.replicas[index];
        let position = if is_disk_empty {
            self.get_initial_position()
        } else {
            replica.durable_position
        };
        replica.memory = Memory {
            position,
            ..Memory::default()
        };

        // The Byzantine replicas report nothing new, and the most outdated correct ones reply first.
        let mut peer_positions: Vec<_> = state
            .replicas
            .iter()
            .map(|peer| peer.durable_position)
            .collect();
        peer_positions.remove(index);
        peer_positions.sort();
        self.apply_through(
            &mut replica,
            peer_positions[STATUS_QUORUM - BYZANTINE_COUNT - 1],
        );
        if is_disk_empty && self.rules.requires_recovery_nonce {
            // A block with a fresh nonce follows everything that was committed before.
            self.apply_through(&mut replica, LogPosition::Revocation);
            replica.memory.old_chain_epoch = None;
        }
        replica.memory.is_receipt_due =
            position == LogPosition::Revocation && !self.rules.waits_again_after_restart;
        replica
    }

    fn get_initial_position(&self) -> LogPosition {
        match self.configuration {
            Configuration::Reconfiguration => LogPosition::OldEpoch,
            _ => LogPosition::NewEpoch,
        }
    }
}

impl Model for AuthorityModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut replica = Replica::default();
        self.apply_through(&mut replica, self.get_initial_position());
        let mut replicas = vec![replica; 5];
        if self.configuration == Configuration::Reconfiguration {
            // Replacing a correct replica is the worst case: both Byzantine ones stay.
            replicas[4].membership = Membership::OldEpochOnly;
            replicas.push(Replica {
                membership: Membership::NewEpochOnly,
                ..replica
            });
        }
        vec![State {
            now_ms: START_TIME_MS,
            replicas,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::AdvanceTime);
        for index in 0..state.replicas.len() {
            actions.extend(ReplicaAction::ALL.map(|action| Action::Replica(index, action)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        match action {
            Action::AdvanceTime => Some(State {
                now_ms: self.find_next_time(state.now_ms)?,
                ..state.clone()
            }),
            Action::Replica(index, action) => {
                let replica = self.step_replica(state, index, action)?;
                check_guard(replica != state.replicas[index])?;
                let mut next_state = state.clone();
                next_state.replicas[index] = replica;
                next_state.replicas.sort();
                Some(next_state)
            }
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |model, state| {
                !(model.is_acknowledged(state) && model.has_stale_certificate(state))
            }),
            Property::sometimes("the revocation is acknowledged", Self::is_acknowledged),
            Property::sometimes("the old header is certified", Self::has_stale_certificate),
        ]
    }
}

fn check_guard(condition: bool) -> Option<()> {
    condition.then_some(())
}
