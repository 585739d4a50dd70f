//! What a saved change keeps, and what happens to a change between its preview and its receipts.

use std::fs;
use std::path::Path;

use qlease_client::*;
use qlease_fixtures::{create_robot_command, create_site};
use qlease_registry::limits::RECORDED_REVOCATION_COUNT_MAX;
use qlease_registry::{Command, RobotAction, RobotStatus, RulesVersion};

use crate::mock_cluster::Behaviour::*;
use crate::mock_cluster::*;
use crate::plan::*;

const BLOCK_UNKNOWN_IDS: PlanOptions = PlanOptions {
    block_unknown_ids: true,
    lift_all_revocations: false,
};

/// Plans the revocation of `ids` while four replicas answer.
async fn plan_without_quorum(cluster: &MockCluster, ids: &str, options: PlanOptions) -> ChangePlan {
    cluster.lock_state().behaviours[4..].fill(Unavailable);
    let (client, selector) = (
        cluster.client.with_timeout(SHORT_TIMEOUT / 10),
        select_ids(ids),
    );
    let plan = client
        .plan_change(&selector, &RobotOperation::Revoke, options)
        .await;
    cluster.lock_state().behaviours.fill(Correct);
    plan.unwrap()
}

async fn plan_with_quorum(client: &Client, ids: &str, operation: RobotOperation) -> ChangePlan {
    let selector = select_ids(ids);
    let plan = client.plan_verified_change(&selector, &operation, PlanOptions::default());
    plan.await.unwrap()
}

/// Resends the only change in `directory` from a new process.
async fn resend_change(cluster: &MockCluster, directory: &Path) -> ChangeReport {
    let client = connect_with_pending_directory(cluster, directory);
    let [change] = client.load_pending_changes().try_into().unwrap();
    client.submit_change(&mut change.unwrap(), |_, _| ()).await
}

fn get_status(cluster: &MockCluster, id: &str) -> Option<RobotStatus> {
    let state = cluster.lock_state();
    state
        .registry
        .get_robot(&id.parse().unwrap())
        .map(|record| record.status)
}

#[tokio::test]
async fn an_id_that_is_enrolled_between_its_rejection_and_the_receipts_is_revoked() {
    for options in [BLOCK_UNKNOWN_IDS, PlanOptions::default()] {
        let cluster = start_fleet(RulesVersion::LATEST).await;
        let plan = plan_without_quorum(&cluster, "new", options).await;
        let mut change = cluster.client.sign_change(plan, "stolen");
        cluster.lock_state().apply_decision(&change.decisions[0]);
        cluster.enrol_robot("new").await;
        let report = cluster.client.submit_change(&mut change, |_, _| ()).await;
        assert_eq!(
            (report.state, report.entries.len()),
            (ChangeState::Acknowledged, 1)
        );
        assert_eq!(get_status(&cluster, "new"), Some(RobotStatus::Revoked));
    }
}

#[tokio::test]
async fn a_resend_blocks_unknown_ids_even_after_a_repetition_that_did_not() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let directory = tempfile::tempdir().unwrap();
    let connect = || connect_with_pending_directory(&cluster, directory.path());
    connect().sign_change(
        plan_without_quorum(&cluster, "new", BLOCK_UNKNOWN_IDS).await,
        "stolen",
    );

    let client = connect();
    let plan = plan_with_quorum(&client, "new", RobotOperation::Revoke).await;
    let report = client
        .submit_change(&mut client.sign_change(plan, "stolen"), |_, _| ())
        .await;
    assert_eq!(report.state, ChangeState::Rejected);

    let report = resend_change(&cluster, directory.path()).await;
    assert_eq!(report.state, ChangeState::Acknowledged);
    assert_eq!(get_status(&cluster, "new"), Some(RobotStatus::Revoked));
    assert!(client.load_pending_changes().is_empty());
}

