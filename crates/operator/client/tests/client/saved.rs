//! What a saved change keeps, and what happens to a change between its preview and its receipts.

use std::fs;
use std::path::Path;

use qlease_client::*;
use qlease_fixtures::create_site;
use qlease_registry::limits::RECORDED_REVOCATION_COUNT_MAX;
use qlease_registry::{Command, RobotAction, RobotChange, RobotStatus, RulesVersion};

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
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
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

#[tokio::test]
async fn an_unseen_reinstatement_holds_a_revocation_or_is_named_in_its_report() {
    for (ids, observer, expected) in [
        ("twin", "none", ChangeState::NeedsConfirmation),
        ("twin", "reinstatement", ChangeState::Acknowledged),
        ("twin", "log read", ChangeState::Acknowledged),
        ("twin, north-01", "none", ChangeState::Acknowledged),
        (
            "twin, north-01",
            "earlier log read",
            ChangeState::NeedsConfirmation,
        ),
        (
            "twin, north-01",
            "expired log read",
            ChangeState::Acknowledged,
        ),
    ] {
        let cluster = start_fleet(RulesVersion::LATEST).await;
        let directory = tempfile::tempdir().unwrap();
        let connect = || connect_with_pending_directory(&cluster, directory.path());
        if matches!(observer, "earlier log read" | "expired log read") {
            let sequence = connect().get_log_head().await.unwrap().sequence;
            if observer == "expired log read" {
                let name = format!("{}.sequence", cluster.client.get_trust_bundle().cluster);
                let position = qlease_core::codec::encode(&(sequence, 0_u64));
                fs::write(directory.path().join(name), position).unwrap();
            }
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
        let plan = plan_without_quorum(&cluster, ids, PlanOptions::default()).await;
        connect().sign_change(plan, "stolen");
        let report = resend_change(&cluster, directory.path()).await;
        assert_eq!(report.state, expected, "{ids}, observer: {observer}");
        let is_reversed = ids != "twin" && expected == ChangeState::Acknowledged;
        assert_eq!(report.reversed_entries.len(), usize::from(is_reversed));
        assert_eq!(
            report
                .reversed_entries
                .concat()
                .contains("`reinstate` to twin"),
            is_reversed
        );
    }
}

#[tokio::test]
async fn an_admission_with_an_earlier_timestamp_holds_a_previewed_removal_and_any_retirement() {
    for (operation, has_versions, expected) in [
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
        plan.robots.retain(|_| has_versions);
        let zones = vec!["lift".to_owned()];
        apply_operation(
            &cluster.client,
            select_ids("twin"),
            RobotOperation::Admit { zones },
        )
        .await
        .unwrap();
        connect_with_pending_directory(&cluster, directory.path()).sign_change(plan, "stolen");
        let report = resend_change(&cluster, directory.path()).await;
        assert_eq!(report.state, expected);
        assert_eq!(report.reversed_entries.len(), report.applied_count);
    }
}

#[tokio::test]
async fn the_search_for_a_reversed_entry_ends_after_three_bulk_removals() {
    for (other_count, removal_count, expected) in [
        (0, 4, "`reinstate` to twin"),
        (100, 2, "`reinstate` to twin"),
        (100, 3, "which was not read"),
    ] {
        let cluster = start_fleet(RulesVersion::LATEST).await;
        let (client, directory) = (&cluster.client, tempfile::tempdir().unwrap());
        for operation in [RobotOperation::Revoke, RobotOperation::Reinstate] {
            apply_operation(client, select_ids("twin"), operation)
                .await
                .unwrap();
        }
        let ids = (0..other_count).map(|index| format!("other-{index}"));
        let changes = Vec::from_iter(ids.chain(["twin".into()]).map(|id| RobotChange {
            robot_id: id.parse().unwrap(),
            action: RobotAction::Block,
        }));
        for _ in 0..removal_count {
            client.change_robots(changes.clone(), "").await.unwrap();
        }
        let plan = plan_without_quorum(&cluster, "twin, north-01", PlanOptions::default()).await;
        connect_with_pending_directory(&cluster, directory.path()).sign_change(plan, "stolen");
        let report = resend_change(&cluster, directory.path()).await;
        let [entry] = report.reversed_entries.try_into().unwrap();
        assert!(entry.contains(expected), "{entry}");
    }
}

/// Resends a revocation of `twin`, which is reinstated between the resend's check and its commit.
async fn resend_during_reinstatement(has_versions: bool) -> ChangeReport {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let directory = tempfile::tempdir().unwrap();
    let mut plan = plan_with_quorum(&cluster.client, "twin", RobotOperation::Revoke).await;
    plan.robots.retain(|_| has_versions);
    connect_with_pending_directory(&cluster, directory.path()).sign_change(plan, "stolen");
    cluster.revoke_robot("twin").await;
    let plan = plan_with_quorum(&cluster.client, "twin", RobotOperation::Reinstate).await;
    let reinstatement = cluster.client.sign_change(plan, "").decisions.remove(0);
    cluster.lock_state().concurrent_decision = Some(reinstatement);
    resend_change(&cluster, directory.path()).await
}

#[tokio::test]
async fn a_resend_names_a_concurrent_reinstatement_that_it_reverses() {
    for has_versions in [false, true] {
        let report = resend_during_reinstatement(has_versions).await;
        assert_eq!(report.state, ChangeState::Acknowledged);
        let [entry] = report.reversed_entries.try_into().unwrap();
        assert!(entry.contains("`reinstate` to twin"), "{entry}");
    }
}

#[tokio::test]
#[should_panic(expected = "known bug resend-reverses-concurrent-reinstatement")]
async fn a_resend_asks_before_it_reverses_a_concurrent_reinstatement() {
    assert_eq!(
        resend_during_reinstatement(true).await.state,
        ChangeState::NeedsConfirmation,
        "known bug resend-reverses-concurrent-reinstatement"
    );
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
