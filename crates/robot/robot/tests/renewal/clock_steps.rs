//! Backward steps of all replicas' clocks.

use std::time::Duration;

use crate::fleet::Fleet;

/// Boots two robots with correct wall clocks while the replicas' clocks are `offset_ms` fast.
fn boot_with_fast_replicas(offset_ms: u64) -> Fleet {
    let mut fleet = Fleet::boot(2);
    fleet
        .site
        .set_clock_offset(Duration::from_millis(offset_ms));
    fleet.run_for(3000);
    fleet
}

#[test]
fn robot_that_restarts_after_a_small_backward_step_trusts_its_peer() {
    for step_ms in [0, 280] {
        let mut fleet = boot_with_fast_replicas(step_ms);
        fleet.site.set_clock_offset(Duration::ZERO);
        fleet.run_for(4000);
        fleet.robots[0] = fleet.create_robot(0);
        // A refresh waits in the inbox, and may then be old enough to verify. The answer is not.
        let handle = fleet.begin_contact(0, 1);
        fleet.run_for(400);
        fleet.run_steps(30_000, |fleet| {
            assert!(fleet.is_trusted(0, handle), "step of {step_ms} ms");
        });
    }
}
