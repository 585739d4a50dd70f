//! Writes a long history of signed decisions straight into a data directory, and measures one.

use std::ops::ControlFlow;
use std::path::Path;

use anyhow::{Result, ensure};
use qlease_client::Client;
use qlease_core::{Digest, Height, SiteId, codec};
use qlease_fixtures::{create_enrol_action, create_site};
use qlease_registry::{
    Command, GatewayKey, GatewayKeyChange, MemoryRecords, Outcome, Registry, RobotAction,
    RobotChange, SignedDecision,
};
use qlease_replica::read_blocks;
use qlease_replica::storage::{DiskStorage, Storage, Table, Write};
use qlease_sim::{RobotIndex, World};
use rayon::prelude::*;

const DECISIONS_PER_COMMIT: usize = 5000;
const ROBOTS_PER_ENROLMENT: usize = 5000;

/// Enrols the fleet of `world`, and adds `decision_count` decisions about one robot each.
pub(crate) fn write_history(
    world: &World,
    decision_count: u64,
    data_directory: &Path,
    client: &Client,
) -> Result<()> {
    let mut storage = DiskStorage::open(data_directory)?;
    let mut records = Vec::new();
    storage
        .open_view()?
        .scan(Table::State, &[], &mut |key, value| {
            records.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        })?;
    let mut registry = Registry::restore(records)?;
    for commands in create_commands(world, decision_count).chunks(DECISIONS_PER_COMMIT) {
        let decisions: Vec<SignedDecision> = commands
            .par_iter()
            .enumerate()
            .map(|(index, command)| {
                client.sign_decision(
                    command.clone(),
                    &format!("Lidar fault near the dock, ticket {index}"),
                )
            })
            .collect();
        let mut block = registry.begin_block(Height(0));
        for decision in &decisions {
            block.apply_decision(decision, &MemoryRecords::default())?;
        }
        let effects = block.finish();
        let applied = effects
            .records
            .iter()
            .filter(|record| matches!(record.outcomes[0], Outcome::Applied { .. }));
        ensure!(
            applied.count() == decisions.len(),
            "a generated decision was rejected"
        );
        storage.commit(
            effects
                .changes
                .into_iter()
                .map(|change| Write::Put(change.table.into(), change.key, change.value))
                .collect(),
        )?;
    }
    Ok(())
}

/// Describes the commit certificates in `data_directory`, whose replica must not be running.
pub(crate) fn describe_certificates(data_directory: &Path) -> Result<String> {
    let storage = DiskStorage::open(data_directory)?;
    let (mut certificates, mut height) = (Vec::new(), Height(0));
    while let blocks @ [.., last] = &read_blocks(&*storage.open_view()?, height.next())?[..] {
        height = last.block.height;
        certificates.extend(blocks.iter().map(|block| block.certificate.clone()));
    }
    Ok(format!(
        "{} commit certificates of {} MB at height {}",
        certificates.len(),
        codec::encode(&certificates).len() / 1_000_000,
        height
    ))
}

fn create_commands(world: &World, decision_count: u64) -> Vec<Command> {
    let sites = world.get_scenario().sites.iter().map(|site| {
        let zone_names = (0..site.zone_count).map(|index| format!("zone-{index}"));
        Command::CreateSite(create_site(&site.name, zone_names))
    });
    let keys = world.get_scenario().sites.iter().map(|site| {
        let key = crate::load::derive_subscriber_key(SiteId::from_name(&site.name));
        GatewayKey::new(&site.name, "subscriber", key.get_public_key())
    });
    let sites = sites.chain([Command::ChangeGatewayKeys(GatewayKeyChange::Add(
        keys.collect(),
    ))]);
    let robots: Vec<_> = (0..world.count_robots())
        .into_par_iter()
        .map(|robot| create_enrolment(world, robot))
        .collect();
    let enrolments = robots
        .chunks(ROBOTS_PER_ENROLMENT)
        .map(|changes| Command::ChangeRobots(changes.to_vec()));
    sites
        .chain(enrolments)
        .chain((0..decision_count).map(|seed| create_removal(world, seed)))
        .collect()
}

fn create_enrolment(world: &World, robot: RobotIndex) -> RobotChange {
    RobotChange {
        robot_id: world.get_robot_id(robot),
        action: create_enrol_action(
            world.derive_robot_key(robot).get_key_hash(),
            compute_site_id(world, robot),
            world.get_working_zones(robot),
        ),
    }
}

/// Removes the spare zone from a robot that follows from `seed`. Low indexes are more likely.
fn create_removal(world: &World, seed: u64) -> Command {
    let random = u64::from_le_bytes(Digest::compute("removal", &seed).get_prefix());
    let fraction = (random as f64 / u64::MAX as f64).powi(2);
    let robot = (fraction * f64::from(world.count_robots() - 1)) as RobotIndex;
    Command::ChangeRobots(vec![RobotChange {
        robot_id: world.get_robot_id(robot),
        action: RobotAction::RemoveZones {
            site_id: compute_site_id(world, robot),
            zones: [world.get_spare_zone(world.find_site(robot))]
                .into_iter()
                .collect(),
        },
    }])
}

fn compute_site_id(world: &World, robot: RobotIndex) -> SiteId {
    SiteId::from_name(&world.get_scenario().sites[world.find_site(robot)].name)
}
