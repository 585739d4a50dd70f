//! Random decisions.

use qlease_core::{Digest, RobotId, SiteId, WallTime};
use qlease_fixtures::{create_key, create_site, create_zones};
use qlease_registry::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::mock_cluster::MockCluster;

/// Applies about `3 * round_count` decisions, some of which are rejected.
pub(super) fn apply_random_decisions(
    rng: &mut ChaCha8Rng,
    cluster: &MockCluster,
    round_count: u32,
) {
    for _ in 0..round_count {
        apply_command(cluster, generate_site_command(rng), "");
        change_random_key(rng, cluster);
        let changes = (0..rng.random_range(1..6))
            .map(|_| generate_change(rng, &cluster.lock_state().registry));
        apply_command(cluster, Command::ChangeRobots(changes.collect()), "random");
    }
}

/// Applies `command` without the network, and returns the outcomes unless it is refused.
pub(super) fn apply_command(cluster: &MockCluster, command: Command, reason: &str) -> Vec<Outcome> {
    let signed = cluster.client.sign_decision(command, reason);
    let mut state = cluster.lock_state();
    state.apply_decision(&signed);
    let record = find_decision_record(&state.records, &signed.compute_digest()).unwrap();
    record.map_or_else(Vec::new, |record| record.outcomes)
}

pub(super) fn change_configuration(
    cluster: &MockCluster,
    change: ConfigurationChange,
) -> Vec<Outcome> {
    let expected_version = cluster.lock_state().registry.get_configuration().version;
    apply_command(
        cluster,
        Command::Configure {
            expected_version,
            change,
        },
        "",
    )
}

fn generate_change(rng: &mut ChaCha8Rng, registry: &Registry) -> RobotChange {
    let index = rng.random_range(0..8);
    let robot_id: RobotId = format!("r{index}").parse().unwrap();
    let expected_version = registry
        .get_robot(&robot_id)
        .map_or(0, |record| record.version);
    let key_hash = Digest(rng.random());
    let site_id = SiteId::from_name(["north", "south"].choose(rng).unwrap());
    let zones = create_zones([&[0][..], &[1], &[0, 1], &[0, 2]].choose(rng).unwrap());
    let labels = format!("firmware={}", rng.random::<u8>()).parse().unwrap();
    let revocations = registry.get_revocations(&robot_id).recorded;
    let digest = revocations
        .choose(rng)
        .map_or(Digest::ZERO, |revocation| revocation.digest);
    // Two robots are never reinstated, so they collect many revocations.
    let action = match rng.random_range(0..if index < 2 { 16 } else { 21 }) {
        0..=3 => RobotAction::Enrol {
            expected_version,
            key_hash,
            site_id,
            admission: zones.into(),
            labels,
        },
        4..=9 => RobotAction::Revoke,
        10 => RobotAction::Block,
        11 => RobotAction::LiftRevocation {
            expected_version,
            digest,
        },
        12 => RobotAction::RotateKey {
            expected_version,
            key_hash,
        },
        13 => RobotAction::Move {
            expected_version,
            site_id,
            zones,
        },
        14 => RobotAction::SetLabels {
            expected_version,
            labels,
        },
        15 => RobotAction::RemoveZones { site_id, zones },
        16 if expected_version.is_multiple_of(2) => {
            RobotAction::RetireInactive { expected_version }
        }
        16 => RobotAction::Retire,
        17 => RobotAction::Release { expected_version },
        18 => RobotAction::Admit {
            expected_version,
            site_id,
            admission: zones.into(),
        },
        _ => RobotAction::Reinstate { expected_version },
    };
    RobotChange { robot_id, action }
}

/// A retirement succeeds only while the site is empty.
fn generate_site_command(rng: &mut ChaCha8Rng) -> Command {
    let site_id = SiteId::from_name("south");
    match rng.random_range(0..8) {
        0 => Command::RetireSite(site_id),
        1 => Command::AddZones {
            site_id,
            zone_names: vec![format!("zone-{}", rng.random::<u8>())],
        },
        2 => Command::CreateJoinToken(JoinToken {
            id: Digest(rng.random()),
            salt: [0; 16],
            site_id,
            admission: create_zones(&[0]).into(),
            labels: Labels::default(),
            expiry: WallTime::MAX,
            robot_count_max: 1,
        }),
        _ => Command::CreateSite(create_site("south", ["bay", "ramp"])),
    }
}

/// Adds or removes an operator or a gateway key. Some of these changes are rejected.
fn change_random_key(rng: &mut ChaCha8Rng, cluster: &MockCluster) {
    let seed = rng.random_range(10..20);
    let public_key = create_key(seed).get_public_key().clone();
    let (name, fingerprint) = (format!("key-{seed}"), public_key.compute_fingerprint());
    let change_gateway_keys =
        |change| apply_command(cluster, Command::ChangeGatewayKeys(change), "");
    match rng.random_range(0..16) {
        0 | 1 => {
            let role = [Role::Viewer, Role::Administrator]
                .choose(rng)
                .unwrap()
                .clone();
            change_configuration(
                cluster,
                ConfigurationChange::AddOperator(Operator {
                    name,
                    public_key,
                    role,
                    limits: Default::default(),
                }),
            )
        }
        2 => change_configuration(cluster, ConfigurationChange::RemoveOperator(fingerprint)),
        3 | 4 => {
            let site = ["north", "south"].choose(rng).unwrap();
            change_gateway_keys(GatewayKeyChange::Add(vec![GatewayKey::new(
                site,
                &name,
                &public_key,
            )]))
        }
        5 => change_gateway_keys(GatewayKeyChange::Withdraw(vec![fingerprint])),
        _ => Vec::new(),
    };
}
