//! An operator client that runs the product's [`Submission`] for each decision, and records what
//! it sent and learned.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use qlease_checker::{self as checker, Action};
use qlease_client::{DEFAULT_TIMEOUT, Submission, SubmissionEvent, SubmissionResult};
use qlease_core::{
    Digest, MonotonicTime, ReplicaId, ReplicaKeys, SigningKey, TrustBundle, WallTime, ZoneId,
    ZoneSet,
};
use qlease_registry::{
    ClientRequest, ClientResponse, Command, ConfigurationChange, Decision, DecisionRecord, Labels,
    Operator, Outcome, Query, QueryAnswer, QueryResult, Request, Response, RobotAction,
    RobotChange, RobotRecord, Role, SignedDecision,
};

use super::robot::create_robot_key;
use super::{Input, Process, StepContext, decode_frame, encode_frame};
use crate::Node;
use crate::node::{ROBOT_COUNT, ROBOT_SITES, ZONE_COUNT, to_robot_id, to_site_id, to_site_index};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const FAULT_COUNT_MAX: usize = 2;
/// The request ID of everything except tracked decisions.
const UNTRACKED_REQUEST_ID: u64 = 0;

/// A decision that the operator submits.
#[derive(Clone, Debug)]
pub enum Operation {
    /// Enrols every robot in all zones of its site.
    EnrolFleet,
    /// Changes a robot. An action that adds trust expects the last acknowledged version.
    ChangeRobot(u8, Action),
    /// Submits an entry for a robot, which the history has as this action.
    ApplyEntry(u8, RobotAction, Action),
    /// Starts an epoch with new attestation keys.
    RotateKeys,
    /// Starts an epoch with new attestation keys of this suite.
    ChangeSuite(qlease_core::SignatureSuite),
    /// Starts an epoch in which [`Node::REPLACEMENT`] has this replica ID.
    ReplaceReplica(u8),
    /// Adds an operator of site 1, the author of [`Fault::FloodDecisions`](crate::Fault::FloodDecisions).
    AddSiteOperator,
    /// Prunes the log up to the last acknowledged decision.
    PruneLog,
    /// Submits the acknowledged decision with this index again, modulo their count.
    Replay(usize),
}

struct PendingDecision {
    signed: SignedDecision,
    request_id: u64,
    /// `None` until the next retry time starts one.
    submission: Option<Submission>,
}

pub(crate) struct OperatorProcess {
    key: SigningKey,
    replacement_keys: ReplicaKeys,
    pub(crate) bundle: TrustBundle,
    replicas: BTreeMap<Node, ReplicaId>,
    confirmed_authors: BTreeSet<Digest>,
    last_request_id: u64,
    pending: BTreeMap<u64, PendingDecision>,
    /// Decisions that the next timeout sends once, without waiting for their receipts.
    flood: Vec<SignedDecision>,
    pub(crate) decision_count: u64,
    /// The outcomes of the decision that was acknowledged last.
    pub(crate) last_outcomes: Vec<Outcome>,
    /// The history of [`Operation::ChangeRobot`], by decision ID.
    pub(crate) records: BTreeMap<u64, checker::DecisionRecord>,
    /// Each acknowledged decision with its result, by sequence.
    acknowledged: BTreeMap<u64, (SignedDecision, DecisionRecord)>,
    /// Describes a decision that has had two results (R5).
    pub(crate) replay_violation: Option<String>,
    /// The replays that replicas answered as pruned.
    pub(crate) pruned_replay_count: u64,
    /// Each robot with a move that was pruned before its acknowledgement, and the version and the site
    /// of its newest record that a correct replica has reported since.
    read_sites: BTreeMap<u8, (u64, u8)>,
    /// The acknowledged version of the configuration.
    configuration_version: u64,
    /// The latest answer of each replica to a query for all robots.
    pub(crate) robot_records: BTreeMap<Node, Vec<Option<RobotRecord>>>,
    next_retry_time: MonotonicTime,
}

