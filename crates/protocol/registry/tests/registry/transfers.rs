//! One cell's entries of a move between cells (R14).

use qlease_core::{ClusterId, Digest, SiteId};
use qlease_registry::RobotAction::*;
use qlease_registry::*;

use crate::fixture::*;

pub(crate) fn create_transfer(id: u8, source_version: u64, key_hash: Digest) -> Transfer {
    let (id, peer) = (Digest([id; 32]), ClusterId(Default::default()));
    Transfer {
        id,
        peer,
        source_version,
        target_version: 3,
        origin: Digest::ZERO,
        key_hash,
    }
}

pub(crate) fn create_arrival(
    expected_version: u64,
    transfer: Transfer,
    revocations: &[Digest],
) -> RobotAction {
    Receive(Box::new(Arrival {
        expected_version,
        transfer,
        site_id: SiteId::from_name("north"),
        zones: [qlease_core::ZoneId(0)].into_iter().collect(),
        terms: Default::default(),
        labels: Labels::default(),
        revocations: revocations.into(),
    }))
}

/// Returns the details of robot `a`, which a restart and a replay of the log must also give.
fn get_details(fixture: &Fixture) -> RobotDetails {
    let id = "a".parse().unwrap();
    let details = fixture.registry.get_robot_details(&id);
    assert_eq!(fixture.restore_registry().get_robot_details(&id), details);
    assert_eq!(fixture.replay_log().get_robot_details(&id), details);
    let has_grant = fixture.get_granted_zones("a", "north").is_some();
    assert_eq!(has_grant, details.record.status == RobotStatus::Active);
    details
}

#[test]
fn r14_departed_robot_accepts_only_its_return() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let key_hash = get_details(&fixture).record.enrolment.unwrap().key_hash;
    let depart = |version| Depart(Box::new(create_transfer(1, version, Digest::ZERO)));
    assert!(fixture.apply_action("a", depart(0)).is_err());
    fixture.enrol_robot("s", "south");
    assert!(fixture.apply_changes(NORTH_OPERATOR, &[("s", depart(1))])[0].is_err());
    assert_eq!(fixture.apply_action("a", depart(1)), Ok(2));
    assert_eq!(get_details(&fixture).record.status, RobotStatus::Departed);
    let (expected_version, transfer_id) = (2, Digest([1; 32]));
    for action in [
        Revoke,
        Block,
        Retire,
        RevokeIncoming { transfer_id },
        Reinstate { expected_version },
        Activate { expected_version },
    ] {
        assert_eq!(fixture.apply_action("a", action), Err(EntryError::Departed));
    }
    let arrive = |version| create_arrival(version, create_transfer(2, 7, key_hash), &[]);
    assert_eq!(
        fixture.apply_action("b", arrive(0)),
        Err(EntryError::RobotKeyInUse)
    );
    let origin = Digest([3; 32]);
    let duplicate = create_arrival(
        2,
        Transfer {
            origin,
            ..create_transfer(2, 7, origin)
        },
        &[],
    );
    assert_eq!(
        fixture.apply_action("a", duplicate),
        Err(EntryError::OtherRobotDeparted)
    );
    assert_eq!(fixture.apply_action("a", arrive(2)), Ok(3));
    assert_eq!(get_details(&fixture).record.status, RobotStatus::Incoming);
    assert_eq!(
        fixture.apply_action(
            "a",
            Activate {
                expected_version: 3
            }
        ),
        Ok(4)
    );
    assert_eq!(get_details(&fixture).record.status, RobotStatus::Active);
    assert_eq!(
        fixture.apply_action("a", arrive(4)),
        Err(EntryError::AlreadyEnrolled)
    );
}

#[test]
fn r14_incoming_robot_accepts_only_a_revocation_that_names_its_move() {
    let mut fixture = Fixture::new();
    let arrival = create_arrival(
        0,
        create_transfer(1, 7, Digest([9; 32])),
        &[Digest([8; 32])],
    );
    let mut foreign = arrival.clone();
    if let Receive(arrival) = &mut foreign {
        arrival.site_id = SiteId::from_name("south");
    }
    assert!(fixture.apply_changes(NORTH_OPERATOR, &[("a", foreign)])[0].is_err());
    assert_eq!(fixture.apply_action("a", arrival), Ok(1));
    let revoke = |id| RevokeIncoming {
        transfer_id: Digest([id; 32]),
    };
    for action in [
        Revoke,
        Block,
        Retire,
        revoke(2),
        Reinstate {
            expected_version: 1,
        },
    ] {
        assert_eq!(fixture.apply_action("a", action), Err(EntryError::Incoming));
    }
    assert_eq!(fixture.apply_action("a", revoke(1)), Ok(2));
    assert_eq!(get_details(&fixture).record.status, RobotStatus::Incoming);
    assert_eq!(
        fixture.apply_action(
            "a",
            Activate {
                expected_version: 2
            }
        ),
        Ok(3)
    );
    let details = get_details(&fixture);
    assert_eq!(
        (details.record.status, details.revocations.recorded.len()),
        (RobotStatus::Revoked, 2)
    );
    let cancellation = CancelTransfer {
        expected_version: 3,
    };
    assert_eq!(
        fixture.apply_action("a", cancellation),
        Err(EntryError::NotIncoming)
    );
}

#[test]
fn r14_cancellation_and_release_free_the_site_of_an_incoming_robot() {
    let expected_version = 1;
    for (action, expected) in [
        (CancelTransfer { expected_version }, RobotStatus::Departed),
        (Release { expected_version }, RobotStatus::Unenrolled),
    ] {
        let mut fixture = Fixture::new();
        let arrival = create_arrival(
            0,
            create_transfer(1, 7, Digest([9; 32])),
            &[Digest([8; 32])],
        );
        fixture.apply_action("a", arrival).unwrap();
        fixture.apply_action("a", action).unwrap();
        let RobotDetails {
            record,
            revocations,
            ..
        } = get_details(&fixture);
        assert_eq!((record.status, record.enrolment), (expected, None));
        assert_eq!(revocations, Revocations::default());
    }
}
