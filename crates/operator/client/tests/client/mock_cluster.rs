//! Seven TLS servers that share one registry, in place of consensus. Each has its own behaviour.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use qlease_client::{Client, ClientOptions};
use qlease_core::{Digest, EpochChange, Height, ReplicaId, SiteId, codec};
use qlease_fixtures::{
    TestCluster, create_enrol_action, create_genesis, create_key, create_robot_command,
    create_site, create_zones,
};
use qlease_net::{Connection, Identity, Listener};
use qlease_registry::*;

const CLUSTER_SEED: u64 = 1;
/// For operations that are expected to time out.
pub(crate) const SHORT_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Behaviour {
    Correct,
    Silent,
    Unavailable,
    /// Answers queries from the genesis state, with its true height.
    Lagging,
    /// Answers queries from the genesis state with a false height, signs false outcomes, and alters
    /// log entries and epoch changes.
    Byzantine,
    Rejecting,
    /// Answers everything but requests for a receipt.
    WithoutReceipts,
    /// Replaces the signatures of log entries by their hash.
    WithoutSignatures,
    /// Supports only rules version 4, and stays at the genesis state.
    EarlierRelease,
}

pub(crate) struct MockCluster {
    pub(crate) options: ClientOptions,
    pub(crate) client: Client,
    state: Arc<Mutex<ClusterState>>,
}

pub(crate) struct ClusterState {
    pub(crate) behaviours: [Behaviour; 7],
    pub(crate) registry: Registry,
    /// The number of signed decisions that reached any replica.
    pub(crate) submission_count: usize,
    pub(crate) request_counts: [usize; 7],
    /// The number of requests for audit log entries to each replica.
    pub(crate) log_request_counts: [usize; 7],
    /// A decision that commits directly before the next submitted removal.
    pub(crate) concurrent_decision: Option<SignedDecision>,
    keys: TestCluster,
    pub(crate) records: MemoryRecords,
    epoch_changes: Vec<EpochChange>,
}

impl MockCluster {
    /// Starts a cluster with the site `north` and its zones `dock` and `lift`.
    pub(crate) async fn start() -> Self {
        Self::with_rules_version(RulesVersion::LATEST).await
    }

    pub(crate) async fn with_rules_version(rules_version: RulesVersion) -> Self {
        Self::with_keys(TestCluster::new(CLUSTER_SEED), rules_version).await
    }

    pub(crate) async fn with_keys(keys: TestCluster, rules_version: RulesVersion) -> Self {
        let signing_key = create_key(1);
        let sites = [create_site("north", ["dock", "lift"])];
        let genesis = Genesis {
            rules_version,
            ..create_genesis(&keys.bundle, &signing_key, sites)
        };
        let (registry, effects) = Registry::create(&genesis).unwrap();
        Self::with_state(keys, registry, effects.changes).await
    }

