//! What a gateway serves, sheds and advises while it has a backlog.

use qlease_core::radio::Selection;
use qlease_core::session::{DeliveryItem, LeaseRequest, ProofKind, Shedding, SyncKind};
use qlease_gateway::Outcome;

use crate::harness::TestRobot;
use crate::scripted_fleet::{ScriptedFleet, create_lease_request, create_proof_item};

/// Robot 0 gets the proofs of the extra syncs.
fn queue_sync(fleet: &mut ScriptedFleet, robot: u32, kind: SyncKind) {
    let is_extra = kind == SyncKind::Extra;
    let mut sync = fleet.create_sync(
        robot,
        is_extra.then(|| create_proof_item(0, ProofKind::Retransmission)),
    );
    sync.kind = kind;
    sync.lease = (!is_extra).then(|| LeaseRequest {
        selection: Selection::Nothing,
        ..create_lease_request(&TestRobot::new(robot))
    });
    fleet.queue_sync(robot, sync);
}

/// Serves the backlog one datagram at a time, and returns the recipients of the deliveries in order.
fn list_recipients(fleet: &mut ScriptedFleet) -> Vec<u32> {
    let mut recipients = Vec::new();
    while fleet.harness.gateway.has_backlog() {
        fleet.serve_backlog(1);
        recipients.extend(fleet.take_deliveries(0).iter().map(|(robot, _)| *robot));
    }
    recipients
}

/// Keeps an extra sync late for `duration_ms`, and returns the advice in the last reply to robot 1.
fn run_backlog(fleet: &mut ScriptedFleet, duration_ms: u64, is_late: bool) -> Shedding {
    let mut shedding = Shedding::Nothing;
    for _ in 0..duration_ms / 60 {
        queue_sync(fleet, 2, SyncKind::Extra);
        fleet.serve_backlog(if is_late { 0 } else { usize::from(u8::MAX) });
        fleet.take_deliveries(60);
        queue_sync(fleet, 1, SyncKind::Scheduled);
        fleet.serve_backlog(1);
        let deliveries = fleet.take_deliveries(0);
        let (_, reply) = deliveries.iter().find(|(robot, _)| *robot == 1).unwrap();
        let levels = reply.items.iter().map(|item| match item {
            DeliveryItem::Schedule(schedule) => schedule.radio.shedding,
            _ => Shedding::Nothing,
        });
        shedding = levels.max().unwrap();
    }
    shedding
}

#[test]
fn late_backlog_is_served_by_priority_and_newest_first() {
    for (delay_ms, expected) in [(40, [0, 2, 3, 4]), (60, [4, 3, 2, 0]), (500, [4, 3, 2, 0])] {
        let mut fleet = ScriptedFleet::with_primary(5);
        fleet.run_timers(1000);
        let kinds = [
            SyncKind::Extra,
            SyncKind::Scheduled,
            SyncKind::Retry { delay_ms: 0 },
            SyncKind::Poll,
        ];
        (1..)
            .zip(kinds)
            .for_each(|(robot, kind)| queue_sync(&mut fleet, robot, kind));
        fleet.run_timers(delay_ms);
        assert_eq!(list_recipients(&mut fleet), expected, "delay_ms {delay_ms}");
    }
}

#[test]
fn syncs_of_a_past_period_are_shed_without_work() {
    let mut fleet = ScriptedFleet::with_primary(3);
    for robot in [1, 2] {
        queue_sync(&mut fleet, robot, SyncKind::Scheduled);
        fleet.run_timers(600);
    }
    assert_eq!(fleet.serve_backlog(1), [Outcome::Shed, Outcome::Lease]);
    fleet.assert_deliveries(0, &["2: Summary"]);
}

#[test]
fn flood_of_extra_syncs_is_bounded_and_displaces_no_renewal() {
    let mut fleet = ScriptedFleet::with_primary(3);
    queue_sync(&mut fleet, 1, SyncKind::Scheduled);
    (0..100_000).for_each(|_| queue_sync(&mut fleet, 2, SyncKind::Extra));
    let outcomes = fleet.serve_backlog(1);
    assert_eq!(outcomes.last(), Some(&Outcome::Lease));
    assert!(outcomes.len() > 30_000, "{} outcomes", outcomes.len());
}

#[test]
fn only_a_lasting_backlog_sheds_extra_syncs_and_only_while_it_lasts() {
    let mut fleet = ScriptedFleet::with_primary(3);
    for (step, (duration_ms, is_late, expected)) in [
        (200, true, Shedding::Nothing),
        (120, false, Shedding::Nothing),
        (400, true, Shedding::ExtraSyncs),
        (120, false, Shedding::Precautions),
        (120, true, Shedding::Precautions),
        (60, true, Shedding::ExtraSyncs),
        (1600, false, Shedding::Nothing),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(
            run_backlog(&mut fleet, duration_ms, is_late),
            expected,
            "step {step}"
        );
    }
}

#[test]
fn overload_defers_pushed_proofs_to_the_next_reply_but_no_notice() {
    let mut fleet = ScriptedFleet::with_primary(5);
    run_backlog(&mut fleet, 400, true);
    queue_sync(&mut fleet, 1, SyncKind::Scheduled);
    fleet.take_deliveries(60);
    fleet.send_proof(4, 3, ProofKind::Retransmission);
    fleet.assert_deliveries(10, &[]);
    fleet.send_kind(3, SyncKind::Scheduled);
    fleet.assert_deliveries(0, &["3: Retransmission 4"]);
    fleet.harness.revoke_grants(0..1);
    fleet.assert_deliveries(10, &["0: Removed 0 v2"]);
}
