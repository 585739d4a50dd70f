//! CSV as spreadsheets save it, and exports that spreadsheets open.

use qlease_client::inventory::*;
use qlease_client::{DecisionResult, DecisionSummary, EntryResult, EntrySummary, RobotView};
use qlease_registry::{Labels, RobotStatus, is_invisible_character};
use unicode_normalization::UnicodeNormalization;

use crate::id_lists::{list_offered_ids, select_text};
use crate::mock_cluster::hash_key;

/// Replaces `KEY_A` and `KEY_B` with key hashes.
fn expand_keys(text: &str) -> String {
    text.replace("KEY_A", &hash_key("a").to_string())
        .replace("KEY_B", &hash_key("b").to_string())
}

pub(crate) fn parse_text(text: &str) -> Result<Inventory, CsvError> {
    parse_inventory(expand_keys(text).as_bytes())
}

#[test]
fn spreadsheet_variants_give_the_same_robot() {
    let utf16 = expand_keys("\u{feff}id\tsite\tzones\tkey_hash\r\na\tSüd\tdock,lift\tKEY_A\r\n");
    let utf16: Vec<_> = utf16.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let variants = [
        "id,site,zones,key_hash\na,Süd,dock;lift,KEY_A",
        "\u{feff}sep=;\r\nRobot ID;Site;Zones;Key Hash;\r\na;Süd;\"dock; lift\";KEY_A;\r\n;;;;\r\n",
        "Fleet list\r\rkey_hash,vendor,zone,site,id\r KEY_A ,Acme,\"dock\nlift\", Süd ,'a\r",
    ];
    let expected = NamedEnrolment {
        terms: Default::default(),
        key_hash: hash_key("a"),
        site: "Süd".into(),
        zones: vec!["dock".into(), "lift".into()],
        labels: None,
    };
    for inventory in variants
        .map(parse_text)
        .into_iter()
        .chain([parse_inventory(&utf16)])
    {
        let Inventory { rows, errors, .. } = inventory.unwrap();
        assert_eq!(errors, []);
        assert_eq!(rows.len(), 1);
        assert_eq!(
            (rows[0].id.as_str(), rows[0].enrolment.as_ref()),
            ("a", Some(&expected))
        );
    }
}

#[test]
fn each_invalid_row_is_reported_with_its_line() {
    let text = "id,site,key_hash,zones\r\n\r\na,north,KEY_A,dock\r\na,north,KEY_B,dock\r\nb,north,KEY_A,dock\r\n\r\n\
                1.2E+11,north,KEY_B,dock\r\nc,north,12,dock\r\nd,north,KEY_B,dock,lift\r\n\
                e,north,KEY_B,\"dock\r\nf,north,KEY_B,dock\r\n";
    let errors = parse_text(text).unwrap().errors;
    let expected = [
        "line 4: robot a is already on line 3",
        "line 5: key_hash is already on line 3",
        "line 7: column id: robot ID \"1.2E+11\" contains '+'",
        "line 8: key_hash is \"12\", expected 64",
        "line 9: cell 5 holds \"lift\" but has no header",
        "line 10: cell 4 contains further rows",
    ];
    assert_eq!(errors.len(), expected.len(), "{errors:?}");
    for (error, expected) in errors.iter().zip(expected) {
        assert!(error.to_string().starts_with(expected), "{error}");
    }
}

#[test]
fn an_unreadable_file_is_reported_with_its_cause() {
    assert!(matches!(parse_text(""), Err(CsvError::MissingHeader)));
    assert!(matches!(
        parse_text("id,site,key_hash\n"),
        Err(CsvError::MissingColumn {
            column: "zones",
            ..
        })
    ));
    assert!(matches!(
        parse_text("id,site,zone,zones\n"),
        Err(CsvError::DuplicateColumn {
            column: "zones",
            ..
        })
    ));
    assert!(matches!(
        parse_inventory(b"id,site\na,S\xfcd"),
        Err(CsvError::UnknownEncoding)
    ));
}

