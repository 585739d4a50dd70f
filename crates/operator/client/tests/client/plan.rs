//! Planned changes under each rules version, with and without a quorum.

use std::path::Path;

use qlease_client::*;
use qlease_registry::{RobotAction, RobotChange, RobotStatus, RulesVersion};

use crate::mock_cluster::Behaviour::*;
use crate::mock_cluster::*;

const RULES_VERSIONS: [RulesVersion; 2] = [RulesVersion::V4, RulesVersion::LATEST];

pub(crate) async fn start_fleet(rules_version: RulesVersion) -> MockCluster {
    let cluster = MockCluster::with_rules_version(rules_version).await;
    for id in ["north-01", "north-02", "north-03", "twin", "Twin"] {
        cluster.enrol_robot(id).await;
    }
    cluster
}

pub(crate) fn connect_with_pending_directory(cluster: &MockCluster, directory: &Path) -> Client {
    Client::connect(ClientOptions {
        pending_directory: Some(directory.into()),
        ..cluster.options.clone()
    })
    .unwrap()
}

/// Selects each word of `text` as one ID.
pub(crate) fn select_ids(text: &str) -> Selector {
    let words = text.split([' ', ',']).filter(|word| !word.is_empty());
    Selector {
        ids: words.map(String::from).collect(),
        has_literal_ids: true,
        ..Selector::default()
    }
}

pub(crate) async fn apply_operation(
    client: &Client,
    selector: Selector,
    operation: RobotOperation,
) -> Result<ChangeReport, ClientError> {
    let plan = client
        .plan_change(&selector, &operation, PlanOptions::default())
        .await?;
    let reason = format!("{:?}", selector.ids);
    Ok(client
        .submit_change(&mut client.sign_change(plan, &reason), |_, _| ())
        .await)
}

pub(crate) fn list_active_ids(cluster: &MockCluster) -> String {
    let state = cluster.lock_state();
    let robots = state
        .registry
        .iter_robots()
        .filter(|(_, record)| record.status == RobotStatus::Active);
    Vec::from_iter(robots.map(|(id, _)| id.as_str())).join(" ")
}

#[tokio::test]
async fn a_revocation_names_the_same_ids_every_time_with_or_without_a_quorum_for_the_read() {
    for (rules_version, has_quorum) in RULES_VERSIONS
        .into_iter()
        .flat_map(|version| [(version, true), (version, false)])
    {
        let cluster = start_fleet(rules_version).await;
        let selector = select_ids("NORTH-01, north-O2, TWIN, n#4, north-03.");
        for _ in 0..2 {
            let mut planner = cluster.client.clone();
            if !has_quorum {
                cluster.lock_state().behaviours[4..].fill(Unavailable);
                planner = planner.with_timeout(SHORT_TIMEOUT);
            }
            let plan = planner
                .plan_change(&selector, &RobotOperation::Revoke, PlanOptions::default())
                .await;
            let mut change = cluster.client.sign_change(plan.unwrap(), "");
            cluster.lock_state().behaviours.fill(Correct);
            let report = cluster.client.submit_change(&mut change, |_, _| ()).await;
            assert_eq!(
                (report.state, report.applied_count, report.entries.len()),
                (ChangeState::Rejected, 2, 2)
            );
            assert_eq!(
                Vec::from_iter(report.not_applied.iter().map(|unapplied| &unapplied.id)),
                ["n#4", "TWIN", "north-O2"]
            );
            assert_eq!(report.not_applied[1].suggestions.len(), 2);
            assert_eq!(report.not_applied[2].suggestions[0].as_str(), "north-02");
            assert_eq!(list_active_ids(&cluster), "Twin north-02 twin");
        }
    }
}

