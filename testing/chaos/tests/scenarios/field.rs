//! P5 and degraded time in `scenarios/field`. The fleets have few access points, but each has its full
//! number of robots, and the same share of them is revoked.

use crate::field_runs::{NO_FAULTS, map_seeds, run_seed, run_seeds};
use crate::harness::{Report, Scenario};

const P99: &str = "worst_site_renewal_p99_ms";
const DEGRADED: &str = "degraded_percent";

pub(crate) const DENSE_RADIO: &str = "network.radio.robots_per_access_point = 250";
const ROAMING_RADIO: &str = "network.radio = { roaming_gap_max_ms = 1000, loss_percent = 2 }";
pub(crate) const THIN_UPLINK: &str = "network.uplink.capacity_mbit_s = 2";
const INTERCONTINENTAL_LINKS: &str = "network.wan.round_trip_ms = [[160, 105, 225, 4]]";

/// The feed's load does not depend on the neighbours, which are most of a run's cost.
pub(crate) const NO_NEIGHBOURS: &str = "neighbours.mean_count = 0";

fn resize_site(robot_count: u32) -> String {
    format!("sites = [{{ name = 'a', robot_count = {robot_count}, zone_count = 20 }}]\n")
}

pub(crate) fn resize_incident(robot_count: u32, revocation_count: u32) -> String {
    let burst = format!("{{ at_s = 12, duration_s = 5, count = {revocation_count} }}");
    format!("{}decisions.bursts = [{burst}]\n", resize_site(robot_count))
}

#[track_caller]
fn assert_limit(reports: &[Report], window: &str, key: &str, limit: f64) {
    for report in reports {
        report.assert_at_most(&format!("windows/{window}/{key}"), limit);
    }
}

#[track_caller]
fn assert_limits(reports: &[Report], key: &str, [steady_limit, burst_limit]: [f64; 2]) {
    assert_limit(reports, "steady", key, steady_limit);
    assert_limit(reports, "burst", key, burst_limit);
}

#[track_caller]
pub(crate) fn assert_full_speed(reports: &[Report]) {
    assert_limits(reports, DEGRADED, [0.01, 0.1]);
    assert_limits(reports, P99, [300.0; 2]);
}

#[test]
#[ignore = "takes over 10 s"]
fn incident_ends_trust_within_250_ms_and_full_speed_within_half_a_second() {
    let reports = run_seeds(
        "incident",
        "network = 'warehouse'",
        &resize_incident(280, 100),
    );
    assert_limits(&reports, DEGRADED, [0.01; 2]);
    assert_limits(&reports, P99, [300.0; 2]);
    assert_limit(&reports, "burst", "trust_after_submit_p99_ms", 250.0);
    assert_limit(&reports, "burst", "slowdown_after_submit_p99_ms", 500.0);
    assert_limit(&reports, "steady", "radio_frames_per_robot_s", 14.0);
    assert_limit(&reports, "steady", "limited_percent", 4.5);
}

#[test]
#[ignore = "takes over 10 s"]
fn dense_access_point_keeps_full_speed() {
    assert_full_speed(&run_seeds("dense", DENSE_RADIO, &resize_incident(250, 75)));
}

pub(crate) const SLOW_RADIO: &str = "network.radio.capacity_mbit_s = 6";

#[test]
#[ignore = "takes over 10 s"]
fn slow_radio_keeps_full_speed() {
    assert_full_speed(&run_seeds(
        "slow-radio",
        SLOW_RADIO,
        &resize_incident(120, 40),
    ));
}

