//! The property that no text changes a robot that its author did not select.

use super::*;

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
