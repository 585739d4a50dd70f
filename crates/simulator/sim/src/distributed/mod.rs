//! A run whose robots, operator and servers are separate processes, usually on separate hosts.
//!
//! The processes share only the scenario and a start time. Each writes a [`Part`].

mod merge;
mod part;

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use qlease_client::Client;
use qlease_config::file::TOML_SIZE_MAX;
use qlease_config::{ConfigError, OperatorConfig, read_file};

pub(crate) use merge::merge_parts;
pub(crate) use part::Part;
use part::Role;

use crate::error::SimError;
use crate::fleet::{FleetOptions, Placement, PreparedFleet};
use crate::operator::Operator;
use crate::output::RunOutput;
use crate::resources::{ObservedServer, observe_servers};
use crate::scenario::{DecisionKind, FaultKind, Scenario, ScenarioError};
use crate::time::{RunClock, RunTime};
use crate::world::{Eligibility, World};

/// One process of a distributed run.
pub(crate) struct Participant {
    pub(crate) world: Arc<World>,
    clock: RunClock,
}

impl Participant {
    /// Joins the run of `scenario` whose measured time begins at `start`.
    pub(crate) fn new(scenario: Scenario, start: SystemTime) -> Result<Self, SimError> {
        Ok(Self {
            world: World::new(scenario)?.into(),
            clock: RunClock::new(start),
        })
    }

    /// Runs the robots of the shard on line `index` of `shards_file`.
    pub(crate) async fn run_shard(
        &self,
        config_file: &Path,
        shards_file: &Path,
        index: usize,
        thread_count: Option<NonZeroUsize>,
    ) -> Result<Part, SimError> {
        let (world, addresses) = (&self.world, read_shard_addresses(shards_file)?);
        let options = FleetOptions {
            placement: Placement::in_shards(world, &addresses, index)?,
            thread_count,
            ..read_fleet_options(world, config_file)?
        };
        let local_sites = world.find_sites(&options.placement.local_robots);
        let fleet = PreparedFleet::new(world.clone(), options)?;
        let eligibility = Arc::new(Eligibility::new(world.clone()));
        self.check_punctuality(RunTime::ZERO - world.get_lead_time())?;
        let fleet = fleet.start_workers(self.clock, eligibility.clone(), |_| None)?;

        // A shard sees no receipts. It assumes the earliest possible acknowledgement, so a slow
        // reinstatement counts as degraded time.
        for decision in world.get_decisions() {
            let admitted_since = match decision.kind {
                _ if !local_sites.contains(&world.find_site(decision.robot)) => continue,
                DecisionKind::Revoke => None,
                DecisionKind::Reinstate => Some(compute_earliest_acknowledgement(
                    world.get_scenario(),
                    decision.at,
                )),
                DecisionKind::Admit | DecisionKind::RemoveFromZones => continue,
            };
            self.clock.sleep_until(decision.at).await;
            eligibility.set_admitted_since(decision.robot, admitted_since);
        }
        self.clock
            .sleep_until(world.get_observation_end(world.get_drain_end()))
            .await;
        Ok(self.create_part(
            Role::Shard {
                index,
                shard_count: addresses.len(),
            },
            fleet.collect_output()?,
        ))
    }

    /// Submits the planned decisions.
    pub(crate) async fn run_operator(&self, config_file: &Path) -> Result<Part, SimError> {
        check_distributed_faults(self.world.get_scenario())?;
        let eligibility = Arc::new(Eligibility::new(self.world.clone()));
        let operator = Operator::prepare(
            Client::from_config_file(config_file)?,
            self.world.clone(),
            eligibility,
        )
        .await?;
        self.check_punctuality(RunTime::ZERO)?;
        let last_acknowledged_at = operator.submit_decisions(self.clock).await;
        let mut output = operator.collect_output().await;
        if last_acknowledged_at > self.world.get_drain_end() {
            output
                .warnings
                .push("the shards stopped too early to check P3 for the last decisions".into());
        }
        Ok(self.create_part(Role::Operator, output))
    }

    /// Measures the resources of `servers`, which run on this host.
    pub(crate) async fn run_monitor(
        &self,
        servers: Vec<ObservedServer<'_>>,
    ) -> Result<Part, SimError> {
        self.check_punctuality(RunTime::ZERO)?;
        let output = observe_servers(&self.world, self.clock, servers).await;
        let server_names = output
            .measurements
            .servers
            .iter()
            .map(|server| server.name.clone())
            .collect();
        Ok(self.create_part(Role::Monitor { server_names }, output))
    }

