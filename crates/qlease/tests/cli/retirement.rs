//! What remains readable of a retired robot.

use qlease_client::{Client, ClientOptions};
use qlease_core::SiteId;
use qlease_registry::limits::HISTORY_EVENT_COUNT_MAX;
use qlease_registry::{Command, RobotAction, RobotChange};
use serde_json::json;

use crate::harness::TestCluster;

#[tokio::main]
async fn fill_history(cluster: &TestCluster, robot_id: &str) {
    let mut options = ClientOptions::from_config(&cluster.nodes.get_operator_config()).unwrap();
    options.timeout *= 10;
    let changes = (1..=HISTORY_EVENT_COUNT_MAX as u64).map(|expected_version| RobotChange {
        robot_id: robot_id.parse().unwrap(),
        action: RobotAction::Move {
            expected_version,
            site_id: SiteId::from_name("north"),
            zones: Default::default(),
        },
    });
    let client = Client::connect(options).unwrap();
    client
        .submit_command(Command::ChangeRobots(changes.collect()), "test")
        .await
        .unwrap();
}

#[test]
fn explanation_has_the_last_site_and_labels_of_a_retired_robot() {
    let cluster = TestCluster::start();
    cluster.import_robots();
    cluster.run_for_json("robot label r0 --set parity=even --yes");
    fill_history(&cluster, "r1");
    for (robot_id, parity, expected_version) in
        [("r0", "even", 3), ("r1", "1", HISTORY_EVENT_COUNT_MAX + 2)]
    {
        cluster.run_for_json(&format!("robot retire {robot_id} --reason test --yes"));
        let explanation = cluster.run_for_json(&format!("robot explain {robot_id}"));
        assert_eq!(explanation["robot"]["version"], expected_version);
        assert_eq!(explanation["former_site"], "north");
        assert_eq!(explanation["former_labels"], json!({ "parity": parity }));
    }
}