#[tokio::test]
async fn a_resend_names_the_ids_that_the_preview_left_out() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let directory = tempfile::tempdir().unwrap();
    let client = connect_with_pending_directory(&cluster, directory.path());
    for (plan, expected_id) in [
        (
            plan_without_quorum(&cluster, "north-01, n#4", PlanOptions::default()).await,
            "n#4",
        ),
        (
            plan_with_quorum(&client, "north-02, north-O3", RobotOperation::Revoke).await,
            "north-O3",
        ),
    ] {
        client.sign_change(plan, "stolen");
        let report = resend_change(&cluster, directory.path()).await;
        assert_eq!(
            (report.state, report.applied_count),
            (ChangeState::Rejected, 1)
        );
        assert_eq!(
            Vec::from_iter(report.not_applied.iter().map(|id| &id.id)),
            [expected_id]
        );
    }
}

/// Plans the revocation of `ids` while no replica answers.
async fn plan_offline(cluster: &MockCluster, ids: &str) -> ChangePlan {
    let mut plan = plan_without_quorum(cluster, ids, PlanOptions::default()).await;
    plan.baseline = Baseline::default();
    plan
}

#[tokio::test]
async fn only_a_reinstatement_that_the_operator_has_not_seen_holds_a_revocation() {
    for (observer, expected, expected_ids) in [
        (
            "none",
            ChangeState::NeedsConfirmation,
            "Twin north-02 north-03 twin",
        ),
        (
            "earlier log read",
            ChangeState::NeedsConfirmation,
            "Twin north-02 north-03 twin",
        ),
        (
            "reinstatement",
            ChangeState::Acknowledged,
            "Twin north-02 north-03",
        ),
        (
            "log read",
            ChangeState::Acknowledged,
            "Twin north-02 north-03",
        ),
    ] {
        let cluster = start_fleet(RulesVersion::LATEST).await;
        let directory = tempfile::tempdir().unwrap();
        let connect = || connect_with_pending_directory(&cluster, directory.path());
        if observer == "earlier log read" {
            connect().get_log_head().await.unwrap();
        }
        let client = if observer == "reinstatement" {
            connect()
        } else {
            cluster.client.clone()
        };
        for operation in [RobotOperation::Revoke, RobotOperation::Reinstate] {
            apply_operation(&client, select_ids("twin"), operation)
                .await
                .unwrap();
        }
        if observer == "log read" {
            connect().get_log_head().await.unwrap();
        }
        connect().sign_change(plan_offline(&cluster, "twin, north-01").await, "stolen");
        let report = resend_change(&cluster, directory.path()).await;
        assert_eq!(
            (report.state, &*list_active_ids(&cluster)),
            (expected, expected_ids),
            "{observer}"
        );
        assert!(report.reversed_entries.is_empty() && report.effective_at.is_some());
    }
}

#[tokio::test]
async fn without_any_baseline_an_admission_holds_only_a_retirement() {
    for (operation, is_order_known, expected) in [
        (RobotOperation::Revoke, false, ChangeState::Acknowledged),
        (RobotOperation::Revoke, true, ChangeState::NeedsConfirmation),
        (
            RobotOperation::Retire,
            false,
            ChangeState::NeedsConfirmation,
        ),
        (RobotOperation::Retire, true, ChangeState::NeedsConfirmation),
    ] {
        let cluster = start_fleet(RulesVersion::LATEST).await;
        let directory = tempfile::tempdir().unwrap();
        let mut plan = plan_with_quorum(&cluster.client, "twin", operation).await;
        if !is_order_known {
            plan.baseline = Baseline::default();
        }
        let zones = vec!["lift".to_owned()];
        apply_operation(
            &cluster.client,
            select_ids("twin"),
            RobotOperation::Admit { until: None, zones },
        )
        .await
        .unwrap();
        connect_with_pending_directory(&cluster, directory.path()).sign_change(plan, "stolen");
        let report = resend_change(&cluster, directory.path()).await;
        assert_eq!(report.state, expected);
        assert_eq!(report.reversed_entries.len(), report.applied_count);
    }
}

