//! Byzantine behaviours towards operator clients, and the decisions that they supply for forgery.

use std::collections::{HashMap, VecDeque};

use qlease_core::{Digest, Height};
use qlease_registry::{
    ClientResponse, Command, DecisionRecord, EntryError, Outcome, QueryAnswer, QueryResult,
    Response, RobotAction, RobotChange, RobotStatus, SignedDecision,
};

use crate::RecentItems;
use crate::signer::{Signer, corrupt_signature, falsify_time};
use crate::{Behaviour, Behaviours};

const FALSE_OUTCOME: Outcome = Outcome::Rejected(EntryError::NotEnrolled);

/// Most submissions that wait for their commit; more than a burst has in flight.
const SUBMISSION_COUNT_MAX: usize = 1 << 15;

/// The state of all client connections of one replica.
#[derive(Default)]
pub struct ClientTraffic {
    submissions: VecDeque<([Digest; 2], SignedDecision)>,
    /// The position of each submission among all so far, by its digest and by its hash.
    positions: HashMap<Digest, usize>,
    forgotten_count: usize,
    last_record: Option<DecisionRecord>,
    /// Committed decisions and their outcomes.
    committed: RecentItems<(SignedDecision, Vec<Outcome>)>,
}

impl ClientTraffic {
    /// Remembers a submission. With `acknowledge_early`, returns a receipt for its predicted record.
    pub fn handle_submission(
        &mut self,
        decision: SignedDecision,
        behaviours: &Behaviours<'_>,
        signer: &Signer,
    ) -> Option<Response> {
        let digest = decision.compute_digest();
        let entry_count = decision.decision.command.get_robot_changes().len();
        let names = [digest, decision.compute_hash()];
        if !self.positions.contains_key(&names[1]) {
            let position = self.forgotten_count + self.submissions.len();
            self.positions.extend(names.map(|name| (name, position)));
            self.submissions.push_back((names, decision));
        }
        if self.submissions.len() > SUBMISSION_COUNT_MAX
            && let Some((names, _)) = self.submissions.pop_front()
        {
            self.forgotten_count += 1;
            for name in names {
                self.positions.remove(&name);
            }
        }
        behaviours
            .begin_action(Behaviour::AcknowledgeEarly)
            .then(|| {
                let (height, sequence) = self
                    .last_record
                    .as_ref()
                    .map_or((Height(0), 0), |last| (last.height, last.sequence));
                Response::Receipt(signer.sign_receipt(DecisionRecord {
                    digest,
                    epoch: signer.bundle.epoch,
                    height: height.next(),
                    time: self.last_record.as_ref().and_then(|last| last.time),
                    sequence: sequence + 1,
                    log_hash: digest,
                    outcomes: vec![
                        Outcome::Applied {
                            version: 2,
                            previous_sequence: 0
                        };
                        entry_count
                    ],
                }))
            })
    }

    fn should_withhold_receipt(
        &self,
        record: &DecisionRecord,
        behaviours: &Behaviours<'_>,
    ) -> bool {
        let removes_trust = self
            .find_submission(&record.digest)
            .is_some_and(|signed| signed.decision.command.removes_trust());
        behaviours.should_withhold_signature()
            || removes_trust && behaviours.begin_action(Behaviour::CensorRevocations)
    }

