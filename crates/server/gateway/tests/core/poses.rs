//! Introductions, and the replies that wait for poses.

use qlease_core::pose::{MapTag, Pose, PoseValues};
use qlease_core::session::ProofKind::Refresh;
use qlease_core::session::{DeliveryItem, SyncKind};

use crate::scripted_fleet::{ScriptedFleet, create_proof_item};

/// Sends a scheduled sync of `robot` with its position and velocity along x, and proofs for `peers`.
fn send_pose(fleet: &mut ScriptedFleet, robot: u32, [x, vx]: [f64; 2], peers: &[u32]) {
    let pose = Pose::encode(&PoseValues {
        map: MapTag(1),
        position_m: [x, 0.0],
        velocity_m_s: [vx, 0.0],
        position_sigma_m: 0.03,
        velocity_sigma_m_s: 0.02,
        acceleration_max_m_s2: 2.0,
        neighbour_radius_m: 5.0,
    });
    let stamped = borsh::to_vec(&(pose.unwrap(), 0_u32, 0_u8)).unwrap();
    let items = peers.iter().map(|&peer| create_proof_item(peer, Refresh));
    let mut sync = fleet.create_sync(robot, items);
    let set = &mut sync.proofs.as_mut().unwrap().set;
    (sync.kind, set.is_primary) = (SyncKind::Scheduled, true);
    set.pose = Some(borsh::from_slice(&stamped).unwrap());
    fleet.send_sync(robot, sync);
}

#[test]
fn approaching_robots_are_introduced_with_their_grants_until_one_is_removed() {
    let mut fleet = ScriptedFleet::with_primary(3);
    send_pose(&mut fleet, 1, [13.0, -2.0], &[]);
    send_pose(&mut fleet, 2, [-13.0, 2.0], &[]);
    send_pose(&mut fleet, 2, [-13.0, -2.0], &[]);
    fleet.assert_deliveries(0, &["1: ", "2: ", "2: "]);
    for expected in ["0: Grant 1 v1, Introductions [1]", "0: Introductions [1]"] {
        send_pose(&mut fleet, 0, [0.0, 2.0], &[]);
        fleet.assert_deliveries(0, &[expected]);
    }
    fleet.harness.revoke_grants(1..2);
    fleet.take_deliveries(100);
    send_pose(&mut fleet, 0, [0.0, 2.0], &[]);
    fleet.assert_deliveries(0, &["0: "]);
}

#[test]
fn robot_whose_syncs_no_gateway_forwards_is_asked_for_copies_if_the_site_has_poses() {
    let mut fleet = ScriptedFleet::with_primary(2);
    for (delay_ms, has_pose, expected) in [
        (3000, false, &[][..]),
        (0, true, &["1: CopyRequest"]),
        (2900, true, &[]),
        (100, true, &["1: CopyRequest"]),
    ] {
        fleet.run_timers(delay_ms);
        if has_pose {
            send_pose(&mut fleet, 0, [0.0; 2], &[]);
        }
        fleet.take_deliveries(0);
        (0..2).for_each(|robot| _ = fleet.send_items(robot, []));
        fleet.assert_deliveries(0, expected);
    }
}

#[test]
fn reply_waits_up_to_40_ms_for_a_neighbours_pose_and_a_later_one_is_pushed() {
    let mut fleet = ScriptedFleet::with_primary(2);
    send_pose(&mut fleet, 0, [0.0; 2], &[1]);
    send_pose(&mut fleet, 1, [1.0, 0.0], &[0]);
    fleet.take_deliveries(500);

    send_pose(&mut fleet, 0, [0.0; 2], &[1]);
    fleet.assert_deliveries(20, &[]);
    send_pose(&mut fleet, 1, [1.0, 0.0], &[0]);
    let deliveries = fleet.take_deliveries(0);
    assert_eq!(deliveries.len(), 2);
    for (_, delivery) in deliveries {
        assert!(matches!(&delivery.items[0], DeliveryItem::Proof(proof) if proof.pose.is_some()));
    }
    fleet.assert_deliveries(480, &[]);

    send_pose(&mut fleet, 0, [0.0; 2], &[1]);
    fleet.assert_deliveries(39, &[]);
    fleet.assert_deliveries(1, &["0: Introductions [1]"]);
    fleet.assert_deliveries(60, &[]);
    send_pose(&mut fleet, 1, [1.0, 0.0], &[0]);
    fleet.assert_deliveries(0, &["0: Refresh #1", "1: Refresh #0, Introductions [0]"]);
}

#[test]
fn distant_peers_pose_is_delivered_every_fifth_period_and_at_once_when_it_approaches() {
    let mut fleet = ScriptedFleet::with_primary(2);
    let delivered_rounds = (0..9).filter(|&round| {
        send_pose(
            &mut fleet,
            1,
            [7.0, if round < 8 { 0.0 } else { -3.0 }],
            &[0],
        );
        send_pose(&mut fleet, 0, [0.0; 2], &[1]);
        let deliveries = fleet.take_deliveries(333).into_iter();
        let mut items = deliveries
            .filter(|(robot, _)| *robot == 0)
            .flat_map(|(_, delivery)| delivery.items);
        items.any(|item| matches!(item, DeliveryItem::Proof(_)))
    });
    assert_eq!(Vec::from_iter(delivered_rounds), [0, 5, 8]);
}

#[test]
fn two_gateways_shift_robots_to_the_same_instant() {
    let send_times_ms = [(1, 60), (2, 137), (1, 300)].map(|(seed, phase_ms)| {
        let mut fleet = ScriptedFleet::with_seed(1, seed);
        fleet.take_deliveries(phase_ms);
        send_pose(&mut fleet, 0, [0.0; 2], &[]);
        let (_, delivery) = fleet.take_deliveries(0).remove(0);
        let [DeliveryItem::Schedule(schedule)] = delivery.items[..] else {
            panic!("expected a schedule, got {delivery:?}");
        };
        assert!(schedule.shift_ms < 0);
        // The period is 333.3 ms, so the instants are 330.7 ms apart.
        (phase_ms + 333 - u64::from(schedule.shift_ms.unsigned_abs())) % 331
    });
    assert_eq!(send_times_ms, [send_times_ms[0]; 3]);
}
