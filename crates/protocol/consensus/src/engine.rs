//! The entry point: moves from height to height and decides when this replica takes part.

use qlease_core::{Height, MonotonicTime, ReplicaId, SigningKey};

use crate::inbox::Inbox;
use crate::instance::{Instance, Parameters};
use crate::{
    Application, ConsensusError, Message, Output, PROPOSER_ROTATION_HEIGHTS, Timeouts, Tip,
    ValidatorSet, VoteLogEntry,
};

/// One replica's consensus state.
///
/// The `handle_*`, `set_*` and `start_*` methods only record their argument. Call
/// [`advance`](Self::advance) after any of them, after new work arrives, and when the time from
/// [`poll_timeout`](Self::poll_timeout) has passed. `now` must never decrease.
pub struct Consensus {
    parameters: Parameters,
    inbox: Inbox,
    /// The Tendermint instance of the current height, once this replica takes part in it.
    instance: Option<Instance>,
    /// Vote log entries from before the restart that have not been replayed.
    recovered_entries: Vec<VoteLogEntry>,
    is_voting_enabled: bool,
    failure: Option<ConsensusError>,
}

impl Consensus {
    /// Creates the state for the height after `tip`, with voting disabled.
    ///
    /// `vote_log` must hold every durable entry of that height and later ones, in order.
    pub fn new(
        replica_id: ReplicaId,
        signing_key: SigningKey,
        timeouts: Timeouts,
        tip: Tip,
        validators: ValidatorSet,
        vote_log: Vec<VoteLogEntry>,
    ) -> Self {
        Self {
            parameters: Parameters {
                replica_id,
                signing_key,
                timeouts,
                tip,
                validators,
                equivocation_heights: Default::default(),
                failed_proposers: Vec::new(),
            },
            inbox: Inbox::default(),
            instance: None,
            recovered_entries: vote_log,
            is_voting_enabled: false,
            failure: None,
        }
    }

    /// The height being decided.
    pub fn get_height(&self) -> Height {
        self.parameters.tip.next_height()
    }

    /// The current round of [`height`](Self::height).
    pub fn get_round(&self) -> u32 {
        self.instance.as_ref().map_or(0, Instance::get_round)
    }

    /// The proposer of the current round.
    pub fn get_proposer(&self) -> ReplicaId {
        self.parameters.select_proposer(self.get_round())
    }

    /// Allows or forbids signing (R6). While it is forbidden, messages are only queued, and the
    /// caller follows the log by block sync.
    pub fn set_voting_enabled(&mut self, is_enabled: bool) {
        self.is_voting_enabled = is_enabled;
    }

    /// Moves to the height after `tip`, whose block must be durable. A `tip` that is not beyond the
    /// current one is ignored, because forgetting the current height's votes would be unsafe.
    /// `commit_round` is the round of the block's certificate.
    pub fn start_height(&mut self, tip: Tip, commit_round: u32, validators: ValidatorSet) {
        if tip.height <= self.parameters.tip.height {
            return;
        }
        // After more than f failed rounds, skipping would lead to a proposer that has failed too.
        let is_skip_useful = tip.height == self.get_height()
            && commit_round as usize <= self.parameters.validators.get_fault_count_max();
        let failed_rounds = 0..commit_round * u32::from(is_skip_useful);
        self.parameters.failed_proposers =
            Vec::from_iter(failed_rounds.map(|round| self.parameters.select_proposer(round)));
        self.parameters.tip = tip;
        self.parameters.validators = validators;
        let equivocation_heights = &mut self.parameters.equivocation_heights;
        equivocation_heights
            .retain(|_, height| height.0 + PROPOSER_ROTATION_HEIGHTS > tip.height.0);
        self.instance = None;
    }

    /// Queues a message from `sender`, whose identity the transport has authenticated.
    pub fn handle_message(&mut self, sender: ReplicaId, message: Message) {
        self.inbox.push(sender, message);
    }

    /// Reports that a peer may have lost messages, which resets the rebroadcast interval.
    pub fn handle_reconnection(&mut self) {
        if let Some(instance) = &mut self.instance {
            instance.reset_backoff();
        }
    }

    /// Starts the running timers again at the next [`Self::advance`], as after a pause of the process.
    pub fn restart_timers(&mut self) {
        if let Some(instance) = &mut self.instance {
            instance.restart_timers();
        }
    }

    /// Handles queued messages, expired timers and pending work.
    ///
    /// After an error the output of the call is discarded, and every later call fails too.
    pub fn advance(
        &mut self,
        now: MonotonicTime,
        application: &mut impl Application,
    ) -> Result<Output, ConsensusError> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        if !self.can_vote() {
            return Ok(Output::default());
        }
        self.advance_instance(now, application)
            .inspect_err(|error| self.failure = Some(error.clone()))
    }

    /// Returns when [`advance`](Self::advance) must next be called, or `None` while idle.
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let instance = self.instance.as_ref().filter(|_| self.is_voting_enabled);
        instance.and_then(Instance::poll_timeout)
    }

    fn can_vote(&self) -> bool {
        // An entry of a later height means that the block store was rolled back. The votes of the
        // current height are then already deleted, so voting in it again could sign twice.
        let is_rolled_back = || {
            self.recovered_entries
                .iter()
                .any(|entry| entry.height > self.get_height())
        };
        self.is_voting_enabled
            && (self.instance.is_some() || (self.parameters.is_validator() && !is_rolled_back()))
    }

    fn advance_instance(
        &mut self,
        now: MonotonicTime,
        application: &mut dyn Application,
    ) -> Result<Output, ConsensusError> {
        let height = self.get_height();
        let instance = match &mut self.instance {
            Some(instance) => instance,
            None => {
                let entries = self
                    .recovered_entries
                    .drain(..)
                    .filter(|entry| entry.height == height);
                let records = entries.map(|entry| entry.record).collect();
                self.instance
                    .insert(Instance::start(self.parameters.clone(), records)?)
            }
        };
        // Messages come before timers, so that a replica that was paused does not time out on a
        // proposal that it has already received.
        for (sender, message) in self.inbox.take_through(height) {
            instance.handle_message(sender, message, application)?;
        }
        let output = instance.advance(now, application)?;
        let equivocators = output
            .evidence
            .iter()
            .map(|evidence| (evidence.get_signer(), height));
        self.parameters.equivocation_heights.extend(equivocators);
        Ok(output)
    }
}
