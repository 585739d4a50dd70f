//! Labels and imports as operators type and paste them.

use qlease_client::{InputError, parse_labels};

use crate::csv::parse_text;

#[test]
fn oversized_labels_are_rejected_before_they_are_scanned() {
    let error = parse_labels(&"a=b,".repeat(2000)).unwrap_err();
    assert!(
        error.to_string().starts_with("labels take 8000 bytes"),
        "{error}"
    );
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
