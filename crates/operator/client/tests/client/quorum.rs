//! Decisions and reads with faulty replicas.

use qlease_client::{
    Client, ClientError, ClientOptions, DecisionState, EntryResult, PlanOptions, RobotOperation,
    Selector,
};
use qlease_core::{Epoch, SignatureSuite, SigningKey};
use qlease_fixtures::{create_robot_command, wait_for_ok_async};
use qlease_registry::{Rejection, RobotAction, RobotStatus};

use crate::mock_cluster::Behaviour::*;
use crate::mock_cluster::*;

#[tokio::test]
async fn r3_four_matching_receipts_leave_the_outcome_unknown() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    cluster.lock_state().behaviours = [
        Byzantine, Byzantine, Silent, Correct, Correct, Correct, Correct,
    ];
    let signed = cluster
        .client
        .sign_decision(create_robot_command("a", RobotAction::Revoke), "");
    let result = cluster
        .client
        .with_timeout(SHORT_TIMEOUT)
        .submit_decision(&signed)
        .await;
    assert!(
        matches!(result, Err(ClientError::OutcomeUnknown { digest, .. }) if digest == signed.compute_digest())
    );

    cluster.lock_state().behaviours[2] = Correct;
    cluster.client.submit_decision(&signed).await.unwrap();
    let status = cluster
        .client
        .get_decision_status(signed.compute_digest())
        .await
        .unwrap();
    assert_eq!(status.state, DecisionState::Acknowledged);
    assert_eq!(status.results, [EntryResult::Applied { version: 2 }]);
}

#[tokio::test]
async fn only_a_quorum_of_rejections_is_a_rejection() {
    let cluster = MockCluster::start().await;
    cluster.lock_state().behaviours = [
        Rejecting, Rejecting, Rejecting, Rejecting, Silent, Silent, Silent,
    ];
    let signed = cluster
        .client
        .sign_decision(create_robot_command("a", RobotAction::Revoke), "");
    let result = cluster
        .client
        .with_timeout(SHORT_TIMEOUT)
        .submit_decision(&signed)
        .await;
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })));

    cluster.lock_state().behaviours[4] = Rejecting;
    assert!(matches!(
        cluster.client.submit_decision(&signed).await,
        Err(ClientError::Rejected(_))
    ));
}

#[tokio::test]
async fn a_decision_is_repeated_until_the_replicas_are_available() {
    let cluster = MockCluster::start().await;
    cluster.lock_state().behaviours = [Unavailable; 7];
    tokio::join!(cluster.revoke_robot("a"), async {
        wait_for_ok_async(async || {
            let counts = cluster.lock_state().request_counts;
            let is_repeated = counts.iter().all(|&count| count >= 2);
            is_repeated
                .then_some(())
                .ok_or(format!("request counts are {counts:?}"))
        })
        .await;
        cluster.lock_state().behaviours = [Correct; 7];
    });
    assert_eq!(cluster.lock_state().registry.log_head().sequence, 1);
}

#[tokio::test]
async fn two_byzantine_and_two_lagging_replicas_cannot_hide_a_revocation() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    cluster.revoke_robot("a").await;
    cluster.lock_state().behaviours = [
        Byzantine, Byzantine, Lagging, Lagging, Correct, Silent, Silent,
    ];
    let robot_id = "a".parse().unwrap();
    let result = cluster
        .client
        .with_timeout(SHORT_TIMEOUT)
        .explain_robot(&robot_id)
        .await;
    assert!(matches!(result, Err(ClientError::NoQuorum(_))));

    cluster.lock_state().behaviours[5..].fill(Correct);
    let explanation = cluster.client.explain_robot(&robot_id).await.unwrap();
    assert_eq!(explanation.robot.status, RobotStatus::Revoked);
    assert!(
        explanation.findings[0]
            .message
            .contains("revoked by administrator")
    );
    assert_eq!(explanation.history.len(), 2);
}

#[tokio::test]
async fn a_forged_log_with_a_valid_hash_chain_is_not_accepted() {
    let cluster = MockCluster::start().await;
    cluster.revoke_robot("a").await;
    cluster.revoke_robot("b").await;
    cluster.lock_state().behaviours[..2].fill(Byzantine);
    let decisions = cluster.client.list_decisions(1, 2).await.unwrap();
    assert_eq!(
        decisions
            .iter()
            .map(|decision| &decision.entries[0].target)
            .collect::<Vec<_>>(),
        ["a", "b"]
    );
}

#[tokio::test]
async fn one_replica_at_every_address_counts_once() {
    let cluster = MockCluster::start().await;
    let replica_addresses = vec![cluster.options.replica_addresses[0].clone(); 7];
    let client = Client::connect(ClientOptions {
        replica_addresses,
        timeout: SHORT_TIMEOUT,
        ..cluster.options.clone()
    })
    .unwrap();
    assert!(matches!(
        client.get_log_head().await,
        Err(ClientError::NoQuorum(_))
    ));
}