#[test]
fn an_exported_id_that_resembles_a_formula_is_escaped_and_imports_unchanged() {
    let robot = RobotView {
        terms: Default::default(),
        cell: None,
        id: "-A1".parse().unwrap(),
        status: RobotStatus::Revoked,
        version: 2,
        site: Some("north".into()),
        zones: vec!["dock".into()],
        labels: "-x==cmd|\"/c\",1;y=a,b=c;z=\"d\"".parse().unwrap(),
        key_hash: Some(hash_key("a")),
    };
    let mut bytes = Vec::new();
    write_inventory_csv(
        &mut bytes,
        std::slice::from_ref(&robot),
        &[hash_key("a"), hash_key("b")],
    )
    .unwrap();
    assert!(!str::from_utf8(&bytes).unwrap().contains("\"-"));
    let mut inventory = parse_inventory(&bytes).unwrap();
    assert_eq!(inventory.retired_keys, [(hash_key("b"), 4)].into());
    assert!(inventory.errors[0].message.contains("already on line 2"));
    let row = inventory.rows.remove(0);
    assert_eq!((row.id, row.status), (robot.id, robot.status));
    assert_eq!(row.enrolment.unwrap().labels, Some(robot.labels));
}

#[test]
fn an_exported_reason_is_not_a_formula() {
    let decision = DecisionSummary {
        cell: None,
        sequence: 1,
        digest: hash_key("a"),
        epoch: Default::default(),
        height: Default::default(),
        created_at: String::new(),
        signed_at: String::new(),
        author: "ana".into(),
        person: None,
        approved_by: Vec::new(),
        reason: "\t=HYPERLINK(\"x\")".into(),
        result: DecisionResult::Applied,
        applied_count: 1,
        rejected_count: 0,
        entries: vec![EntrySummary {
            action: "revoke",
            target: "a".into(),
            details: String::new(),
            result: EntryResult::Unknown,
        }],
    };
    let mut bytes = Vec::new();
    write_audit_csv(&mut bytes, &[decision]).unwrap();
    assert!(
        str::from_utf8(&bytes)
            .unwrap()
            .contains(",\"'\t=HYPERLINK(\"\"x\"\")\",")
    );
}

#[test]
fn an_export_with_any_label_imports_and_selects_its_own_robots() {
    let can_be_syntax = |character: &char| {
        character.is_whitespace()
            || is_invisible_character(*character)
            || (character.nfkc()).any(|folded| folded.is_ascii_punctuation())
    };
    let values = (('\0'..='\u{ffff}').filter(can_be_syntax))
        .chain(['\u{338}', '“', '”'])
        .flat_map(|character| {
            [
                format!("{character}x"),
                format!("x{character}y=z"),
                format!("x{character}"),
            ]
        })
        .chain(["\u{958}".repeat(80), "x＂\u{2028}amr-9\u{2028}＂".into()]);
    for value in values {
        let Ok(labels) = Labels::from_pairs([("note", value.as_str())]) else {
            continue;
        };
        let robots = ["amr-1", "amr-2"].map(|id| RobotView {
            terms: Default::default(),
            cell: None,
            id: id.parse().unwrap(),
            status: RobotStatus::Active,
            version: 1,
            site: Some("north".into()),
            zones: vec!["dock".into()],
            labels: labels.clone(),
            key_hash: Some(hash_key(id)),
        });
        let mut bytes = Vec::new();
        write_inventory_csv(&mut bytes, &robots, &[]).unwrap();
        let Inventory { rows, errors, .. } = parse_inventory(&bytes).unwrap();
        assert_eq!((rows.len(), errors), (2, vec![]), "{value:?}");
        let imported = rows[0].enrolment.clone().unwrap().labels.unwrap();
        let [actual, expected] = [&imported, &labels].map(|labels| {
            Vec::from_iter(
                labels
                    .iter()
                    .map(|(key, value)| (key, String::from_iter(value.nfd()))),
            )
        });
        assert_eq!(actual, expected);
        for text in [
            decode_text(&bytes).unwrap(),
            serde_json::to_string(&robots).unwrap(),
        ] {
            let ids = list_offered_ids(&select_text(&text));
            assert_eq!(ids.as_deref(), Some("amr-1 amr-2"), "{text}");
        }
    }
}
