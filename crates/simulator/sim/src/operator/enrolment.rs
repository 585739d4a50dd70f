//! Creates a scenario's sites and robots in a cluster.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use qlease_client::Client;
use qlease_core::SiteId;
use qlease_registry::{Command, Labels, Outcome, RobotAction, RobotChange, SiteDefinition};
use rayon::prelude::*;

use crate::error::SimError;
use crate::scenario::Site;
use crate::world::{RobotIndex, World};

/// Set-up is not measured, so its timeout allows for a busy two-core machine.
const SET_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// Site creations in flight. Each waits out the receipt delay.
const CONCURRENT_SITE_COUNT: usize = 100;
/// Robots whose keys and decisions are in memory at once.
const ROBOTS_PER_ROUND: usize = 100_000;

/// Creates the sites and enrols the robots that the cluster does not know. It leaves known robots
/// as they are, so it never lifts a revocation.
pub async fn enrol_fleet(client: &Client, world: &World) -> Result<(), SimError> {
    let client = &client.with_timeout(SET_UP_TIMEOUT);
    let known_sites = client.list_sites().await?;
    let new_sites = world
        .get_scenario()
        .sites
        .iter()
        .filter(|site| known_sites.iter().all(|known| known.name != site.name));
    let creations: Vec<_> = new_sites.map(|site| create_site(client, site)).collect();
    stream::iter(creations)
        .buffer_unordered(CONCURRENT_SITE_COUNT)
        .try_collect::<()>()
        .await?;
    for robots in Vec::from_iter(0..world.count_robots()).chunks(ROBOTS_PER_ROUND) {
        enrol_robots(client, world, robots).await?;
    }
    Ok(())
}

/// Fails unless the cluster has no robots or already has the scenario's first one. Anyone can derive
/// a simulated robot's key, so real robots must never trust it.
pub(crate) async fn check_test_cluster(client: &Client, world: &World) -> Result<(), SimError> {
    let client = client.with_timeout(SET_UP_TIMEOUT);
    let record = client.get_robot(&world.get_robot_id(0)).await?;
    let key_hash = record.enrolment.map(|enrolment| enrolment.key_hash);
    if key_hash == Some(world.derive_robot_key(0).get_key_hash()) {
        return Ok(());
    }
    let mut page = client.get_robot_page(&Default::default(), None, 1).await?;
    match page.robots.pop() {
        Some((robot_id, _)) => Err(SimError::OtherRobots(robot_id)),
        None => Ok(()),
    }
}

async fn create_site(client: &Client, site: &Site) -> Result<(), SimError> {
    let command = Command::CreateSite(define_site(site));
    let acknowledgement = client.submit_command(command, "simulated site").await?;
    check_outcomes(
        &format!("site {}", site.name),
        &acknowledgement.record.outcomes,
    )
}

async fn enrol_robots(
    client: &Client,
    world: &World,
    robots: &[RobotIndex],
) -> Result<(), SimError> {
    let robot_ids: Vec<_> = robots
        .iter()
        .map(|&robot| world.get_robot_id(robot))
        .collect();
    let records = client.get_robots(&robot_ids).await?;
    let unknown = (robots, records)
        .into_par_iter()
        .filter(|(_, record)| record.is_none());
    let changes = unknown
        .map(|(&robot, _)| create_enrolment(world, robot))
        .collect();
    for acknowledgement in client.change_robots(changes, "simulated fleet").await? {
        check_outcomes("an enrolment", &acknowledgement.record.outcomes)?;
    }
    Ok(())
}

pub(crate) fn define_site(site: &Site) -> SiteDefinition {
    let zones = 0..site.zone_count;
    SiteDefinition {
        name: site.name.clone(),
        zone_names: zones.map(|zone| format!("zone-{zone}")).collect(),
    }
}

pub(crate) fn create_enrolment(world: &World, robot: RobotIndex) -> RobotChange {
    RobotChange {
        robot_id: world.get_robot_id(robot),
        action: RobotAction::Enrol {
            expected_version: 0,
            key_hash: world.derive_robot_key(robot).get_key_hash(),
            site_id: SiteId::from_name(&world.get_scenario().sites[world.find_site(robot)].name),
            admission: qlease_core::Admission {
                zones: world.get_working_zones(robot),
                terms: world.get_grant_terms(robot),
            },
            labels: Labels::default(),
        },
    }
}

pub(crate) fn check_outcomes(subject: &str, outcomes: &[Outcome]) -> Result<(), SimError> {
    outcomes.iter().try_for_each(|outcome| match outcome {
        Outcome::Applied { .. } => Ok(()),
        Outcome::Rejected(cause) => Err(SimError::Rejected {
            subject: subject.into(),
            cause: *cause,
        }),
    })
}
