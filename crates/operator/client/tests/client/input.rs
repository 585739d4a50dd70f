//! IDs and labels as operators type and paste them.

use qlease_client::{InputError, join_id_arguments, parse_labels, split_robot_ids};
use qlease_core::RobotId;

use crate::csv::parse_text;

#[test]
fn lists_tables_and_exports_give_the_same_ids() {
    let key_hash = "7".repeat(64);
    for text in [
        "n-1 n-2",
        "n-1, and n-2",
        "n-1 & n-2;",
        "\u{feff}n-1\r\n\r\nn-2\r\n",
        "\"n-1\", 'n-2'",
        "“n\u{2011}1” AND ‘n–2’",
        "n-\u{200b}1\u{a0}\u{202a}ｎ－２\u{202c}",
        "• n-1\n•n-2",
        "- `n-1`\n* **n-2**",
        "- [ ] n-1\n- [ ] n-2",
        "- [X] n-1\n- [x] n-2",
        "1. n-1\n2) n-2",
        "~~~~~~\nn-1\n~~~~~~\nn-2",
        "~~~\nn-1\nn-2\n~~~",
        "[\"n-1\", \"n-2\"]",
        "['n-1', 'n-2']",
        "[{\"id\": \"n-1\", \"version\": 3}, {\"id\": \"n-2\"}]",
        "{\"robots\": [{\"id\": \"n-1\"}, {\"id\": \"n-2\"}], \"next_cursor\": null}",
        "```csv\nid,site\nn-1,north\nn-2,north\n```",
        "Robot ID\nn-1\nn-2",
        "sep=;\nSite;Robot ID\nnorth;n-1\n;\nnorth;n-2",
        "| id | site |\n|---|---|\n| `n-1` | north |\n| n-2 | north |",
        "ID   STATUS   VERSION  SITE\nn-1  active   3  north  dock, lift\nn-2  revoked  4  north",
        &format!(
            "\"id\",\"site\",\"zones\",\"key_hash\"\n\"n-1\",\"north\",\"a;b\",\"{key_hash}\"\n\"n-2\",,,"
        ),
        &format!("n-1,north,dock,{key_hash}\nn-2,north,dock,{key_hash}"),
        "sequence,action,target,reason\n7,revoke,n-1,\"a, b\"\n7,revoke,n-2,c",
    ] {
        assert_eq!(split_robot_ids(text), ["n-1", "n-2"], "{text:?}");
    }
}

#[test]
fn text_that_may_be_an_id_is_never_dropped() {
    for (text, expected) in [
        ("n-1 n-*", &["n-1", "n-*"][..]),
        ("Hi,\nn-1, n-2", &["Hi", "n-1", "n-2"]),
        ("- [ ] n-1\n- [X] n-2", &["- [ ] n-1", "- [X] n-2"]),
        ("n-1 to n-9", &["n-1", "to n-9"]),
        ("n-1 – n-9", &["n-1", "- n-9"]),
        ("n-1\n... and 12 more", &["n-1", "... and 12 more"]),
        ("n-1\nid,site\nn-2,north\n,n-3", &["n-1", "n-2", "... n-3"]),
        (
            "id,site,zones\nn-1,north,dock\nn-2, n-3",
            &["n-1", "n-2 n-3"],
        ),
        ("n-1 active 1 n-2 active 1", &["n-1 active 1 n-2 active 1"]),
        ("id,site,zones,key_hash\n", &[]),
        (
            "Seen by n-9\r\n\r\nRobot ID\r\nn-1",
            &["Seen by n-9", "n-1"],
        ),
        ("id,robot\n1,n-1", &["id robot", "1 n-1"]),
        ("1\n2\nand", &["1", "2", "and"]),
    ] {
        assert_eq!(split_robot_ids(text), expected, "{text:?}");
    }
}

#[test]
fn comments_and_other_columns_select_nothing() {
    for text in [
        "n-1\n# n-3\n  #n-4\n// n-5\nn-2",
        "n-1 # replaces n-3\nn-2 // and n-4",
        "n-1\n/* n-3\nn-4 */\n<!-- n-5 -->\n- ~~n-6, n-7, n-8~~ n-2",
        "# exported, by n-3\nid,site\nn-1,north\n#n-3,north\nn-2,north",
        "Name,Notes\nn-1,collided with n-3\nn-2,n-4",
        "Notes\tRobot name\nhit n-3, n-4\tn-1\nn-5\tn-2",
        "Name;Robot\nn-3;n-1\nn-4;n-2",
        "Name   Replaced by\nn-1    n-3\nn-2",
        "#,id,contact\n1,n-1,n-3\n2,n-2,n-4",
        "ticket,id\n#17,n-1\n#18,n-2",
        "id,address1\nn-1,Main Street\nn-2,",
        "id,notes\nn-1,\"hit\nn-3\"\nn-2,",
        "Robots: n-1, n-2",
        "Name\nn-1\nn-2",
        "n-1\n<# n-3\nn-4 #>\nn-2",
    ] {
        assert_eq!(split_robot_ids(text), ["n-1", "n-2"], "{text:?}");
    }
}

