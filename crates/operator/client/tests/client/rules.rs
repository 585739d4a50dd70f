//! Reads that span the activation of a rules version.

use qlease_client::{ClientError, ReplicaState, UntrustedRobots};
use qlease_core::{RobotId, SiteId, ZoneSet};
use qlease_fixtures::{create_robot_command, create_site};
use qlease_registry::{
    Command, ConfigurationChange, RobotAction, RobotFilter, RobotRecord, RulesVersion,
};

use crate::mock_cluster::{Behaviour, MockCluster, hash_key};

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
    cluster.apply_command(reinstatement);
    cluster.revoke_robot("a").await;
    let robots = client.list_robots(&filter).await.unwrap();
    assert_eq!(
        list_revocations(&cluster, &robots).await,
        [(vec![5], false), (vec![], false)]
    );

    let activation = Command::Configure {
        expected_version: 0,
        change: ConfigurationChange::ActivateRules(RulesVersion::V2),
    };
    client.submit_command(activation, "").await.unwrap();
    cluster.revoke_robot("a").await;
    cluster.revoke_robot("b").await;
    let robots = client.list_robots(&filter).await.unwrap();
    let expected = [(vec![5, 7], false), (vec![8], false)];
    assert_eq!(list_revocations(&cluster, &robots).await, expected);
    cluster.revoke_robot("b").await;
    assert_eq!(list_revocations(&cluster, &robots).await, expected);
}

#[tokio::test]
async fn replica_of_an_earlier_release_is_ready_only_until_the_activation() {
    let cluster = MockCluster::with_rules_version(RulesVersion::V4).await;
    let client = &cluster.client;
    cluster.enrol_robot("a").await;
    cluster.lock_state().behaviours[4] = Behaviour::Lagging;
    cluster.lock_state().behaviours[5..].fill(Behaviour::EarlierRelease);
    assert_eq!(client.probe_all_replicas().await.ready_count, 7);

    let activation = Command::Configure {
        expected_version: 0,
        change: ConfigurationChange::ActivateRules(RulesVersion::LATEST),
    };
    client.submit_command(activation, "").await.unwrap();
    let health = client.probe_all_replicas().await;
    assert_eq!((health.ready_count, health.tolerable_failure_count), (5, 0));
    assert_eq!(health.replicas[6].state, ReplicaState::Stopped);
    assert!(health.has_quorum && !health.replicas[6].is_attesting());
    assert!(!health.can_replace_replica(health.replicas[0].id));
    assert!(health.can_replace_replica(health.replicas[6].id));
}

#[tokio::test]
async fn only_removals_are_submitted_until_the_latest_rules_are_active() {
    let cluster = MockCluster::with_rules_version(RulesVersion::V4).await;
    cluster.lock_state().behaviours[6] = Behaviour::EarlierRelease;
    cluster.enrol_robot("a").await;
    cluster.revoke_robot("a").await;
    let reinstate_robot = || {
        let action = RobotAction::Reinstate {
            expected_version: 2,
        };
        cluster
            .client
            .submit_command(create_robot_command("a", action), "")
    };
    assert!(matches!(
        reinstate_robot().await,
        Err(ClientError::UpgradeIncomplete)
    ));
    cluster.activate_rules();
    assert!(reinstate_robot().await.unwrap().record.outcomes[0].is_applied());
}

#[tokio::test]
async fn a_site_lists_the_same_untrusted_robots_whichever_rules_changed_them() {
    let [north, south] = ["north", "south"].map(SiteId::from_name);
    let create_move = |expected_version| RobotAction::Move {
        expected_version,
        site_id: south,
        zones: ZoneSet::default(),
    };
    let create_enrolment = |key: &str, serial_number: &str| RobotAction::Enrol {
        expected_version: 0,
        key_hash: hash_key(key),
        site_id: north,
        admission: Default::default(),
        labels: format!("serial={serial_number}").parse().unwrap(),
    };
    let mut steps = Vec::from_iter(
        ["moved", "replaced", "retired", "trusted"].map(|id| (id, create_enrolment(id, id))),
    );
    steps.extend([
        ("replaced", RobotAction::Revoke),
        ("successor", create_enrolment("successor", "replaced")),
        ("successor", create_move(1)),
        ("moved", RobotAction::Revoke),
        ("moved", create_move(2)),
        ("trusted", create_move(1)),
        ("trusted", RobotAction::Revoke),
        ("replaced", RobotAction::Retire),
        ("retired", RobotAction::Revoke),
        ("retired", RobotAction::Retire),
    ]);
    for activation_index in 0..=steps.len() {
        let cluster = MockCluster::with_rules_version(RulesVersion::V4).await;
        cluster.apply_command(Command::CreateSite(create_site("south", ["dock"])));
        let apply_steps = |steps: &[(&str, RobotAction)]| {
            for (id, action) in steps {
                cluster.apply_command(create_robot_command(id, action.clone()));
            }
        };
        apply_steps(&steps[..activation_index]);
        cluster.activate_rules();
        apply_steps(&steps[activation_index..]);
        let (sender, mut lists) = tokio::sync::watch::channel(UntrustedRobots::default());
        let check_lists = async {
            let list = lists
                .wait_for(|list| list.is_complete)
                .await
                .unwrap()
                .clone();
            let ids = list
                .robots
                .iter()
                .map(|robot| (robot.id.as_str(), robot.successor_id.is_some()));
            let expected = [("moved", false), ("replaced", true), ("retired", false)];
            assert_eq!(
                Vec::from_iter(ids),
                expected,
                "activation before step {activation_index}"
            );
            apply_steps(&[
                (
                    "moved",
                    RobotAction::Reinstate {
                        expected_version: 3,
                    },
                ),
                ("successor", RobotAction::Revoke),
            ]);
            let is_updated = |list: &UntrustedRobots| {
                list.robots.len() == 2 && list.robots[0].successor_id.is_none()
            };
            lists.wait_for(is_updated).await.unwrap();
        };
        let (label_keys, hints) = (["serial".into()], tokio::sync::Notify::new());
        tokio::select! {
            result = tokio::time::timeout(cluster.options.timeout, check_lists) => result.unwrap(),
            never = cluster.client.follow_untrusted_robots(north, &label_keys, &hints, &sender) => match never {},
        }
        let explanation = cluster
            .client
            .explain_robot(&"retired".parse().unwrap())
            .await
            .unwrap();
        assert_eq!(explanation.former_site.as_deref(), Some("north"));
    }
}
