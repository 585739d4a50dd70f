//! Property: no sequence of correctly signed commands or query makes the registry panic, and a
//! registry that is restored from its records before every block writes the same records.

use std::collections::BTreeMap;

use qlease_core::{
    Admission, Digest, GrantTerms, Height, RobotId, SiteId, TrustBundle, WallTime, codec,
};
use qlease_dst::Setup;
use qlease_fixtures::{create_enrol_action, create_zones};
use qlease_registry::{
    Command, ConfigurationChange, MemoryRecords, OperatorLimits, Query, RecordChange, Registry,
    RobotAction, RobotChange, RobotFilter, SignedDecision, Table,
};

pub(crate) fn check_commands(input: &[u8]) -> bool {
    let Ok((query, commands)) = codec::decode::<(Query, Vec<Command>)>(input, input.len()) else {
        return false;
    };
    let (mut registry, effects) =
        Registry::create(&Setup::create_genesis()).expect("the genesis is valid");
    let mut store = Store::default();
    store.apply_changes(effects.changes);
    for (height, command) in (1..).zip(commands) {
        let signed = sign_command(registry.get_trust_bundle(), height, command);
        let mut restored = Registry::restore(&store.state).expect("written records are readable");
        let changes = apply_block(&mut registry, height, &signed, &store.records);
        assert_eq!(
            apply_block(&mut restored, height, &signed, &store.records),
            changes
        );
        store.apply_changes(changes);
    }
    let author = Setup::get_operator_key()
        .get_public_key()
        .compute_fingerprint();
    registry
        .answer_query(&author, &query, &store.records)
        .expect("written records are readable");
    true
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let site_id = SiteId::from_name("north");
    let changes = create_robot_changes();
    let robot_id = changes[0].robot_id.clone();
    let single_changes = changes
        .clone()
        .map(|change| Command::ChangeRobots(vec![change]))
        .to_vec();
    let other_commands = vec![
        Command::ChangeRobots(changes.to_vec()),
        Command::AddZones {
            site_id,
            zone_names: vec!["lift".to_owned()],
        },
        Command::Configure {
            expected_version: 0,
            change: ConfigurationChange::SetApprovalThreshold(1),
        },
    ];
    let limits = OperatorLimits {
        end: None,
        robots_per_hour: Some(1),
        read_sites: None,
    };
    let author = Setup::get_operator_key()
        .get_public_key()
        .compute_fingerprint();
    let limiting_commands = vec![
        single_changes[0].clone(),
        Command::ChangeRobots(vec![RobotChange {
            robot_id: robot_id.clone(),
            action: RobotAction::SetAdmission {
                expected_version: 1,
                site_id,
                admission: create_ending_admission(),
            },
        }]),
        Command::Configure {
            expected_version: 0,
            change: ConfigurationChange::SetOperatorLimits(author, limits),
        },
        Command::ChangeRobots(changes.to_vec()),
    ];
    let queries = [
        Query::RobotHistory(robot_id),
        Query::RobotPage {
            filter: RobotFilter::default(),
            cursor: None,
            limit: 10,
        },
        Query::LogEntries {
            first_sequence: 1,
            last_sequence: 3,
        },
    ];
    queries
        .iter()
        .flat_map(|query| {
            [&single_changes, &other_commands, &limiting_commands]
                .map(|commands| codec::encode(&(query, commands)))
        })
        .collect()
}

pub(crate) fn create_ending_admission() -> Admission {
    let terms = GrantTerms::default()
        .with_proxied(true)
        .with_end(Some(WallTime::from_millis(9_000)))
        .with_zone_end(&create_zones(&[0]), Some(WallTime::from_millis(5_000)))
        .with_zone_end(&create_zones(&[1]), Some(WallTime::from_millis(7_000)));
    Admission {
        zones: create_zones(&[0, 1]),
        terms,
    }
}

/// Creates the whole life cycle of one robot.
pub(crate) fn create_robot_changes() -> [RobotChange; 8] {
    let robot_id = RobotId::new("a").expect("a letter is a valid robot ID");
    let site_id = SiteId::from_name("north");
    let actions = [
        create_enrol_action(Digest([1; 32]), site_id, create_zones(&[0])),
        RobotAction::Admit {
            expected_version: 1,
            site_id,
            admission: create_zones(&[1]).into(),
        },
        RobotAction::RemoveZones {
            site_id,
            zones: create_zones(&[0]),
        },
        RobotAction::Revoke,
        RobotAction::Reinstate {
            expected_version: 4,
        },
        RobotAction::Move {
            expected_version: 5,
            site_id: SiteId::from_name("south"),
            zones: create_zones(&[0]),
        },
        RobotAction::RotateKey {
            expected_version: 6,
            key_hash: Digest([2; 32]),
        },
        RobotAction::Retire,
    ];
    actions.map(|action| RobotChange {
        robot_id: robot_id.clone(),
        action,
    })
}

pub(crate) fn sign_command(
    bundle: &TrustBundle,
    request_index: u64,
    command: Command,
) -> SignedDecision {
    let key = Setup::get_operator_key();
    qlease_fixtures::sign_command(bundle, key, request_index, WallTime::ZERO, command)
}

#[derive(Default)]
struct Store {
    records: MemoryRecords,
    state: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Store {
    fn apply_changes(&mut self, changes: Vec<RecordChange>) {
        let state_changes = changes.iter().filter(|change| change.table == Table::State);
        self.state
            .extend(state_changes.map(|change| (change.key.clone(), change.value.clone())));
        self.records.apply_changes(changes);
    }
}

fn apply_block(
    registry: &mut Registry,
    height: u64,
    decision: &SignedDecision,
    records: &MemoryRecords,
) -> Vec<RecordChange> {
    let mut block = registry.begin_block(Height(height));
    block
        .apply_decision(decision, records)
        .expect("written records are readable");
    block.finish().changes
}
