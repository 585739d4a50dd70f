//! The formal model's counterexamples as schedules for the real cores. Each schedule is safe only
//! because of one rule; `spec/check_code_mutants.py` breaks that rule and expects the test to fail.

use std::time::Duration;

use anyhow::Result;
use qlease_checker::Action;
use qlease_dst::{Behaviour, Fault, Node, Operation, Setup, Simulation};

const REVOCATION: Operation = Operation::ChangeRobot(1, Action::Revoke);
const SIGNATURES_ONLY: u32 = 0;
const CHAIN_DURATION_MS: u32 = 60_000;

/// Starts a converged cluster in which replicas 5 and 6 acknowledge early and sign stale state.
fn start_simulation(chain_duration_ms: u32) -> Result<Simulation> {
    let mut simulation = Simulation::start(Setup {
        seed: 1,
        byzantine_replicas: vec![5, 6],
        rolled_back_replicas: Vec::new(),
        chain_duration_ms,
        retained_block_count: 10_000,
    })?;
    simulation.wait_until_converged()?;
    simulation.inject_fault(Fault::SetBehaviour(Behaviour {
        acknowledges_early: true,
        signs_stale_state: true,
        understates_time: true,
        ..Behaviour::default()
    }))?;
    Ok(simulation)
}

fn inject_at_replicas(
    simulation: &mut Simulation,
    indexes: impl IntoIterator<Item = u8>,
    create_fault: fn(Node) -> Fault,
) -> Result<()> {
    indexes
        .into_iter()
        .try_for_each(|index| simulation.inject_fault(create_fault(Node::Replica(index))))
}

fn cut_off_robots(simulation: &mut Simulation) -> Result<()> {
    simulation.inject_fault(Fault::Partition((0..5).map(Node::Robot).collect()))
}

