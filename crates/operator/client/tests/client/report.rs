//! The report of a bulk change.

use qlease_client::{RobotOperation, Selector, format_time};
use qlease_clock::read_wall_time;

use crate::mock_cluster::{MockCluster, apply_changes, hash_key};

#[tokio::test]
async fn p3_every_change_that_can_remove_trust_is_effective_after_the_revocation_bound() {
    let cluster = MockCluster::start().await;
    cluster.enrol_robot("a").await;
    let client = &cluster.client;
    let revocation_bound = client.get_trust_bundle().timing.get_revocation_bound();
    let selector = Selector {
        ids: vec!["a".into()],
        ..Selector::default()
    };
    let zones = vec!["lift".to_owned()];
    for (operation, can_remove_trust) in [
        (
            RobotOperation::Admit {
                until: None,
                zones: zones.clone(),
            },
            false,
        ),
        (
            RobotOperation::RemoveZones {
                zones: zones.clone(),
            },
            true,
        ),
        (
            RobotOperation::Move {
                site: "north".into(),
                zones,
            },
            true,
        ),
        (
            RobotOperation::RotateKey {
                key_hash: hash_key("new"),
            },
            true,
        ),
        (
            RobotOperation::SetLabels {
                labels: Default::default(),
            },
            false,
        ),
        (RobotOperation::Revoke, true),
        (RobotOperation::Reinstate, false),
        (RobotOperation::Retire, true),
    ] {
        let plan = client.plan_change(&selector, &operation, Default::default());
        let changes = plan.await.unwrap().changes;
        let earliest_time = format_time(read_wall_time() + revocation_bound);
        let report = apply_changes(client, changes).await;
        assert_eq!(report.applied_count, 1, "{operation:?}");
        assert_eq!(
            report.effective_at.map(|time| time >= earliest_time),
            can_remove_trust.then_some(true),
            "{operation:?}"
        );
    }
}
