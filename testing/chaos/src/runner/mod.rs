//! Runs this binary's faults as an extension of the simulator.

mod controller;
mod decision_flood;
mod decisions;
mod epochs;
mod key_limit;
mod partition;
mod process;
mod replicas;
mod robots;
mod signatures;
mod virtual_replica;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::BoxFuture;
use qlease_checker::Promise;
use qlease_cluster::LocalCluster;
use qlease_sim::scenario::Fault;
use qlease_sim::{
    Evidence, Extension, ExtensionError, ReplicaHook, ReplicaSecrets, RobotHook, RobotIndex,
    RunClock, RunContext, RunOutput, RunTime, World,
};

use self::controller::Controller;
use self::virtual_replica::VirtualReplicaHook;
use crate::control::Effect;
use crate::evidence::FaultEvidence;
use crate::scenario::{ChaosFault, ChaosKind};

/// Evidence key: how long after `at_s` the fault began. Its end moves by the same time.
const START_DELAY_KEY: &str = "start_delay_ms";

#[derive(Default)]
pub(crate) struct ChaosExtension {
    controller: Arc<Controller>,
}

impl Extension for ChaosExtension {
    fn validate_fault(&self, world: &World, fault: &Fault) -> Result<(), ExtensionError> {
        Ok(ChaosFault::parse(world, fault).map(drop)?)
    }

    fn needs_proxies(&self, world: &World) -> bool {
        ChaosFault::list_faults(world).any(|fault| matches!(fault.kind, ChaosKind::Partition(_)))
    }

    fn changes_epoch(&self, world: &World) -> bool {
        ChaosFault::list_faults(world)
            .any(|fault| matches!(fault.kind, ChaosKind::RotateKeys {} | ChaosKind::Replace {}))
    }

    fn prepare_cluster(&self, _: &World, cluster: &mut LocalCluster) -> Result<(), ExtensionError> {
        Ok(self
            .controller
            .start_listener(cluster.get_trust_bundle().cluster)?)
    }

    fn list_watched_robots(&self, world: &World) -> Vec<RobotIndex> {
        let list_targets = |fault: ChaosFault<'_>| match &fault.kind {
            ChaosKind::CompromisedRobots(fault) => world.select_robots(&fault.robots).collect(),
            ChaosKind::ConflictingDecisions { robots } => world.select_robots(robots).collect(),
            _ => Vec::new(),
        };
        ChaosFault::list_faults(world)
            .flat_map(list_targets)
            .collect()
    }

    fn create_robot_hook(
        &self,
        world: &World,
        gateways: &[SocketAddr],
        robot: RobotIndex,
    ) -> Option<Box<dyn RobotHook>> {
        crate::radio::create_hook(world, gateways, robot, &self.controller.evidence)
    }

    fn run_fault<'a>(
        &'a self,
        context: &'a RunContext,
        fault: &'a Fault,
    ) -> BoxFuture<'a, Result<Evidence, ExtensionError>> {
        Box::pin(async {
            let fault = ChaosFault::parse(&context.world, fault)?;
            FaultRun::new(context, &self.controller, &fault)
                .apply_fault(&fault)
                .await?;
            // Replicas report evidence until they end, so `finish_run` adds all of it.
            Ok(Evidence::new())
        })
    }

    fn finish_run(
        &self,
        context: &RunContext,
        output: &mut RunOutput,
    ) -> Result<(), ExtensionError> {
        context.cluster.kill_nodes(context.cluster.get_nodes());
        self.controller.join_readers();
        self.add_evidence(&context.world, context.clock, output);
        Ok(())
    }

    fn prepare_virtual_fault(
        &self,
        world: &World,
        fault: &Fault,
    ) -> Result<Vec<RobotIndex>, ExtensionError> {
        let ChaosFault { kind, target, .. } = ChaosFault::parse(world, fault)?;
        match kind {
            ChaosKind::Byzantine(_)
                if target.proposers == 0 && target.after_acknowledgements == 0 =>
            {
                Ok(Vec::new())
            }
            ChaosKind::ByzantineGateways(_) => Ok(Vec::new()),
            ChaosKind::CompromisedRobots(settings) if settings.response.is_none() => {
                Ok(world.select_robots(&settings.robots).collect())
            }
            _ => Err(format!("this fault of kind `{}` needs real time", fault.name).into()),
        }
    }

    fn create_replica_hook(
        &self,
        world: &World,
        secrets: &ReplicaSecrets,
    ) -> Option<Box<dyn ReplicaHook>> {
        let hook = VirtualReplicaHook::new(world, secrets.clone(), Arc::clone(&self.controller));
        Some(Box::new(hook))
    }

    fn finish_virtual_run(&self, world: &World, clock: RunClock, output: &mut RunOutput) {
        self.add_evidence(world, clock, output);
    }
}

