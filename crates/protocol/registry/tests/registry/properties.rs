//! Invariants under random sequences of blocks.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use qlease_core::feed::SiteUpdate;
use qlease_core::{Grant, GrantIndex, GrantTree, SiteId};
use qlease_registry::*;

use crate::fixture::*;

const ROBOT_IDS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

/// A robot, an action kind, a site and a zone.
type Choice = (&'static str, u8, &'static str, u16);

fn generate_choice() -> impl Strategy<Value = Choice> {
    (
        prop::sample::select(&ROBOT_IDS[..]),
        0..20u8,
        prop::sample::select(&["north", "south"][..]),
        0..3u16,
    )
}

/// Expects the version before the block, so some entries of a block conflict.
fn create_action(registry: &Registry, (id, kind, site, zone): Choice) -> RobotAction {
    let expected_version = registry
        .get_robot(&parse_id(id))
        .map_or(0, |record| record.version);
    match kind {
        0..12 if expected_version == 0 => create_enrolment(id, site),
        0..3 => create_admission(expected_version, site, zone),
        3..6 => create_move(expected_version, site, zone),
        6..9 => RobotAction::Reinstate { expected_version },
        9 => RobotAction::RotateKey {
            expected_version,
            key_hash: hash_key(&format!("{id}{expected_version}")),
        },
        10 => RobotAction::Retire,
        11 => RobotAction::SetLabels {
            expected_version,
            labels: format!("zone={zone}").parse().unwrap(),
        },
        12..14 => create_zone_removal(site, zone),
        14 => RobotAction::Block,
        15 => RobotAction::Release { expected_version },
        16 => {
            let revocations = registry.get_revocations(&parse_id(id));
            let oldest = revocations.recorded.first();
            oldest
                .map(|oldest| RobotAction::LiftRevocation {
                    expected_version,
                    digest: oldest.digest,
                })
                .unwrap_or(RobotAction::Revoke)
        }
        _ => RobotAction::Revoke,
    }
}

/// Applies `update` as a gateway does, and checks the root and the removal set (R10).
fn check_update(grants: &mut BTreeMap<GrantIndex, Grant>, update: &SiteUpdate) {
    let previous_grants = grants.clone();
    for (index, grant) in &update.changes {
        grants.remove(index);
        grants.extend(grant.clone().map(|grant| (*index, grant)));
    }
    let mut tree = GrantTree::default();
    tree.update_grants([], grants.values()).unwrap();
    assert_eq!(tree.get_root(), update.header.grant_root);

    let has_lost_trust = |old: &&Grant| {
        !grants.get(&old.index).is_some_and(|new| {
            (&new.robot, new.key_hash) == (&old.robot, old.key_hash)
                && old.zones.iter().all(|zone| new.zones.contains(zone))
        })
    };
    let expected_removals = previous_grants
        .values()
        .filter(has_lost_trust)
        .map(|grant| grant.index)
        .collect();
    assert_eq!(update.header.removals, expected_removals);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn updates_describe_the_state_and_a_restart_changes_no_result(blocks in vec(vec(generate_choice(), 1..5), 1..30)) {
        let (mut running, mut restarting) = (Fixture::new(), Fixture::new());
        let mut gateway_grants: BTreeMap<SiteId, BTreeMap<_, _>> = BTreeMap::new();
        for choices in blocks {
            let changes: Vec<_> = choices
                .into_iter()
                .map(|choice| (choice.0, create_action(&running.registry, choice)))
                .collect();
            let signed = running.sign_changes(ADMINISTRATOR, &changes);
            let effects = running.apply_block(&[&signed]);
            restarting.registry = restarting.restore_registry();
            prop_assert_eq!(restarting.apply_block(&[&signed]).changes, effects.changes);
            for update in &effects.site_updates {
                check_update(gateway_grants.entry(update.header.site).or_default(), update);
            }
        }
        let mut grants: Vec<_> = gateway_grants.into_values().flat_map(BTreeMap::into_values).collect();
        grants.sort_by_key(|grant| grant.robot.clone());
        let expected = running.registry.iter_robots().filter_map(|(id, record)| record.create_grant(id));
        prop_assert_eq!(grants, expected.collect::<Vec<_>>());
    }
}
