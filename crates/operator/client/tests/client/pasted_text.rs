//! Every enrolled ID in pasted text is selected or named, whatever the list reader takes it for.

use std::collections::BTreeSet;

use qlease_client::*;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::mock_cluster::MockCluster;
use crate::plan::select_ids;

const CASE_COUNT: u64 = 1500;
const ROBOT_IDS: [&str; 12] = [
    "n-1", "n-2", "n-3", "n-4", "AMR_7", "r8", "101", "102", "103", "104", "atlas", "Boreas",
];
/// The first line of a generated text. `{}` stands for an ID, and `~` for the delimiter.
const FIRST_LINES: [&str; 14] = [
    "",
    "Hi, please revoke these",
    "Revoke:",
    "Seen by {}",
    "id~fault",
    "fault~id",
    "fault~robot~contact",
    "Vehicle~Remark",
    "Robots~~",
    "robot~{}",
    "name",
    "{}~stolen",
    "sep={}",
    "ID  STATUS  VERSION  {}",
];
const LINES: [&str; 26] = [
    "{}",
    "{}~{}",
    "{}~{}~{}",
    "{}~stolen",
    "lidar~{}",
    "\"~{}",
    "{}~\"",
    "\"bent~{}",
    "7\" wheel\"~{}",
    "\"{}\"~\"hit\n{}\"",
    "{}, {} and {}",
    "please revoke {}, {} and {}.",
    "{} is fine, leave it",
    "{} ({})",
    "{} {} active 3",
    "{}. {}",
    "1. {}. {}",
    "- [x] {}",
    "Keep",
    "Keep revoked (aisle 3):",
    "keep~{}",
    "... and {}",
    "# {}",
    "{} // {}",
    "/* {} */ {}",
    "{\"keep\": \"{}\"}",
];

struct GeneratedText {
    text: String,
    robot_ids: BTreeSet<&'static str>,
    /// The IDs that are outside comments, and not under a header with a named ID column.
    significant_ids: BTreeSet<&'static str>,
}

fn generate_text(seed: u64) -> GeneratedText {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let delimiter = [",", ", ", ";", "\t", " | ", "   ", " "]
        .choose(random)
        .unwrap();
    let first_line = *FIRST_LINES.choose(random).unwrap();
    let has_named_column = ["id", "ID", "robot", "Robot"]
        .iter()
        .any(|name| first_line.contains(name));
    // Few forms in one text make it resemble a table.
    let form_count = random.random_range(1..=3);
    let forms = Vec::from_iter((0..form_count).map(|_| *LINES.choose(random).unwrap()));
    let line_count = random.random_range(1..=3);
    let lines = Vec::from_iter((0..line_count).map(|_| *forms.choose(random).unwrap()));
    let mut unused_ids = ROBOT_IDS.to_vec();
    unused_ids.shuffle(random);
    let (mut text, mut robot_ids, mut significant_ids) =
        (String::new(), BTreeSet::new(), BTreeSet::new());
    for line in [first_line].into_iter().chain(lines) {
        let has_comment = line.contains(['#', '/']);
        let mut line = line.replace('~', delimiter);
        while line.contains("{}") {
            let id = unused_ids.pop().unwrap();
            line = line.replacen("{}", id, 1);
            robot_ids.insert(id);
            if !has_comment && !has_named_column {
                significant_ids.insert(id);
            }
        }
        text += &(line + ["\n", "\r\n"].choose(random).unwrap());
    }
    GeneratedText {
        text,
        robot_ids,
        significant_ids,
    }
}

async fn start_fleet() -> MockCluster {
    let cluster = MockCluster::start().await;
    for id in ROBOT_IDS {
        cluster.enrol_robot(id).await;
    }
    cluster
}

async fn plan_text(
    cluster: &MockCluster,
    text: &str,
    operation: &RobotOperation,
) -> Result<ChangePlan, ClientError> {
    cluster
        .client
        .plan_verified_change(&select_ids(text), operation, PlanOptions::default())
        .await
}

fn list_signed_ids(plan: &ChangePlan) -> Vec<&str> {
    Vec::from_iter(plan.changes.iter().map(|change| change.robot_id.as_str()))
}

