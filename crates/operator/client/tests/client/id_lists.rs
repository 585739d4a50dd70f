//! What each form of a list of IDs selects, with and without a quorum.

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

#[tokio::test]
async fn lists_and_own_output_give_the_clean_result() {
    let cluster = start_fleet().await;
    let key = "7".repeat(64);
    let robot = |id| format!(r#"{{"id": "{id}", "status": "active", "version": 3, "zones": []}}"#);
    for text in [
        "n-1 n-2",
        "N-1, N-1, n-2.",
        "n-1 & n-2;",
        "n-1\tn-2",
        "n-1，n-2、",
        "\u{feff}n-1\r\n\r\nn-2\r\n",
        "n-1\rn-2\r",
        "n-1;;\n;;\nn-2;;",
        ";n-1\n;n-2",
        "\"n-1\", 'n-2'",
        "\"n-1\",\"\"\n\"n-2\",\"\"",
        "“n\u{2011}1” ‘n–2’",
        "n-\u{200b}1\u{a0}\u{202a}ｎ－２\u{202c}",
        "• n-1\n•n-2",
        "● n-1\n● n-2",
        "~~~\nn-1\nn-2\n~~~",
        "n-1  active  3  north  dock, lift and 2 more\nn-2  active  3  north  dock",
        &format!(",id,key_hash\n0,n-1,{key}\n1,n-2,{key}"),
        &format!(
            "action,target,digest\nadd_operator,n-3,{key}\nremove_zones,n-1,{key}\nrestore,cluster,{key}\nrevoke,n-2,{key}"
        ),
        "- `n-1`\n* **n-2**",
        "- [ ] n-1\n- [ ] n-2",
        "- [X] n-1\n- [x] n-2",
        "> n-1\n> n-2",
        "1. n-1\n2) n-2",
        "~~~~~~\nn-1\n---\nn-2",
        "```\nn-1\nn-2\n```",
        "[\"n-1\", \"n-2\"]",
        "['n-1', 'n-2']",
        &format!("[{}, {}]", robot("n-1"), robot("n-2")),
        &format!("{}\n{}", robot("n-1"), robot("n-2")),
        &format!(
            r#"{{"robots": [{}, {}], "next_cursor": null}}"#,
            robot("n-1"),
            robot("n-2")
        ),
        r#"{"applied_count": 2, "decisions": [{"sequence": 4}], "entries": [
            {"id": "n-1", "action": "revoke", "result": "applied", "version": 2},
            {"id": "n-2", "action": "revoke", "result": "unknown"}]}"#,
        "ID   STATUS   VERSION  SITE  ZONES  LABELS\nn-1  active   3  north  dock, lift  a=n-3\nn-2  revoked  4  north",
        "n-1  active   3  north  dock\nn-2  revoked  4  north",
        &format!(
            "id,site,zones,key_hash,labels,status\nn-1,north,lift,{key},,active\nn-2,,,,,retired\n,,,{key},,retired"
        ),
        &format!("sep=;\nSite;ID;Key hash\nnorth;n-1;{key}\n;;\nnorth;n-2;{key}"),
        &format!("n-1,north,dock,{key},,active\nn-2,north,dock,{key},,active"),
        &format!(
            "sequence,action,target,reason,digest\n7,revoke,n-1,\"a, n-3\",{key}\n7,revoke,n-2,c,{key}"
        ),
    ] {
        assert_clean_result(&cluster, &select_text(text)).await;
    }
}