#[test]
fn r1_pause_around_a_commit_does_not_extend_the_old_header() -> Result<()> {
    for pause_start_ms in (15..50).step_by(5) {
        let mut simulation = start_simulation(SIGNATURES_ONLY)?;
        simulation.submit_operation(REVOCATION)?;
        simulation.run_for(Duration::from_millis(pause_start_ms))?;
        inject_at_replicas(&mut simulation, 0..7, |node| {
            Fault::Pause(node, Duration::from_secs(1))
        })?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn r2_receipt_delay_bounds_the_trust_of_cut_off_robots() -> Result<()> {
    for chain_duration_ms in [SIGNATURES_ONLY, CHAIN_DURATION_MS] {
        let mut simulation = start_simulation(chain_duration_ms)?;
        cut_off_robots(&mut simulation)?;
        simulation.submit_operation(REVOCATION)?;
        simulation.run_for(Duration::from_secs(4))?;
        let report = simulation.finish()?;
        assert!(report.trust_after_ack_max_ms > 0.0, "{report:?}");
        assert!(
            (2000.0..=2350.0).contains(&report.assembled_expiry_after_ack_max_ms),
            "{report:?}"
        );
    }
    Ok(())
}

/// Submits a revocation at `start_ms`. Replica 6 is down and round trips exceed 125 ms, so an
/// overlap has its longest duration. Each clock is as fast as R7 allows, and no delay is random.
fn submit_with_overlap(start_ms: u64) -> Result<Simulation> {
    let mut simulation = start_simulation(CHAIN_DURATION_MS)?;
    inject_at_replicas(&mut simulation, 0..7, |node| {
        Fault::SetClockOffset(node, 50)
    })?;
    simulation.inject_fault(Fault::FixDelay(95))?;
    // The restart ends the timers, chains and estimates that random delays have shaped.
    inject_at_replicas(&mut simulation, 0..7, Fault::Restart)?;
    simulation.run_for(Duration::from_millis(4000 + start_ms))?;
    cut_off_robots(&mut simulation)?;
    simulation.inject_fault(Fault::Kill(Node::Replica(6)))?;
    // The measured round trips remain, and receipts that travel fast leave the least margin.
    simulation.inject_fault(Fault::FixDelay(1))?;
    simulation.submit_operation(REVOCATION)?;
    Ok(simulation)
}

#[test]
fn r2_pause_or_restart_during_an_overlap_does_not_extend_the_old_header() -> Result<()> {
    let faults: [fn(Node) -> Fault; _] = [
        |node| Fault::Pause(node, Duration::from_millis(200)),
        |node| Fault::Pause(node, Duration::from_secs(1)),
        Fault::Restart,
    ];
    for create_fault in faults {
        for start_ms in [2000, 2125] {
            let mut simulation = submit_with_overlap(start_ms)?;
            simulation.run_for(Duration::from_millis(200))?;
            inject_at_replicas(&mut simulation, 0..5, create_fault)?;
            simulation.run_for(Duration::from_secs(6))?;
            assert_eq!(simulation.count_pending_decisions(), 0);
            let report = simulation.finish()?;
            assert!(
                report.assembled_expiry_after_ack_max_ms <= 2350.0,
                "{report:?}"
            );
        }
    }
    Ok(())
}

#[test]
fn r2_receipt_delay_starts_after_the_overlap_between_distant_replicas() -> Result<()> {
    for start_ms in [2000, 2125] {
        let mut simulation = submit_with_overlap(start_ms)?;
        simulation.run_for(Duration::from_millis(1150))?;
        assert_eq!(simulation.count_pending_decisions(), 1);
        simulation.run_for(Duration::from_secs(4))?;
        let report = simulation.finish()?;
        assert!(
            (2345.0..=2350.0).contains(&report.assembled_expiry_after_ack_max_ms),
            "{report:?}"
        );
    }
    Ok(())
}

#[test]
fn r2_receipt_delay_starts_again_after_a_restart() -> Result<()> {
    let mut simulation = start_simulation(SIGNATURES_ONLY)?;
    simulation.submit_operation(REVOCATION)?;
    simulation.run_for(Duration::from_millis(60))?;
    inject_at_replicas(&mut simulation, 0..7, Fault::Restart)?;
    simulation.run_for(Duration::from_millis(700))?;
    assert_eq!(simulation.count_pending_decisions(), 1);
    simulation.finish().map(drop)
}

#[test]
fn r2_acknowledged_revocation_survives_a_restart_of_all_replicas() -> Result<()> {
    let mut simulation = start_simulation(SIGNATURES_ONLY)?;
    simulation.submit_operation(REVOCATION)?;
    simulation.wait_until_acknowledged()?;
    inject_at_replicas(&mut simulation, 0..7, Fault::Restart)?;
    simulation.finish().map(drop)
}

#[test]
fn r3_no_acknowledgement_while_three_correct_replicas_attest_old_state() -> Result<()> {
    let mut simulation = start_simulation(SIGNATURES_ONLY)?;
    inject_at_replicas(&mut simulation, [2, 3, 4], Fault::HideCommits)?;
    simulation.submit_operation(REVOCATION)?;
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(simulation.count_pending_decisions(), 1);
    simulation.finish().map(drop)
}

#[test]
fn r4_two_lagging_replicas_and_two_byzantine_replicas_cannot_certify_old_state() -> Result<()> {
    let mut simulation = start_simulation(SIGNATURES_ONLY)?;
    inject_at_replicas(&mut simulation, [3, 4], Fault::HideCommits)?;
    inject_at_replicas(&mut simulation, 0..3, |node| {
        Fault::CutLink(node, Node::Gateway(0))
    })?;
    simulation.inject_fault(Fault::Kill(Node::Gateway(1)))?;
    simulation.submit_operation(REVOCATION)?;
    simulation.run_for(Duration::from_secs(4))?;
    assert_eq!(simulation.count_pending_decisions(), 0);
    simulation.finish().map(drop)
}

#[test]
fn r4_robot_refuses_a_lease_that_expires_within_the_drift_allowance() -> Result<()> {
    let mut simulation = start_simulation(SIGNATURES_ONLY)?;
    // On this clock a fresh lease has less than 250 ms left. The checker reports any acceptance.
    simulation.inject_fault(Fault::SetClockOffset(Node::Robot(0), 2800))?;
    simulation.run_for(Duration::from_secs(5))?;
    simulation.finish().map(drop)
}

#[test]
fn r6_replica_that_lost_an_acknowledged_revocation_does_not_attest_old_state() -> Result<()> {
    for lose_disk in [Fault::EraseDisk, Fault::RestoreDisk] {
        let mut simulation = start_simulation(SIGNATURES_ONLY)?;
        // Replica 2 will get four status replies, and none of them shows the revocation.
        simulation.inject_fault(Fault::SetBehaviour(Behaviour {
            understates_height: true,
            ..Behaviour::default()
        }))?;
        inject_at_replicas(&mut simulation, [3, 4], Fault::HideCommits)?;
        simulation.submit_operation(REVOCATION)?;
        inject_at_replicas(&mut simulation, [2], Fault::BackUpDisk)?;
        simulation.wait_until_acknowledged()?;
        inject_at_replicas(&mut simulation, [2], Fault::HideCommits)?;
        inject_at_replicas(&mut simulation, [2], lose_disk)?;
        simulation.run_for(Duration::from_secs(2))?;
        assert!(simulation.check_attesting(2).is_err());
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn r7_robots_whose_clocks_are_an_hour_slow_trust_no_expired_lease() -> Result<()> {
    let mut simulation = start_simulation(CHAIN_DURATION_MS)?;
    for robot in [Node::Robot(0), Node::Robot(2)] {
        simulation.inject_fault(Fault::SetClockOffset(robot, -3_600_000))?;
    }
    simulation.inject_fault(Fault::Restart(Node::Robot(0)))?;
    simulation.wait_until_converged()?;
    simulation.run_for(Duration::from_secs(2))?;
    cut_off_robots(&mut simulation)?;
    simulation.submit_operation(REVOCATION)?;
    simulation.run_for(Duration::from_secs(4))?;
    simulation.finish().map(drop)
}

#[test]
fn r7_replica_whose_clock_stepped_does_not_attest() -> Result<()> {
    let mut simulation = start_simulation(CHAIN_DURATION_MS)?;
    inject_at_replicas(&mut simulation, 0..3, |node| {
        Fault::SetClockOffset(node, 250)
    })?;
    simulation.run_for(Duration::from_secs(1))?;
    assert!(simulation.check_attesting(0).is_err());
    simulation.submit_operation(REVOCATION)?;
    simulation.wait_until_acknowledged()?;
    simulation.finish().map(drop)
}

#[test]
fn r8_replica_stops_attesting_a_site_whose_revocation_does_not_commit() -> Result<()> {
    let mut simulation = start_simulation(CHAIN_DURATION_MS)?;
    inject_at_replicas(&mut simulation, 0..7, Fault::HideCommits)?;
    simulation.submit_operation(REVOCATION)?;
    simulation.run_for(Duration::from_millis(2900))?;
    simulation.check_attesting(0)?;
    simulation.run_for(Duration::from_millis(200))?;
    assert!(simulation.check_attesting(0).is_err());
    simulation.finish().map(drop)
}

#[test]
fn r11_epoch_stays_open_while_three_correct_replicas_attest_in_it() -> Result<()> {
    let mut simulation = start_simulation(SIGNATURES_ONLY)?;
    inject_at_replicas(&mut simulation, [2, 3, 4], Fault::HideCommits)?;
    simulation.submit_operation(Operation::ReplaceReplica(4))?;
    simulation.run_for(Duration::from_secs(1))?;
    // Replicas 0, 1, 5 and 6 have closed the epoch, and must not start the next one.
    assert!(simulation.check_attesting(0).is_err());
    simulation.submit_operation(REVOCATION)?;
    simulation.run_for(Duration::from_secs(3))?;
    assert_eq!(simulation.count_pending_decisions(), 2);
    assert_eq!(simulation.finish()?.epoch_change_count, 1);
    Ok(())
}