impl OperatorProcess {
    pub(crate) fn new(key: SigningKey, bundle: TrustBundle, replacement_keys: ReplicaKeys) -> Self {
        Self {
            key,
            replacement_keys,
            bundle,
            replicas: BTreeMap::new(),
            confirmed_authors: BTreeSet::new(),
            last_request_id: ClientRequest::BATCHED_ID_MIN,
            pending: BTreeMap::new(),
            flood: Vec::new(),
            decision_count: 0,
            last_outcomes: Vec::new(),
            records: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            replay_violation: None,
            pruned_replay_count: 0,
            read_sites: BTreeMap::new(),
            configuration_version: 0,
            robot_records: BTreeMap::new(),
            next_retry_time: MonotonicTime::ZERO,
        }
    }

    pub(crate) fn count_pending(&self) -> usize {
        self.pending.len()
    }

    /// Returns the site of `robot` according to the acknowledged moves, and the reads after a pruned one.
    pub(crate) fn find_site(&self, robot: u8) -> u8 {
        let moves = self
            .list_acknowledged(robot)
            .filter_map(|(version, action)| match action {
                Action::Move { site, .. } => Some((version, *site as u8)),
                _ => None,
            });
        let read_site = self
            .read_sites
            .get(&robot)
            .filter(|(version, _)| *version > 0);
        moves
            .chain(read_site.copied())
            .max()
            .map_or(ROBOT_SITES[usize::from(robot)], |(_, site)| site)
    }

    /// Queues `operation`, which the next timeout sends.
    pub(crate) fn submit_operation(&mut self, now: WallTime, operation: Operation) {
        self.decision_count += 1;
        if let Operation::Replay(index) = operation {
            let decisions = self.acknowledged.values().map(|(signed, _)| signed);
            let signed = decisions
                .cycle()
                .nth(index)
                .expect("the enrolment is acknowledged");
            return self.queue_decision(signed.clone());
        }
        let command = self.create_command(&operation);
        let decision = self.create_decision(now, &self.key, self.decision_count, command);
        if let Operation::ChangeRobot(robot, action) | Operation::ApplyEntry(robot, _, action) =
            operation
        {
            let record = checker::DecisionRecord {
                decision_id: self.decision_count,
                robot: robot.into(),
                site: self.find_site(robot).into(),
                action,
                expected_version: decision.command.get_robot_changes()[0]
                    .action
                    .get_expected_version(),
                submitted_at_us: now.0,
                outcome: checker::Outcome::Unknown,
            };
            self.records.insert(self.decision_count, record);
        }
        self.queue_decision(decision.sign(&self.key));
    }

    /// Queues `command` with `key` as its author. It is not part of the history.
    pub(crate) fn submit_command(&mut self, now: WallTime, key: &SigningKey, command: Command) {
        self.decision_count += 1;
        self.queue_decision(
            self.create_decision(now, key, self.decision_count, command)
                .sign(key),
        );
    }

    fn queue_decision(&mut self, signed: SignedDecision) {
        self.pending.insert(
            self.decision_count,
            PendingDecision {
                signed,
                request_id: UNTRACKED_REQUEST_ID,
                submission: None,
            },
        );
        self.next_retry_time = MonotonicTime::ZERO;
    }

    /// Queues revocations of a robot of site 0 by the operator of site 1, who may not change it.
    pub(crate) fn queue_flood(&mut self, now: WallTime, decision_count: u64) {
        let key = self.create_site_operator_key();
        let command = self.create_command(&Operation::ChangeRobot(0, Action::Revoke));
        self.flood = (0..decision_count)
            .map(|index| {
                self.create_decision(now, &key, index, command.clone())
                    .sign(&key)
            })
            .collect();
    }

    fn create_site_operator_key(&self) -> SigningKey {
        SigningKey::from_seed(qlease_core::SignatureSuite::MlDsa44, [1; 32])
    }

