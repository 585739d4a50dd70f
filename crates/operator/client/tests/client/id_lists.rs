//! What each form of a list of IDs selects, with and without a quorum.

mod ambiguous;
mod clean;
mod random_texts;
mod unknown;

use std::collections::BTreeSet;

use qlease_client::*;
use qlease_core::RobotId;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::mock_cluster::MockCluster;

const ROBOT_IDS: [&str; 12] = [
    "n-1", "n-2", "n-3", "n-4", "n-12", "AMR_7", "r8", "101", "102", "103", "atlas", "Boreas",
];
const REVOKE: RobotOperation = RobotOperation::Revoke;
const BLOCK: PlanOptions = PlanOptions {
    block_unknown_ids: true,
    lift_all_revocations: false,
};

type Outcome = Result<ChangePlan, Box<AmbiguousList>>;

async fn start_fleet() -> MockCluster {
    let cluster = MockCluster::start().await;
    for id in ROBOT_IDS {
        cluster.enrol_robot(id).await;
    }
    cluster
}

pub(crate) fn select_text(text: &str) -> Selector {
    Selector {
        ids: vec![text.into()],
        ..Selector::default()
    }
}

fn select_column(text: &str, column: &str) -> Selector {
    Selector {
        column: Some(column.into()),
        ..select_text(text)
    }
}

fn select_arguments(text: &str) -> Selector {
    Selector {
        has_arguments: true,
        ..select_text(text)
    }
}

fn create_admission() -> RobotOperation {
    RobotOperation::Admit {
        until: None,
        zones: vec!["lift".into()],
    }
}

async fn plan_with_options(
    cluster: &MockCluster,
    selector: &Selector,
    operation: &RobotOperation,
    options: PlanOptions,
) -> Outcome {
    let plan = (cluster.client).plan_verified_change(selector, operation, options);
    plan.await.map_err(|error| match error {
        ClientError::Input(InputError::AmbiguousList(list)) => list,
        error => panic!("{selector:?}: {error}"),
    })
}

async fn plan_revocation(cluster: &MockCluster, selector: &Selector) -> Outcome {
    plan_with_options(cluster, selector, &REVOKE, PlanOptions::default()).await
}

/// Returns the IDs that a revocation signs if no replica answers, or `None` for an ambiguous list.
fn list_unverified_ids(selector: &Selector) -> Option<String> {
    join_ids(selector.list_unverified_ids(&mut ChangePlan::default()))
}

/// Returns the IDs that a revocation signs or offers if no replica answers.
pub(crate) fn list_offered_ids(selector: &Selector) -> Option<String> {
    join_ids(
        match selector.list_unverified_ids(&mut ChangePlan::default()) {
            Err(InputError::AmbiguousList(list)) => {
                Ok(list.list_ids().into_iter().cloned().collect())
            }
            result => result,
        },
    )
}

/// Returns the IDs that a revocation signs if only f + 1 replicas answer.
async fn list_ids_without_quorum(cluster: &MockCluster, selector: &Selector) -> Option<String> {
    let mut plan = ChangePlan::default();
    let fleet = qlease_client::Fleet::from(cluster.client.clone());
    let ids = fleet.list_ids_without_quorum(selector, &mut plan);
    join_ids(ids.await)
}

fn join_ids(result: Result<Vec<RobotId>, InputError>) -> Option<String> {
    match result {
        Ok(ids) => Some(Vec::from_iter(ids.iter().map(|id| id.as_str())).join(" ")),
        Err(InputError::AmbiguousList(_)) => None,
        Err(error) => panic!("{error}"),
    }
}

fn list_signed_ids(outcome: &Outcome) -> Option<String> {
    let ids = outcome.as_ref().ok()?.changes.iter();
    Some(Vec::from_iter(ids.map(|change| change.robot_id.as_str())).join(" "))
}

/// Asserts that `selector` names exactly n-1 and n-2.
async fn assert_clean_result(cluster: &MockCluster, selector: &Selector) {
    for operation in [REVOKE, create_admission()] {
        let outcome = plan_with_options(cluster, selector, &operation, BLOCK).await;
        let ids = list_signed_ids(&outcome);
        assert_eq!(ids.as_deref(), Some("n-1 n-2"), "{selector:?}: {outcome:?}");
        assert_eq!(outcome.unwrap().not_applied, [], "{selector:?}");
    }
    let stale_ids = list_ids_without_quorum(cluster, selector).await;
    for ids in [stale_ids, list_offered_ids(selector)] {
        let ids = ids.map(|ids| ids.to_lowercase().replace('.', ""));
        assert_eq!(ids.as_deref(), Some("n-1 n-2"), "{selector:?}");
    }
}

/// Asserts that `selector` signs nothing, quotes `expected_text` and offers n-3.
async fn assert_ambiguous(cluster: &MockCluster, selector: &Selector, expected_text: &str) {
    let stale_ids = list_ids_without_quorum(cluster, selector).await;
    assert_eq!(stale_ids, None, "{selector:?}");
    for operation in [REVOKE, create_admission()] {
        for options in [PlanOptions::default(), BLOCK] {
            let outcome = plan_with_options(cluster, selector, &operation, options).await;
            let list = outcome.expect_err(&format!("{selector:?}"));
            let message = list.to_string();
            assert!(message.contains(expected_text), "{selector:?}: {message}");
            assert!(
                list.list_ids().iter().any(|id| id.as_str() == "n-3"),
                "{message}"
            );
        }
    }
}

#[test]
fn a_selector_with_an_empty_condition_is_rejected() {
    for condition in [
        r#""ids": []"#,
        r#""zones": []"#,
        r#""labels": {}"#,
        r#""labels": " ""#,
        r#""search": """#,
        r#""revoked_by": []"#,
    ] {
        let result =
            serde_json::from_str::<Selector>(&format!(r#"{{"site": "north", {condition}}}"#));
        assert!(
            result
                .unwrap_err()
                .to_string()
                .contains("condition is empty"),
            "{condition}"
        );
    }
}
