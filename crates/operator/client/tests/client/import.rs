//! Importing an inventory into a cluster that already has robots.

use qlease_client::inventory::{ExistingRobots, ImportPlan, plan_import};
use qlease_client::{Selector, parse_labels};
use qlease_fixtures::create_site;
use qlease_registry::{Command, RobotAction, RobotChange, RobotStatus};

use crate::csv::parse_text;
use crate::mock_cluster::{MockCluster, apply_changes, hash_key};

/// Plans and applies `rows`.
async fn import_rows(
    cluster: &MockCluster,
    rows: &str,
    existing_robots: ExistingRobots,
) -> ImportPlan {
    let inventory = parse_text(&format!("id,site,zones,key_hash,labels,status\n{rows}")).unwrap();
    let robot_ids: Vec<_> = inventory.rows.iter().map(|row| row.id.clone()).collect();
    let records = cluster.client.get_robots(&robot_ids).await.unwrap();
    let plan = plan_import(
        inventory,
        records,
        &cluster.client.get_site_directory().await.unwrap(),
        existing_robots,
    );
    let report = apply_changes(&cluster.client, plan.changes.clone()).await;
    assert_eq!(report.applied_count, plan.changes.len());
    plan
}

#[tokio::test]
async fn a_second_import_changes_nothing_and_reinstates_nobody() {
    let cluster = MockCluster::start().await;
    let rows = "a,north,dock,KEY_A,model=x\nb,north,lift,KEY_B,";
    assert_eq!(
        import_rows(&cluster, rows, ExistingRobots::Reject)
            .await
            .new_count,
        2
    );
    cluster.revoke_robot("b").await;
    let plan = import_rows(&cluster, rows, ExistingRobots::Update).await;
    assert_eq!((plan.unchanged_count, plan.changes.len()), (1, 0));
    assert_eq!(plan.skipped[0].to_string(), "line 3: robot b stays revoked");
}

#[tokio::test]
async fn an_enrolled_robot_changes_only_on_request_and_keeps_its_key() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    let rows = "a,north,lift,KEY_A,model=x";
    assert!(
        import_rows(&cluster, rows, ExistingRobots::Reject)
            .await
            .errors[0]
            .message
            .contains("--update")
    );
    assert_eq!(
        import_rows(&cluster, rows, ExistingRobots::Update)
            .await
            .updated_count,
        1
    );
    let robots = cluster
        .client
        .select_robots(&Selector::default())
        .await
        .unwrap()
        .describe_robots();
    assert_eq!(
        (robots[0].zones.join(";"), robots[0].labels.to_string()),
        ("lift".into(), "model=x".into())
    );

    let plan = import_rows(
        &cluster,
        "a,north,lift,KEY_B,model=x\nc,north,bay,KEY_A,",
        ExistingRobots::Update,
    )
    .await;
    assert!(plan.errors[0].message.contains("another key"));
    assert!(
        plan.errors[1]
            .message
            .contains("zone \"bay\" does not exist")
    );
}

#[tokio::test]
async fn an_active_robot_does_not_match_an_unenrolled_row() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    for existing_robots in [ExistingRobots::Reject, ExistingRobots::Update] {
        let plan = import_rows(&cluster, "a,,,,,unenrolled", existing_robots).await;
        assert_eq!((plan.unchanged_count, plan.changes.len()), (0, 0));
        assert!(plan.errors[0].message.contains("cannot become unenrolled"));
    }
}

#[tokio::test]
async fn a_revoked_robot_that_differs_from_its_row_is_not_counted_as_unchanged() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    cluster.revoke_robot("a").await;
    import_rows(&cluster, "b,,,,,revoked", ExistingRobots::Reject).await;
    for (row, existing_robots, expected_counts) in [
        (
            "a,north,dock,KEY_A,,revoked",
            ExistingRobots::Reject,
            [1, 0, 0, 0],
        ),
        (
            "a,north,dock,KEY_B,,revoked",
            ExistingRobots::Reject,
            [0, 1, 0, 0],
        ),
        (
            "a,north,lift,KEY_A,,revoked",
            ExistingRobots::Reject,
            [0, 1, 0, 0],
        ),
        (
            "b,north,lift,KEY_B,,revoked",
            ExistingRobots::Update,
            [0, 1, 0, 0],
        ),
        (
            "a,north,dock,KEY_B,,revoked",
            ExistingRobots::Update,
            [0, 0, 1, 0],
        ),
        (
            "a,north,lift,KEY_A,model=x,revoked",
            ExistingRobots::Update,
            [0, 0, 0, 1],
        ),
        (
            "a,north,lift,KEY_A,model=x,revoked",
            ExistingRobots::Update,
            [1, 0, 0, 0],
        ),
    ] {
        let plan = import_rows(&cluster, row, existing_robots).await;
        let counts = [
            plan.unchanged_count,
            plan.skipped.len(),
            plan.errors.len(),
            plan.updated_count,
        ];
        assert_eq!(counts, expected_counts, "{row}");
    }
    assert_eq!(crate::plan::list_active_ids(&cluster), "");
}

