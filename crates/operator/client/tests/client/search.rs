//! Filters of the audit log.

use qlease_client::{AuditFilter, Client};
use qlease_fixtures::create_robot_command;
use qlease_registry::{Person, RobotAction, RulesVersion};

use crate::mock_cluster::*;

/// Reads the matches one at a time, so that each continues the search.
async fn list_sequences(client: &Client, texts: [&str; 5]) -> Vec<u64> {
    let [robot, operator, reason, since, until] = texts.map(|text| Some(text.into()));
    let filter = AuditFilter {
        robot,
        operator,
        reason,
        since,
        until,
    };
    let mut search = client
        .search_decisions(&filter, 1..=u64::MAX)
        .await
        .unwrap();
    let mut sequences = Vec::new();
    while let [decision] = &search.read_matches(1).await.unwrap()[..] {
        sequences.push(decision.sequence);
    }
    sequences
}

#[tokio::test]
async fn filters_give_exactly_the_matches_under_each_rules_version() {
    for rules_version in [RulesVersion::V1, RulesVersion::V2] {
        let cluster = MockCluster::with_rules_version(rules_version).await;
        let client = &cluster.client;
        cluster.enrol_robot("amr-1").await;
        cluster.enrol_robot("amr-10").await;
        cluster.revoke_robot("amr-10").await;
        client
            .with_person("lead@example.com".parse::<Person>().ok())
            .submit_command(
                create_robot_command("amr-1", RobotAction::Revoke),
                "Ölspur in aisle 4",
            )
            .await
            .unwrap();
        let time = &client.list_decisions(4, 4).await.unwrap()[0].created_at;
        for (texts, expected) in [
            (["", "", "", "", ""], &[4, 3, 2, 1][..]),
            ([" AMR-1\u{200b}", "", "", "", ""], &[4, 1]),
            (["amr-10", "", "SUSPECT", "", ""], &[3]),
            (["", "Lead@example.com", "", "", ""], &[4]),
            (["", "lead", "", "", ""], &[]),
            (["", "", "ölspur", time, time], &[4]),
            (["", "", "", "1h", ""], &[4, 3, 2, 1]),
            (["", "", "", "", "1h"], &[]),
            (["", "", "", "2999-01-01", ""], &[]),
        ] {
            assert_eq!(list_sequences(client, texts).await, expected, "{texts:?}");
        }
    }
}

#[tokio::test]
async fn byzantine_replicas_neither_hide_nor_invent_a_match() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    cluster.revoke_robot("a").await;
    cluster.lock_state().behaviours[..2].fill(Behaviour::Byzantine);
    assert_eq!(
        list_sequences(&cluster.client, ["a", "", "", "", ""]).await,
        [2, 1]
    );
    assert!(
        list_sequences(&cluster.client, ["b", "", "", "", ""])
            .await
            .is_empty()
    );
}
