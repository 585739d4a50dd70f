//! The facts of robots, and the guards of removals that depend on them.

use qlease_core::SiteId;
use qlease_registry::RobotAction::{Reinstate, Release, Retire, Revoke};
use qlease_registry::SiteRelation::{LeftTrusted, LeftUntrusted, Member, Unrelated};
use qlease_registry::limits::OPERATOR_GUARD_COUNT_MAX;
use qlease_registry::*;

use crate::fixture::*;

/// Returns the changes of robot `a` after its enrolment in north, each with the resulting relations
/// to north and south, and whether it adds and whether it restores trust.
fn list_steps() -> [(RobotAction, [SiteRelation; 2], [bool; 2]); 9] {
    let labels: Labels = "model=x2".parse().unwrap();
    let mut enrolment = create_enrolment("successor", "north");
    if let RobotAction::Enrol {
        expected_version, ..
    } = &mut enrolment
    {
        *expected_version = 9;
    }
    [
        (Revoke, [Member, Unrelated], [false, false]),
        (
            create_move(2, "south", 0),
            [LeftUntrusted, Member],
            [true, false],
        ),
        (
            RobotAction::SetLabels {
                expected_version: 3,
                labels,
            },
            [LeftUntrusted, Member],
            [false, false],
        ),
        (
            Reinstate {
                expected_version: 4,
            },
            [LeftTrusted, Member],
            [true, true],
        ),
        (Revoke, [LeftTrusted, Member], [false, false]),
        (Revoke, [LeftTrusted, Member], [false, false]),
        (Retire, [LeftTrusted, LeftUntrusted], [false, false]),
        (
            Release {
                expected_version: 8,
            },
            [LeftTrusted, LeftUntrusted],
            [true, true],
        ),
        (enrolment, [Member, Unrelated], [true, true]),
    ]
}

#[test]
fn stored_facts_follow_each_change_and_equal_a_replay() {
    let (mut fixture, mut replayed) = (Fixture::new(), RobotDetails::default());
    let first = (
        create_enrolment("a", "north"),
        [Member, Unrelated],
        [true, false],
    );
    for (action, relations, trust) in [first].into_iter().chain(list_steps()) {
        fixture.apply_action("a", action.clone()).unwrap();
        fixture.registry = fixture.restore_registry();
        let details = fixture.registry.get_robot_details(&parse_id("a"));
        let (head, facts) = (fixture.registry.log_head(), &details.facts);
        let get_relation = |site| details.get_site_relation(SiteId::from_name(site));
        assert_eq!(
            ["north", "south"].map(get_relation),
            relations,
            "{action:?}"
        );
        let sequences = [
            facts.get_last_trust_sequence(),
            facts.trust_restored_sequence,
        ];
        assert_eq!(
            sequences.map(|sequence| sequence == head.sequence),
            trust,
            "{action:?}"
        );
        let expected_labels = details
            .record
            .enrolment
            .is_none()
            .then(|| "model=x2".parse().unwrap());
        assert_eq!(
            (&facts.former_labels, facts.omitted_sequence),
            (&expected_labels, 0)
        );
        let decision = Revocation {
            sequence: head.sequence,
            digest: head.decision_digest,
        };
        replayed.replay_change(&action, decision);
        assert_eq!(
            (&replayed.facts, &replayed.revocations),
            (facts, &details.revocations)
        );
    }
}

#[test]
fn facts_name_the_last_change_under_earlier_rules() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V4);
    fixture.enrol_robot("a", "north");
    fixture.apply_action("a", Revoke).unwrap();
    fixture
        .apply_action("a", create_move(2, "south", 0))
        .unwrap();
    assert!(
        fixture
            .records
            .scan_table(Table::State)
            .all(|(key, _)| !key.starts_with(b"f/"))
    );
    fixture.activate_rules();
    fixture.apply_action("a", Retire).unwrap();
    let details = fixture.registry.get_robot_details(&parse_id("a"));
    assert_eq!(details.facts.omitted_sequence, 3);
    let get_relation = |site| SiteRobot::from_details(&details, SiteId::from_name(site)).relation;
    assert_eq!(
        ["north", "south"].map(get_relation),
        [None, Some(LeftUntrusted)]
    );
}