    fn create_decision(
        &self,
        now: WallTime,
        key: &SigningKey,
        index: u64,
        command: Command,
    ) -> Decision {
        Decision {
            cluster_id: self.bundle.cluster,
            request_id: u128::from(index).to_le_bytes(),
            created_at: now,
            author: key.get_public_key().compute_fingerprint(),
            reason: "simulation".to_owned(),
            command,
        }
    }

    fn list_acknowledged(&self, robot: u8) -> impl Iterator<Item = (u64, &Action)> {
        self.records
            .values()
            .filter_map(move |record| match record.outcome {
                checker::Outcome::Acknowledged { version, .. }
                    if record.robot == u32::from(robot) =>
                {
                    Some((version, &record.action))
                }
                _ => None,
            })
    }

    fn create_command(&self, operation: &Operation) -> Command {
        let change = match operation {
            Operation::EnrolFleet => {
                return Command::ChangeRobots((0..ROBOT_COUNT).map(create_enrolment).collect());
            }
            Operation::ChangeRobot(robot, action) => {
                let version = self
                    .list_acknowledged(*robot)
                    .map(|(version, _)| version)
                    .max()
                    .unwrap_or(1);
                return Command::ChangeRobots(vec![RobotChange {
                    robot_id: to_robot_id(*robot),
                    action: convert_action(action, version, self.find_site(*robot)),
                }]);
            }
            Operation::ApplyEntry(robot, action, _) => {
                let (robot_id, action) = (to_robot_id(*robot), action.clone());
                return Command::ChangeRobots(vec![RobotChange { robot_id, action }]);
            }
            Operation::Replay(_) => unreachable!("a replay signs no command"),
            Operation::PruneLog => {
                let last = self.acknowledged.values().next_back();
                ConfigurationChange::PruneLog(
                    (&last.expect("the enrolment is acknowledged").1).into(),
                )
            }
            Operation::RotateKeys => ConfigurationChange::RotateAttestationKeys,
            Operation::ChangeSuite(suite) => ConfigurationChange::ChangeSuite(*suite),
            Operation::AddSiteOperator => ConfigurationChange::AddOperator(Operator {
                name: "site-operator".to_owned(),
                public_key: self.create_site_operator_key().get_public_key().clone(),
                role: Role::SiteOperator(vec![to_site_id(1)]),
                limits: Default::default(),
            }),
            Operation::ReplaceReplica(index) => ConfigurationChange::ReplaceReplica {
                replica_id: ReplicaId(*index),
                keys: self.replacement_keys.clone(),
            },
        };
        Command::Configure {
            expected_version: self.configuration_version,
            change,
        }
    }

    fn send_requests(&self, context: &mut StepContext, receivers: &[Node]) {
        let reads = [
            Request::GetEpochChanges {
                after: self.bundle.epoch,
            },
            Request::Query(Query::Robots((0..ROBOT_COUNT).map(to_robot_id).collect())),
        ];
        for request in self.flood.iter().cloned().map(Request::Submit).chain(reads) {
            let frame = encode_frame(&ClientRequest {
                id: UNTRACKED_REQUEST_ID,
                request,
            });
            context
                .messages
                .extend(receivers.iter().map(|node| (*node, frame.clone())));
        }
    }

    fn iter_submissions(&mut self) -> impl Iterator<Item = (u64, &mut Submission)> {
        self.pending
            .values_mut()
            .filter_map(|pending| Some((pending.request_id, pending.submission.as_mut()?)))
    }

    /// Starts a submission for each decision that is new, or whose last one was not acknowledged.
    fn start_submissions(&mut self, now: MonotonicTime) {
        for pending in self
            .pending
            .values_mut()
            .filter(|pending| pending.submission.is_none())
        {
            self.last_request_id += 1;
            pending.request_id = self.last_request_id;
            pending.submission = Some(Submission::new(
                now,
                pending.signed.clone(),
                Arc::new(self.bundle.clone()),
                DEFAULT_TIMEOUT,
                self.confirmed_authors
                    .contains(&pending.signed.decision.author),
            ));
        }
    }

