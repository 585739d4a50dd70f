//! The live heap bytes of the replica and gateway cores (`journal/bugs/server-memory-keeps-growing.md`).
//!
//! This is a separate test program, because `allocation_counter` replaces the global allocator.

use std::time::Duration;

use anyhow::Result;
use qlease_checker::Action;
use qlease_dst::{Fault, Node, Operation, Setup, Simulation};

/// Returns the heap bytes of replica 0 and gateway 0 after `round_count` calls of `run_round`.
fn measure_heap_bytes(
    round_count: i64,
    run_round: fn(&mut Simulation) -> Result<()>,
) -> Result<[i64; 2]> {
    let mut simulation = Simulation::start(Setup {
        seed: 1,
        byzantine_replicas: Vec::new(),
        rolled_back_replicas: Vec::new(),
        chain_duration_ms: 60_000,
        retained_block_count: 16,
    })?;
    for _ in 0..round_count {
        run_round(&mut simulation)?;
    }
    simulation.run_for(Duration::from_secs(10))?;
    assert!(simulation.is_moving_normally(1));
    Ok([Node::Replica(0), Node::Gateway(0)].map(|node| {
        let memory = simulation.take_memory(node);
        -allocation_counter::measure(|| drop(memory)).bytes_current
    }))
}

fn decide_and_restart_nodes(simulation: &mut Simulation) -> Result<()> {
    for node in [Node::Replica(6), Node::Gateway(1), Node::Robot(1)] {
        simulation.inject_fault(Fault::Restart(node))?;
    }
    simulation.inject_fault(Fault::Partition(vec![Node::Gateway(0), Node::Operator]))?;
    simulation.run_for(Duration::from_millis(100))?;
    simulation.inject_fault(Fault::HealNetwork)?;
    for action in [Action::Revoke, Action::Reinstate] {
        simulation.submit_operation(Operation::ChangeRobot(0, action))?;
        simulation.wait_until_acknowledged()?;
    }
    Ok(())
}

fn rotate_keys(simulation: &mut Simulation) -> Result<()> {
    simulation.submit_operation(Operation::RotateKeys)?;
    simulation.wait_until_acknowledged()?;
    simulation.run_for(Duration::from_secs(2))
}

/// Asserts how much the replica and the gateway grow between the two `round_counts`.
fn assert_growth(
    round_counts: [i64; 2],
    run_round: fn(&mut Simulation) -> Result<()>,
    bytes_per_round_max: [i64; 2],
) -> Result<()> {
    let (before, after) = rayon::join(
        || measure_heap_bytes(round_counts[0], run_round),
        || measure_heap_bytes(round_counts[1], run_round),
    );
    let (before, after) = (before?, after?);
    for (index, bytes_max) in bytes_per_round_max.into_iter().enumerate() {
        let growth_max = bytes_max * (round_counts[1] - round_counts[0]);
        assert!(
            before[index] > 0 && after[index] <= before[index] + growth_max,
            "heap bytes are {before:?} and {after:?} after {round_counts:?} rounds"
        );
    }
    Ok(())
}

/// Both runs have 257 to 512 site versions. So the replica's header history is full, and the vectors
/// with a higher limit, such as the gateway's 1,024 headers, have the same capacity. The replica's
/// total varies by about 14 kB between such runs, in both directions.
#[test]
fn decisions_and_reconnections_leave_no_memory_behind() -> Result<()> {
    assert_growth([135, 235], decide_and_restart_nodes, [300, 100])
}

#[test]
fn key_rotation_leaves_only_its_epoch_change_and_bundle_behind() -> Result<()> {
    // A replica has each delegated key in the change and in the bundle, and a gateway in the change.
    const KEY_BYTES: i64 = 7 * 897;
    assert_growth(
        [4, 12],
        rotate_keys,
        [100_000 + 2 * KEY_BYTES, 35_000 + KEY_BYTES],
    )
}