#[tokio::test]
async fn r11_a_client_that_missed_three_epochs_follows_and_persists_them() {
    let cluster = MockCluster::start().await;
    for _ in 0..3 {
        cluster.rotate_keys().await;
    }
    cluster.lock_state().behaviours[..2].fill(Byzantine);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bundle.toml");
    let client = Client::connect(ClientOptions {
        newest_bundle_file: Some(path.clone()),
        ..cluster.options.clone()
    })
    .unwrap();
    assert_eq!(client.get_log_head().await.unwrap().sequence, 3);
    let persisted = qlease_config::read_trust_bundle(&path).unwrap();
    assert_eq!(persisted.epoch, Epoch(3));
    assert_eq!(persisted, *cluster.lock_state().registry.get_trust_bundle());
}

#[tokio::test]
async fn r5_a_reinstatement_fails_if_the_robot_was_revoked_again_after_the_preview() {
    let cluster = MockCluster::start().await;
    for id in ["a", "b"] {
        cluster.enrol_robot(id).await;
        cluster.revoke_robot(id).await;
    }
    let selector = Selector {
        site: Some("north".into()),
        ..Selector::default()
    };
    let options = PlanOptions {
        lift_all_revocations: true,
        ..PlanOptions::default()
    };
    let preview = cluster
        .client
        .plan_change(&selector, &RobotOperation::Reinstate, options)
        .await
        .unwrap();
    cluster.revoke_robot("a").await;
    let changes = preview.changes;
    let report = apply_changes(&cluster.client, changes).await;
    assert!(matches!(
        report.entries[0].result,
        EntryResult::Rejected { .. }
    ));
    assert_eq!(
        report.entries[1].result,
        EntryResult::Applied { version: 3 }
    );
}

#[tokio::test]
async fn after_a_timeout_only_revocations_are_still_submitted() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    cluster.lock_state().behaviours = [Silent; 7];
    let client = cluster.client.with_timeout(SHORT_TIMEOUT);
    let actions = vec![
        RobotAction::Reinstate {
            expected_version: 1
        };
        20
    ]
    .into_iter()
    .chain([RobotAction::Revoke]);
    let decisions: Vec<_> = actions
        .map(|action| client.sign_decision(create_robot_command("a", action), ""))
        .collect();
    let results = client.submit_decisions(&decisions, |_, _| ()).await;
    assert!(matches!(results[19], Err(ClientError::NotSubmitted)));
    assert!(matches!(
        results[20],
        Err(ClientError::OutcomeUnknown { .. })
    ));
}

#[tokio::test]
async fn r3_a_decision_of_an_unknown_key_reaches_no_replica() {
    let cluster = MockCluster::start().await;
    cluster.lock_state().behaviours[..2].fill(Rejecting);
    let signing_key = SigningKey::from_seed(SignatureSuite::MlDsa44, [9; 32]);
    let client = Client::connect(ClientOptions {
        signing_key,
        ..cluster.options.clone()
    })
    .unwrap();
    let result = client
        .submit_command(create_robot_command("a", RobotAction::Retire), "")
        .await;
    assert!(matches!(
        result,
        Err(ClientError::Rejected(Rejection::UnknownOperator(_)))
    ));
    assert_eq!(cluster.lock_state().submission_count, 0);
}

#[tokio::test]
async fn a_timeout_of_a_read_of_receipts_is_no_unknown_outcome() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    let digest = cluster.client.get_log_head().await.unwrap().decision_digest;
    cluster.lock_state().behaviours[4..].fill(Silent);
    let client = cluster.client.with_timeout(SHORT_TIMEOUT);
    let result = client.get_acknowledgement(digest).await;
    assert!(
        matches!(result, Err(ClientError::NoQuorum(_))),
        "{result:?}"
    );
}

#[tokio::test]
async fn no_record_is_older_than_a_replicated_log_head() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    cluster.revoke_robot("a").await;
    let (client, robot_id) = (&cluster.client, "a".parse().unwrap());

    // Replica 0 is Byzantine: it confirms the new head, and then the record of the lagging replicas.
    cluster.lock_state().behaviours[3..].fill(Lagging);
    let head = client.get_log_head().await.unwrap();
    assert_eq!(head.sequence, 2);
    let result = (client.with_timeout(SHORT_TIMEOUT))
        .get_replicated_log_head()
        .await;
    assert!(
        matches!(result, Err(ClientError::NoQuorum(_))),
        "{result:?}"
    );
    cluster.lock_state().behaviours[0] = Lagging;
    assert_eq!(client.get_robot(&robot_id).await.unwrap().version, 0);

    cluster.lock_state().behaviours[..5].fill(Correct);
    assert_eq!(client.get_replicated_log_head().await.unwrap(), head);
    cluster.lock_state().behaviours[..2].fill(Lagging);
    assert_eq!(client.get_robot(&robot_id).await.unwrap().version, 2);
}