#[tokio::test]
async fn an_unknown_id_is_blocked_only_on_request() {
    for rules_version in RULES_VERSIONS {
        let client = start_fleet(rules_version).await.client;
        for (block_unknown_ids, expected_status, expected_state) in [
            (false, RobotStatus::Unenrolled, ChangeState::Rejected),
            (true, RobotStatus::Revoked, ChangeState::Acknowledged),
        ] {
            let options = PlanOptions {
                block_unknown_ids,
                ..PlanOptions::default()
            };
            let plan = client
                .plan_verified_change(&select_ids("new"), &RobotOperation::Revoke, options)
                .await;
            let report = client
                .submit_change(&mut client.sign_change(plan.unwrap(), ""), |_, _| ())
                .await;
            let record = client.get_robot(&"new".parse().unwrap()).await.unwrap();
            assert_eq!(
                (record.status, report.state),
                (expected_status, expected_state)
            );
        }
    }
}

#[tokio::test]
async fn lifting_one_revocation_keeps_a_robot_that_another_one_covers_revoked() {
    // Under rules version 1, only the log records the revocations.
    for rules_version in [RulesVersion::V1, RulesVersion::LATEST] {
        let cluster = start_fleet(rules_version).await;
        let client = &cluster.client;
        let mut digests = Vec::new();
        for ids in ["north-01", "north-01 north-02"] {
            let report = apply_operation(client, select_ids(ids), RobotOperation::Revoke).await;
            digests.push(report.unwrap().decisions[0].digest);
        }
        cluster.activate_rules();
        let result = apply_operation(
            client,
            select_ids("north-01 north-02"),
            RobotOperation::Reinstate,
        )
        .await;
        assert!(
            matches!(result, Err(ClientError::Input(InputError::MixedRevocations(list))) if list.len() == 2)
        );

        let lift_revocation = |digest| {
            apply_operation(
                client,
                Selector {
                    revoked_by: vec![digest],
                    ..Selector::default()
                },
                RobotOperation::Reinstate,
            )
        };
        let report = lift_revocation(digests[1]).await.unwrap();
        assert_eq!((report.reinstated_count, report.rejected_count), (1, 0));
        let causes = Vec::from_iter(report.not_applied.iter().map(|unapplied| unapplied.cause));
        assert_eq!(
            (report.state, report.still_revoked.len(), causes),
            (ChangeState::Acknowledged, 1, vec![])
        );
        assert_eq!(list_active_ids(&cluster), "Twin north-02 north-03 twin");
        lift_revocation(digests[0]).await.unwrap();
        assert!(list_active_ids(&cluster).contains("north-01"));
    }
}

#[tokio::test]
async fn a_revocation_stays_on_disk_until_it_is_acknowledged_refused_or_repeated() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let directory = tempfile::tempdir().unwrap();
    let connect = || connect_with_pending_directory(&cluster, directory.path());
    cluster.lock_state().behaviours.fill(Silent);
    let offline_client = connect().with_timeout(SHORT_TIMEOUT / 10);
    for id in ["north-01", "north-02", "NORTH-03 north-99"] {
        let report = apply_operation(&offline_client, select_ids(id), RobotOperation::Revoke).await;
        assert_eq!(report.unwrap().state, ChangeState::NotSent);
    }

    cluster.lock_state().behaviours.fill(Correct);
    let client = connect();
    apply_operation(
        &client,
        select_ids("NORTH-03 north-99"),
        RobotOperation::Revoke,
    )
    .await
    .unwrap();
    let changes = client.load_pending_changes();
    assert_eq!(changes.len(), 2);
    for (change, (behaviour, expected)) in changes.into_iter().zip([
        (Correct, ChangeState::Acknowledged),
        (Rejecting, ChangeState::Refused),
    ]) {
        cluster.lock_state().behaviours.fill(behaviour);
        let report = client.submit_change(&mut change.unwrap(), |_, _| ()).await;
        let description = client.describe_uncommitted_decision(report.decisions[0].digest);
        assert_eq!(
            (report.state, description.contains("no replica can commit")),
            (expected, behaviour == Rejecting)
        );
    }
    assert!(client.load_pending_changes().is_empty());
    assert_eq!(list_active_ids(&cluster), "Twin north-02 twin");
}

