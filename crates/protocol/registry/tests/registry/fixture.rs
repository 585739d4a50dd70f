//! A registry with two sites, four operators and a store in memory.

use qlease_core::{Digest, ReplicaId, RobotId, SiteId, WallTime, ZoneSet};
use qlease_fixtures::{
    TestCluster, create_enrol_action, create_robot_change, create_site, sign_command,
};
pub(crate) use qlease_fixtures::{create_key, create_zones};
use qlease_registry::*;

pub(crate) const ADMINISTRATOR: u8 = 1;
pub(crate) const SECOND_ADMINISTRATOR: u8 = 2;
pub(crate) const NORTH_OPERATOR: u8 = 3;
pub(crate) const VIEWER: u8 = 4;

pub(crate) struct Fixture {
    pub(crate) cluster: TestCluster,
    pub(crate) registry: Registry,
    pub(crate) records: MemoryRecords,
    /// The time of the next block, if the rules version requires one.
    pub(crate) clock_reading: WallTime,
    request_count: u64,
}

impl Fixture {
    pub(crate) fn new() -> Self {
        Self::with_rules_version(RulesVersion::LATEST)
    }

    pub(crate) fn with_rules_version(rules_version: RulesVersion) -> Self {
        let cluster = TestCluster::new(1);
        let genesis = Genesis {
            rules_version,
            ..create_genesis(&cluster)
        };
        let (registry, effects) = Registry::create(&genesis).unwrap();
        let mut records = MemoryRecords::default();
        records.apply_changes(effects.changes);
        Self {
            cluster,
            registry,
            records,
            clock_reading: WallTime(1),
            request_count: 0,
        }
    }

    pub(crate) fn sign_command(&mut self, operator: u8, command: Command) -> SignedDecision {
        self.request_count += 1;
        sign_command(
            &self.cluster.bundle,
            &create_key(operator),
            self.request_count,
            WallTime(1),
            command,
        )
    }

    pub(crate) fn sign_changes(
        &mut self,
        operator: u8,
        changes: &[(&str, RobotAction)],
    ) -> SignedDecision {
        let changes = changes
            .iter()
            .map(|(id, action)| create_robot_change(id, action.clone()));
        self.sign_command(operator, Command::ChangeRobots(changes.collect()))
    }

    /// Signs `change` at the current version with both administrators' keys.
    pub(crate) fn sign_configuration_change(
        &mut self,
        change: ConfigurationChange,
    ) -> SignedDecision {
        let expected_version = self.registry.get_configuration().version;
        let mut signed = self.sign_command(
            ADMINISTRATOR,
            Command::Configure {
                expected_version,
                change,
            },
        );
        signed.add_approval(&create_key(SECOND_ADMINISTRATOR));
        signed
    }

    pub(crate) fn apply_block(&mut self, decisions: &[&SignedDecision]) -> BlockEffects {
        let has_time = self.registry.get_rules_version() >= RulesVersion::V5;
        let mut block = self.registry.begin_block(self.registry.get_height().next());
        block.set_time(has_time.then_some(self.clock_reading));
        for signed in decisions {
            block.apply_decision(signed, &self.records).unwrap();
        }
        let effects = block.finish();
        self.records.apply_changes(effects.changes.clone());
        effects
    }

    pub(crate) fn apply_registration(&mut self, registration: &KeyRegistration) {
        let mut block = self.registry.begin_block(self.registry.get_height().next());
        block.apply_key_registration(registration);
        self.records.apply_changes(block.finish().changes);
    }

    pub(crate) fn sign_registration(&self, replica: u8, key_seed: u8) -> KeyRegistration {
        let identity_key = &self.cluster.identity_keys[usize::from(replica)];
        KeyRegistration::sign(
            &self.registry,
            ReplicaId(replica),
            identity_key,
            &create_key(key_seed),
        )
    }

    /// Registers the key with seed 100 + ID for each of the first `replica_count` replicas.
    pub(crate) fn register_keys(&mut self, replica_count: u8) {
        for replica in 0..replica_count {
            self.apply_registration(&self.sign_registration(replica, 100 + replica));
        }
    }

    /// Applies `signed` in its own block, and returns the new version or the error of each entry.
    pub(crate) fn apply_decision(
        &mut self,
        signed: &SignedDecision,
    ) -> Vec<Result<u64, EntryError>> {
        get_results(&self.apply_block(&[signed]).records[0])
    }

    pub(crate) fn apply_changes(
        &mut self,
        operator: u8,
        changes: &[(&str, RobotAction)],
    ) -> Vec<Result<u64, EntryError>> {
        let signed = self.sign_changes(operator, changes);
        self.apply_decision(&signed)
    }

    pub(crate) fn apply_action(
        &mut self,
        id: &str,
        action: RobotAction,
    ) -> Result<u64, EntryError> {
        self.apply_changes(ADMINISTRATOR, &[(id, action)])[0]
    }

