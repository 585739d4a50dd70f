//! P5 and degraded time in `scenarios/field`, in virtual time. The fleets have few access points, but
//! each has its full number of robots, and the same share of them is revoked.

use crate::harness::{Report, Scenario};

const P99: &str = "worst_site_renewal_p99_ms";

/// Runs `scenarios/field/NAME.toml` with `overrides`.
fn run_scenario(name: &str, overrides: &str) -> Report {
    let overrides = format!("virtual_time = true\n{overrides}");
    let report = Scenario::read_file(&format!("field/{name}"), &overrides).run_without_violation();
    report.assert_conditions("virtual_time = true");
    assert!(
        report.get_number("airtime_us_per_robot_s") > 0.0,
        "the radio was not emulated"
    );
    assert_eq!(report.get_array("warnings"), [""; 0]);
    report.assert_at_most("unacknowledged_decision_count", 0.0);
    assert!(report.get_number("eligible_robot_s") > 1000.0);
    report
}

fn resize_site(robot_count: u32) -> String {
    format!("sites = [{{ name = 'a', robot_count = {robot_count}, zone_count = 20 }}]\n")
}

fn run_incident(name: &str, robot_count: u32, revocation_count: u32) -> Report {
    let burst = format!("{{ at_s = 12, duration_s = 5, count = {revocation_count} }}");
    let decisions = format!("decisions = {{ rate_per_minute = 20, bursts = [{burst}] }}");
    run_scenario(name, &(resize_site(robot_count) + &decisions))
}

/// Asserts the limits of `key` in the windows `steady` and `burst`.
#[track_caller]
fn assert_limits(report: &Report, key: &str, [steady_limit, burst_limit]: [f64; 2]) {
    report.assert_at_most(&format!("windows/steady/{key}"), steady_limit);
    report.assert_at_most(&format!("windows/burst/{key}"), burst_limit);
}

#[track_caller]
fn assert_full_speed(report: &Report) {
    assert_limits(report, "degraded_percent", [0.01, 0.1]);
    assert_limits(report, P99, [300.0; 2]);
}

#[test]
fn dense_access_point_keeps_full_speed() {
    assert_full_speed(&run_incident("dense", 250, 75));
}

#[test]
fn slow_radio_keeps_full_speed() {
    assert_full_speed(&run_incident("slow-radio", 120, 40));
}

#[test]
fn forty_neighbours_keep_full_speed() {
    assert_full_speed(&run_incident("crowded", 180, 60));
}

#[test]
#[ignore = "misses its target"]
fn crowded_zone_keeps_full_speed() {
    assert_full_speed(&run_scenario("crowded-zone", &resize_site(180)));
}

#[test]
fn flooding_robot_slows_no_other() {
    assert_full_speed(&run_scenario("flooding-robot", ""));
}

#[test]
fn lossy_radio_meets_its_targets() {
    let report = run_incident("lossy-radio", 120, 40);
    assert_limits(&report, "degraded_percent", [0.1; 2]);
    assert_limits(&report, P99, [300.0; 2]);
}

#[test]
fn roaming_gaps_end_no_lease() {
    let report = run_incident("roaming", 300, 90);
    assert_limits(&report, "degraded_percent", [0.8; 2]);
    report.assert_at_most("windows/steady/conservative_percent", 0.005);
}

#[test]
#[ignore = "misses its target"]
fn early_contacts_hide_roaming_gaps() {
    assert_limits(
        &run_incident("early-contacts", 180, 54),
        "degraded_percent",
        [0.01; 2],
    );
}

#[test]
fn zone_closure_slows_no_robot() {
    let decisions = "decisions = { rate_per_minute = 20, bursts = [
        { at_s = 1, duration_s = 5, count = 30, kind = 'admit' },
        { at_s = 12, duration_s = 5, count = 30, kind = 'remove_from_zones' }] }";
    let report = run_scenario("zone-closure", &(resize_site(120) + decisions));
    report.assert_at_most("windows/burst/degraded_percent", 0.01);
}

#[test]
fn withholding_gateway_slows_no_robot() {
    assert_full_speed(&run_incident("withholding-gateway", 250, 75));
}

#[test]
fn isolated_robots_keep_full_speed() {
    assert_full_speed(&run_incident("isolated-robots", 120, 40));
}