#[test]
fn a_site_lists_only_the_changes_of_its_present_and_former_robots() {
    let mut fixture = Fixture::new();
    for id in ["active", "moved", "retired", "revoked"] {
        fixture.enrol_robot(id, "north");
    }
    fixture.enrol_robot("other", "south");
    let changes = [
        ("moved", create_move(1, "south", 0)),
        ("retired", Retire),
        ("revoked", Revoke),
        ("other", Revoke),
    ];
    fixture.apply_changes(ADMINISTRATOR, &changes);
    let list_ids = |after_sequence, is_revoked_member| {
        let query = SiteRobotQuery {
            site_id: SiteId::from_name("north"),
            after_sequence,
            is_revoked_member,
            cursor: None,
        };
        let QueryResult::SiteRobots {
            robots,
            next_cursor: None,
        } = fixture.run_query(&Query::SiteRobots(query))
        else {
            panic!("expected one page");
        };
        Vec::from_iter(robots.into_iter().map(|(id, _)| id.to_string()))
    };
    assert_eq!(list_ids(0, false), ["active", "moved", "retired"]);
    assert_eq!(list_ids(5, false), ["moved", "retired"]);
    assert_eq!(list_ids(5, true), ["revoked"]);
    assert_eq!(list_ids(6, true), [""; 0]);
}

fn add_guard(
    fixture: &mut Fixture,
    operator: u8,
    digest: DecisionDigest,
    withheld_indexes: &[u16],
) {
    let guard = RemovalGuard {
        digest,
        checked_sequence: fixture.registry.log_head().sequence,
        withheld_indexes: withheld_indexes.iter().copied().collect(),
    };
    let signed = fixture.sign_command(operator, Command::GuardRemoval(guard));
    assert_eq!(fixture.apply_decision(&signed), [Ok(0)]);
}

#[test]
fn r12_revocation_is_certain_only_for_active_robots_of_its_author_and_without_a_guard() {
    let mut fixture = Fixture::new();
    for (id, site) in [("a", "north"), ("b", "north"), ("c", "south")] {
        fixture.enrol_robot(id, site);
    }
    assert_eq!(fixture.apply_action("a", RobotAction::Revoke), Ok(2));
    let changes = ["a", "b", "c", "unknown"].map(|id| (id, RobotAction::Revoke));
    let signed = fixture.sign_changes(NORTH_OPERATOR, &changes);
    let verified = fixture.registry.verify_decision(signed, None).unwrap();
    assert_eq!(
        fixture.registry.list_certain_revocations(&verified),
        [(
            qlease_core::SiteId::from_name("north"),
            qlease_core::GrantIndex(1)
        )]
    );
    add_guard(&mut fixture, NORTH_OPERATOR, verified.get_digest(), &[]);
    assert_eq!(fixture.registry.list_certain_revocations(&verified), []);
}

#[test]
fn only_its_author_can_make_a_removal_conditional() {
    let guarded = [
        Ok(2),
        Err(EntryError::TrustAdded),
        Err(EntryError::TrustAdded),
    ];
    for (operator, expected) in [
        (NORTH_OPERATOR, guarded),
        (ADMINISTRATOR, [Ok(2), Ok(2), Ok(4)]),
    ] {
        let mut fixture = Fixture::new();
        let changes = ["free", "withheld", "reinstated"].map(|id| (id, Revoke));
        changes
            .iter()
            .for_each(|(id, _)| fixture.enrol_robot(id, "north"));
        let removal = fixture.sign_changes(NORTH_OPERATOR, &changes);
        fixture.apply_action("reinstated", Revoke).unwrap();
        add_guard(&mut fixture, operator, removal.compute_digest(), &[1]);
        fixture
            .apply_action(
                "reinstated",
                Reinstate {
                    expected_version: 2,
                },
            )
            .unwrap();
        fixture.registry = fixture.restore_registry();
        assert_eq!(fixture.apply_decision(&removal), expected);
    }
}

#[test]
fn the_limit_deletes_an_operators_oldest_guard() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let removals = [(); 2].map(|()| fixture.sign_changes(NORTH_OPERATOR, &[("a", Revoke)]));
    let others = (1..OPERATOR_GUARD_COUNT_MAX).map(|index| DecisionDigest::compute("test", &index));
    for digest in removals
        .iter()
        .map(SignedDecision::compute_digest)
        .chain(others)
    {
        add_guard(&mut fixture, NORTH_OPERATOR, digest, &[0]);
    }
    fixture.registry = fixture.restore_registry();
    let results = removals.map(|removal| fixture.apply_decision(&removal)[0]);
    assert_eq!(results, [Ok(2), Err(EntryError::TrustAdded)]);
}