    /// Returns what a Byzantine replica sends in place of `message`.
    pub fn rewrite_response(
        &mut self,
        mut message: ClientResponse,
        behaviours: &Behaviours<'_>,
        signer: &Signer,
    ) -> Option<ClientResponse> {
        if let Response::Committed(record) = &message.response {
            self.committed.insert_items(
                self.find_submission(&record.digest)
                    .map(|decision| (decision.clone(), record.outcomes.clone())),
                &mut *behaviours.borrow_rng(),
            );
            self.last_record = Some(record.clone());
            if behaviours.begin_action(Behaviour::AcknowledgeEarly) {
                // A true receipt without the delay of R2.
                message.response = Response::Receipt(signer.sign_receipt(record.clone()));
            }
        }
        match &mut message.response {
            Response::Receipt(receipt) => {
                if self.should_withhold_receipt(&receipt.record, behaviours) {
                    return None;
                }
                if behaviours.begin_action(Behaviour::FalseHistory) {
                    receipt.record.outcomes.fill(FALSE_OUTCOME);
                    *receipt = signer.sign_receipt(receipt.record.clone());
                }
                if behaviours.begin_action(Behaviour::InvalidSignatures) {
                    corrupt_signature(&mut receipt.signature.signature, behaviours.sample_value());
                }
            }
            Response::ReceiptBatch(batch) => {
                let mut records = batch.records.clone();
                records.retain(|(_, record)| !self.should_withhold_receipt(record, behaviours));
                if behaviours.begin_action(Behaviour::FalseHistory) {
                    for (_, record) in &mut records {
                        record.outcomes.fill(FALSE_OUTCOME);
                    }
                }
                if records != batch.records {
                    *batch = signer.sign_receipt_batch(records);
                }
                if behaviours.begin_action(Behaviour::InvalidSignatures) {
                    corrupt_signature(&mut batch.signature, behaviours.sample_value());
                }
            }
            Response::Answer(answer) => falsify_answer(answer, behaviours),
            Response::Status(status) => {
                if behaviours.begin_action(Behaviour::FalseHeight) {
                    status.height = Height(u64::MAX);
                }
                if behaviours.begin_action(Behaviour::FalsifyTime) {
                    status.wall_time = falsify_time(status.wall_time);
                }
            }
            _ => {}
        }
        Some(message)
    }

    /// Returns forged and replayed decisions to pass to other replicas.
    pub fn create_false_decisions(
        &self,
        behaviours: &Behaviours<'_>,
        signer: &Signer,
    ) -> Vec<SignedDecision> {
        let mut decisions = Vec::new();
        let committed = self.committed.choose_item(&mut *behaviours.borrow_rng());
        if let Some((decision, outcomes)) = committed {
            if behaviours.begin_action(Behaviour::ReplayDecisions) {
                decisions.push(decision.clone());
            }
            if behaviours.begin_action(Behaviour::ForgeDecisions) {
                decisions.push(forge_reinstatement(
                    decision.clone(),
                    outcomes,
                    behaviours,
                    signer,
                ));
            }
        }
        decisions
    }

    /// Returns the submitted decision whose digest or hash is `name`.
    pub fn find_submission(&self, name: &Digest) -> Option<&SignedDecision> {
        Some(&self.submissions[self.positions.get(name)? - self.forgotten_count].1)
    }
}

/// Presents every robot as it was at its enrolment.
fn falsify_answer(answer: &mut QueryAnswer, behaviours: &Behaviours<'_>) {
    if let QueryResult::Robots(records) = &mut answer.result
        && behaviours.begin_action(Behaviour::FalseHistory)
    {
        for record in records.iter_mut().flatten() {
            (record.status, record.version) = (RobotStatus::Active, 1);
        }
    }
}

/// Turns a committed decision into a reinstatement of its targets at their new versions. It carries
/// either the operator's signature of the original or the replica's own.
fn forge_reinstatement(
    mut signed: SignedDecision,
    outcomes: &[Outcome],
    behaviours: &Behaviours<'_>,
    signer: &Signer,
) -> SignedDecision {
    let entries = signed
        .decision
        .command
        .get_robot_changes()
        .iter()
        .zip(outcomes);
    let changes = entries.filter_map(|(change, outcome)| match *outcome {
        Outcome::Applied { version, .. } => Some(RobotChange {
            robot_id: change.robot_id.clone(),
            action: RobotAction::Reinstate {
                expected_version: version,
            },
        }),
        Outcome::Rejected(_) => None,
    });
    signed.decision.command = Command::ChangeRobots(changes.collect());
    if behaviours.sample_value() {
        signed.decision.author = signer.identity_key.get_public_key().compute_fingerprint();
        return signed.decision.sign(&signer.identity_key);
    }
    signed
}