    /// Handles the events of every submission, and sends its requests.
    fn poll_submissions(&mut self, context: &mut StepContext) {
        let now = context.clocks.monotonic;
        let mut results = Vec::new();
        for (decision_id, pending) in &mut self.pending {
            let Some(submission) = &mut pending.submission else {
                continue;
            };
            submission.handle_timeout(now);
            while let Some(event) = submission.poll_event() {
                match event {
                    SubmissionEvent::KeyConfirmed => {
                        self.confirmed_authors
                            .insert(pending.signed.decision.author);
                        self.last_request_id += 1;
                        pending.request_id = self.last_request_id;
                    }
                    SubmissionEvent::Progress(_) => {}
                    SubmissionEvent::Finished(result) => results.push((*decision_id, result)),
                }
            }
            while let Some((replica_id, request)) = submission.poll_transmit(now) {
                let frame = encode_frame(&ClientRequest {
                    id: pending.request_id,
                    request: Arc::unwrap_or_clone(request),
                });
                let mut is_sent = false;
                for (node, _) in self.replicas.iter().filter(|(_, id)| **id == replica_id) {
                    context.messages.push((*node, frame.clone()));
                    is_sent = true;
                }
                submission.handle_send_result(now, replica_id, is_sent);
            }
        }
        for (decision_id, result) in results {
            self.handle_result(context.true_time, decision_id, result);
        }
    }

    fn handle_response(
        &mut self,
        now: MonotonicTime,
        sender: Node,
        ClientResponse { id, response }: ClientResponse,
    ) {
        if id != UNTRACKED_REQUEST_ID {
            if let Some(&replica_id) = self.replicas.get(&sender)
                && let Some((_, submission)) = self
                    .iter_submissions()
                    .find(|(request_id, _)| *request_id == id)
            {
                submission.handle_response(now, replica_id, response);
            }
            return;
        }
        match response {
            Response::Answer(QueryAnswer {
                result: QueryResult::Robots(records),
                ..
            }) => {
                self.robot_records.insert(sender, records);
                self.update_read_sites(sender);
            }
            Response::EpochChanges(changes) => {
                for change in changes {
                    let Ok(bundle) = change.verify(&self.bundle) else {
                        continue;
                    };
                    self.bundle = bundle.clone();
                    self.next_retry_time = MonotonicTime::ZERO;
                    for (_, submission) in self.iter_submissions() {
                        submission.handle_trust_bundle(now, Arc::new(bundle.clone()));
                    }
                }
            }
            _ => {}
        }
    }

    fn update_read_sites(&mut self, sender: Node) {
        let records = &self.robot_records[&sender];
        let answers = self.robot_records.values();
        if answers.filter(|other| *other == records).count() <= FAULT_COUNT_MAX {
            return;
        }
        for (robot, read_site) in &mut self.read_sites {
            if let Some(Some(record)) = records.get(usize::from(*robot))
                && let Some(site_id) = record.get_site_id()
            {
                *read_site = (*read_site).max((record.version, to_site_index(site_id)));
            }
        }
    }

    fn handle_result(&mut self, now: WallTime, id: u64, result: SubmissionResult) {
        let Some(pending) = self.pending.get_mut(&id) else {
            return;
        };
        pending.submission = None;
        let sequence = match &result {
            SubmissionResult::Acknowledged(acknowledgement) => acknowledgement.record.sequence,
            SubmissionResult::Pruned(sequence) => *sequence,
            _ => return,
        };
        let mut earlier = self.acknowledged.iter();
        let earlier = earlier.find(|(_, (signed, _))| *signed == pending.signed);
        if let Some((first_sequence, _)) = earlier.filter(|(first, _)| **first != sequence) {
            self.replay_violation = Some(format!(
                "decision {first_sequence} applied again at {sequence}"
            ));
        }
        let SubmissionResult::Acknowledged(acknowledgement) = result else {
            self.pruned_replay_count += u64::from(earlier.is_some());
            if let Some(record) = self.records.get(&id)
                && matches!(record.action, Action::Move { .. })
            {
                self.read_sites.entry(record.robot as u8).or_default();
            }
            self.pending.remove(&id);
            return;
        };
        let decision = (pending.signed.clone(), acknowledgement.record.clone());
        self.acknowledged.insert(sequence, decision);
        let outcome = &acknowledgement.record.outcomes[0];
        tracing::info!(id, ?outcome, "decision acknowledged");
        if let (Command::Configure { .. }, Outcome::Applied { version, .. }) =
            (&pending.signed.decision.command, outcome)
        {
            self.configuration_version = self.configuration_version.max(*version);
        }
        if let Some(record) = self.records.get_mut(&id) {
            record.outcome = match *outcome {
                Outcome::Applied { version, .. } => checker::Outcome::Acknowledged {
                    at_us: now.0,
                    version,
                },
                Outcome::Rejected(_) => checker::Outcome::Rejected,
            };
        }
        self.last_outcomes = acknowledgement.record.outcomes;
        self.pending.remove(&id);
    }
}

