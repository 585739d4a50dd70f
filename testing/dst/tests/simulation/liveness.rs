//! Acknowledgement time of the real replica cores with the next two proposers faulty.

use std::time::Duration;

use anyhow::Result;
use qlease_checker::Action;
use qlease_dst::{Behaviour, Conditions, Fault, Node, Operation, Setup, Simulation};

#[test]
fn revocation_is_acknowledged_within_3_s_with_two_byzantine_replicas_next_in_line() -> Result<()> {
    // Silence, censorship, equivocation, and equivocation with selective delivery.
    let probabilities = [(1.0, 0.0), (0.0, 1.0), (0.0, 0.5), (0.3, 0.3)];
    for (seed, (drop_probability, equivocation_probability)) in
        (0..8).zip(probabilities.into_iter().cycle())
    {
        let mut simulation = Simulation::start(Setup {
            seed,
            byzantine_replicas: vec![0, 1],
            rolled_back_replicas: Vec::new(),
            chain_duration_ms: 60_000,
            retained_block_count: 10_000,
        })?;
        let behaviour = Behaviour {
            drop_probability,
            equivocation_probability,
            ..Behaviour::default()
        };
        simulation.inject_fault(Fault::SetConditions(Conditions {
            delay_max_ms: 70,
            ..Conditions::default()
        }))?;
        simulation.inject_fault(Fault::SetBehaviour(behaviour))?;
        simulation.submit_operation(Operation::ChangeRobot(1, Action::Revoke))?;
        simulation.run_for(Duration::from_secs(3))?;
        assert_eq!(
            simulation.count_pending_decisions(),
            0,
            "seed {seed}: {behaviour:?}"
        );
    }
    Ok(())
}

#[test]
fn suspended_feeds_are_reopened_when_leases_need_them() -> Result<()> {
    let mut simulation = Simulation::start(Setup {
        seed: 1,
        byzantine_replicas: vec![0, 1],
        rolled_back_replicas: Vec::new(),
        chain_duration_ms: 60_000,
        retained_block_count: 10_000,
    })?;
    simulation.inject_fault(Fault::SetBehaviour(Behaviour {
        additional: Some(qlease_byzantine::Behaviour::SignStaleState),
        ..Behaviour::default()
    }))?;
    simulation.submit_operation(Operation::ChangeRobot(1, Action::Revoke))?;
    simulation.run_for(Duration::from_secs(3))?;
    simulation.inject_fault(Fault::SetBehaviour(Behaviour::default()))?;
    for index in [2, 3] {
        simulation.inject_fault(Fault::Kill(Node::Replica(index)))?;
    }
    simulation.run_for(Duration::from_secs(5))?;
    assert!(simulation.is_moving_normally(0));
    assert_eq!(simulation.finish()?.suspension_count, 6);
    Ok(())
}