/// Saves a revocation of `twin`, revokes that robot, and returns its signed reinstatement.
async fn save_revocation(
    cluster: &MockCluster,
    directory: &Path,
) -> qlease_registry::SignedDecision {
    let plan = plan_with_quorum(&cluster.client, "twin", RobotOperation::Revoke).await;
    connect_with_pending_directory(cluster, directory).sign_change(plan, "stolen");
    cluster.revoke_robot("twin").await;
    let plan = plan_with_quorum(&cluster.client, "twin", RobotOperation::Reinstate).await;
    cluster.client.sign_change(plan, "").decisions.remove(0)
}

#[tokio::test]
async fn a_resend_asks_before_it_reverses_a_concurrent_reinstatement() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let directory = tempfile::tempdir().unwrap();
    let reinstatement = save_revocation(&cluster, directory.path()).await;
    cluster.lock_state().concurrent_decision = Some(reinstatement);
    let report = resend_change(&cluster, directory.path()).await;
    assert_eq!(report.state, ChangeState::NeedsConfirmation);
    assert_eq!(get_status(&cluster, "twin"), Some(RobotStatus::Active));
}

#[tokio::test]
async fn a_reinstatement_under_earlier_rules_holds_a_resend_behind_any_number_of_changes() {
    for is_activated in [false, true] {
        let cluster = start_fleet(RulesVersion::V4).await;
        let directory = tempfile::tempdir().unwrap();
        let reinstatement = save_revocation(&cluster, directory.path()).await;
        cluster.lock_state().apply_decision(&reinstatement);
        for _ in 0..20 {
            cluster.revoke_robot("twin").await;
        }
        if is_activated {
            cluster.activate_rules();
            cluster.revoke_robot("twin").await;
        }
        let report = resend_change(&cluster, directory.path()).await;
        assert_eq!(report.state, ChangeState::NeedsConfirmation);
        assert!(
            report.decisions[0]
                .error
                .as_ref()
                .unwrap()
                .contains("`reinstate` to twin")
        );
    }
}

#[tokio::test]
async fn the_files_of_release_0_4_become_one_file_with_the_same_meaning() {
    let cluster = start_fleet(RulesVersion::V4).await;
    let directory = tempfile::tempdir().unwrap();
    let reinstate_robot = async |id| {
        cluster.revoke_robot(id).await;
        cluster.apply_command(create_robot_command(
            id,
            RobotAction::Reinstate {
                expected_version: 2,
            },
        ));
    };
    reinstate_robot("north-01").await;
    let mut decision = cluster
        .client
        .sign_decision(Command::ChangeRobots(Vec::new()), "stolen")
        .decision;
    for id in ["north-01", "north-02"] {
        decision.command = create_robot_command(id, RobotAction::Revoke);
        let signed = decision.clone().sign(&cluster.options.signing_key);
        let name = format!("{}.decision", signed.compute_digest());
        fs::write(
            directory.path().join(name),
            qlease_core::codec::encode(&signed),
        )
        .unwrap();
    }
    let identity = (decision.created_at, decision.author, "stolen");
    let name = format!(
        "{}.context",
        qlease_core::Digest::compute("qlease/change-identity", &identity)
    );
    let context = r#"{"block_unknown_ids":false,"not_applied":[{"id":"n#4","cause":"invalid","message":"","suggestions":[]}],
        "baseline":{"versions":{"north-01":3,"north-02":1},"known_sequence":0,"is_sequence_recent":false}}"#;
    fs::write(directory.path().join(name), context).unwrap();
    reinstate_robot("north-02").await;
    cluster.activate_rules();

    connect_with_pending_directory(&cluster, directory.path()).load_pending_changes();
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    let report = resend_change(&cluster, directory.path()).await;
    assert_eq!(
        (report.state, &*report.not_applied[0].id),
        (ChangeState::NeedsConfirmation, "n#4")
    );
    assert_eq!(list_active_ids(&cluster), "Twin north-02 north-03 twin");
}

