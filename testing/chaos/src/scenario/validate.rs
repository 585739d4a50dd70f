//! Checks of a parsed fault against its scenario.

use anyhow::{Context, Result, ensure};
use qlease_netem::Node;
use qlease_sim::Scenario;

use super::{ChaosFault, ChaosKind, Endpoint, Target};

/// A flooding thread cannot send faster than this.
const FLOOD_RATE_PER_S_MAX: u32 = 100_000;

/// Keeps a clock with a rate error moving forwards.
const CLOCK_RATE_PPM_MAX: u32 = 500_000;

impl ChaosFault<'_> {
    pub(super) fn validate_values(&self, scenario: &Scenario) -> Result<()> {
        self.validate_target(scenario)?;
        ensure!(
            !self.kind.list_evidence_keys().is_empty(),
            "`behaviours` is empty"
        );
        match &self.kind {
            ChaosKind::Byzantine(fault) => {
                fault
                    .sites
                    .iter()
                    .try_for_each(|name| find_site(scenario, name).map(drop))?;
                validate_flood_rate(fault.flood_rate_per_s)?;
            }
            ChaosKind::SlowCpu { cpu_percent } => ensure!(
                *cpu_percent < 100,
                "`cpu_percent` is {cpu_percent}, expected 0 to 99"
            ),
            ChaosKind::ReplicaClock { rate_ppm, .. } => {
                ensure!(
                    rate_ppm.unsigned_abs() <= CLOCK_RATE_PPM_MAX,
                    "`rate_ppm` is {rate_ppm}, expected at most ±{CLOCK_RATE_PPM_MAX}"
                );
                ensure!(
                    *rate_ppm == 0 || self.schedule.duration_s.is_none(),
                    "`rate_ppm` excludes `duration_s`, because ending it would step the monotonic clock"
                );
            }
            ChaosKind::Partition(fault) => {
                ensure!(!fault.from.is_empty(), "`from` is empty");
                fault
                    .from
                    .iter()
                    .chain(&fault.to)
                    .try_for_each(|endpoint| endpoint.resolve_node(scenario).map(drop))?;
            }
            ChaosKind::ByzantineGateways(fault) => {
                ensure!(!fault.gateways.is_empty(), "`gateways` is empty");
                for selector in &fault.gateways {
                    scenario.validate_gateway_selector(selector)?;
                }
            }
            ChaosKind::CompromisedRobots(fault) => {
                scenario.validate_robot_selector(&fault.robots)?;
                validate_flood_rate(fault.flood_rate_per_s)?;
            }
            ChaosKind::ConflictingDecisions { robots } => {
                scenario.validate_robot_selector(robots)?
            }
            _ => {}
        }
        Ok(())
    }

    fn validate_target(&self, scenario: &Scenario) -> Result<()> {
        let Target {
            replicas,
            proposers,
            after_acknowledgements,
        } = &self.target;
        let name = &self.schedule.name;
        match self.kind {
            ChaosKind::ByzantineGateways(_) | ChaosKind::CompromisedRobots(_)
                if *after_acknowledgements > 0 =>
            {
                anyhow::bail!("kind `{name}` does not take `after_acknowledgements`")
            }
            ChaosKind::ByzantineGateways(_)
            | ChaosKind::CompromisedRobots(_)
            | ChaosKind::Partition(_)
            | ChaosKind::ConflictingDecisions { .. }
            | ChaosKind::FillHistory { .. }
            | ChaosKind::DecisionFlood {}
            | ChaosKind::ExhaustKeyLimit {}
            | ChaosKind::RotateKeys {} => {
                ensure!(
                    replicas.is_empty() && *proposers == 0,
                    "kind `{name}` takes neither `replicas` nor `proposers`"
                );
            }
            _ => ensure!(
                replicas.is_empty() != (*proposers == 0),
                "kind `{name}` needs either `replicas` or `proposers`"
            ),
        }
        let replica_count = scenario.cluster.replica_count;
        ensure!(
            *proposers <= replica_count,
            "`proposers` is {proposers}, expected at most {replica_count}"
        );
        for (position, replica) in replicas.iter().enumerate() {
            Endpoint::Replica(*replica).resolve_node(scenario)?;
            ensure!(
                !replicas[..position].contains(replica),
                "replica {replica} is listed twice"
            );
        }
        Ok(())
    }
}

impl Endpoint {
    pub(crate) fn resolve_node(&self, scenario: &Scenario) -> Result<Node> {
        match self {
            Self::Replica(index) => {
                let replica_count = scenario.cluster.replica_count;
                ensure!(
                    *index < replica_count,
                    "replica index is {index}, expected less than {replica_count}"
                );
                Ok(Node::Replica((*index).into()))
            }
            Self::Named(name) if name == "operator" => Ok(Node::Operator),
            Self::Named(name) => match name.strip_suffix("/backup") {
                Some(name) => find_site(scenario, name).map(Node::SiteBackup),
                None => find_site(scenario, name).map(Node::Site),
            },
        }
    }
}

fn find_site(scenario: &Scenario, name: &str) -> Result<usize> {
    scenario
        .find_site(name)
        .with_context(|| format!("unknown site `{name}`"))
}

fn validate_flood_rate(rate_per_s: u32) -> Result<()> {
    ensure!(
        (1..=FLOOD_RATE_PER_S_MAX).contains(&rate_per_s),
        "`flood_rate_per_s` is {rate_per_s}, expected 1 to {FLOOD_RATE_PER_S_MAX}"
    );
    Ok(())
}
