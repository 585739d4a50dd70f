//! One site's operator cannot use up what the operators of other sites need.

use anyhow::Result;
use qlease_core::{Digest, SignatureSuite, SigningKey, SiteId};
use qlease_dst::{Fault, Node, Setup, Simulation};
use qlease_fixtures::create_enrol_action;
use qlease_registry::limits::SITE_RETIRED_KEY_COUNT_MAX;
use qlease_registry::{
    Command, ConfigurationChange, DECISION_ENTRY_COUNT_MAX, EntryError, LimitScope, Operator,
    Outcome, RobotAction, RobotChange, Role,
};

fn create_command(site_id: SiteId, actions: impl IntoIterator<Item = RobotAction>) -> Command {
    let changes = actions.into_iter().map(|action| RobotChange {
        robot_id: format!("spare-{}", site_id.0).parse().unwrap(),
        action,
    });
    Command::ChangeRobots(changes.collect())
}

/// The robot is revoked at once, because the checker knows no grant outside the fleet.
fn create_enrolment(site_id: SiteId) -> Command {
    let enrolment = create_enrol_action(
        Digest::compute("key", &site_id),
        site_id,
        Default::default(),
    );
    create_command(site_id, [enrolment, RobotAction::Revoke])
}

fn create_rotations(site_id: SiteId, versions: &[u64]) -> Command {
    create_command(
        site_id,
        versions
            .iter()
            .map(|&expected_version| RobotAction::RotateKey {
                expected_version,
                key_hash: Digest::compute("key", &expected_version),
            }),
    )
}

#[test]
#[ignore = "takes over 10 s"]
fn key_rotations_exhaust_only_their_own_site_across_restarts_until_a_reset() -> Result<()> {
    let mut simulation = Simulation::start(Setup {
        seed: 1,
        byzantine_replicas: Vec::new(),
        rolled_back_replicas: Vec::new(),
        chain_duration_ms: 60_000,
        retained_block_count: 4,
    })?;
    let administrator_key = Setup::get_operator_key();
    let mut operators = Vec::new();
    for (index, site) in (0..2).zip(Setup::create_genesis().sites) {
        let (key, site_id) = (
            SigningKey::from_seed(SignatureSuite::MlDsa44, [index; 32]),
            SiteId::from_name(&site.name),
        );
        let change = ConfigurationChange::AddOperator(Operator {
            name: site.name,
            public_key: key.get_public_key().clone(),
            role: Role::SiteOperator(vec![site_id]),
            limits: Default::default(),
        });
        simulation.decide_command(
            administrator_key,
            Command::Configure {
                expected_version: index.into(),
                change,
            },
        )?;
        operators.push((key, site_id));
    }
    let ((key, site_id), (other_key, other_site_id)) = (operators[0].clone(), operators[1].clone());
    simulation.decide_command(&key, create_enrolment(site_id))?;
    let versions = Vec::from_iter(2..2 + SITE_RETIRED_KEY_COUNT_MAX);
    for (chunk, index) in versions
        .chunks(DECISION_ENTRY_COUNT_MAX)
        .zip((0..7).cycle())
    {
        let outcomes = simulation.decide_command(&key, create_rotations(site_id, chunk))?;
        assert!(outcomes.iter().all(Outcome::is_applied));
        simulation.inject_fault(Fault::Restart(Node::Replica(index)))?;
    }

    let rotation = create_rotations(site_id, &[2 + SITE_RETIRED_KEY_COUNT_MAX]);
    assert_eq!(
        simulation.decide_command(&key, rotation.clone())?,
        [Outcome::Rejected(EntryError::SiteKeyLimit { site_id })]
    );
    let enrolment = create_enrolment(other_site_id);
    assert!(simulation.decide_command(&other_key, enrolment)?[0].is_applied());
    simulation.decide_command(
        administrator_key,
        Command::ResetLimit(LimitScope::Site(site_id)),
    )?;
    assert!(simulation.decide_command(&key, rotation)?[0].is_applied());
    simulation.finish().map(drop)
}