    /// Starts a cluster whose stored records result from `changes`.
    pub(crate) async fn with_state(
        keys: TestCluster,
        registry: Registry,
        changes: Vec<RecordChange>,
    ) -> Self {
        let (signing_key, mut records) = (create_key(1), MemoryRecords::default());
        records.apply_changes(changes);
        let state = Arc::new(Mutex::new(ClusterState {
            behaviours: [Behaviour::Correct; 7],
            registry,
            submission_count: 0,
            request_counts: [0; 7],
            log_request_counts: [0; 7],
            concurrent_decision: None,
            keys: keys.clone(),
            records,
            epoch_changes: Vec::new(),
        }));
        let mut addresses = Vec::new();
        for (index, key) in keys.identity_keys.iter().enumerate() {
            let mut listener =
                Listener::bind(([127, 0, 0, 1], 0).into(), &Identity::new(key).unwrap())
                    .await
                    .unwrap();
            addresses.push(listener.get_local_address().into());
            let state = Arc::clone(&state);
            tokio::spawn(async move {
                loop {
                    tokio::spawn(serve_connection(
                        listener.accept().await,
                        index,
                        Arc::clone(&state),
                    ));
                }
            });
        }
        let options = ClientOptions {
            timeout: Duration::from_secs(60),
            ..ClientOptions::new(keys.bundle, signing_key, addresses)
        };
        Self {
            client: Client::connect(options.clone()).unwrap(),
            options,
            state,
        }
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, ClusterState> {
        self.state.lock().unwrap()
    }

    /// Enrols `id` in the zone `dock`.
    pub(crate) async fn enrol_robot(&self, id: &str) {
        let action =
            create_enrol_action(hash_key(id), SiteId::from_name("north"), create_zones(&[0]));
        self.commit_command(create_robot_command(id, action)).await;
    }

    /// Applies `command` without the client, which adds no trust under earlier rules.
    pub(crate) fn apply_command(&self, command: Command) -> DecisionDigest {
        let signed = self.client.sign_decision(command, "");
        self.lock_state().apply_decision(&signed);
        signed.compute_digest()
    }

    pub(crate) fn activate_rules(&self) {
        let expected_version = self.lock_state().registry.get_configuration().version;
        let change = ConfigurationChange::ActivateRules(RulesVersion::LATEST);
        self.apply_command(Command::Configure {
            expected_version,
            change,
        });
    }

    pub(crate) async fn revoke_robot(&self, id: &str) {
        self.client
            .submit_command(create_robot_command(id, RobotAction::Revoke), "suspect")
            .await
            .unwrap();
    }

    pub(crate) async fn rotate_keys(&self) {
        let expected_version = self.lock_state().register_next_keys();
        let change = ConfigurationChange::RotateAttestationKeys;
        self.commit_command(Command::Configure {
            expected_version,
            change,
        })
        .await;
    }

    /// Submits `command` through the client if the rules permit that.
    async fn commit_command(&self, command: Command) {
        if self.lock_state().registry.get_rules_version() < RulesVersion::LATEST {
            self.apply_command(command);
        } else {
            self.client.submit_command(command, "").await.unwrap();
        }
    }
}

pub(crate) fn hash_key(name: &str) -> Digest {
    Digest::compute("test", name)
}

async fn serve_connection(connection: Connection, index: usize, state: Arc<Mutex<ClusterState>>) {
    let caller = connection.get_peer_key().unwrap().compute_fingerprint();
    let (mut reader, mut writer) = connection.split(REQUEST_SIZE_MAX);
    while let Ok(frame) = reader.read_frame().await {
        let ClientRequest { id, request } = codec::decode(&frame, REQUEST_SIZE_MAX).unwrap();
        let response = state
            .lock()
            .unwrap()
            .handle_request(index, &caller, request);
        if let Some(response) = response
            && writer
                .write_frame(&codec::encode(&ClientResponse { id, response }))
                .await
                .is_err()
        {
            return;
        }
    }
}

impl ClusterState {
    fn handle_request(
        &mut self,
        index: usize,
        caller: &Digest,
        request: Request,
    ) -> Option<Response> {
        let behaviour = self.behaviours[index];
        self.request_counts[index] += 1;
        self.log_request_counts[index] +=
            usize::from(matches!(request, Request::Query(Query::LogEntries { .. })));
        self.submission_count += usize::from(matches!(request, Request::Submit(_)));
        Some(match (behaviour, request) {
            (Behaviour::Silent, _) | (Behaviour::WithoutReceipts, Request::GetReceipt(_)) => {
                return None;
            }
            (Behaviour::Unavailable, _) => Response::Unavailable("recovering".into()),
            (Behaviour::Rejecting, _) => Response::Rejected(Rejection::RemovedOperator(*caller)),
            (_, Request::Submit(signed)) => {
                if signed.decision.command.removes_trust()
                    && let Some(concurrent) = self.concurrent_decision.take()
                {
                    self.apply_decision(&concurrent);
                }
                self.apply_decision(&signed);
                self.create_receipt(index, signed.compute_digest())
            }
            (_, Request::GetReceipt(digest)) => self.create_receipt(index, digest),
            (_, Request::Query(query)) => self.answer_query(behaviour, caller, &query),
            (_, Request::GetStatus) => Response::Status(ReplicaStatus {
                wall_time: qlease_clock::read_wall_time(),
                ..ReplicaStatus::default()
            }),
            (_, Request::GetStatePage { .. }) => self.create_state_page(index),
            (_, Request::SignDepartures(departures)) => {
                // A Byzantine replica signs with another's key.
                let signer = (index + usize::from(behaviour == Behaviour::Byzantine)) % 7;
                match self.registry.create_departure_statement(&departures) {
                    Ok(statement) => Response::DepartureSignature(
                        self.keys.identity_keys[signer].sign(&statement),
                    ),
                    Err(cause) => Response::Unavailable(cause),
                }
            }
            (_, Request::GetRefusals { .. }) => Response::Refusals(RefusalPage::default()),
            (_, Request::ReportBackup) => Response::BackupReported,
            (_, Request::GetDiskUsage) => Response::DiskUsage(None),
            (_, Request::GetSubscriptions) => unreachable!("no test of the mock lists gateways"),
            (
                _,
                Request::GetOperatorKeys
                | Request::GetSiteGatewayKeys
                | Request::GetZoneTable { .. }
                | Request::GetSiteMap { .. }
                | Request::GetEpochChange(_)
                | Request::GetItineraryHashes(_)
                | Request::GetMoveDocument(_)
                | Request::SignDirectory { .. },
            ) => {
                unreachable!("only gateways send this request")
            }
            (_, Request::GetEpochChanges { after }) => {
                let mut changes =
                    Vec::from_iter(self.epoch_changes.iter().skip(after.0 as usize).cloned());
                for change in changes
                    .iter_mut()
                    .filter(|_| behaviour == Behaviour::Byzantine)
                {
                    change.next_bundle.replicas.reverse();
                }
                Response::EpochChanges(changes)
            }
        })
    }

