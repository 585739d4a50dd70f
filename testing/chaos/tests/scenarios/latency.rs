//! P5 and the acknowledgement time with each Byzantine behaviour on two replicas: the proposer and
//! its successor. The measured time is virtual, and includes the start of the fault.

use crate::harness::Scenario;

/// Replica 0 proposes the first 128 blocks, unless a round fails.
fn check_behaviour(behaviour: &str) {
    let overrides = format!(
        r#"
        virtual_time = true
        duration_s = 10
        windows = [{{ name = "onset", from_s = 2, to_s = 4 }}]
        faults = [{{ at_s = 2, kind = "byzantine", replicas = [0, 1], behaviours = ["{behaviour}"] }},
                  {{ at_s = 2, kind = "stop_robots", robots = {{ percent = 1 }}, duration_s = 1 }}]
        [decisions]
        rate_per_minute = 50
        bursts = [{{ at_s = 3, duration_s = 5, count = 500, site = "north" }}]"#
    );
    let report = Scenario::read_file("chaos/two-byzantine-replicas", &overrides).check_promises();
    report.assert_conditions("network = 'warehouse'");
    report.assert_at_most("worst_site_renewal_p99_ms", 300.0);
    report.assert_at_most("windows/onset/renewal_p99_ms", 300.0);
    report.assert_at_most("decision_ack_max_ms", 3000.0);
}

macro_rules! define_behaviour_tests {
    ($($behaviour:ident),*) => {$(
        #[test]
        #[ignore = "takes up to a minute"]
        fn $behaviour() {
            check_behaviour(stringify!($behaviour));
        }
    )*};
}

define_behaviour_tests!(
    sign_stale_state,
    sign_future_expiry,
    acknowledge_early,
    equivocate,
    censor_revocations,
    forge_decisions,
    replay_decisions,
    false_history,
    false_height,
    falsify_time,
    withhold_signatures,
    intermittent_signatures,
    invalid_signatures,
    delay_messages,
    replay_messages,
    flood_messages,
    malform_messages
);