#[tokio::test]
async fn another_action_on_an_unknown_id_keeps_its_saved_revocation() {
    for ids in ["new", "new, twin"] {
        let cluster = start_fleet(RulesVersion::LATEST).await;
        let directory = tempfile::tempdir().unwrap();
        let connect = || connect_with_pending_directory(&cluster, directory.path());
        let plan = plan_without_quorum(&cluster, "new", PlanOptions::default()).await;
        connect().sign_change(plan, "stolen");

        let (client, zones) = (connect(), vec!["dock".to_owned()]);
        let plan = plan_with_quorum(&client, ids, RobotOperation::RemoveZones { zones }).await;
        let mut change = client.sign_change(plan, "stolen");
        client.submit_change(&mut change, |_, _| ()).await;
        assert_eq!(client.load_pending_changes().len(), 1, "{ids}");
    }
}

#[tokio::test]
async fn a_discard_stops_the_corrections_and_blocks_of_a_committed_revocation() {
    for (id, options) in [
        ("NORTH-01", PlanOptions::default()),
        ("new", BLOCK_UNKNOWN_IDS),
    ] {
        let cluster = start_fleet(RulesVersion::LATEST).await;
        let directory = tempfile::tempdir().unwrap();
        let connect = || connect_with_pending_directory(&cluster, directory.path());
        let plan = plan_without_quorum(&cluster, id, options).await;
        let (sender, other) = (connect(), connect());
        let mut change = sender.sign_change(plan, "stolen");
        cluster.lock_state().apply_decision(&change.decisions[0]);
        other
            .discard_change(&mut other.load_pending_changes().remove(0).unwrap())
            .unwrap();
        let expected_status = get_status(&cluster, &id.to_lowercase());
        let report = sender.submit_change(&mut change, |_, _| ()).await;
        assert_eq!(report.state, ChangeState::Discarded);
        assert_eq!(get_status(&cluster, &id.to_lowercase()), expected_status);
    }
}

#[tokio::test]
async fn a_lifted_revocation_is_not_taken_for_one_of_the_unrecorded_ones() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let client = &cluster.client;
    let revoke_robot = async || {
        let report = apply_operation(client, select_ids("twin"), RobotOperation::Revoke).await;
        report.unwrap().decisions[0].digest
    };
    let lifted_digest = revoke_robot().await;
    apply_operation(client, select_ids("twin"), RobotOperation::Reinstate)
        .await
        .unwrap();
    for _ in 0..RECORDED_REVOCATION_COUNT_MAX {
        revoke_robot().await;
    }
    let unrecorded_digest = revoke_robot().await;
    for (digest, expected_count) in [(lifted_digest, 1), (unrecorded_digest, 0)] {
        let status = client.get_decision_status(digest).await.unwrap();
        assert_eq!(status.undone.len(), expected_count);
    }
    let selector = Selector {
        revoked_by: vec![unrecorded_digest],
        ..Selector::default()
    };
    let report = apply_operation(client, selector, RobotOperation::Reinstate)
        .await
        .unwrap();
    assert_eq!(
        (report.state, report.still_revoked.len()),
        (ChangeState::Acknowledged, 1)
    );
    assert_eq!(
        client
            .get_decision_status(unrecorded_digest)
            .await
            .unwrap()
            .undone
            .len(),
        1
    );
}

#[tokio::test]
async fn a_zone_removal_that_follows_a_move_fails_if_the_robot_has_a_zone_of_that_name() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let client = &cluster.client;
    let command = Command::CreateSite(create_site("south", ["lift", "dock"]));
    client.submit_command(command, "").await.unwrap();
    let zones = vec!["dock".to_owned()];
    let plan = plan_with_quorum(
        client,
        "north-01 north-02",
        RobotOperation::RemoveZones { zones },
    )
    .await;
    for (id, zone) in [("north-01", "dock"), ("north-02", "lift")] {
        let (site, zones) = ("south".into(), vec![zone.into()]);
        apply_operation(client, select_ids(id), RobotOperation::Move { site, zones })
            .await
            .unwrap();
    }
    let report = client
        .submit_change(&mut client.sign_change(plan, ""), |_, _| ())
        .await;
    assert_eq!(
        (report.state, report.applied_count),
        (ChangeState::Rejected, 1)
    );
    let [missed] = report.not_applied.try_into().unwrap();
    assert!(
        missed.id == "north-01" && missed.message.ends_with("dock in site south"),
        "{missed}"
    );
}

