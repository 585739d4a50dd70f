//! The size and the summaries of a history.

use super::*;

#[test]
fn history_size_does_not_grow_with_checks_or_shards() {
    let measure_size = |history: &History| borsh::to_vec(history).unwrap().len();
    let short = record_trust_until(10_000, Vec::new());
    let mut merged = record_trust_until(600_000, Vec::new());
    merged.merge(short.clone());
    assert_eq!(measure_size(&merged), measure_size(&short));
    assert_eq!(
        borsh::from_slice::<History>(&borsh::to_vec(&merged).unwrap()).unwrap(),
        merged
    );
}

#[test]
fn summary_is_limited_to_a_site_and_a_window() {
    let report = check_history(
        &record_trust_until(20_000, vec![create_revocation()]),
        &CheckParameters::default(),
    );
    for (site, window, expected_counts) in [
        (Some(0), None, (1, 1)),
        (Some(1), None, (0, 0)),
        (None, Some(0..11_000_000), (1, 0)),
    ] {
        let summary = report.summarize(&Filter { site, window });
        assert_eq!(
            (summary.revocation_count, summary.violation_count),
            expected_counts
        );
    }
}