impl ChaosExtension {
    /// Adds the signature pool and the faults' counters, and warns of each fault that had no effect.
    fn add_evidence(&self, world: &World, clock: RunClock, output: &mut RunOutput) {
        self.controller.signatures.lock().export_history(
            world,
            &self.controller.faulty_replicas.lock(),
            output,
        );
        for ChaosFault { index, kind, .. } in ChaosFault::list_faults(world) {
            let record = &mut output.faults[index];
            record.evidence = self.controller.evidence.take_evidence(index);
            let delay_s = record.evidence.remove(START_DELAY_KEY).unwrap_or(0) as f64 / 1e3;
            record.at_s += delay_s;
            record.end_s = record
                .end_s
                .map(|end_s| end_s + delay_s)
                .filter(|end_s| *end_s <= world.get_scenario().duration_s);
            for key in kind.list_evidence_keys() {
                if *record.evidence.entry(key.to_owned()).or_default() == 0 {
                    output.warnings.push(format!(
                        "faults[{index}] ({}) had no effect: `{key}` is 0",
                        record.kind
                    ));
                }
            }
            if let Some(count @ 1..) = record.evidence.get(crate::radio::ACCEPTED_FORGERY_KEY) {
                let at_us = clock.to_wall_time(RunTime::from_seconds(record.at_s)).0;
                let description =
                    format!("the offline verifier accepted {count} recombined leases");
                output
                    .history
                    .violations
                    .add_violation(Promise::P2, 0, at_us, description);
            }
            if let Some(count @ 1..) = record.evidence.get(process::UNRECOVERED_KEY) {
                output.warnings.push(format!(
                    "faults[{index}] ({}): {count} replicas did not recover",
                    record.kind
                ));
            }
        }
    }
}

/// One fault while it is applied.
struct FaultRun<'a> {
    context: &'a RunContext,
    controller: &'a Controller,
    fault_index: usize,
    evidence: FaultEvidence,
    /// The replicas at which the fault is aimed.
    replicas: Vec<u8>,
    scheduled_end: RunTime,
}

impl<'a> FaultRun<'a> {
    fn new(context: &'a RunContext, controller: &'a Controller, fault: &ChaosFault<'_>) -> Self {
        Self {
            context,
            controller,
            fault_index: fault.index,
            evidence: controller.evidence.select_fault(fault.index),
            replicas: fault.target.replicas.clone(),
            scheduled_end: fault.schedule.get_period().end,
        }
    }

    async fn apply_fault(mut self, fault: &ChaosFault<'_>) -> Result<()> {
        if fault.target.after_acknowledgements > 0 || fault.target.proposers > 0 {
            if !self
                .wait_for_acknowledgements(fault.target.after_acknowledgements)
                .await
            {
                return Ok(());
            }
            if fault.target.proposers > 0 {
                self.replicas = self.find_proposers(fault.target.proposers).await?;
            }
            self.postpone_fault(
                self.context
                    .clock
                    .now()
                    .duration_since(fault.schedule.get_period().start),
            );
        }
        match &fault.kind {
            ChaosKind::Byzantine(settings) => self.run_byzantine(settings).await,
            ChaosKind::SlowSync { delay_ms } => {
                self.hold_effect(Effect::SlowSync {
                    delay_ms: *delay_ms,
                })
                .await
            }
            ChaosKind::ReplicaClock { step_ms, rate_ppm } => {
                self.run_clock_error(*step_ms, *rate_ppm).await
            }
            ChaosKind::SlowCpu { cpu_percent } => self.throttle_replicas(*cpu_percent).await,
            ChaosKind::Crash(settings) => self.crash_replicas(settings).await?,
            ChaosKind::PowerLoss { after_syncs } => self.cut_power(*after_syncs).await?,
            ChaosKind::FullDisk {} => self.fill_disks().await?,
            ChaosKind::DuplicateProcess {} => self.duplicate_replicas().await?,
            ChaosKind::Partition(settings) => self.partition_network(settings).await?,
            // The robots' hooks follow the schedule by themselves.
            ChaosKind::ByzantineGateways(_) => {}
            ChaosKind::CompromisedRobots(settings) => self.compromise_robots(settings).await?,
            ChaosKind::ConflictingDecisions { robots } => self.submit_conflicts(robots).await,
            ChaosKind::FillHistory { decision_count } => self.fill_history(*decision_count).await,
            ChaosKind::DecisionFlood {} => self.flood_decisions().await?,
            ChaosKind::ExhaustKeyLimit {} => self.exhaust_key_limit().await?,
            ChaosKind::RotateKeys {} => self.rotate_keys().await?,
            ChaosKind::Replace {} => self.replace_replicas().await?,
        }
        Ok(())
    }

    /// Returns false if the measured time ends first.
    async fn wait_for_acknowledgements(&self, expected_count: u64) -> bool {
        let mut acknowledgement_count = self.context.operator.watch_acknowledgement_count();
        tokio::select! {
            biased;
            result = acknowledgement_count.wait_for(|count| *count >= expected_count) => result.is_ok(),
            () = self.context.clock.sleep_until(self.context.world.get_end_time()) => false,
        }
    }

    fn postpone_fault(&mut self, delay: Duration) {
        self.scheduled_end = self.scheduled_end + delay;
        self.evidence
            .add_count(START_DELAY_KEY, delay.as_millis() as u64);
    }

    /// A fault without an end is lifted shortly after the measured time.
    fn get_end_time(&self) -> RunTime {
        self.scheduled_end.min(self.context.world.get_drain_end())
    }

    async fn wait_for_end(&self) {
        self.context.clock.sleep_until(self.get_end_time()).await;
    }
}
