//! Filters, pagination and history.

use qlease_core::SiteId;
use qlease_registry::limits::SCANNED_ROBOT_COUNT_MAX;
use qlease_registry::*;

use crate::fixture::*;

/// Returns the IDs of each page.
fn list_pages(fixture: &Fixture, filter: &RobotFilter, limit: u32) -> Vec<Vec<String>> {
    let (mut pages, mut cursor) = (Vec::new(), None);
    loop {
        let QueryResult::RobotPage(page) = fixture.run_query(&Query::RobotPage {
            filter: filter.clone(),
            cursor,
            limit,
        }) else {
            panic!("expected a robot page");
        };
        pages.push(
            page.robots
                .iter()
                .map(|(robot_id, _)| robot_id.to_string())
                .collect(),
        );
        cursor = page.next_cursor;
        if cursor.is_none() {
            return pages;
        }
    }
}

#[test]
fn filters_select_by_site_zone_label_status_and_id() {
    let mut fixture = Fixture::new();
    for (id, site) in [("a", "north"), ("b", "north"), ("c", "south")] {
        fixture.enrol_robot(id, site);
    }
    let labelling = RobotAction::SetLabels {
        expected_version: 1,
        labels: "model=x;year=2026".parse().unwrap(),
    };
    fixture.apply_changes(
        ADMINISTRATOR,
        &[
            ("b", create_admission(1, "north", 2)),
            ("c", labelling),
            ("d", RobotAction::Block),
        ],
    );

    let (any, site_id) = (RobotFilter::default, Some(SiteId::from_name("north")));
    assert_eq!(list_pages(&fixture, &any(), 2), [["a", "b"], ["c", "d"]]);
    for (filter, expected) in [
        (RobotFilter { site_id, ..any() }, "ab"),
        (
            RobotFilter {
                site_id,
                zones: create_zones(&[2]),
                ..any()
            },
            "b",
        ),
        (
            RobotFilter {
                labels: "model=x".parse().unwrap(),
                ..any()
            },
            "c",
        ),
        (
            RobotFilter {
                status: Some(RobotStatus::Revoked),
                ..any()
            },
            "d",
        ),
        (
            RobotFilter {
                id_substring: "A".into(),
                ..any()
            },
            "a",
        ),
    ] {
        assert_eq!(
            list_pages(&fixture, &filter, 1).concat().concat(),
            expected,
            "{filter:?}"
        );
    }
}

#[test]
fn a_listing_continues_past_the_scan_limit() {
    let mut fixture = Fixture::new();
    let ids: Vec<_> = (0..=SCANNED_ROBOT_COUNT_MAX)
        .map(|index| format!("r{index:05}"))
        .collect();
    for chunk in ids.chunks(DECISION_ENTRY_COUNT_MAX) {
        let changes: Vec<_> = chunk
            .iter()
            .map(|id| (id.as_str(), RobotAction::Block))
            .collect();
        fixture.apply_changes(ADMINISTRATOR, &changes);
    }
    let filter = RobotFilter {
        id_substring: ids[SCANNED_ROBOT_COUNT_MAX].clone(),
        ..RobotFilter::default()
    };
    assert_eq!(
        list_pages(&fixture, &filter, 10),
        [&[], &ids[SCANNED_ROBOT_COUNT_MAX..]]
    );
}

#[test]
fn a_history_lists_applied_changes_newest_first() {
    let mut fixture = Fixture::new();
    fixture.apply_changes(
        ADMINISTRATOR,
        &[
            ("a", create_enrolment("a", "north")),
            ("a", RobotAction::Revoke),
        ],
    );
    fixture.enrol_robot("b", "north");
    assert!(
        fixture
            .apply_action("a", create_admission(2, "north", 2))
            .is_err()
    );
    fixture.apply_changes(
        NORTH_OPERATOR,
        &[(
            "a",
            RobotAction::Reinstate {
                expected_version: 2,
            },
        )],
    );

    let query = Query::RobotHistory(parse_id("a"));
    let QueryResult::RobotHistory(events) = fixture.run_query(&query) else {
        panic!("expected a history");
    };
    let events: Vec<_> = events
        .iter()
        .map(|event| {
            (
                event.version,
                event.sequence,
                event.action.get_name(),
                event.author.as_str(),
            )
        })
        .collect();
    assert_eq!(
        events,
        [
            (3, 4, "reinstate", "operator-3"),
            (2, 1, "revoke", "operator-1"),
            (1, 1, "enrol", "operator-1")
        ]
    );

    let without_log =
        fixture
            .registry
            .answer_query(&get_fingerprint(VIEWER), &query, &MemoryRecords::default());
    assert!(matches!(without_log, Ok(Response::Unavailable(_))));
}
