//! IDs and labels as operators type and paste them.

use qlease_client::{InputError, parse_labels, split_robot_ids};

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
        "- [ ] n-1\n- [x] n-2",
        "1. n-1\n2) n-2",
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
        ("n-1 to n-9", &["n-1", "to", "n-9"]),
        ("n-1 – n-9", &["n-1", "-", "n-9"]),
        ("n-1\n... and 12 more", &["n-1", "... and 12 more"]),
        ("n-1\nid,site\nn-2,north\n,n-3", &["n-1", "n-2", "n-3"]),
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
        ("id,robot\n1,n-1", &["id robot"]),
        ("1\n2\nand", &["1", "2", "and"]),
    ] {
        assert_eq!(split_robot_ids(text), expected, "{text:?}");
    }
}

#[test]
fn every_separator_gives_two_labels() {
    for text in [
        "model=x2;firmware=2.1",
        "model=x2,firmware=2.1",
        "model = x2 , firmware = 2.1,",
        "model=x2 firmware=2.1",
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
