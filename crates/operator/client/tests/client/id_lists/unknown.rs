//! Words that name no enrolled robot.

use super::*;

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