#[tokio::test]
async fn an_unwritable_pending_directory_does_not_hold_a_revocation_back() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let client = connect_with_pending_directory(&cluster, file.path());
    let report = apply_operation(&client, select_ids("twin"), RobotOperation::Revoke)
        .await
        .unwrap();
    assert_eq!(report.state, ChangeState::Acknowledged);
    assert!(report.decisions[0].storage_error.is_some());
}

#[tokio::test]
async fn a_revocation_with_another_reason_does_not_delete_a_pending_one() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let directory = tempfile::tempdir().unwrap();
    let connect = || connect_with_pending_directory(&cluster, directory.path());
    let revocation = RobotChange {
        robot_id: "north-01".parse().unwrap(),
        action: RobotAction::Revoke,
    };
    let client = connect();
    connect().sign_change(client.plan_entries(vec![revocation]).await, "stolen key");

    apply_operation(
        &client,
        select_ids("north-01 north-02"),
        RobotOperation::Revoke,
    )
    .await
    .unwrap();
    assert_eq!(list_active_ids(&cluster), "Twin north-03 twin");
    assert_eq!(client.load_pending_changes().len(), 1);
}

#[tokio::test]
async fn two_senders_of_a_pending_revocation_revoke_a_corrected_id_once() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let directory = tempfile::tempdir().unwrap();
    let client = connect_with_pending_directory(&cluster, directory.path());
    let revocation = RobotChange {
        robot_id: "NORTH-01".parse().unwrap(),
        action: RobotAction::Revoke,
    };
    let mut plan = client.plan_entries(vec![revocation]).await;
    plan.is_verified = false;
    client.sign_change(plan, "stolen key");

    let mut reports = Vec::new();
    for mut change in [(); 2].map(|()| client.load_pending_changes().remove(0).unwrap()) {
        reports.push(client.submit_change(&mut change, |_, _| ()).await);
    }
    assert_eq!(list_active_ids(&cluster), "Twin north-02 north-03 twin");
    assert_eq!(reports[0].decisions, reports[1].decisions);
}

#[tokio::test]
async fn a_retirement_spares_a_robot_that_has_changed_since_the_preview() {
    let cluster = start_fleet(RulesVersion::LATEST).await;
    let client = &cluster.client;
    cluster.revoke_robot("north-01").await;
    let plan_retirement = async || {
        let selector = select_ids("north-01");
        let plan = client.plan_change(&selector, &RobotOperation::Retire, PlanOptions::default());
        client.sign_change(plan.await.unwrap(), "")
    };
    let mut outdated_changes = [plan_retirement().await, plan_retirement().await];
    let operations = [RobotOperation::Reinstate, RobotOperation::Revoke];
    for (change, operation) in outdated_changes.iter_mut().zip(operations) {
        apply_operation(client, select_ids("north-01"), operation)
            .await
            .unwrap();
        let report = client.submit_change(change, |_, _| ()).await;
        assert_eq!((report.applied_count, report.rejected_count), (0, 1));
    }
    // Retiring a retired robot succeeds too.
    for _ in 0..2 {
        let report = client
            .submit_change(&mut plan_retirement().await, |_, _| ())
            .await;
        assert_eq!(report.state, ChangeState::Acknowledged);
    }
}

#[tokio::test]
async fn a_revoked_robot_can_be_retired_under_earlier_rules() {
    let cluster = start_fleet(RulesVersion::V4).await;
    cluster.revoke_robot("north-01").await;
    let report = apply_operation(
        &cluster.client,
        select_ids("north-01"),
        RobotOperation::Retire,
    )
    .await;
    assert_eq!(report.unwrap().state, ChangeState::Acknowledged);
}
