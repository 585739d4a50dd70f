//! Progress on starved CPUs, under one operator's flood, and with proposers that omit the entries
//! of replicas.

use std::time::Duration;

use anyhow::{Result, ensure};
use qlease_checker::Action;
use qlease_dst::{Behaviour, Fault, Node, Operation, Setup, Simulation};

const REVOCATION: Operation = Operation::ChangeRobot(1, Action::Revoke);

/// Starts a converged cluster whose first two proposers have `behaviour`.
fn start_simulation(behaviour: Behaviour) -> Result<Simulation> {
    let mut simulation = Simulation::start(Setup {
        seed: 1,
        byzantine_replicas: vec![0, 1],
        rolled_back_replicas: Vec::new(),
        chain_duration_ms: 60_000,
        retained_block_count: 10_000,
    })?;
    simulation.wait_until_converged()?;
    simulation.inject_fault(Fault::SetBehaviour(behaviour))?;
    Ok(simulation)
}

fn decide_within(
    simulation: &mut Simulation,
    operation: Operation,
    timeout: Duration,
) -> Result<()> {
    simulation.submit_operation(operation.clone())?;
    let (mut latency, step) = (Duration::ZERO, Duration::from_millis(100));
    while simulation.count_pending_decisions() > 0 {
        ensure!(
            latency < timeout,
            "{operation:?} is not acknowledged after {timeout:?}"
        );
        simulation.run_for(step)?;
        latency += step;
    }
    println!("{operation:?} was acknowledged after {latency:?} of {timeout:?}");
    Ok(())
}

/// The CPUs are 2,000 and 20,000 times slower than usual. A block with every replica's key
/// registration takes about 40 verifications.
#[test]
fn cluster_commits_after_a_key_rotation_on_starved_cpus() -> Result<()> {
    for verification_time in [100, 1000].map(Duration::from_millis) {
        let mut simulation = start_simulation(Behaviour::default())?;
        simulation.inject_fault(Fault::SetVerificationTime(verification_time))?;
        for operation in [Operation::RotateKeys, REVOCATION] {
            decide_within(&mut simulation, operation, 300 * verification_time)?;
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn flood_of_a_site_operator_does_not_delay_another_author_past_the_deadline() -> Result<()> {
    let mut simulation = start_simulation(Behaviour::default())?;
    decide_within(
        &mut simulation,
        Operation::AddSiteOperator,
        Duration::from_secs(3),
    )?;
    // The flood takes 3 s to verify, and fills seven blocks that take 3 s to apply.
    simulation.inject_fault(Fault::SetVerificationTime(Duration::from_millis(1)))?;
    simulation.inject_fault(Fault::FloodDecisions(3000))?;
    simulation.run_for(Duration::from_secs(3))?;
    decide_within(&mut simulation, REVOCATION, Duration::from_secs(3))
}

#[test]
fn emptied_replica_rejoins_although_two_proposers_omit_its_nonces() -> Result<()> {
    let mut simulation = start_simulation(Behaviour {
        proposes_empty_blocks: true,
        ..Behaviour::default()
    })?;
    simulation.inject_fault(Fault::EraseDisk(Node::Replica(6)))?;
    simulation.run_for(Duration::from_secs(3))?;
    simulation.check_attesting(6)?;
    simulation.finish().map(drop)
}