/// In a smaller site, most pairs would have met during the warm-up.
#[test]
fn cold_keys_meet_their_targets() {
    let report = run_scenario("cold-keys", &resize_site(300));
    report.assert_at_most("windows/steady/degraded_percent", 0.5);
    report.assert_at_most(P99, 300.0);
}

#[test]
fn stall_causes_no_renewal_storm() {
    run_incident("stall", 260, 8).assert_at_most("windows/recovered/degraded_percent", 0.5);
}

#[test]
fn boot_causes_no_persistent_collapse() {
    run_scenario("persistent-collapse", &resize_site(200)).assert_at_most("degraded_percent", 0.01);
}

/// The feed's load does not depend on the neighbours, which are most of a run's cost.
const NO_NEIGHBOURS: &str = "neighbours.mean_count = 0";

#[test]
fn thin_uplink_meets_its_targets() {
    let report = run_scenario("thin-uplink", NO_NEIGHBOURS);
    assert_limits(&report, "degraded_percent", [0.01; 2]);
    assert_limits(&report, P99, [200.0, 300.0]);
}

#[test]
fn lossy_thin_uplink_carries_seven_correct_replicas() {
    let overrides = format!("{NO_NEIGHBOURS}\nfaults = []\nnetwork.wan.loss_percent = 1");
    assert_full_speed(&run_scenario("thin-uplink", &overrides));
}

#[test]
fn intercontinental_links_meet_their_targets() {
    let report = run_scenario("intercontinental", NO_NEIGHBOURS);
    assert_limits(&report, P99, [200.0, 250.0]);
    report.assert_at_most("windows/burst/degraded_percent", 0.01);
}

#[test]
fn one_percent_loss_between_continents_keeps_the_renewal_budget() {
    let overrides = format!("{NO_NEIGHBOURS}\nnetwork.wan.loss_percent = 1");
    assert_full_speed(&run_scenario("intercontinental", &overrides));
}

#[test]
fn firewall_that_blocks_udp_slows_no_robot() {
    let overrides = format!("{NO_NEIGHBOURS}\nnetwork.uplink.blocks_udp = true");
    assert_full_speed(&run_scenario("thin-uplink", &overrides));
}

/// Useful airtime is what the delivered renewals and trust cost on an uncongested channel without
/// early work. Retransmissions, late answers and idle time therefore all count against it.
#[test]
#[ignore = "misses its target"]
fn overload_keeps_renewals_and_has_no_memory() {
    const SHARE: &str = "windows/overload/busiest_access_point_percent";
    let measure_demand_percent = |overrides: &str| {
        let overrides = format!("faults = []\nrobot.use_spare_airtime = false\n{overrides}");
        let report = run_scenario("overload", &overrides);
        report.assert_at_most("degraded_percent", 0.1);
        report.get_number(SHARE)
    };
    let [total_demand, renewal_demand] = ["", NO_NEIGHBOURS].map(measure_demand_percent);
    let capacity_percent = total_demand / 2.0;
    let faults = format!(
        "faults = [{{ at_s = 5, duration_s = 15, kind = 'limit_radio', capacity_percent = {capacity_percent} }},
         {{ at_s = 0, kind = 'byzantine', replicas = [0, 4], behaviours = ['sign_stale_state', 'equivocate'] }}]"
    );
    let report = run_scenario("overload", &faults);

    let get_figure = |key| report.get_number(&format!("windows/overload/{key}"));
    let missing_renewals =
        get_figure("missing_renewal_count") / get_figure("scheduled_renewal_count");
    let missing_trust = f64::max(
        get_figure("distrusted_neighbour_percent") / 100.0,
        get_figure("untrusted_contact_count") / get_figure("contact_count"),
    );
    let served_demand = (1.0 - missing_renewals) * renewal_demand
        + (1.0 - missing_trust) * (total_demand - renewal_demand);
    let useful_percent = 100.0 * served_demand / capacity_percent;
    println!(
        "demand {total_demand:.1}% (renewals {renewal_demand:.1}%), used {:.1}%, useful {useful_percent:.1}%, conservative {:.3}%",
        report.get_number(SHARE),
        get_figure("conservative_percent"),
    );
    report.assert_at_most("windows/overload/conservative_percent", 0.1);
    report.assert_at_most("windows/recovered/degraded_percent", 0.1);
    assert!(
        useful_percent >= 80.0,
        "useful airtime is {useful_percent}%"
    );
}
