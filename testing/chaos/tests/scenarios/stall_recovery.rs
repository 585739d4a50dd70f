//! The gateways' push of chain values at the end of a stall.

use crate::field::resize_incident;
use crate::field_runs::run_seeds;

#[test]
#[ignore = "takes over 10 s"]
fn dense_access_point_recovers_from_a_stall_within_200_ms() {
    let overrides = resize_incident(250, 8) + "network.radio.robots_per_access_point = 250";
    for report in run_seeds(
        "stall",
        "faults = [{ kind = 'pause', duration_s = 3 }]",
        &overrides,
    ) {
        report.assert_at_least("slowdown_count", 200.0);
        report.assert_at_most("recovery_ms", 200.0);
    }
}
