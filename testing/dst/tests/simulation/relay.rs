//! The history checker on key proofs and notices that pass through restarting gateways.

use std::time::Duration;

use anyhow::Result;
use qlease_checker::Action;
use qlease_dst::{Conditions, Fault, Node, Operation, Setup, Simulation};

#[test]
fn robots_follow_every_decision_despite_replays_and_gateway_restarts() -> Result<()> {
    for seed in 1..=3 {
        let mut simulation = Simulation::start(Setup {
            seed,
            byzantine_replicas: Vec::new(),
            rolled_back_replicas: Vec::new(),
            chain_duration_ms: 60_000,
            retained_block_count: 10_000,
        })?;
        simulation.inject_fault(Fault::SetConditions(Conditions {
            loss_probability: 0.05,
            tampering_probability: 0.3,
            ..Conditions::default()
        }))?;
        simulation.wait_until_converged()?;
        for (gateway, action) in [
            (0, Action::RemoveZones { zones: vec![0] }),
            (1, Action::Revoke),
            (0, Action::Reinstate),
        ] {
            simulation.submit_operation(Operation::ChangeRobot(1, action))?;
            simulation.inject_fault(Fault::Restart(Node::Gateway(gateway)))?;
            simulation.wait_until_converged()?;
            simulation.run_for(Duration::from_secs(4))?;
        }
        assert_eq!(simulation.finish()?.revocation_count, 2);
    }
    Ok(())
}
