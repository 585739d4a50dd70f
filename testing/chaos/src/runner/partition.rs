//! Partitions of the wide-area network.

use anyhow::{Context, Result};
use qlease_netem::Node;

use super::FaultRun;
use crate::scenario::{Endpoint, Partition};

impl FaultRun<'_> {
    pub(super) async fn partition_network(&self, fault: &Partition) -> Result<()> {
        let scenario = self.context.world.get_scenario();
        let wan = self
            .context
            .wan
            .as_ref()
            .context("the run has no proxies")?;
        let resolve_nodes = |endpoints: &[Endpoint]| {
            endpoints
                .iter()
                .map(|endpoint| endpoint.resolve_node(scenario))
                .collect::<Result<Vec<_>>>()
        };
        let (sources, mut destinations) = (resolve_nodes(&fault.from)?, resolve_nodes(&fault.to)?);
        if destinations.is_empty() {
            destinations.push(Node::Operator);
            destinations.extend((0..scenario.cluster.replica_count.into()).map(Node::Replica));
            destinations.extend((0..scenario.sites.len()).map(Node::Site));
            destinations.extend((0..scenario.sites.len()).map(Node::SiteBackup));
            destinations.retain(|node| !sources.contains(node));
        }
        let mut paths = Vec::new();
        for &source in &sources {
            for &destination in &destinations {
                paths.push((source, destination));
                paths.extend((!fault.one_way).then_some((destination, source)));
            }
        }
        let sum_blocked_bytes = || {
            paths
                .iter()
                .map(|&(from, to)| wan.get_statistics(from, to).blocked_bytes)
                .sum::<u64>()
        };
        let earlier_bytes = sum_blocked_bytes();
        paths.iter().for_each(|&(from, to)| wan.block(from, to));
        self.wait_for_end().await;
        paths.iter().for_each(|&(from, to)| wan.unblock(from, to));
        self.evidence
            .add_count("blocked_bytes", sum_blocked_bytes() - earlier_bytes);
        Ok(())
    }
}
