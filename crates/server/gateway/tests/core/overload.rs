//! What a gateway sheds while its socket has a backlog.

use std::time::Duration;

use qlease_core::radio::Selection;
use qlease_core::session::{LeaseRequest, ProofKind, SyncKind};
use qlease_gateway::Outcome;

use crate::harness::TestRobot;
use crate::scripted_fleet::{ScriptedFleet, create_lease_request, create_proof_item};

/// Reports `delay_ms` and `batch_size` every 10 ms for `duration_ms`.
fn report_backlog(fleet: &mut ScriptedFleet, (delay_ms, batch_size): (u64, u32), duration_ms: u64) {
    for _ in 0..duration_ms / 10 {
        fleet.run_timers(10);
        let harness = &mut fleet.harness;
        harness.gateway.record_queue_delay(
            harness.now,
            Duration::from_millis(delay_ms),
            batch_size,
        );
    }
}

/// Returns whether robot 0 is served with an extra sync, one between renewals, a renewal's proof, and the renewal.
fn list_served_requests(fleet: &mut ScriptedFleet) -> [bool; 4] {
    let lease = create_lease_request(&TestRobot::new(0));
    let mut send_sync = |kind, selection: Option<Selection>| {
        let mut sync = fleet.create_sync(0, [create_proof_item(1, ProofKind::Retransmission)]);
        (sync.kind, sync.lease) = (
            kind,
            selection.map(|selection| LeaseRequest {
                selection,
                ..lease.clone()
            }),
        );
        let outcome = fleet.send_sync(0, sync);
        (
            outcome,
            fleet
                .take_deliveries(0)
                .iter()
                .any(|(recipient, _)| *recipient == 1),
        )
    };
    let (_, is_extra_served) = send_sync(SyncKind::Extra, None);
    let (_, is_intermediate_served) = send_sync(SyncKind::Scheduled, Some(Selection::Nothing));
    let (outcome, has_proof) = send_sync(SyncKind::Scheduled, Some(Selection::All));
    [
        is_extra_served,
        is_intermediate_served,
        has_proof,
        outcome == Outcome::Lease,
    ]
}

#[test]
fn lasting_backlog_sheds_renewals_last_and_its_end_ends_the_shedding() {
    // With a delay of 25 ms, the queue has two batches.
    for (delay_ms, batch_size, shed_count) in [
        (2000, 32, 0),
        (25, 1000, 0),
        (25, 1500, 1),
        (25, 2000, 2),
        (25, 2500, 3),
        (25, 3500, 4),
    ] {
        let mut fleet = ScriptedFleet::new(2);
        report_backlog(&mut fleet, (delay_ms, batch_size), 300);
        let expected = [0, 1, 2, 3].map(|index| index >= shed_count);
        assert_eq!(
            list_served_requests(&mut fleet),
            expected,
            "batches of {batch_size} after {delay_ms} ms"
        );
        report_backlog(&mut fleet, (0, 1), 10);
        assert_eq!(list_served_requests(&mut fleet), [true; 4]);
    }
}

#[test]
fn backlog_of_a_pause_is_served_in_full() {
    let mut fleet = ScriptedFleet::new(2);
    for _ in 0..3 {
        report_backlog(&mut fleet, (1000, 1000), 200);
        assert_eq!(list_served_requests(&mut fleet), [true; 4]);
        report_backlog(&mut fleet, (0, 1), 10);
    }
}
