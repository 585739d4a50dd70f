//! A site's policy and map, from the command line to a lease.

use qlease_core::{Lease, SitePolicy, codec};
use serde_json::{Value, json};

use crate::harness::TestCluster;

fn create_zone_set(map_id: &str, zone_ids: &[&str]) -> Value {
    let vertices = json!([{ "x": 0, "y": 0 }, { "x": 4.5, "y": 0 }, { "x": 4.5, "y": 2.4 }]);
    let zones = zone_ids
        .iter()
        .map(|id| json!({ "zoneId": id, "zoneType": "PRIORITY", "vertices": vertices }));
    json!({ "mapId": map_id, "zoneSetId": "1", "zones": Vec::from_iter(zones) })
}

fn wait_for_policy(cluster: &TestCluster, is_expected: impl Fn(SitePolicy) -> bool) {
    qlease_fixtures::wait_until("the policy is in a lease", || {
        cluster.wait_until_success("lease fetch r0 --out r0.lease");
        let bytes = std::fs::read(cluster.directory.path().join("r0.lease")).unwrap();
        let lease: Lease = codec::decode(&bytes, bytes.len()).unwrap();
        is_expected(lease.certificate.header.policy)
    });
    cluster.wait_until_success("lease verify r0.lease");
}

#[test]
fn policy_and_map_reach_leases_and_bad_input_changes_nothing() {
    let cluster = TestCluster::start();
    cluster.import_robots();
    cluster.run_for_json("zone create hall,ramp --site north");
    let message = json!({ "headerId": 1, "zoneSet": create_zone_set("ground", &["hall", "ramp"]) });
    cluster.write_file("ground.json", &format!("\u{feff}{message:#}\r\n"));
    let upper = create_zone_set("upper ", &["ramp", "slow-corner"]);
    cluster.write_file("upper.json", &upper.to_string());

    cluster.run_for_json("site set-policy north --separation-m 0.7 --pose-period-ms 400 --yes");
    cluster.run_for_json("site set-map north ground.json --yes");
    cluster.run_for_json("site set-map north upper.json --skip-unknown-zones --yes");
    cluster.run_for_json("site set-policy north --pose-period-ms default --yes");
    let expected = json!({
        "name": "north",
        "separation_m": 0.7,
        "conservative_speed_m_s": null,
        "pose_period_ms": null,
        "enforce": false,
        "floors": { "ground": ["hall", "ramp"], "upper": ["ramp"] },
    });
    assert_eq!(cluster.run_for_json("site show north"), expected);
    wait_for_policy(&cluster, |policy| {
        policy.separation_mm == Some(700)
            && policy.pose_period_ms.is_none()
            && policy.map_hash.is_some()
    });

    let line = upper.to_string().replace("2.4", "0");
    cluster.write_file("line.json", &line);
    cluster.write_file(
        "millimetres.json",
        &upper.to_string().replace("4.5", "45000"),
    );
    cluster.write_file("order.json", r#"{"orderId": "1"}"#);
    cluster.write_file("array.json", &json!([upper]).to_string());
    let latin_file = cluster.directory.path().join("latin.json");
    std::fs::write(latin_file, b"{\"mapId\": \"S\xfcd\"}").unwrap();
    for (arguments, exit_code, text) in [
        ("set-map north array.json", 1, "expected one JSON object"),
        ("set-map north latin.json", 1, "save it as UTF-8"),
        ("set-map north upper.json", 3, "slow-corner"),
        ("set-map north line.json", 1, "encloses no area"),
        ("set-map north millimetres.json", 1, "expected metres"),
        ("set-map north order.json", 1, "missing field `mapId`"),
        (
            "set-map north ground.json ground.json",
            1,
            "both have mapId",
        ),
        ("set-map north --remove-floor cellar", 3, "no floor"),
        (
            "set-policy north --separation-m 0,7",
            2,
            "decimal separator",
        ),
        ("set-policy north --separation-m NaN", 2, "out of range"),
        (
            "set-policy north --conservative-speed-m-s 0",
            1,
            "expected 50 to 5000",
        ),
        ("set-policy north", 2, "required"),
    ] {
        let output = cluster.run_command(&format!("site {arguments} --yes"));
        output.assert_failure(exit_code, text);
    }
    assert_eq!(cluster.run_for_json("site show north"), expected);

    cluster.run_for_json("site set-map north --remove-floor ground --remove-floor upper --yes");
    wait_for_policy(&cluster, |policy| policy.map_hash.is_none());
}
