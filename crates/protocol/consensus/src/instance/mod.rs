//! The Tendermint instance of one height.
//!
//! Every input takes one path: [`admission`] verifies it, it is appended to the vote log, and the
//! core handles it while [`effects`] serves the core's requests. Replay skips the first two steps.

mod admission;
mod effects;
mod signatures;

use std::collections::BTreeMap;
use std::sync::Arc;

use malachite_consensus::r#gen::{CoResult, Gen};
use malachite_consensus::{Input, Params, Resume, State, ValuePayload};
use malachite_types::{Round, ThresholdParams, VoteExtensionPolicy};
use qlease_core::{Height, MonotonicTime, ReplicaId, SigningKey};

use self::effects::Host;
use crate::malachite::{
    Address, Context, CoreHeight, convert_input, convert_vote, to_round_number,
};
use crate::timers::Timer;
use crate::vote_log::{Record, VerifiedInput};
use crate::{
    Application, Block, Claim, CommittedBlock, ConsensusError, Message, Output, PayloadVerdict,
    Step, Timeouts, Tip, ValidatorSet,
};

/// The values that are fixed for a height.
#[derive(Clone)]
pub(crate) struct Parameters {
    pub(crate) replica_id: ReplicaId,
    pub(crate) signing_key: SigningKey,
    pub(crate) timeouts: Timeouts,
    pub(crate) tip: Tip,
    pub(crate) validators: ValidatorSet,
    /// The last height at which each replica was proven to have signed twice, if it is recent.
    pub(crate) equivocation_heights: BTreeMap<ReplicaId, Height>,
    /// The proposers of the rounds that failed at the previous height, if those were at most f. One of
    /// them can still be the tip's author, because a later proposer repeats a block that has a polka.
    pub(crate) failed_proposers: Vec<ReplicaId>,
}

impl Parameters {
    pub(crate) fn select_proposer(&self, round: u32) -> ReplicaId {
        self.validators.select_proposer(&self.tip, round)
    }

    /// Returns whether to prevote nil in `round` at once, because its proposer is faulty or has just failed.
    fn is_round_skipped(&self, round: u32) -> bool {
        let proposer = self.select_proposer(round);
        (round as usize) < self.validators.get_fault_count_max()
            && (self.equivocation_heights.contains_key(&proposer)
                || self.failed_proposers.contains(&proposer))
    }

    /// Returns false for a replica that was replaced, or whose key is not in force yet.
    pub(crate) fn is_validator(&self) -> bool {
        self.validators.get_key(self.replica_id) == Ok(self.signing_key.get_public_key())
    }
}

pub(crate) struct Instance {
    core: State<Context>,
    host: Host,
    /// Verified proposals that omit overdue work or whose round is skipped, by round. The core gets each one only after this
    /// replica has prevoted nil in its round, so the block can still commit if a quorum prefers it.
    deferred_proposals: BTreeMap<u32, Message>,
    /// The current round, the round being entered and that of the polka, at the last announcement.
    last_announcement: Option<(u32, u32, Round)>,
    /// The last round whose polka was forwarded within that round, or 0.
    last_forwarded_round: u32,
    /// Whether this replica proposed in round 0 before a restart, which may have lost the block.
    has_early_proposal: bool,
}

impl Instance {
    /// Starts the height and replays its vote log `records`.
    pub(crate) fn start(
        parameters: Parameters,
        records: Vec<Record>,
    ) -> Result<Self, ConsensusError> {
        let height = CoreHeight(parameters.tip.next_height());
        let context = Context {
            tip: parameters.tip,
            validators: parameters.validators.clone(),
        };
        let addresses = context.list_addresses();
        let core_parameters = Params {
            address: Address(parameters.replica_id),
            threshold_params: ThresholdParams::default(),
            // `ProposalOnly` would treat every payload as valid.
            value_payload: ValuePayload::ProposalAndParts,
            enabled: true,
        };
        let mut instance = Self {
            // The core's queue for later heights has capacity 0: it would hold unverified messages.
            core: State::new(
                context.clone(),
                height,
                addresses.clone(),
                core_parameters,
                0,
                0,
            ),
            host: Host::new(parameters, context),
            deferred_proposals: BTreeMap::new(),
            last_announcement: None,
            last_forwarded_round: 0,
            has_early_proposal: false,
        };
        // No target time: with one, the core's behaviour would depend on the system clock.
        instance.run_core(Input::StartHeight(
            height,
            addresses,
            false,
            None,
            VoteExtensionPolicy::Disabled,
        ))?;
        instance.replay(&records)?;
        Ok(instance)
    }