    pub(crate) fn apply_decision(&mut self, signed: &SignedDecision) {
        if find_decision_record(&self.records, &signed.compute_digest())
            .unwrap()
            .is_some()
        {
            return;
        }
        let mut block = self.registry.begin_block(self.registry.get_height().next());
        block.apply_decision(signed, &self.records).unwrap();
        let effects = block.finish();
        self.records.apply_changes(effects.changes);
        if effects.next_trust_bundle.is_some() {
            self.epoch_changes.push(self.keys.advance_epoch());
        }
    }

    /// Registers the keys that `TestCluster::advance_epoch` uses. Returns the configuration version.
    fn register_next_keys(&mut self) -> u64 {
        let next = TestCluster::with_epoch(CLUSTER_SEED, 7, self.keys.bundle.epoch.next());
        for (index, replica_id) in next.bundle.iter_replica_ids().enumerate() {
            let registration = KeyRegistration::sign(
                &self.registry,
                replica_id,
                &next.identity_keys[index],
                &next.attestation_keys[index],
            );
            let mut block = self.registry.begin_block(self.registry.get_height().next());
            block.apply_key_registration(&registration);
            block.finish();
        }
        self.registry.get_configuration().version
    }

    /// The state has one page. A Byzantine replica signs it without the robots.
    fn create_state_page(&self, index: usize) -> Response {
        let mut builder = StatePageBuilder::default();
        for (key, value) in self.records.scan_table(Table::State) {
            if self.behaviours[index] != Behaviour::Byzantine || !key.starts_with(b"r/") {
                assert_eq!(builder.add_record(key, value), Ok(true));
            }
        }
        let page = builder.into_page();
        let start = LogStart::new(self.registry.log_head()).add_page(&page);
        let statement = StateStatement(self.keys.bundle.cluster, start);
        Response::StatePage(page, Some(self.keys.identity_keys[index].sign(&statement)))
    }

    fn create_receipt(&self, index: usize, digest: DecisionDigest) -> Response {
        let Some(mut record) = find_decision_record(&self.records, &digest).unwrap() else {
            return Response::UnknownDecision;
        };
        if self.behaviours[index] == Behaviour::Byzantine {
            record.outcomes.fill(Outcome::Rejected(EntryError::Retired));
        }
        Response::Receipt(Receipt::sign(
            record,
            self.keys.bundle.cluster,
            ReplicaId(index as u8),
            &self.keys.identity_keys[index],
        ))
    }

    fn answer_query(&self, behaviour: Behaviour, caller: &Digest, query: &Query) -> Response {
        let is_altered_log = behaviour == Behaviour::Byzantine
            && matches!(query, Query::LogEntries { .. } | Query::LogMatches(_));
        let response = if matches!(
            behaviour,
            Behaviour::Correct | Behaviour::WithoutReceipts | Behaviour::WithoutSignatures
        ) || is_altered_log
        {
            self.registry.answer_query(caller, query, &self.records)
        } else {
            let (initial, _) = Registry::create(self.registry.get_genesis()).unwrap();
            initial.answer_query(caller, query, &MemoryRecords::default())
        };
        let mut response = response.unwrap();
        if let (Behaviour::WithoutSignatures, Response::Answer(answer)) = (behaviour, &mut response)
            && let QueryResult::LogEntries(entries) = &mut answer.result
        {
            for entry in entries {
                entry.omit_signatures(entry.find_signature_hash().unwrap());
            }
        }
        if let (Behaviour::EarlierRelease, Response::Answer(answer)) = (behaviour, &mut response)
            && *query == Query::create_supported_rules_query()
        {
            answer.result = QueryResult::RulesVersion(RulesVersion::V4);
        }
        if let (Behaviour::Byzantine, Response::Answer(answer)) = (behaviour, &mut response) {
            answer.height = Height(u64::MAX);
            // Hides the oldest match, or invents one.
            if let QueryResult::LogMatches(matches) = &mut answer.result
                && matches.sequences.pop().is_none()
            {
                matches.sequences.push(1);
            }
            if let QueryResult::LogEntries(entries) = &mut answer.result {
                *entries = self.replay_without_first(entries);
            }
        }
        response
    }

    /// Creates a log with valid signatures and a valid hash chain that omits one decision.
    fn replay_without_first(&self, entries: &[LogEntry]) -> Vec<LogEntry> {
        let (mut registry, _) = Registry::create(self.registry.get_genesis()).unwrap();
        let mut records = MemoryRecords::default();
        let mut block = registry.begin_block(Height(1));
        for entry in &entries[1..] {
            block.apply_decision(&entry.signed, &records).unwrap();
        }
        records.apply_changes(block.finish().changes);
        (1..)
            .map_while(|sequence| find_log_entry(&records, sequence).unwrap())
            .collect()
    }
}

pub(crate) async fn apply_changes(
    client: &Client,
    changes: Vec<qlease_registry::RobotChange>,
) -> qlease_client::ChangeReport {
    let mut change = client.sign_change(client.plan_entries(changes).await, "");
    client.submit_change(&mut change, |_, _| ()).await
}
