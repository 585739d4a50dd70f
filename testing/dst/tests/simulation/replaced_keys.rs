//! R6, R11: a replica that loses its disk does not take a replaced replica for a peer.

use std::time::Duration;

use anyhow::Result;
use qlease_dst::{Fault, Node, Operation, Setup, Simulation};

#[test]
fn r6_two_byzantine_replicas_and_a_replaced_one_cannot_supply_a_snapshot() -> Result<()> {
    let mut simulation = Simulation::start(Setup {
        seed: 1,
        byzantine_replicas: vec![5, 6],
        rolled_back_replicas: Vec::new(),
        chain_duration_ms: 60_000,
        retained_block_count: 10_000,
    })?;
    simulation.wait_until_converged()?;
    let [emptied, replaced] = [3, 4].map(Node::Replica);
    simulation.inject_fault(Fault::BackUpDisk(replaced))?;
    simulation.inject_fault(Fault::Partition([5, 6].map(Node::Replica).into()))?;
    simulation.submit_operation(Operation::ReplaceReplica(4))?;
    simulation.run_for(Duration::from_secs(5))?;
    let reason = simulation.check_attesting(4).unwrap_err().to_string();
    assert!(reason.contains("not in the trust bundle"), "{reason}");

    // Replicas 4, 5 and 6 offer the same state of the closed epoch.
    simulation.inject_fault(Fault::Partition([3, 4, 5, 6].map(Node::Replica).into()))?;
    simulation.inject_fault(Fault::RestoreDisk(replaced))?;
    simulation.inject_fault(Fault::EraseDisk(emptied))?;
    simulation.run_for(Duration::from_secs(5))?;
    let reason = simulation.check_attesting(3).unwrap_err().to_string();
    assert!(reason.contains("has no state"), "{reason}");
    assert_eq!(simulation.finish()?.epoch_change_count, 1);
    Ok(())
}
