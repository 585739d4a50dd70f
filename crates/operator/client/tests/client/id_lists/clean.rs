//! Lists and tables that select robots without a question.

use super::*;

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