    pub(crate) fn get_round(&self) -> u32 {
        to_round_number(self.core.round())
    }

    pub(crate) fn restart_timers(&mut self) {
        self.host.timers.stop_all();
    }

    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.host
            .timers
            .find_earliest()
            .map(|(deadline, _)| deadline)
    }

    pub(crate) fn reset_backoff(&mut self) {
        self.host.timers.reset_backoff();
    }

    pub(crate) fn handle_message(
        &mut self,
        sender: ReplicaId,
        message: Message,
        application: &mut dyn Application,
    ) -> Result<(), ConsensusError> {
        match self.admit_message(&message) {
            Ok(true) => {}
            Ok(false) => return Ok(()),
            Err(error) => {
                self.host.output.rejections.push((sender, error));
                return Ok(());
            }
        }
        let mut is_payload_valid = true;
        if let Message::Proposal { proposal, block } = &message {
            let verdict = application.check_payload(&block.payload, proposal.statement.round);
            let is_skipped = self
                .host
                .parameters
                .is_round_skipped(proposal.statement.round);
            let is_refused = match verdict {
                PayloadVerdict::Valid => is_skipped && self.can_prevote_nil(&proposal.statement),
                PayloadVerdict::OmitsOverdueWork => self.can_prevote_nil(&proposal.statement),
                PayloadVerdict::Untimely => self.is_new_block(&proposal.statement),
                PayloadVerdict::Invalid => false,
            };
            if is_refused {
                self.host.signatures.insert(proposal);
                self.deferred_proposals
                    .insert(proposal.statement.round, message);
                return Ok(());
            }
            is_payload_valid = verdict != PayloadVerdict::Invalid;
        }
        self.log_and_apply(VerifiedInput::Message {
            message,
            is_payload_valid,
        })
    }

    /// Applies local inputs until none is due, and returns the output since the last call.
    pub(crate) fn advance(
        &mut self,
        now: MonotonicTime,
        application: &mut dyn Application,
    ) -> Result<Output, ConsensusError> {
        while !self.core.driver.step_is_commit() {
            self.forward_current_polka()?;
            self.announce_polka()?;
            let Some(input) = self.poll_local_input(now, application)? else {
                break;
            };
            self.log_and_apply(input)?;
        }
        if let Some((_, value)) = self.core.decided_value() {
            self.host.timers.clear();
            let certificate = self.host.commit_certificate.take();
            self.host.output.committed = certificate.map(|certificate| CommittedBlock {
                block: Block::clone(&value.block),
                certificate,
            });
        }
        Ok(std::mem::take(&mut self.host.output))
    }

    fn replay(&mut self, records: &[Record]) -> Result<(), ConsensusError> {
        let mut own_statements = records.iter().filter_map(|record| match record {
            Record::Signed(signed) => Some(signed),
            Record::Input(_) | Record::SignedEarly(_) => None,
        });
        own_statements
            .clone()
            .for_each(|signed| self.host.guard.record(signed));
        for record in records {
            match record {
                Record::Input(input) => self.apply_input(input)?,
                Record::Signed(_) => {}
                Record::SignedEarly(signed) => {
                    self.host.guard.record(signed);
                    match convert_vote(signed) {
                        Ok(prevote) => self.host.early_prevote = Some(prevote.message),
                        Err(_) => self.has_early_proposal = true,
                    }
                }
            }
        }
        // A precommit that replay did not reproduce would mean a forgotten lock.
        match own_statements.find(|signed| self.host.signatures.find(&signed.statement).is_none()) {
            Some(signed) => Err(ConsensusError::ReplayDivergence {
                recorded: Box::new(signed.statement),
            }),
            None => Ok(()),
        }
    }

    fn poll_local_input(
        &mut self,
        now: MonotonicTime,
        application: &mut dyn Application,
    ) -> Result<Option<VerifiedInput>, ConsensusError> {
        let round = self.get_round();
        if let Some(input) = self.poll_deferred_proposal() {
            return Ok(Some(input));
        }
        if !application.has_pending_work() && !self.is_height_active() {
            self.host.timers.stop_all();
            return Ok(None);
        }
        let parameters = &self.host.parameters;
        // A skipped proposer proposes nothing, because a quorum of nil prevotes may need its own.
        if self.core.driver.step_is_propose() && parameters.is_round_skipped(round) {
            return Ok(Some(VerifiedInput::Timeout {
                round,
                step: Step::Propose,
            }));
        }
        if self.core.driver.step_is_propose()
            && parameters.select_proposer(round) == parameters.replica_id
            && self.host.list_own_statements(round).next().is_none()
            && !(round == 0 && self.has_early_proposal)
        {
            return Ok(Some(VerifiedInput::OwnBlock {
                round,
                block: self.choose_block(application)?,
            }));
        }
        if let Some(step) = self.find_skippable_step(application) {
            return Ok(Some(VerifiedInput::Timeout { round, step }));
        }
        let statements = self.host.signatures.list_round(round);
        let nil_precommits =
            statements.filter(|signed| signed.statement.claim == Claim::Precommit(None));
        if nil_precommits.count() >= parameters.validators.get_quorum_size() {
            // No block can commit in this round, so waiting for more precommits gains nothing.
            return Ok(Some(VerifiedInput::Timeout {
                round,
                step: Step::Precommit,
            }));
        }

        let growth_count =
            (round + 1).saturating_sub(parameters.validators.get_fault_count_max().max(1) as u32);
        let (mut timeouts, spread) = (parameters.timeouts, application.estimate_commit_spread());
        timeouts.propose += spread;
        timeouts.vote += spread;
        loop {
            self.host
                .timers
                .start_scheduled(now, &timeouts, growth_count);
            match self
                .host
                .timers
                .find_earliest()
                .filter(|(deadline, _)| *deadline <= now)
            {
                Some((_, Timer::Step(step))) => {
                    return Ok(Some(VerifiedInput::Timeout { round, step }));
                }
                Some((_, Timer::Rebroadcast)) => self.rebroadcast_round()?,
                None => return Ok(None),
            }
        }
    }

    /// Returns the current step if it waits for the block of an unreachable proposer. Without that block
    /// this replica can only vote nil. Rounds after the first f always wait, because the network may be slow.
    fn find_skippable_step(&self, application: &dyn Application) -> Option<Step> {
        let (parameters, round) = (&self.host.parameters, self.get_round());
        let step = match &self.core.driver {
            driver if driver.step_is_propose() => Step::Propose,
            driver if driver.step_is_prevote() => Step::Prevote,
            _ => return None,
        };
        let mut statements = self.host.signatures.list_round(round);
        let is_skippable = (round as usize) < parameters.validators.get_fault_count_max()
            && application.is_replica_unreachable(parameters.select_proposer(round))
            && statements.all(|signed| signed.statement.claim.step() != Step::Propose);
        is_skippable.then_some(step)
    }

    fn poll_deferred_proposal(&mut self) -> Option<VerifiedInput> {
        let round = self.get_round();
        let entry = self
            .deferred_proposals
            .first_entry()
            .filter(|entry| *entry.key() <= round)?;
        if *entry.key() == round && self.core.driver.step_is_propose() {
            return Some(VerifiedInput::Timeout {
                round,
                step: Step::Propose,
            });
        }
        Some(VerifiedInput::Message {
            message: entry.remove(),
            is_payload_valid: true,
        })
    }

    /// Returns whether a correct replica has voted at this height. Until then, and without pending
    /// work, no timer runs.
    fn is_height_active(&self) -> bool {
        let first_round_votes = self.core.driver.votes().per_round(Round::ZERO);
        let voter_count = first_round_votes.map_or(0, |votes| votes.addresses_weights().sum());
        self.get_round() > 0
            || !self.core.driver.step_is_propose()
            || voter_count >= self.host.parameters.validators.get_weak_quorum_size() as u64
    }

    /// Returns the block of the latest known polka, on which a replica may be locked, or a new one.
    fn choose_block(
        &mut self,
        application: &mut dyn Application,
    ) -> Result<Arc<Block>, ConsensusError> {
        let driver = &self.core.driver;
        if let Some(polka) = driver
            .polka_certificates()
            .iter()
            .max_by_key(|polka| polka.round)
            && let Some(proposal) =
                driver.valid_proposal_for_round_and_value(polka.round, polka.value_id)
        {
            // Receivers need the polka to accept a block of another author.
            self.host.publish_polka(polka)?;
            return Ok(Arc::clone(&proposal.value.block));
        }
        let Parameters {
            tip, replica_id, ..
        } = &self.host.parameters;
        Ok(Arc::new(Block {
            height: tip.next_height(),
            parent: tip.digest,
            author: *replica_id,
            payload: application.build_payload(),
        }))
    }

    /// Sends the current round's polka as soon as it is known, except in round 0.
    ///
    /// Replicas that received conflicting prevotes then precommit before their timeout. While a
    /// replica rejoins, a block needs the precommits of nearly all other correct replicas.
    fn forward_current_polka(&mut self) -> Result<(), ConsensusError> {
        let (driver, round) = (&self.core.driver, self.get_round());
        if round > self.last_forwarded_round
            && let Some(valid) = driver.valid_value()
            && let Some(polka) = driver.polka_certificate(self.core.round(), &valid.value.digest)
        {
            self.last_forwarded_round = round;
            self.host.publish_polka(polka)?;
        }
        Ok(())
    }

    /// Sends the latest polka and its block to the next proposer when a round is about to fail, and to
    /// every peer that may lack them when it has failed.
    ///
    /// Faulty replicas can show a polka to one replica only. That replica locks the block and then
    /// votes against every other, which wastes all rounds until it is the proposer itself.
    fn announce_polka(&mut self) -> Result<(), ConsensusError> {
        let driver = &self.core.driver;
        let (Some(valid), Some(entry)) = (driver.valid_value(), driver.round_certificate()) else {
            return Ok(());
        };
        let (round, entered_round) = (self.get_round(), to_round_number(entry.enter_round));
        let announcement = Some((round, entered_round, valid.round));
        if entry.enter_round <= valid.round || self.last_announcement == announcement {
            return Ok(());
        }
        self.last_announcement = announcement;
        if let Some(polka) = driver.polka_certificate(valid.round, &valid.value.digest)
            && let Some(proposal) =
                driver.valid_proposal_for_round_and_value(valid.round, valid.value.digest)
        {
            let proposer = self.host.parameters.select_proposer(entered_round);
            let precommit = Claim::Precommit(Some(valid.value.digest));
            let mut recipients = self
                .host
                .list_peers_without(to_round_number(valid.round), |claim| claim == precommit);
            recipients.retain(|peer| *peer == proposer || round >= entered_round);
            for message in [
                self.host.create_polka(polka)?,
                self.host.create_proposal(proposal)?,
            ] {
                self.host.send_message(&recipients, &message);
            }
        }
        Ok(())
    }

    /// A certificate has five signatures, so only the peers that have not reached the round get it.
    /// Otherwise it would saturate a slow link just when a round has failed.
    fn rebroadcast_round(&mut self) -> Result<(), ConsensusError> {
        if let Some(entry) = self.core.round_certificate() {
            let recipients = self
                .host
                .list_peers_without(to_round_number(entry.enter_round), |_| true);
            let message = self.host.create_round_certificate(&entry.certificate)?;
            self.host.send_message(&recipients, &message);
        }
        let own_votes = self
            .host
            .list_own_statements(self.get_round())
            .filter(|signed| signed.statement.claim.step() != Step::Propose);
        let messages: Vec<_> = own_votes.cloned().map(Message::Vote).collect();
        self.host.output.messages.extend(messages);
        self.host.timers.schedule_next_rebroadcast();
        Ok(())
    }

    fn log_and_apply(&mut self, input: VerifiedInput) -> Result<(), ConsensusError> {
        self.host.append_record(Record::Input(input.clone()));
        self.apply_input(&input)
    }

    fn apply_input(&mut self, input: &VerifiedInput) -> Result<(), ConsensusError> {
        match input {
            VerifiedInput::Message { message, .. } => {
                message
                    .get_statements()
                    .iter()
                    .for_each(|signed| self.host.signatures.insert(signed));
            }
            VerifiedInput::Timeout { step, .. } => self.host.timers.cancel(Timer::Step(*step)),
            VerifiedInput::OwnBlock { .. } => {}
        }
        let height = self.core.height().0;
        convert_input(input, self.host.parameters.validators.get_quorum_size())
            .map_err(|source| ConsensusError::CorruptVoteLog { height, source })?
            .into_iter()
            .try_for_each(|core_input| self.run_core(core_input))
    }

    /// Replaces Malachite's `process!` macro, which logs a failed effect and carries on.
    fn run_core(&mut self, input: Input<Context>) -> Result<(), ConsensusError> {
        let mut coroutine =
            Gen::new(|co| malachite_consensus::handle(co, &mut self.core, &(), input));
        let mut resume = Resume::Start;
        loop {
            match coroutine.resume_with(resume) {
                CoResult::Yielded(effect) => resume = self.host.handle_effect(effect)?,
                CoResult::Complete(result) => {
                    return result.map_err(|error| self.host.create_core_error(error.to_string()));
                }
            }
        }
    }
}
