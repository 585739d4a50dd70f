//! Reads that span the activation of a rules version.

use qlease_client::{ClientError, ReplicaState};
use qlease_core::RobotId;
use qlease_fixtures::create_robot_command;
use qlease_registry::{
    Command, ConfigurationChange, RobotAction, RobotFilter, RobotRecord, RulesVersion,
};

use crate::mock_cluster::{Behaviour, MockCluster};

/// Returns the sequences of each robot's revocations, and whether some cannot be lifted alone.
async fn list_revocations(
    cluster: &MockCluster,
    robots: &[(RobotId, RobotRecord)],
) -> Vec<(Vec<u64>, bool)> {
    let robot_revocations = cluster.client.get_revocations(robots).await.unwrap();
    Vec::from_iter(robot_revocations.iter().map(|revocations| {
        let sequences = revocations
            .recorded
            .iter()
            .map(|revocation| revocation.sequence);
        (sequences.collect(), revocations.has_unrecorded)
    }))
}

#[tokio::test]
async fn revocations_of_both_rules_versions_are_those_of_the_record_that_was_read() {
    let cluster = MockCluster::with_rules_version(RulesVersion::V1).await;
    let (client, filter) = (&cluster.client, RobotFilter::default());
    cluster.enrol_robot("a").await;
    cluster.enrol_robot("b").await;
    cluster.revoke_robot("a").await;
    let reinstatement = create_robot_command(
        "a",
        RobotAction::Reinstate {
            expected_version: 2,
        },
    );
    client.submit_command(reinstatement, "").await.unwrap();
    cluster.revoke_robot("a").await;
    let robots = client.list_robots(&filter).await.unwrap();
    assert_eq!(
        list_revocations(&cluster, &robots).await,
        [(vec![5], false), (vec![], false)]
    );
    assert!(matches!(
        client.list_limit_usage().await,
        Err(ClientError::RulesVersion { .. })
    ));

    let activation = Command::Configure {
        expected_version: 0,
        change: ConfigurationChange::ActivateRules(RulesVersion::V2),
    };
    client.submit_command(activation, "").await.unwrap();
    cluster.revoke_robot("a").await;
    cluster.revoke_robot("b").await;
    let robots = client.list_robots(&filter).await.unwrap();
    let expected = [(vec![5, 7], true), (vec![8], false)];
    assert_eq!(list_revocations(&cluster, &robots).await, expected);
    cluster.revoke_robot("b").await;
    assert_eq!(list_revocations(&cluster, &robots).await, expected);
}

#[tokio::test]
async fn replica_of_an_earlier_release_is_ready_only_until_the_activation() {
    let cluster = MockCluster::with_rules_version(RulesVersion::V3).await;
    let client = &cluster.client;
    cluster.enrol_robot("a").await;
    cluster.lock_state().behaviours[4] = Behaviour::Lagging;
    cluster.lock_state().behaviours[5..].fill(Behaviour::EarlierRelease);
    assert_eq!(client.probe_all_replicas().await.ready_count, 7);

    let activation = Command::Configure {
        expected_version: 0,
        change: ConfigurationChange::ActivateRules(RulesVersion::V4),
    };
    client.submit_command(activation, "").await.unwrap();
    let health = client.probe_all_replicas().await;
    assert_eq!((health.ready_count, health.tolerable_failure_count), (5, 0));
    assert_eq!(health.replicas[6].state, ReplicaState::Stopped);
    assert!(health.has_quorum && !health.replicas[6].is_attesting());
    assert!(!health.can_replace_replica(health.replicas[0].id));
    assert!(health.can_replace_replica(health.replicas[6].id));
}
