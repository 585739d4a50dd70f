//! Applies the faults of a local run to its servers. Robots apply their own.

use qlease_cluster::Node;

use super::{Extension, RunContext};
use crate::error::SimError;
use crate::output::{Evidence, FaultRecord};
use crate::scenario::{Fault, FaultKind, GatewaySelector};

pub(super) async fn run_fault(
    context: &RunContext,
    extension: &dyn Extension,
    fault: &Fault,
) -> Result<FaultRecord, SimError> {
    context.clock.sleep_until(fault.get_period().start).await;
    let evidence = match &fault.kind {
        FaultKind::Kill { replicas, gateways } | FaultKind::Pause { replicas, gateways } => {
            interrupt_servers(context, fault, replicas, gateways).await?
        }
        FaultKind::RestartAll {} => {
            let replicas = Vec::from_iter(0..context.world.get_scenario().cluster.replica_count);
            interrupt_servers(context, fault, &replicas, &[]).await?
        }
        FaultKind::Extension(_) => extension.run_fault(context, fault).await?,
        _ => {
            let count_robots = |selector| context.world.select_robots(selector).count() as u64;
            Evidence::from_iter(
                fault
                    .get_robot_selector()
                    .map(|selector| ("robot_count".into(), count_robots(selector))),
            )
        }
    };
    Ok(FaultRecord::new(&context.world, fault, evidence))
}

async fn interrupt_servers(
    context: &RunContext,
    fault: &Fault,
    replicas: &[u8],
    gateways: &[GatewaySelector],
) -> Result<Evidence, SimError> {
    let (cluster, sites) = (&context.cluster, &context.world.get_scenario().sites);
    let is_selected = |node: &Node| match *node {
        Node::Replica(index) => replicas.contains(&index),
        Node::Gateway { site, index } => gateways
            .iter()
            .any(|selector| selector.matches_gateway(&sites[site].name, index)),
    };
    let nodes: Vec<_> = cluster
        .get_nodes()
        .iter()
        .copied()
        .filter(is_selected)
        .collect();
    let process_count = nodes
        .iter()
        .filter_map(|&node| cluster.get_pid(node))
        .count();
    if matches!(fault.kind, FaultKind::Pause { .. }) {
        cluster.pause_nodes(&nodes);
        context.wait_for_fault_end(fault).await;
        cluster.resume_nodes(&nodes);
    } else {
        cluster.kill_nodes(&nodes);
        context.wait_for_fault_end(fault).await;
        cluster.start_nodes(&nodes)?;
    }
    Ok(Evidence::from([(
        "process_count".into(),
        process_count as u64,
    )]))
}
