//! Text that selects nothing until the operator chooses.

use super::*;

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