fn is_reported(plan: &ChangePlan, id: &str) -> bool {
    plan.not_applied
        .iter()
        .any(|unapplied| unapplied.id.contains(id))
}

fn create_admission() -> RobotOperation {
    RobotOperation::Admit {
        zones: vec!["lift".into()],
    }
}

#[tokio::test]
async fn every_enrolled_id_in_generated_text_is_selected_or_named() {
    let cluster = start_fleet().await;
    for seed in 0..CASE_COUNT {
        let GeneratedText {
            text,
            robot_ids,
            significant_ids,
        } = generate_text(seed);
        let operation = if seed % 3 == 0 {
            create_admission()
        } else {
            RobotOperation::Revoke
        };
        let plan = match plan_text(&cluster, &text, &operation).await {
            Err(ClientError::Input(InputError::NoIds)) if significant_ids.is_empty() => continue,
            result => result.unwrap(),
        };
        let signed_ids = list_signed_ids(&plan);
        let previewed_ids = Vec::from_iter(plan.robots.iter().map(|robot| robot.id.as_str()));
        assert_eq!(previewed_ids, signed_ids, "{text:?}");
        assert!(
            signed_ids.iter().all(|id| robot_ids.contains(id)),
            "{text:?}"
        );
        for id in robot_ids {
            let is_ignored = plan
                .ignored_ids
                .iter()
                .any(|ignored| ignored.as_str() == id);
            assert!(
                signed_ids.contains(&id)
                    || is_reported(&plan, id)
                    || is_ignored && !significant_ids.contains(id),
                "{id} in {text:?}: {plan:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_revocation_acts_on_the_certain_ids_and_reports_the_doubtful_ones() {
    let cluster = start_fleet().await;
    for (text, expected_ids, reported_ids) in [
        (
            "fault\tid\nlidar\tn-1\n\"\tn-2\n\"\tn-3\n",
            "n-1 n-2 n-3",
            &[][..],
        ),
        (
            "fault\tid\n\"bent\tn-1\n7\"\tn-2\nlidar\tn-3\n",
            "n-2 n-3",
            &["n-1"],
        ),
        ("Atlas\tstolen\nn-1\tstolen\n", "atlas n-1", &[]),
        (
            "aTLas\tstolen\nbOREAS\tstolen\nn-1\tstolen\n",
            "Boreas atlas n-1",
            &[],
        ),
        ("Hi, please revoke these\n101, 102\n", "", &["101", "102"]),
        ("Vehicle,Remark\nn-1,hit n-2\n", "n-1", &["Vehicle", "n-2"]),
        (
            "Revoke these 2:\nn-1\nKeep (aisle 3):\nn-2\n",
            "n-1",
            &["n-2"],
        ),
        ("101. 102. 103", "103", &["101", "102"]),
        ("n-1, n-2 active 3 days ago", "n-1", &["n-2"]),
        ("robot,r8\nn-1\n", "n-1", &["r8"]),
    ] {
        let plan = plan_text(&cluster, text, &RobotOperation::Revoke)
            .await
            .unwrap();
        assert_eq!(list_signed_ids(&plan).join(" "), expected_ids, "{text:?}");
        assert!(
            reported_ids.iter().all(|id| is_reported(&plan, id)),
            "{text:?}"
        );
    }
}

#[tokio::test]
async fn comments_and_other_columns_are_named_without_failing_the_change() {
    let cluster = start_fleet().await;
    for text in ["n-1\n# n-2, atlas\n", "id,contact\nn-1,n-2 and atlas\n"] {
        let plan = plan_text(&cluster, text, &create_admission())
            .await
            .unwrap();
        assert_eq!(
            (list_signed_ids(&plan), &plan.not_applied),
            (vec!["n-1"], &vec![])
        );
        assert_eq!(
            Vec::from_iter(plan.ignored_ids.iter().map(|id| id.as_str())),
            ["atlas", "n-2"]
        );
    }
}

#[tokio::test]
async fn prose_holds_back_a_change_that_adds_trust_and_a_mistyped_id_does_not() {
    let cluster = start_fleet().await;
    for text in [
        "n-1\nKeep\nn-2",
        "n-1\nkeep,n-2",
        "n-1\nAisle3:\nn-2",
        "Do not admit\nn-1\nn-2",
        "n-1\n保留\nn-2",
        &join_id_arguments(&["n-1", "not", "n-2"].map(String::from)),
    ] {
        let plan = plan_text(&cluster, text, &create_admission())
            .await
            .unwrap();
        assert!(plan.changes.is_empty(), "{text:?}");
        assert!(
            is_reported(&plan, "n-1") && is_reported(&plan, "n-2"),
            "{text:?}"
        );
    }
    let plan = plan_text(&cluster, "n-1\nm-9\nn#2\natlas", &create_admission())
        .await
        .unwrap();
    assert_eq!(list_signed_ids(&plan), ["atlas", "n-1"]);
}

#[tokio::test]
async fn a_reported_row_says_which_ids_are_selected_and_suggests_the_others() {
    let cluster = start_fleet().await;
    let text = "n-1 is fine, leave it\nplease revoke n-2, n-3 and atlas.\n";
    let plan = plan_text(&cluster, text, &RobotOperation::Revoke)
        .await
        .unwrap();
    let [note, sentence] = &plan.not_applied[..] else {
        panic!("{plan:?}");
    };
    assert!(
        note.message.starts_with("the selection includes n-1 "),
        "{note}"
    );
    assert_eq!(
        Vec::from_iter(sentence.suggestions.iter().map(|id| id.as_str())),
        ["atlas", "n-2", "n-3"]
    );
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

#[test]
fn oversized_labels_and_tables_are_rejected_before_they_are_scanned() {
    let error = parse_labels(&"a=b,".repeat(2000)).unwrap_err();
    assert!(
        error.to_string().starts_with("labels take 8000 bytes"),
        "{error}"
    );
    let text = format!("id{}\n{}", ",c".repeat(300), "n-1,c\n".repeat(10));
    assert!(split_robot_ids(&text).iter().all(|item| item.contains(' ')));
}

#[tokio::test]
async fn a_header_without_an_id_column_selects_no_robot_with_a_column_name() {
    let cluster = start_fleet().await;
    for id in ["site", "status"] {
        cluster.enrol_robot(id).await;
    }
    let export = format!(
        "\"site\",\"zones\",\"key_hash\",\"labels\",\"status\"\n\"north\",\"dock\",\"{}\",\"\",\"active\"\n",
        "a1".repeat(32)
    );
    for (text, expected_ids) in [
        (export.as_str(), ""),
        ("Site,Zones\nnorth,dock\n", ""),
        ("site\nn-1\n", "n-1 site"),
        ("site,status\nn-1,n-2\n", "n-1 n-2 site status"),
        ("n-1,site,zones\nn-2,n-3,n-4\n", "n-1 n-2 n-3 n-4 site"),
        ("site,zones\nn-1\n", "n-1 site"),
        ("site,zones", "site"),
    ] {
        let plan = plan_text(&cluster, text, &RobotOperation::Revoke)
            .await
            .unwrap();
        assert_eq!(list_signed_ids(&plan).join(" "), expected_ids, "{text:?}");
        assert!(
            expected_ids.contains("site")
                || ["site", "Site"].iter().any(|id| is_reported(&plan, id)),
            "{text:?}"
        );
    }
}

#[tokio::test]
async fn letter_case_of_an_id_does_not_change_the_selection() {
    let cluster = start_fleet().await;
    for (template, expected_ids) in [
        ("{}\nDo not revoke:\nn-3\n", "atlas"),
        ("n-1\n{} (stolen)\nn-2\n", "atlas n-1 n-2"),
        ("n-1 ({})\n", "n-1"),
        ("{} hit n-2\n", "atlas"),
        ("n-1\nKeep:\n{}\n", "n-1"),
    ] {
        for spelling in ["atlas", "Atlas", "ATLAS"] {
            let text = template.replace("{}", spelling);
            let plan = plan_text(&cluster, &text, &RobotOperation::Revoke)
                .await
                .unwrap();
            assert_eq!(list_signed_ids(&plan).join(" "), expected_ids, "{text:?}");
        }
    }
}