    pub(crate) fn apply_configuration_change(
        &mut self,
        change: ConfigurationChange,
    ) -> Result<u64, EntryError> {
        let signed = self.sign_configuration_change(change);
        self.apply_decision(&signed)[0]
    }

    pub(crate) fn set_limits(
        &mut self,
        operator: u8,
        limits: OperatorLimits,
    ) -> Result<u64, EntryError> {
        self.apply_configuration_change(ConfigurationChange::SetOperatorLimits(
            get_fingerprint(operator),
            limits,
        ))
    }

    pub(crate) fn enrol_robot(&mut self, id: &str, site: &str) {
        assert_eq!(self.apply_action(id, create_enrolment(id, site)), Ok(1));
    }

    /// Returns the zones of the robot's grant in `site`.
    pub(crate) fn get_granted_zones(&self, id: &str, site: &str) -> Option<ZoneSet> {
        let mut grants = self
            .registry
            .get_site(SiteId::from_name(site))?
            .iter_grants();
        grants
            .find(|grant| grant.robot.as_str() == id)
            .map(|grant| grant.zones.clone())
    }

    pub(crate) fn run_query(&self, query: &Query) -> QueryResult {
        match self
            .registry
            .answer_query(&get_fingerprint(VIEWER), query, &self.records)
            .unwrap()
        {
            Response::Answer(answer) => answer.result,
            response => panic!("expected an answer, got {response:?}"),
        }
    }

    pub(crate) fn activate_rules(&mut self) {
        self.apply_configuration_change(ConfigurationChange::ActivateRules(RulesVersion::LATEST))
            .unwrap();
    }

    /// Verifies the audit log, and returns the state that it yields.
    pub(crate) fn replay_log(&self) -> Registry {
        let mut verifier = LogVerifier::new(self.registry.get_genesis()).unwrap();
        for sequence in 1..=self.registry.log_head().sequence {
            let entry = find_log_entry(&self.records, sequence).unwrap().unwrap();
            verifier.add_entry(&entry).unwrap();
        }
        verifier.into_registry()
    }

    pub(crate) fn restore_registry(&self) -> Registry {
        Registry::restore(self.records.scan_table(Table::State)).unwrap()
    }
}

pub(crate) fn create_genesis(cluster: &TestCluster) -> Genesis {
    let sites = ["north", "south"].map(|name| create_site(name, ["dock", "aisle", "lift"]));
    Genesis {
        operators: vec![
            create_operator(ADMINISTRATOR, Role::Administrator),
            create_operator(SECOND_ADMINISTRATOR, Role::Administrator),
            create_operator(
                NORTH_OPERATOR,
                Role::SiteOperator(vec![SiteId::from_name("north")]),
            ),
            create_operator(VIEWER, Role::Viewer),
        ],
        approval_threshold: 2,
        ..qlease_fixtures::create_genesis(&cluster.bundle, &create_key(ADMINISTRATOR), sites)
    }
}

pub(crate) fn get_fingerprint(seed: u8) -> Digest {
    create_key(seed).get_public_key().compute_fingerprint()
}

pub(crate) fn create_operator(seed: u8, role: Role) -> Operator {
    Operator {
        name: format!("operator-{seed}"),
        public_key: create_key(seed).get_public_key().clone(),
        role,
        limits: Default::default(),
    }
}

pub(crate) fn parse_id(text: &str) -> RobotId {
    text.parse().unwrap()
}

pub(crate) fn hash_key(name: &str) -> Digest {
    Digest::compute("test", name)
}

/// Enrols a new ID in zones 0 and 1.
pub(crate) fn create_enrolment(key_name: &str, site: &str) -> RobotAction {
    create_enrol_action(
        hash_key(key_name),
        SiteId::from_name(site),
        create_zones(&[0, 1]),
    )
}

pub(crate) fn create_admission(expected_version: u64, site: &str, zone: u16) -> RobotAction {
    RobotAction::Admit {
        expected_version,
        site_id: SiteId::from_name(site),
        admission: create_zones(&[zone]).into(),
    }
}

pub(crate) fn create_zone_removal(site: &str, zone: u16) -> RobotAction {
    RobotAction::RemoveZones {
        site_id: SiteId::from_name(site),
        zones: create_zones(&[zone]),
    }
}

pub(crate) fn create_move(expected_version: u64, site: &str, zone: u16) -> RobotAction {
    RobotAction::Move {
        expected_version,
        site_id: SiteId::from_name(site),
        zones: create_zones(&[zone]),
    }
}

pub(crate) fn get_results(record: &DecisionRecord) -> Vec<Result<u64, EntryError>> {
    let get_result = |outcome: &Outcome| match *outcome {
        Outcome::Applied { version, .. } => Ok(version),
        Outcome::Rejected(error) => Err(error),
    };
    record.outcomes.iter().map(get_result).collect()
}