/// With ML-DSA alone, seed 28 misses P5 with either queue, and every seed with the shorter one.
#[test]
#[ignore = "takes over 10 s"]
fn short_uplink_queue_keeps_the_renewal_budget() {
    for queue_ms in [25, 50] {
        let overrides = format!(
            "{NO_NEIGHBOURS}
network.uplink.queue_ms = {queue_ms}"
        );
        assert_full_speed(
            &[28, 1, 2].map(|seed| run_seed("thin-uplink", THIN_UPLINK, &overrides, seed)),
        );
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn forty_neighbours_keep_full_speed() {
    assert_full_speed(&run_seeds(
        "crowded",
        "neighbours.mean_count = 40",
        &resize_incident(180, 60),
    ));
}

#[test]
#[ignore = "takes over 10 s"]
fn crowded_zone_keeps_full_speed() {
    let crowd = "faults = [{ kind = 'crowd_robots', robots.count = 180, mean_count = 30 }]";
    assert_full_speed(&run_seeds("crowded-zone", crowd, &resize_site(180)));
}

#[test]
#[ignore = "takes over 10 s"]
fn flooding_robot_slows_no_other() {
    assert_full_speed(&run_seeds(
        "flooding-robot",
        "faults = [{ behaviours = ['flood_requests'] }]",
        "",
    ));
}

#[test]
#[ignore = "takes over 10 s"]
fn lossy_radio_meets_its_targets() {
    let reports = run_seeds(
        "lossy-radio",
        "network.radio.loss_percent = 10",
        &resize_incident(120, 40),
    );
    assert_limits(&reports, DEGRADED, [0.1; 2]);
    assert_limits(&reports, P99, [300.0; 2]);
}

#[test]
#[ignore = "takes over 10 s"]
fn jitter_with_loss_keeps_the_renewal_budget() {
    let conditions = "network.radio = { delay_p99_ms = 70, loss_percent = 5 }";
    for seed in 1..=10 {
        run_seed("lossy-jitter", conditions, NO_FAULTS, seed).assert_at_most(P99, 300.0);
    }
}

/// The limit needs the whole fleet: among 300 robots, the lengths of a few gaps decide the result.
#[test]
#[ignore = "takes over 10 s"]
fn roaming_gaps_end_no_lease() {
    let reports = run_seeds("roaming", ROAMING_RADIO, "");
    assert_limits(&reports, DEGRADED, [0.8; 2]);
    assert_limit(&reports, "steady", "conservative_percent", 0.005);
}

#[test]
#[ignore = "takes over 10 s"]
fn early_contacts_hide_roaming_gaps() {
    let conditions =
        format!("{ROAMING_RADIO}\nneighbours = {{ notice_s = 2, distant_percent = 50 }}");
    assert_limits(
        &run_seeds("early-contacts", &conditions, &resize_incident(180, 54)),
        DEGRADED,
        [0.01; 2],
    );
}

#[test]
#[ignore = "takes over 10 s"]
fn zone_closure_slows_no_robot() {
    let bursts = "decisions.bursts = [
        { at_s = 1, duration_s = 5, count = 30, kind = 'admit' },
        { at_s = 12, duration_s = 5, count = 30, kind = 'remove_from_zones' }]";
    let reports = run_seeds("zone-closure", bursts, &(resize_site(120) + bursts));
    assert_limit(&reports, "burst", DEGRADED, 0.01);
}

#[test]
#[ignore = "takes over 10 s"]
fn withholding_gateway_slows_no_robot() {
    let conditions = format!("{DENSE_RADIO}\nfaults = [{{ kind = 'byzantine_gateways' }}]");
    assert_full_speed(&run_seeds(
        "withholding-gateway",
        &conditions,
        &resize_incident(250, 75),
    ));
}

#[test]
#[ignore = "takes several minutes"]
fn withholding_gateway_slows_no_robot_on_many_seeds() {
    let conditions = format!("{DENSE_RADIO}\nfaults = [{{ kind = 'byzantine_gateways' }}]");
    let overrides = resize_incident(250, 75);
    for seed in 4..=40 {
        let report = run_seed("withholding-gateway", &conditions, &overrides, seed);
        assert_full_speed(&[report]);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn gateway_that_dies_in_an_incident_slows_no_robot() {
    let conditions = "network.radio.robots_per_access_point = 200
        faults = [{ kind = 'kill', gateways = [{ index = 0 }] }, { kind = 'kill', gateways = [{ index = 1 }] }]";
    let bursts = "decisions.bursts = [
        { at_s = 12, duration_s = 4, count = 20 }, { at_s = 28, duration_s = 4, count = 20 }]";
    assert_full_speed(&run_seeds(
        "gateway-failure",
        conditions,
        &(resize_site(200) + bursts),
    ));
}

#[test]
#[ignore = "takes over 10 s"]
fn isolated_robots_keep_full_speed() {
    assert_full_speed(&run_seeds(
        "isolated-robots",
        "faults = [{ kind = 'isolate_robots' }]",
        &resize_incident(120, 40),
    ));
}

/// In a smaller site, most pairs would have met during the warm-up.
#[test]
#[ignore = "takes over 10 s"]
fn site_that_boots_without_pair_keys_is_rarely_degraded() {
    for seed in 1..=3 {
        let overrides = format!("virtual_time = true\nseed = {seed}");
        let report = crate::harness::Scenario::read_file("field/cold-boot", &overrides)
            .run_without_violation();
        report.assert_at_most("windows/boot/degraded_percent", 5.0);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn cold_keys_meet_their_targets() {
    let conditions = "neighbours.pair_keys = 'cold'\nnetwork.radio.capacity_mbit_s = 12";
    for report in run_seeds("cold-keys", conditions, &resize_site(300)) {
        report.assert_at_most("windows/steady/degraded_percent", 0.5);
        report.assert_at_most(P99, 300.0);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn stall_causes_no_renewal_storm() {
    let conditions = "network.radio.robots_per_access_point = 130
        faults = [{ kind = 'pause', duration_s = 3 }]";
    assert_limit(
        &run_seeds("stall", conditions, &resize_incident(260, 8)),
        "recovered",
        DEGRADED,
        0.5,
    );
}

/// The site of `journal/bugs/late-recovery-after-stall.md`, with loss between the servers.
#[test]
fn small_site_recovers_from_a_stall_within_1500_ms() {
    let conditions = "faults = [{ kind = 'pause', duration_s = 3 }]";
    let overrides =
        resize_incident(138, 4) + "neighbours.mean_count = 3\nnetwork.wan.loss_percent = 1";
    for report in run_seeds("stall", conditions, &overrides) {
        report.assert_at_least("slowdown_count", 100.0);
        report.assert_at_most("recovery_ms", 1500.0);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn boot_causes_no_persistent_collapse() {
    let conditions = "neighbours.mean_count = 32\nnetwork.radio.robots_per_access_point = 100";
    for report in run_seeds(
        "persistent-collapse",
        conditions,
        &(resize_site(200) + NO_FAULTS),
    ) {
        report.assert_at_most(DEGRADED, 0.01);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn thin_uplink_meets_its_targets() {
    let reports = run_seeds("thin-uplink", THIN_UPLINK, NO_NEIGHBOURS);
    assert_limits(&reports, DEGRADED, [0.01; 2]);
    assert_limits(&reports, P99, [200.0, 300.0]);
}

#[test]
#[ignore = "takes over 10 s"]
fn lossy_thin_uplink_carries_seven_correct_replicas() {
    let overrides = format!("{NO_NEIGHBOURS}\n{NO_FAULTS}\nnetwork.wan.loss_percent = 1");
    assert_full_speed(&run_seeds("thin-uplink", THIN_UPLINK, &overrides));
}

#[test]
#[ignore = "takes over 10 s"]
fn firewall_that_blocks_udp_slows_no_robot() {
    let overrides = format!("{NO_NEIGHBOURS}\nnetwork.uplink.blocks_udp = true");
    assert_full_speed(&run_seeds("thin-uplink", THIN_UPLINK, &overrides));
}

#[test]
#[ignore = "takes over 10 s"]
fn intercontinental_links_meet_their_targets() {
    let conditions = format!("{INTERCONTINENTAL_LINKS}\nnetwork.wan.loss_percent = 0.1");
    let reports = run_seeds("intercontinental", &conditions, NO_NEIGHBOURS);
    assert_limits(&reports, P99, [200.0, 250.0]);
    assert_limit(&reports, "burst", DEGRADED, 0.01);
}

/// Four sites, one at each location, get as many revocations a second as all 24 of the scenario.
#[test]
#[ignore = "takes over 10 s"]
fn intercontinental_incident_meets_its_targets() {
    let sites =
        ["a", "b", "c", "d"].map(|name| format!("{{ name = '{name}', robot_count = 420 }}"));
    let overrides = format!("{NO_NEIGHBOURS}\nsites = [{}]", sites.join(", "));
    let reports = run_seeds(
        "intercontinental-incident",
        INTERCONTINENTAL_LINKS,
        &overrides,
    );
    assert_limits(&reports, P99, [200.0, 250.0]);
    assert_limit(&reports, "burst", DEGRADED, 0.01);
}

#[test]
#[ignore = "takes over 10 s"]
fn one_percent_loss_between_continents_keeps_the_renewal_budget() {
    let overrides = format!("{NO_NEIGHBOURS}\nnetwork.wan.loss_percent = 1");
    assert_full_speed(&run_seeds(
        "intercontinental",
        INTERCONTINENTAL_LINKS,
        &overrides,
    ));
}

const OVERLOAD_SHARE: &str = "windows/overload/busiest_access_point_percent";
const OVERLOAD_RADIO: &str = "network.radio.robots_per_access_point = 100";

fn limit_capacity(percent: f64) -> String {
    format!(
        "faults = [{{ at_s = 5, duration_s = 15, kind = 'limit_radio', capacity_percent = {percent:.1} }},
         {{ at_s = 0, kind = 'byzantine', replicas = [0, 4], behaviours = ['sign_stale_state', 'equivocate'] }}]\n"
    )
}

pub(crate) fn measure_demand_percent(overrides: &str) -> f64 {
    run_seed(
        "overload",
        OVERLOAD_RADIO,
        &(limit_capacity(100.0) + overrides),
        1,
    )
    .get_number(OVERLOAD_SHARE)
}

/// Runs `overload` with half of `demand_percent` as its capacity.
pub(crate) fn run_overload(demand_percent: f64, seed: u64) -> Report {
    let conditions = format!("{OVERLOAD_RADIO}\nneighbours.mean_count = 20");
    let overrides = limit_capacity(demand_percent / 2.0);
    let report = run_seed("overload", &conditions, &overrides, seed);
    // Without an overload it is below 10.
    report.assert_at_least("windows/overload/limited_percent", 80.0);
    report
}

#[test]
#[ignore = "takes over 10 s"]
fn overload_ends_within_three_seconds() {
    let demand_percent = measure_demand_percent("");
    let reports = map_seeds(|seed| run_overload(demand_percent, seed));
    assert_limit(&reports, "recovered", DEGRADED, 0.1);
}

/// Useful airtime is what the delivered renewals and trust cost on an uncongested channel.
#[test]
#[ignore = "takes over 10 s"]
fn overload_keeps_most_airtime_useful() {
    let [total_demand, renewal_demand] = ["", NO_NEIGHBOURS].map(measure_demand_percent);
    for seed in 1..=3 {
        let report = run_overload(total_demand, seed);
        let get_figure = |key| report.get_number(&format!("windows/overload/{key}"));
        let missing_renewals =
            get_figure("missing_renewal_count") / get_figure("scheduled_renewal_count");
        let missing_trust = f64::max(
            get_figure("distrusted_neighbour_percent") / 100.0,
            get_figure("untrusted_contact_count") / get_figure("contact_count"),
        );
        let served_demand = (1.0 - missing_renewals) * renewal_demand
            + (1.0 - missing_trust) * (total_demand - renewal_demand);
        let useful_percent = 100.0 * served_demand / (total_demand / 2.0);
        assert!(
            useful_percent >= 80.0,
            "useful_percent is {useful_percent} with seed {seed}"
        );
    }
}

/// On these seeds, simultaneous requests for signed time overflowed the queue.
#[test]
#[ignore = "takes over 10 s"]
fn signed_time_fits_an_uplink_queue_of_50_ms() {
    let overrides = format!("{NO_NEIGHBOURS}\nnetwork.uplink.queue_ms = 50");
    for seed in [5, 6] {
        let report = run_seed("thin-uplink", THIN_UPLINK, &overrides, seed);
        report.assert_at_most("windows/steady/worst_site_renewal_p99_ms", 300.0);
    }
}

/// The whole fleet, with and without site changes during the gathering.
#[test]
#[ignore = "takes up to a minute"]
fn crowded_zone_keeps_full_speed_during_site_changes() {
    let crowd = "faults = [{ kind = 'crowd_robots', robots.count = 180, mean_count = 30 }]";
    for overrides in [
        "",
        "decisions.bursts = [{ at_s = 11, duration_s = 10, count = 8 }]",
    ] {
        assert_full_speed(
            &[5004, 5017, 5023].map(|seed| run_seed("crowded-zone", crowd, overrides, seed)),
        );
    }
}

/// Few seeds have a site change during the failover.
#[test]
#[ignore = "takes several minutes"]
fn gateway_that_starts_withholding_in_an_incident_slows_no_robot() {
    let conditions = format!("{DENSE_RADIO}\nfaults = [{{ kind = 'byzantine_gateways' }}]");
    let overrides = resize_incident(250, 75) +
        "faults = [
           { at_s = 0, kind = 'byzantine', replicas = [0, 4], behaviours = ['sign_stale_state', 'equivocate'] },
           { at_s = 12.5, kind = 'byzantine_gateways', gateways = [{ index = 0 }], behaviours = ['withhold_relayed'] },
         ]";
    for seed in 4..=40 {
        assert_full_speed(&[run_seed(
            "withholding-gateway",
            &conditions,
            &overrides,
            seed,
        )]);
    }
}

/// Rotations need real time. About one renewal in ten falls into a rotation here.
#[test]
#[ignore = "takes half a minute"]
fn key_rotations_keep_the_renewal_budget_on_a_thin_uplink() {
    let overrides = format!(
        "{NO_NEIGHBOURS}
         duration_s = 20
         sites = [{{ name = 'a', robot_count = 200 }}]
         decisions = {{ rate_per_minute = 0, bursts = [] }}
         windows = []
         faults = [
           {{ at_s = 0, kind = 'byzantine', replicas = [0, 4], behaviours = ['sign_stale_state', 'equivocate'] }},
           {{ at_s = 1, kind = 'rotate_keys' }}, {{ at_s = 6, kind = 'rotate_keys' }},
           {{ at_s = 11, kind = 'rotate_keys' }}, {{ at_s = 16, kind = 'rotate_keys' }},
         ]"
    );
    let report = Scenario::read_file("field/thin-uplink", &overrides).run_without_violation();
    report.assert_conditions(THIN_UPLINK);
    report.assert_at_most("worst_site_renewal_p99_ms", 300.0);
    report.assert_at_most("slowdown_count", 0.0);
}