#[test]
fn a_row_is_not_active_by_default_if_an_ignored_column_says_otherwise() {
    let text = "id,site,zones,key_hash,State\na,north,,KEY_A,charging\nb,north,,KEY_B,Retired";
    let inventory = parse_text(text).unwrap();
    assert_eq!((inventory.rows.len(), inventory.errors[0].line), (1, 3));
}

#[tokio::test]
async fn several_retired_rows_with_keys_leave_no_robot_active() {
    let cluster = MockCluster::start().await;
    let rows = "a,north,dock,KEY_A,,retired\nb,north,dock,KEY_B,,retired\nc,,,,,retired";
    import_rows(&cluster, rows, ExistingRobots::Reject).await;
    let plan = import_rows(&cluster, rows, ExistingRobots::Reject).await;
    assert_eq!(plan.unchanged_count, 3);
}

#[tokio::test]
async fn a_retired_row_does_not_retire_a_robot_that_was_enrolled_since_the_plan() {
    for row in ["a,north,dock,KEY_B,retired", "a,,,,retired"] {
        let cluster = MockCluster::start().await;
        let inventory = parse_text(&format!("id,site,zones,key_hash,status\n{row}")).unwrap();
        let sites = cluster.client.get_site_directory().await.unwrap();
        let plan = plan_import(inventory, vec![None], &sites, ExistingRobots::Reject);
        cluster.enrol_robot("a").await;
        apply_changes(&cluster.client, plan.changes).await;
        let record = cluster
            .client
            .get_robot(&"a".parse().unwrap())
            .await
            .unwrap();
        assert_eq!(record.status, RobotStatus::Revoked, "{row}");
    }
}

#[tokio::test]
async fn a_label_in_decomposed_unicode_matches_its_own_row() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    let change = RobotChange {
        robot_id: "a".parse().unwrap(),
        action: RobotAction::SetLabels {
            expected_version: 1,
            labels: parse_labels("n=e\u{301}").unwrap(),
        },
    };
    apply_changes(&cluster.client, vec![change]).await;
    for (labels, expected_counts) in [
        ("n=e\u{301}", (1, 0)),
        ("n=\u{e9}", (1, 0)),
        ("n=e", (0, 1)),
    ] {
        let row = format!("a,north,dock,KEY_A,{labels}");
        let plan = import_rows(&cluster, &row, ExistingRobots::Reject).await;
        let counts = (plan.unchanged_count, plan.errors.len());
        assert_eq!(counts, expected_counts, "{labels:?}");
    }
}

#[tokio::test]
async fn a_site_or_zone_name_matches_as_written_or_else_in_composed_form() {
    let cluster = MockCluster::start().await;
    // U+1F71 composes to U+03AC, so those two sites differ only in their normalization form.
    let cases = [
        ("Su\u{308}d", "Süd"),
        ("\u{30c8}\u{3099}", "\u{30c9}"),
        ("\u{3ac}", "\u{3ac}"),
        ("\u{1f71}", "\u{1f71}"),
        ("\u{95b}", "\u{95b}"),
        ("a\u{37e}b", "a\u{37e}b"),
    ];
    for (index, (written, stored)) in cases.into_iter().enumerate() {
        let command = Command::CreateSite(create_site(stored, [stored]));
        cluster.client.submit_command(command, "").await.unwrap();
        let id = format!("amr-{index}");
        let row = format!("{id},{written},{written},{},", hash_key(&id));
        let plan = import_rows(&cluster, &row, ExistingRobots::Reject).await;
        assert_eq!(plan.errors, [], "{written:?}");
        let robot_id = id.parse().unwrap();
        let sites = cluster.client.get_site_directory().await.unwrap();
        let record = cluster.lock_state().registry.get_robot(&robot_id).cloned();
        let robot = sites.describe_robot(&robot_id, &record.unwrap());
        assert_eq!(robot.site.as_deref(), Some(stored));
        assert_eq!(robot.zones, [stored]);
    }
}