#[tokio::test]
async fn table_selects_only_its_named_column() {
    let cluster = start_fleet().await;
    let cells = ",".repeat(1022);
    for (text, column) in [
        (
            "Name,Status,ID\r\nn-1,Active,41\r\nn-2,Active,42\r\n",
            "Name",
        ),
        (
            "\"name\",\"sys_id\"\n\"n-1\",\"a1\"\n\"n-2\",\"a2\"",
            "name",
        ),
        (
            "Rückruf 2027;;\n;;\nGerät;Zeuge;Ort\nn-1;n-3;Nord\nn-2;;Süd",
            "Gerät",
        ),
        ("Robots\nSite,Robots\nnorth,n-1\nnorth,n-2", "Robots"),
        ("备注\t机器人\nn-3\tn-1\nn-4\tn-2", "机器人"),
        ("```csv\nid,site\nn-1,north\nn-2,north\n```", "id"),
        (
            "| Robot ID | site |\n|---|---|\n| `n-1` | north |\n| n-2 | north |",
            "Robot ID",
        ),
        ("Name   Replaced by\nn-1    n-3\nn-2    n-4", "Name"),
        (",id,site\n0,n-1,north\n1,n-2,north", "id"),
        (
            "id,notes\nn-1,\"hit rack 7, then\nstopped at dock 2\"\nn-2,ok",
            "id",
        ),
        ("id,contacts\nn-1,\"\nn-3\n\"\nn-2,", "id"),
        ("note,id\nnear，n-3,n-1\n＂,n-2", "id"),
        (
            "id,site,status\nn-1,north,active\nn-2,north,active\n,,retired",
            "id",
        ),
        (
            &format!("id,site{cells}\nn-1,north{cells}\nn-2,north{cells}"),
            "id",
        ),
        (
            r#"{"count": 2, "results": [{"id": 41, "name": "n-1"}, {"id": 42, "name": "n-2"}]}"#,
            "name",
        ),
        (
            r#"[{"ci": {"name": "n-1"}}, {"ci": {"name": "n-2"}}]"#,
            "ci.name",
        ),
    ] {
        assert_clean_result(&cluster, &select_column(text, column)).await;
        assert_clean_result(&cluster, &select_column(text, &column.to_uppercase())).await;
        let list = plan_with_options(&cluster, &select_text(text), &REVOKE, BLOCK)
            .await
            .unwrap_err();
        let expected = TableColumn {
            name: column.into(),
            robot_count: 2,
        };
        assert!(list.columns.contains(&expected), "{text:?}: {list:?}");
        assert!(
            list.to_string()
                .contains(&format!("{column:?} (2 enrolled IDs)"))
        );
        assert_eq!(list_unverified_ids(&select_text(text)), None, "{text:?}");
    }
    assert_clean_result(&cluster, &select_column("Robot ID\nn-1\nn-2", "robot_id")).await;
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

#[tokio::test]
async fn any_other_text_selects_nothing_and_is_quoted() {
    let cluster = start_fleet().await;
    for (text, expected_text) in [
        (
            "## Cleared\n- n-1\n\n## Do not reinstate\n- n-3",
            "line 4: \"## Do not reinstate\"",
        ),
        (
            "Do not revoke the following:\nn-3\nRevoke:\nn-1",
            "the following:",
        ),
        ("Do not revoke:\nid,site\nn-3,north", "Do not revoke:"),
        (
            "Do not revoke:\nID  STATUS  VERSION  SITE  ZONES  LABELS\nn-3  active  1  north",
            "Do not",
        ),
        ("n-1\nKeep\nn-3", "Keep"),
        ("n-1\nkeep,n-3", "keep,n-3"),
        ("n-1\nKeep revoked (aisle 3):\nn-3", "aisle 3"),
        ("n-1\nAisle3:\nn-3", "Aisle3:"),
        ("n-1\n保留\nn-3", "保留"),
        ("✅\nn-1\n❌\nn-3", "❌"),
        ("n-1\n[keep]\nn-3", "[keep]"),
        ("n-1\n[aisle3]\nn-3", "[aisle3]"),
        ("Hi, please revoke these\n101, n-3", "Hi, please"),
        ("Atlas\tstolen\nn-3\tstolen", "stolen"),
        ("n-1\nn-3 is fine, leave it", "is fine"),
        ("n-1 and n-3", "and"),
        ("n-1 (n-3)", "(n-3)"),
        ("n-1 – n-3", "–"),
        ("n-1 -> n-3", "->"),
        ("n-1 -n-3", "-n-3"),
        ("n-1: n-3", "n-1:"),
        ("n-3 n-*", "n-*"),
        ("n-3 n-1²", "²"),
        ("n-3 n#4", "n#4"),
        ("n-3\n... and 12 more", "12 more"),
        ("n-1\n# n-3", "# n-3"),
        ("n-1 // n-3", "//"),
        ("n-1\n/* n-3 */", "/*"),
        ("n-1\n; n-3", "; n-3"),
        ("n-1\n--n-3", "--n-3"),
        ("n-1\n~~n-3~~", "~~"),
        ("- [x] n-1\n- [ ] n-3", "[ ]"),
        ("+ n-1\n- n-3", "+ n-1"),
        ("● n-1\n○ n-3", "○"),
        ("n-3  active  1  north  dock DO NOT REVOKE", "DO NOT"),
        (
            &format!(",id,key_hash\nkeep,n-3,{}", "7".repeat(64)),
            "keep",
        ),
        ("id,key_hash,status\nn-3,keep,active", "keep"),
        (
            &format!("action,target,digest\nkeep,n-3,{}", "7".repeat(64)),
            "keep",
        ),
        ("id,site,zones,key_hash\nn-2, n-3", "n-2, n-3"),
        (
            r#"{"robots": [{"id": "n-3", "status": "active", "version": 1}], "note": "keep"}"#,
            "keep",
        ),
        ("n-1 active 3 days ago, n-3", "days"),
        ("n-3  active  1  north  dock  keep", "keep"),
        ("n-3  active  1  north  dock, keep", "keep"),
        ("n-3  active  1  north  keep", "keep"),
        (
            &format!("id,zones,key_hash\nn-3,dock (keep),{}", "7".repeat(64)),
            "keep",
        ),
        ("n-3  active  1  north  dock <- keep", "keep"),
        ("n-3  active  1  north  dock  a=b  keep", "keep"),
        (&format!("n-3,north,dock,{},,keep", "7".repeat(64)), "keep"),
        (
            &format!("id,key_hash,labels\nn-3,{},keep", "7".repeat(64)),
            "keep",
        ),
        (r#"["n-1", "except", "n-3"]"#, "except"),
        (r#"{"keep": ["n-3"]}"#, "keep"),
        (
            r#"{"keep": [{"id": "n-3", "status": "active", "version": 1}]}"#,
            "keep",
        ),
        (
            r#"[{"id": "n-3", "status": "active", "version": 1, "keep": true}]"#,
            "keep",
        ),
        (
            &format!("id,key_hash,keep\nn-3,{},yes", "7".repeat(64)),
            "keep",
        ),
    ] {
        assert_ambiguous(&cluster, &select_text(text), expected_text).await;
        assert_eq!(list_unverified_ids(&select_text(text)), None, "{text:?}");
    }
}

#[tokio::test]
async fn irregular_table_selects_nothing_even_with_its_column() {
    let cluster = start_fleet().await;
    for (text, expected_text) in [
        (
            "id,site\nn-1,north\nDo not revoke:\nn-3,north",
            "Do not revoke:",
        ),
        ("site,id\nnorth,n-1\nKeep,\nnorth,n-3", "Keep"),
        ("id,site\nn-1,north\n\nwitness,id\nn-3,n-4", "witness"),
        ("id,site\nn-1,north\n#n-3,north", "#n-3"),
        ("Seen by n-3\nid\nn-1", "Seen by"),
        ("fault\tid\nlidar\tn-1\n\"\tn-3\n\"\tn-4", "line 3"),
        ("id,notes\nn-1,\"bent\nn-3,lost", "bent"),
        ("id,notes\nn-1,\"bent\nN-3,lost", "bent"),
        ("note,id,witness\nhit n-4, n-3,n-1,", "hit n-4"),
        ("id,,\nn-1,n-3,n-4", "n-4"),
        ("id,serial,status\nn-3,SN1,Retired\n,SN2,Retired", "SN2"),
        ("id,site,zones\nn-1,north,dock\nn-2, n-3", "n-2, n-3"),
        ("id,notes\nn-3,\"bent\nAtlas,lost", "bent"),
        ("id,notes\nn-3,\"bent\n102,lost", "bent"),
        ("N-3\nid\nn-1", "N-3"),
        (r#"{"id": "n-3", "contacts": [{"id": "n-1"}]}"#, "n-3"),
        ("id,id\nn-1,n-3", "exactly one column \"id\""),
        ("n-1\nn-3", "exactly one column \"id\""),
        (
            r#"{"revoke": [{"id": "n-1"}], "keep": [{"id": "n-3"}]}"#,
            "keep",
        ),
    ] {
        let selector = select_column(text, "id");
        assert_ambiguous(&cluster, &selector, expected_text).await;
        assert_eq!(list_unverified_ids(&selector), None, "{text:?}");
    }
    let selector = select_column("Name,ID\nn-3,41", "ID");
    let outcome = plan_with_options(&cluster, &selector, &REVOKE, BLOCK).await;
    assert!(
        outcome
            .unwrap_err()
            .to_string()
            .contains("\"Name\" (1 enrolled ID)")
    );
}

#[tokio::test]
async fn header_selects_no_robot_with_the_name_of_a_column() {
    let cluster = start_fleet().await;
    for id in ["site", "status"] {
        cluster.enrol_robot(id).await;
    }
    let export = format!(
        "site,zones,key_hash,labels,status\nnorth,dock,{},,active",
        "a1".repeat(32)
    );
    for (text, expected_ids) in [
        (export.as_str(), None),
        ("Site,Zones\nnorth,dock", None),
        ("site\nn-1", Some("n-1 site")),
    ] {
        let outcome = plan_revocation(&cluster, &select_text(text)).await;
        assert_eq!(
            list_signed_ids(&outcome).as_deref(),
            expected_ids,
            "{text:?}"
        );
    }
}

#[tokio::test]
async fn horizontal_rule_that_is_a_robot_is_offered() {
    let cluster = start_fleet().await;
    cluster.enrol_robot("-").await;
    for selector in [select_text("-\nn-1"), select_column("id\n\"-\"\nn-1", "id")] {
        let list = plan_revocation(&cluster, &selector).await.unwrap_err();
        assert!(list.to_string().contains("you mean: - n-1"), "{list}");
        assert_eq!(list_ids_without_quorum(&cluster, &selector).await, None);
    }
}

#[tokio::test]
async fn unknown_id_that_contains_an_active_robot_is_not_blocked() {
    let cluster = start_fleet().await;
    let selector = select_text("n-1..n-4 n-2… n-3.site.example n-1:n-2 m-1.site.example n-12");
    let outcome = plan_with_options(&cluster, &selector, &REVOKE, BLOCK).await;
    assert_eq!(list_signed_ids(&outcome).unwrap(), "m-1.site.example n-12");
    assert_eq!(outcome.unwrap().not_applied.len(), 4);
}

/// Rows of lists, tables and prose. `{}` stands for an ID, and `~` for a delimiter.
const MIXED_ROWS: [&str; 20] = [
    "{}",
    "{}~{}",
    "{}~stolen",
    "lidar~{}",
    "\"~{}",
    "{}~\"",
    "\"bent~{}",
    "7\" wheel\"~{}",
    "\"{}\"~\"hit\n{}\"",
    "please revoke {}, {} and {}.",
    "{} ({})",
    "{} {} active 3",
    "{}. {}",
    "1. {}. {}",
    "- [x] {}",
    "... and {}",
    "/* {} */ {}",
    "{\"keep\": \"{}\"}",
    "sep={}",
    "ID  STATUS  VERSION  {}",
];

#[tokio::test]
async fn every_robot_in_a_text_is_selected_or_offered() {
    let cluster = start_fleet().await;
    for seed in 0..1500 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let delimiter = [",", ", ", ";", "\t", " | ", "   ", " "]
            .choose(random)
            .unwrap();
        let rows = (0..random.random_range(1..=4)).map(|_| *MIXED_ROWS.choose(random).unwrap());
        let mut text = Vec::from_iter(rows).join("\n").replace('~', delimiter);
        let mut ids = ROBOT_IDS.to_vec();
        ids.shuffle(random);
        ids.truncate(text.matches("{}").count());
        for id in &ids {
            text = text.replacen("{}", id, 1);
        }
        let found_ids = match plan_revocation(&cluster, &select_text(&text)).await {
            Ok(plan) => Vec::from_iter(plan.changes.into_iter().map(|change| change.robot_id)),
            Err(list) => list.list_ids().into_iter().cloned().collect(),
        };
        let found_ids = BTreeSet::from_iter(found_ids.iter().map(|id| id.as_str()));
        assert_eq!(found_ids, BTreeSet::from_iter(ids), "seed {seed}: {text:?}");
    }
}

#[tokio::test]
async fn unknown_id_holds_back_every_change_except_a_removal() {
    let cluster = start_fleet().await;
    let selector = select_text("n-1\nm-2\nATLAS");
    let outcome = plan_revocation(&cluster, &selector).await;
    assert_eq!(list_signed_ids(&outcome).unwrap(), "atlas n-1");
    let unapplied = outcome.unwrap().not_applied[0].to_string();
    assert!(unapplied.starts_with("m-2: robot is not enrolled; closest matches: n-2"));
    let outcome = plan_with_options(&cluster, &selector, &REVOKE, BLOCK).await;
    assert_eq!(list_signed_ids(&outcome).unwrap(), "atlas m-2 n-1");
    let outcome = plan_with_options(&cluster, &selector, &create_admission(), BLOCK).await;
    assert!(outcome.unwrap_err().to_string().contains(&unapplied));
    let list = plan_revocation(&cluster, &select_text("n-1, n 2, see case 4711"))
        .await
        .unwrap_err();
    let [unknown] = &list.unknown_ids[..] else {
        panic!("{list:?}");
    };
    assert_eq!(
        (&unknown.id[..], unknown.suggestions[0].as_str()),
        ("n 2", "n-2")
    );
    let outcome = plan_revocation(&cluster, &select_text("101. 102. 103")).await;
    assert_eq!(list_signed_ids(&outcome).unwrap(), "101 102 103");
    assert!(
        plan_revocation(&cluster, &select_text("101. 102"))
            .await
            .is_err()
    );
}

#[tokio::test]
async fn word_without_a_digit_is_an_id_only_if_enrolled_or_an_argument() {
    let cluster = start_fleet().await;
    let own_output = "atlas  active  1  north";
    for (selector, expected_verified, expected_unverified) in [
        (select_text("atlas\nn-1"), Some("atlas n-1"), None),
        (select_text("atlas\nKeep these\nBoreas"), None, None),
        (select_text("ghost\n"), None, None),
        (select_text(own_output), Some("atlas"), None),
        (
            select_text("atlas  active  1"),
            Some("atlas"),
            Some("atlas"),
        ),
        (
            select_arguments("atlas n-1"),
            Some("atlas n-1"),
            Some("atlas n-1"),
        ),
        (
            select_arguments("ghost spare"),
            Some("ghost spare"),
            Some("ghost spare"),
        ),
        (select_arguments("ghost (stolen)"), None, None),
        (select_arguments("n-1 not n-2"), None, Some("n-1 n-2 not")),
    ] {
        let outcome = plan_with_options(&cluster, &selector, &REVOKE, BLOCK).await;
        assert_eq!(
            list_signed_ids(&outcome).as_deref(),
            expected_verified,
            "{selector:?}"
        );
        assert_eq!(
            list_unverified_ids(&selector).as_deref(),
            expected_unverified,
            "{selector:?}"
        );
    }
}

#[tokio::test]
async fn stale_state_refuses_text_but_no_robot_that_it_lacks() {
    let cluster = start_fleet().await;
    for (selector, expected_ids) in [
        (select_arguments("n-1 not n-2"), None),
        (select_arguments("ghost spare"), Some("ghost spare")),
        (select_arguments("n-1 n-99"), Some("n-1 n-99")),
        (select_text("atlas  active  1  north"), Some("atlas")),
    ] {
        let ids = list_ids_without_quorum(&cluster, &selector).await;
        assert_eq!(ids.as_deref(), expected_ids, "{selector:?}");
    }
}

/// Ways to exclude the robot `{}`. `~` stands for a delimiter.
const EXCLUSIONS: [&str; 17] = [
    "WORD\n{}",
    "WORD:\n{}",
    "## WORD\n- {}",
    "WORD~{}",
    "{}~WORD",
    "{} (WORD)",
    "# {}",
    "// {}",
    "<!-- {} -->",
    "[WORD]\n{}",
    "\"WORD\"\n\"{}\"",
    "1. WORD\n2. {}",
    "WORD 2\n{}",
    "**WORD**\n{}",
    "WORD~~\n{}~~",
    "WORD\n{}  active  1  north",
    "- [ ] {}",
];
const WORDS: [&str; 14] = [
    "Keep",
    "not",
    "Do not revoke",
    "Don’t",
    "OK",
    "except",
    "außer",
    "sauf",
    "niet",
    "no-revoke",
    "кроме",
    "除外",
    "ما عدا",
    "❌",
];

/// Returns a text with a list of robots and, at any position, the exclusions of others.
fn generate_text(random: &mut ChaCha8Rng) -> (String, BTreeSet<&'static str>, bool) {
    let mut ids = ROBOT_IDS.to_vec();
    ids.shuffle(random);
    let selected_ids = ids.split_off(random.random_range(6..ids.len()));
    let delimiter = [",", ", ", ";", "\t", " | ", "   ", " "]
        .choose(random)
        .unwrap();
    let form = ["{}", "- {}", "• \"{}\"", "{}~", "**{}**"]
        .choose(random)
        .unwrap();
    let mut blocks = Vec::from_iter(selected_ids.iter().map(|id| match random.random_bool(0.2) {
        true => form.replace("{}", &id.to_uppercase()),
        false => form.replace("{}", id),
    }));
    let exclusion_count = random.random_range(0..3);
    for id in &ids[..exclusion_count] {
        let word = match random.random_bool(0.5) {
            true => WORDS.choose(random).unwrap().to_string(),
            false => String::from_iter((0..6).map(|_| random.random_range('a'..='z'))),
        };
        let block = EXCLUSIONS.choose(random).unwrap().replace("WORD", &word);
        blocks.insert(
            random.random_range(0..=blocks.len()),
            block.replace("{}", id),
        );
    }
    let line_break = ["\n", "\r\n", "\n\n"].choose(random).unwrap();
    let text = (blocks.join("\n") + "\n").replace('~', delimiter);
    (
        text.replace('\n', line_break),
        BTreeSet::from_iter(selected_ids),
        exclusion_count > 0,
    )
}

#[tokio::test]
async fn no_text_changes_a_robot_that_its_author_did_not_select() {
    let cluster = start_fleet().await;
    for seed in 0..3000 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (text, selected_ids, has_exclusion) = generate_text(random);
        let selector = select_text(&text);
        let operation = [REVOKE, create_admission()].choose(random).unwrap().clone();
        let options = *[PlanOptions::default(), BLOCK].choose(random).unwrap();
        let outcome = plan_with_options(&cluster, &selector, &operation, options).await;
        let expected = Vec::from_iter(selected_ids.iter().copied()).join(" ");
        let expected = (!has_exclusion).then_some(expected);
        assert_eq!(list_signed_ids(&outcome), expected, "seed {seed}: {text:?}");
        if let Err(list) = outcome {
            let offered_ids =
                BTreeSet::from_iter(list.list_ids().into_iter().map(|id| id.as_str()));
            assert!(
                offered_ids.is_superset(&selected_ids),
                "seed {seed}: {text:?}"
            );
            assert_eq!(
                list_unverified_ids(&selector),
                None,
                "seed {seed}: {text:?}"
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
