//! P5 and the acknowledgement time with each Byzantine behaviour on two replicas: the proposer and
//! its successor. The measured time includes the start of the fault.

use crate::harness::Scenario;

fn check_behaviour(behaviour: &str, is_virtual: bool) {
    // Replica 0 proposes until a round fails, which in virtual time takes a fault.
    let replicas = if is_virtual {
        "replicas = [0, 1]"
    } else {
        "proposers = 2"
    };
    let overrides = format!(
        r#"
        virtual_time = {is_virtual}
        duration_s = 10
        windows = [{{ name = "onset", from_s = 2, to_s = 4 }}]
        faults = [{{ at_s = 2, kind = "byzantine", {replicas}, behaviours = ["{behaviour}"] }},
                  {{ at_s = 2, kind = "stop_robots", robots = {{ percent = 1 }}, duration_s = 1 }}]
        [decisions]
        rate_per_minute = 50
        bursts = [{{ at_s = 3, duration_s = 5, count = 500, site = "north" }}]"#
    );
    let report = Scenario::read_file("chaos/two-byzantine-replicas", &overrides).check_promises();
    report.assert_conditions("network = 'warehouse'");
    // A larger lag means that the machine is too busy for the other figures to be valid.
    report.assert_at_most("generator/lag_p99_ms", 50.0);
    report.assert_at_most("worst_site_renewal_p99_ms", 300.0);
    report.assert_at_most("windows/onset/renewal_p99_ms", 300.0);
    report.assert_at_most("decision_ack_max_ms", 3000.0);
}

macro_rules! define_behaviour_tests {
    ($module:ident, $is_virtual:literal, [$($behaviour:ident),*]) => {
        mod $module {$(
            #[test]
            #[ignore = "takes up to a minute"]
            fn $behaviour() {
                super::check_behaviour(stringify!($behaviour), $is_virtual);
            }
        )*}
    };
}

define_behaviour_tests!(
    virtual_time,
    true,
    [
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
        invalid_signatures
    ]
);

// These act on connections and on the receivers' CPU time, which virtual time does not model.
define_behaviour_tests!(
    real_time,
    false,
    [
        delay_messages,
        replay_messages,
        flood_messages,
        malform_messages
    ]
);
