//! What a key reads that is limited to one site (R16).

use qlease_core::{SiteId, codec};
use qlease_registry::*;

use crate::fixture::*;

/// Part of every ID, label and reason of the site south.
const SECRET: &str = "classified";

/// Limits the viewer to north. The last decision revokes a robot of each site.
fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    let read_sites = Some(vec![SiteId::from_name("north")]);
    fixture
        .set_limits(
            VIEWER,
            OperatorLimits {
                read_sites,
                ..OperatorLimits::default()
            },
        )
        .unwrap();
    fixture.enrol_robot("own", "north");
    fixture.enrol_robot(SECRET, "south");
    let labels = format!("kind={SECRET}").parse().unwrap();
    let mut signed = fixture.sign_changes(
        ADMINISTRATOR,
        &[(
            SECRET,
            RobotAction::SetLabels {
                expected_version: 1,
                labels,
            },
        )],
    );
    signed.decision.reason = SECRET.into();
    fixture.apply_decision(&signed.decision.sign(&create_key(ADMINISTRATOR)));
    fixture.apply_changes(
        ADMINISTRATOR,
        &[(SECRET, RobotAction::Revoke), ("own", RobotAction::Revoke)],
    );
    fixture
}

fn create_search(filter: LogFilter) -> Query {
    Query::LogMatches(LogSearch {
        filter,
        first_sequence: 1,
        last_sequence: 5,
        limit: 10,
    })
}

#[test]
fn r16_no_result_has_an_id_label_reason_key_or_name_of_another_site() {
    let fixture = create_fixture();
    let ids = vec![parse_id(SECRET), parse_id("own")];
    let key_hash = hash_key(SECRET);
    for query in [
        Query::Genesis,
        Query::Sites { after: None },
        Query::Robots(ids.clone()),
        Query::RobotDetails(ids.clone()),
        Query::RobotHistory(parse_id(SECRET)),
        Query::RobotPage {
            filter: RobotFilter::default(),
            cursor: None,
            limit: 1,
        },
        Query::LogEntries {
            first_sequence: 1,
            last_sequence: 9,
        },
        Query::UsedRobotKeys(None),
    ] {
        let has_secret = |caller| {
            let response =
                fixture
                    .registry
                    .answer_query(&get_fingerprint(caller), &query, &fixture.records);
            let bytes = codec::encode(&response.unwrap());
            let secrets = [SECRET.as_bytes(), b"south", &key_hash.0];
            secrets
                .iter()
                .any(|secret| bytes.windows(secret.len()).any(|window| window == *secret))
        };
        assert!(
            has_secret(ADMINISTRATOR) && !has_secret(VIEWER),
            "{query:?}"
        );
    }
    let south = SiteId::from_name("south");
    for query in [
        Query::JoinTokens(south),
        Query::SiteSettings(south),
        Query::BasePage(0),
    ] {
        let response =
            fixture
                .registry
                .answer_query(&get_fingerprint(VIEWER), &query, &fixture.records);
        assert_eq!(response, Ok(Response::Rejected(Rejection::OutsideSites)));
    }
}

#[test]
fn log_has_the_own_part_of_a_decision_about_several_sites() {
    let result = create_fixture().run_query(&Query::LogEntries {
        first_sequence: 1,
        last_sequence: 9,
    });
    let QueryResult::ReadableEntries {
        entries,
        next_sequence: 6,
    } = result
    else {
        panic!("unexpected result {result:?}");
    };
    let parts = entries.iter().map(|entry| {
        let changes = entry.signed.decision.command.get_robot_changes();
        (
            entry.record.sequence,
            changes.len(),
            get_results(&entry.record),
        )
    });
    assert_eq!(
        Vec::from_iter(parts),
        [(2, 1, vec![Ok(1)]), (5, 1, vec![Ok(2)])]
    );
}

#[test]
fn r16_search_matches_only_the_readable_parts() {
    let fixture = create_fixture();
    for (robot_id, reason, expected) in [
        (None, None, vec![5, 2]),
        (Some(parse_id(SECRET)), None, vec![]),
        (None, Some(SECRET.into()), vec![]),
    ] {
        let result = fixture.run_query(&create_search(LogFilter {
            robot_id,
            reason,
            ..LogFilter::default()
        }));
        assert_eq!(
            result,
            QueryResult::LogMatches(LogMatches {
                sequences: expected,
                next_sequence: 0
            })
        );
    }
}

#[test]
fn r16_robots_of_another_site_give_equal_answers_and_outcomes() {
    let mut fixture = create_fixture();
    let limits = OperatorLimits {
        read_sites: Some(vec![SiteId::from_name("north")]),
        ..OperatorLimits::default()
    };
    fixture.set_limits(NORTH_OPERATOR, limits).unwrap();
    fixture.enrol_robot("active", "south");
    fixture.enrol_robot("retired", "south");
    fixture.apply_changes(ADMINISTRATOR, &[("retired", RobotAction::Retire)]);
    let record = RobotRecord {
        status: RobotStatus::Unreadable,
        ..RobotRecord::default()
    };
    for id in [SECRET, "active", "retired"] {
        let ids = vec![parse_id(id)];
        let details = RobotDetails {
            record: record.clone(),
            ..RobotDetails::default()
        };
        for (query, expected) in [
            (
                Query::Robots(ids.clone()),
                QueryResult::Robots(vec![Some(record.clone())]),
            ),
            (
                Query::RobotDetails(ids.clone()),
                QueryResult::RobotDetails(vec![details]),
            ),
            (
                Query::Revocations(ids),
                QueryResult::Revocations(vec![Default::default()]),
            ),
        ] {
            assert_eq!(fixture.run_query(&query), expected, "{id}");
        }
        for action in [
            RobotAction::Revoke,
            RobotAction::Reinstate {
                expected_version: 0,
            },
        ] {
            let results = fixture.apply_changes(NORTH_OPERATOR, &[(id, action)]);
            assert_eq!(results, [Err(EntryError::UnreadableRobot)], "{id}");
        }
    }
}

#[test]
fn r16_log_has_the_commands_of_only_the_readable_site() {
    let mut fixture = create_fixture();
    for site in ["south", "north"] {
        let command = Command::AddZones {
            site_id: SiteId::from_name(site),
            zone_names: vec![format!("{site}-yard")],
        };
        let signed = fixture.sign_command(ADMINISTRATOR, command);
        fixture.apply_decision(&signed);
    }
    let result = fixture.run_query(&Query::LogEntries {
        first_sequence: 6,
        last_sequence: 7,
    });
    let QueryResult::ReadableEntries { entries, .. } = result else {
        panic!("unexpected result {result:?}");
    };
    let sequences = entries.iter().map(|entry| entry.record.sequence);
    assert_eq!(Vec::from_iter(sequences), [7]);
}