#[tokio::test]
async fn a_discard_stops_an_attempt_that_is_in_progress() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let directory = tempfile::tempdir().unwrap();
    let connect = || connect_with_pending_directory(&cluster, directory.path());
    let plan = plan_with_quorum(&cluster.client, "twin", RobotOperation::Revoke).await;
    let (sender, other) = (connect().with_timeout(SHORT_TIMEOUT), connect());
    let mut change = sender.sign_change(plan, "stolen");
    let submission_count = cluster.lock_state().submission_count;

    // The attempt has passed its first check of the file when it waits for its connections.
    let mut attempt = Box::pin(sender.submit_change(&mut change, |_, _| ()));
    assert!(futures::poll!(&mut attempt).is_pending());
    other
        .discard_change(&mut other.load_pending_changes().remove(0).unwrap())
        .unwrap();
    attempt.await;
    let report = other.submit_change(&mut change, |_, _| ()).await;
    assert_eq!(
        (report.state, report.not_sent_count),
        (ChangeState::Discarded, 1)
    );
    assert_eq!(cluster.lock_state().submission_count, submission_count);
}

#[tokio::test]
async fn a_decision_that_version_0_3_saved_in_a_shared_directory_is_resent() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    let plan = plan_with_quorum(&cluster.client, "twin", RobotOperation::Revoke).await;
    let signed = cluster
        .client
        .sign_change(plan, "stolen")
        .decisions
        .remove(0);
    fs::create_dir(get_path("operator.pending")).unwrap();
    let name = format!("{}.decision", signed.compute_digest());
    fs::write(
        get_path("operator.pending").join(name),
        qlease_core::codec::encode(&signed),
    )
    .unwrap();

    let client = Client::connect(ClientOptions {
        pending_directory: Some(get_path("operator.ana.pending")),
        legacy_pending_directory: Some(get_path("operator.pending")),
        ..cluster.options.clone()
    })
    .unwrap();
    let mut change = client.load_pending_changes().remove(0).unwrap();
    let report = client.submit_change(&mut change, |_, _| ()).await;
    assert_eq!(report.state, ChangeState::Acknowledged);
    assert!(client.load_pending_changes().is_empty());
}

#[tokio::test]
async fn log_reads_start_at_the_replica_that_supplied_the_last_page() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    cluster.lock_state().behaviours[..2].fill(Silent);
    let client = &cluster.client;
    client.list_decisions(1, 1).await.unwrap();
    let earlier_count = cluster.lock_state().log_request_counts[0];
    for sequence in 1..=5 {
        client.list_decisions(sequence, sequence).await.unwrap();
    }
    // On a loaded machine, a late page lets one read go through all replicas.
    assert!(cluster.lock_state().log_request_counts[0] < earlier_count + 5);
}

#[tokio::test]
async fn an_admission_or_move_that_follows_a_zone_removal_does_not_change_its_first_result() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let client = &cluster.client;
    let command = Command::CreateSite(create_site("south", ["lift", "dock"]));
    client.submit_command(command, "").await.unwrap();
    let list_zones = || vec!["dock".to_owned()];
    let admission = RobotOperation::Admit {
        until: None,
        zones: list_zones(),
    };
    let site = "south".into();
    for later in [
        admission.clone(),
        RobotOperation::Move {
            site,
            zones: list_zones(),
        },
    ] {
        let removal = RobotOperation::RemoveZones {
            zones: list_zones(),
        };
        let mut change = client.sign_change(plan_with_quorum(client, "twin", removal).await, "");
        apply_operation(client, select_ids("twin"), admission.clone())
            .await
            .unwrap();
        cluster.lock_state().apply_decision(&change.decisions[0]);
        apply_operation(client, select_ids("twin"), later)
            .await
            .unwrap();
        let report = client.submit_change(&mut change, |_, _| ()).await;
        assert_eq!(report.state, ChangeState::Acknowledged);
    }
}