    fn check_punctuality(&self, deadline: RunTime) -> Result<(), SimError> {
        let late_s = self.clock.now().duration_since(deadline).as_secs_f64();
        if late_s > 0.0 {
            Err(SimError::LateStart { late_s })
        } else {
            Ok(())
        }
    }

    fn create_part(&self, role: Role, output: RunOutput) -> Part {
        let scenario_digest = self.world.get_scenario().compute_digest();
        Part {
            scenario_digest,
            start: self.clock.to_wall_time(RunTime::ZERO),
            role,
            output,
        }
    }
}

/// Returns a lower bound on the acknowledgement time of a decision that is submitted at `time`.
fn compute_earliest_acknowledgement(scenario: &Scenario, time: RunTime) -> RunTime {
    let skip_stall = |time: RunTime| {
        let stall = scenario.faults.iter().find(|fault| {
            matches!(
                fault.kind,
                FaultKind::External {
                    stops_quorum: true,
                    ..
                }
            ) && fault.get_period().contains(&time)
        });
        stall.map_or(time, |stall| stall.get_period().end)
    };
    skip_stall(skip_stall(time) + scenario.timing.get_receipt_delay())
}

/// Refuses faults that no process of a distributed run would apply.
pub(crate) fn check_distributed_faults(scenario: &Scenario) -> Result<(), ScenarioError> {
    for (index, fault) in scenario.faults.iter().enumerate() {
        if fault.get_robot_selector().is_none()
            && !matches!(
                fault.kind,
                FaultKind::External { .. } | FaultKind::Impostor { .. }
            )
        {
            let reason = format!(
                "`{}` needs a local run; cause it yourself and list it as `external`",
                fault.name
            );
            return Err(ScenarioError::new(format!("faults[{index}]"), reason));
        }
    }
    Ok(())
}

/// Reads the trust bundle and the gateway addresses, but no key, from an operator's configuration.
pub(crate) fn read_fleet_options(
    world: &World,
    config_file: &Path,
) -> Result<FleetOptions, ConfigError> {
    let (scenario, config) = (world.get_scenario(), OperatorConfig::load(config_file)?);
    let trust_bundle = config.read_newest_trust_bundle()?;
    if trust_bundle.timing != scenario.timing
        || trust_bundle.replicas.len() != usize::from(scenario.cluster.replica_count)
    {
        return Err(ConfigError::from_message(
            config_file,
            "the cluster's timing or replica count differs from the scenario's",
        ));
    }
    let gateways = scenario.sites.iter().map(|site| {
        let addresses = config
            .gateways
            .get(&site.name)
            .filter(|addresses| !addresses.is_empty());
        let message = format!("gateways.{}: expected at least one address", site.name);
        let addresses = addresses.ok_or_else(|| ConfigError::from_message(config_file, message))?;
        addresses
            .iter()
            .map(|address| resolve_address(config_file, address.as_str()))
            .collect()
    });
    Ok(FleetOptions::new(
        world,
        trust_bundle,
        gateways.collect::<Result<_, _>>()?,
    ))
}

fn read_shard_addresses(path: &Path) -> Result<Vec<SocketAddr>, ConfigError> {
    let bytes = read_file(path, TOML_SIZE_MAX)?;
    String::from_utf8_lossy(&bytes)
        .split_whitespace()
        .map(|address| resolve_address(path, address))
        .collect()
}

fn resolve_address(source_file: &Path, address: &str) -> Result<SocketAddr, ConfigError> {
    let resolved = address
        .to_socket_addrs()
        .and_then(|mut candidates| candidates.next().ok_or(std::io::ErrorKind::NotFound.into()));
    resolved.map_err(|error| {
        ConfigError::from_message(source_file, format!("cannot resolve `{address}`: {error}"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::parse_world;

    #[test]
    fn only_a_fault_without_a_quorum_postpones_the_assumed_acknowledgement() {
        let world = parse_world(
            r#"
            sites = [{ name = "north", robot_count = 6 }]
            faults = [
              { at_s = 4, duration_s = 3, kind = "external", label = "stall", stops_quorum = true },
              { at_s = 10, duration_s = 3, kind = "external", label = "one replica" },
            ]"#,
        );
        for (submitted_ms, expected_ms) in
            [(3000, 3700), (3500, 7000), (5000, 7700), (11_000, 11_700)]
        {
            let time = compute_earliest_acknowledgement(
                world.get_scenario(),
                RunTime(submitted_ms * 1000),
            );
            assert_eq!(time, RunTime(expected_ms * 1000));
        }
    }
}