#[test]
fn text_that_may_only_mention_a_robot_is_reported_whole() {
    for (text, expected) in [
        (
            "n-1 collided with n-3, n-4",
            &["n-1", "collided with n-3, n-4"][..],
        ),
        (
            "n-1,hit,n-3\nn-2,stolen,",
            &["n-1", "hit,n-3", "n-2", "stolen"],
        ),
        ("n-1\nKeep: n-3", &["n-1", "Keep: n-3"]),
        ("n-1\n; n-3\n--n-4", &["n-1", "; n-3", "... --n-4"]),
        ("n-1 # n-2 n-3", &["n-1", "# n-2 n-3"]),
        ("n-1, #n-2, n-3\n", &["n-1", "#n-2, n-3"]),
        ("n-1\n#N/A\n", &["n-1", "#N/A"]),
        (
            "Reporter,Suspect\nn-1,n-3",
            &["Reporter Suspect", "n-1 n-3"],
        ),
        ("Vehicle,Shift 2\nn-1,n-3", &["Vehicle Shift 2", "n-1 n-3"]),
        (
            "- id: n-1\n  replaced_by: n-3",
            &["n-1", "replaced_by:", "... n-3"],
        ),
        ("row,id\n1,n-1\n#2,n-3", &["n-1", "#2 n-3"]),
        ("id,notes\nn-1,\"bent\nn-2,lost", &["n-1", "... n-2"]),
        (
            "Vehicle,Remark\nn-1,collided with n-3\nn-2,",
            &["Vehicle Remark", "n-1", "n-2", "... n-3"],
        ),
        (
            "Vehicle,Notes (Q1 2027)\nn-1,n-3 hit it\nn-2,",
            &["Vehicle Notes (Q1 2027)", "n-1", "n-2", "... n-3"],
        ),
        (
            "Vehicle,Notes\nn-1\nn-2,n-3 hit it",
            &["Vehicle Notes", "n-1", "n-2", "... n-3"],
        ),
        (
            "Robot, n-1, n-2\nn-3, n-4, n-5",
            &["Robot n-1 n-2", "n-3", "n-4 n-5"],
        ),
        ("s1, ID\nn-3, n-4", &["s1 ID", "n-4", "... n-3"]),
        (
            "# robot, urgent\nn-1, n-2",
            &["# robot urgent", "n-1", "... n-2"],
        ),
    ] {
        assert_eq!(split_robot_ids(text), expected, "{text:?}");
    }
}

#[test]
fn robot_in_a_note_section_or_unnamed_column_is_reported_and_not_selected() {
    for text in [
        "n-1 (n-3 is fine)",
        "n-1 - n-3 hit it",
        "n-1 -> n-3",
        "n-1 (n-3)",
        "n-1\tn-3 hit it",
        "n-1,n-3 collided",
        "n-1   n-3 hit it",
        "n-1\nKeep:\nn-3",
        "n-1\n\nDo not revoke\nn-3",
        "n-1\n[keep]\nn-3",
        "#1 n-3\nn-1",
        "Robots,,\nn-1,n-3,n-4",
        "Robot\t\nn-1\tn-3",
        "Robots, urgent\nn-1, n-3",
        "Robot,Robot 2\nn-1,n-3",
        "id,note\nn-1,x\n\nwitness,id\nn-3,n-4",
    ] {
        let (ids, rows): (Vec<_>, Vec<_>) = split_robot_ids(text)
            .into_iter()
            .partition(|word| RobotId::new(word).is_ok());
        assert_eq!(ids, ["n-1"], "{text:?}");
        assert!(rows.concat().contains("n-3"), "{text:?}");
    }
    assert_eq!(
        split_robot_ids("{\"keep\": [\n\"n-3\"\n]}"),
        [r#"{"keep":["n-3"]} ..."#]
    );
}

#[test]
fn no_argument_starts_a_note() {
    let arguments = ["ada", "n-1", "bo", "cy", "n-2"].map(String::from);
    assert_eq!(split_robot_ids(&join_id_arguments(&arguments)), arguments);
}

#[test]
fn an_import_reports_a_comment_marker_in_an_ignored_column() {
    let text = "row,id,site,zones,key_hash\n1,a,north,,KEY_A\n#2,b,north,,KEY_B";
    let inventory = parse_text(text).unwrap();
    assert_eq!((inventory.rows.len(), inventory.errors[0].line), (1, 3));
    assert_eq!(
        parse_text(&text.replace("\n1", "\n#1")).unwrap().rows.len(),
        2
    );
}

#[test]
fn every_separator_gives_two_labels() {
    for text in [
        "model=x2;firmware=2.1",
        "model=x2,firmware=2.1",
        "model = x2 , firmware = 2.1,",
        "model=x2 firmware=2.1",
        "model=x2；firmware=2.1",
        "model=x2 | firmware=2.1",
        "model=x2\r\nfirmware=2.1",
        "model=\"x2\", firmware=“2.1”",
        "\u{200b}model=x2\u{200b}\tfirmware=2.1",
    ] {
        assert_eq!(
            parse_labels(text).unwrap().to_string(),
            "firmware=2.1;model=x2",
            "{text:?}"
        );
    }
    let mut inventory =
        parse_text("id,site,zones,key_hash,labels\na,north,dock,KEY_A,\"model=x2,firmware=2.1\"")
            .unwrap();
    let labels = inventory.rows.remove(0).enrolment.unwrap().labels.unwrap();
    assert_eq!(labels.iter().count(), 2);
}

#[test]
fn a_label_value_keeps_its_punctuation_or_is_reported_as_ambiguous() {
    for (text, expected) in [
        ("model=Tugger\u{a0} X", "Tugger X"),
        ("vendor=Acme, Inc.", "Acme, Inc."),
        ("url=http://a/?b=1&c=2", "http://a/?b=1&c=2"),
        ("name=\"cn=a,ou=b\"", "cn=a,ou=b"),
        ("size=\"7\"\" wheel\"", "7\" wheel"),
    ] {
        let labels = parse_labels(text).unwrap();
        assert_eq!(
            Vec::from_iter(labels.iter().map(|(_, value)| value)),
            [expected]
        );
    }
    for text in [
        "name=cn=a,ou=b",
        "note=set the speed=2",
        "model=x2 and firmware=2.1",
    ] {
        assert_eq!(
            parse_labels(text),
            Err(InputError::AmbiguousLabels(text.into()))
        );
    }
}