impl Process for OperatorProcess {
    fn restart(&mut self, _: &mut StepContext, _: [u8; 32]) -> Result<()> {
        self.confirmed_authors.clear();
        for pending in self.pending.values_mut() {
            pending.submission = None;
        }
        self.next_retry_time = MonotonicTime::ZERO;
        Ok(())
    }

    fn handle_input(&mut self, context: &mut StepContext, input: Input) -> Result<()> {
        let now = context.clocks.monotonic;
        match input {
            Input::Connected(peer) => {
                self.replicas.insert(peer.node, peer.replica_id);
                for (_, submission) in self.iter_submissions() {
                    submission.handle_connection(now, peer.replica_id);
                }
                self.send_requests(context, &[peer.node]);
            }
            Input::Disconnected(peer) => {
                self.replicas.remove(&peer.node);
            }
            Input::Frame(peer, frame) => {
                for response in decode_frame(&frame)
                    .into_iter()
                    .flat_map(ClientResponse::split_batch)
                {
                    self.handle_response(now, peer.node, response);
                }
            }
            Input::Timeout if now >= self.next_retry_time => {
                self.start_submissions(now);
                self.next_retry_time = now + RETRY_INTERVAL;
                self.send_requests(context, &Vec::from_iter(self.replicas.keys().copied()));
                self.flood.clear();
            }
            Input::Timeout | Input::Start { .. } | Input::Datagram(..) | Input::ClientFrame(..) => {
            }
        }
        self.poll_submissions(context);
        Ok(())
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.pending
            .values()
            .filter_map(|pending| pending.submission.as_ref())
            .map(Submission::poll_timeout)
            .chain([self.next_retry_time])
            .min()
    }
}

fn create_enrolment(robot: u8) -> RobotChange {
    let action = RobotAction::Enrol {
        expected_version: 0,
        key_hash: create_robot_key(robot).get_key_hash(),
        site_id: to_site_id(ROBOT_SITES[usize::from(robot)]),
        admission: (0..ZONE_COUNT).map(ZoneId).collect(),
        labels: Labels::default(),
    };
    RobotChange {
        robot_id: to_robot_id(robot),
        action,
    }
}

fn convert_action(action: &Action, expected_version: u64, site: u8) -> RobotAction {
    let site_id = to_site_id(site);
    let to_zone_set = |zones: &[u16]| zones.iter().copied().map(ZoneId).collect::<ZoneSet>();
    match action {
        Action::Admit { zones } => RobotAction::Admit {
            site_id,
            expected_version,
            admission: to_zone_set(zones).into(),
        },
        Action::RemoveZones { zones } => RobotAction::RemoveZones {
            site_id,
            zones: to_zone_set(zones),
        },
        Action::Revoke => RobotAction::Revoke,
        Action::Reinstate => RobotAction::Reinstate { expected_version },
        Action::Move { site, zones } => RobotAction::Move {
            expected_version,
            site_id: to_site_id(*site as u8),
            zones: to_zone_set(zones),
        },
        Action::Retire => RobotAction::Retire,
    }
}
