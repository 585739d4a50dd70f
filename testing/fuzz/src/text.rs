//! Property: no TOML, JSON, CSV or command-line value makes its parser panic, and a value's text
//! form parses back to the same value.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use qlease_client::inventory::{
    DateOptions, DateOrder, find_time_zone, parse_dated_inventory, parse_inventory,
};
use qlease_client::{ChangePlan, Selector, parse_labels};
use qlease_config::{CellName, FleetConfig, GatewayConfig, HostAddress, ReplicaConfig};
use qlease_core::{Digest, PublicKey, RobotId, SignatureSuite, Timing, TrustBundle};
use qlease_dst::Setup;
use qlease_registry::{Genesis, Labels, Registry};
use qlease_sim::Scenario;
use qlease_vehicle::VehicleTypes;
use serde::de::DeserializeOwned;

const SCENARIO: &str = r#"
seed = 1
duration_s = 30
network = "warehouse"
sites = [{ name = "north", robot_count = 100, zone_count = 4 }]
neighbours = { mean_count = 10, mean_contact_s = 4.0, pair_keys = "cached" }
clocks = { robot_offset_ms = [-250, 250] }
faults = [{ at_s = 9.0, kind = "pause", replicas = [0, 2, 3], duration_s = 3.0 }]

[decisions]
rate_per_minute = 50
bursts = [{ at_s = 5.0, duration_s = 5.0, count = 5, site = "north" }]
"#;

const FLEET_CONFIG: &str = r#"
key_file = "operator.key"

[cells.north]
replica_addresses = ["127.0.0.1:1", "[::1]:2"]
trust_bundle_file = "north.toml"
gateways = { north = ["127.0.0.1:3"] }
"#;

pub(crate) fn check_text(input: &[u8]) -> bool {
    let options = DateOptions {
        order: Some(DateOrder::MonthDayYear),
        time_zone: find_time_zone("America/New_York").ok(),
        ..DateOptions::default()
    };
    let is_csv = parse_inventory(input).is_ok() | parse_dated_inventory(input, &options).is_ok();
    let Ok(text) = str::from_utf8(input) else {
        return is_csv;
    };
    is_csv
        | read_id_list(text, None)
        | read_id_list(text, Some("id"))
        | parse_labels(text).is_ok()
        | check_round_trip::<RobotId>(text)
        | check_round_trip::<Digest>(text)
        | check_round_trip::<PublicKey>(text)
        | check_round_trip::<SignatureSuite>(text)
        | check_round_trip::<HostAddress>(text)
        | check_round_trip::<Labels>(text)
        | check_round_trip::<qlease_client::audit_feed::AuditCursor>(text)
        | text.parse::<qlease_client::PastTime>().is_ok()
        | check_round_trip::<CellName>(text)
        | text.parse::<DateOrder>().is_ok()
        | text.parse::<qlease_client::EndTime>().is_ok()
        | text.parse::<Scenario>().is_ok()
        | parse_toml::<ReplicaConfig>(text).is_some()
        | parse_toml::<GatewayConfig>(text).is_some()
        | parse_toml::<FleetConfig>(text).is_some()
        | parse_toml::<qlease_agent::AgentConfig>(text).is_some()
        | parse_toml::<VehicleTypes>(text).is_some_and(|types| types.validate().is_ok())
        | parse_toml::<Timing>(text).is_some_and(|timing| timing.validate().is_ok())
        | parse_toml::<TrustBundle>(text).is_some_and(|bundle| bundle.validate().is_ok())
        | parse_toml::<Genesis>(text).is_some_and(|genesis| Registry::create(&genesis).is_ok())
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let genesis = Setup::create_genesis();
    let samples = [
        SCENARIO,
        FLEET_CONFIG,
        "[acme]\nposition_sigma_m = 0.05\ncentre_offset_m = [0.1, 0]\nmap_ids = { a = \"floor-1\" }\n",
        &format!(
            "id,site,zones,key_hash\r\nrobot-1,north,\"dock;lift\",{}\r\n",
            Digest::ZERO
        ),
        &format!(
            "id,site,zones,key_hash,until\na,north,dock,{},13/4/27\nb,north,dock,{},4-Mar-2027 5:00 PM\n",
            Digest([1; 32]),
            Digest([2; 32])
        ),
        "2027-03-04T17:00:00Z",
        "1y 90d",
        "[::1]:7000",
        "vendor=acme",
        "0123456789ab.12.0.1800000000_ba9876543210.1.3.0",
        "lease_duration_ms = 3000\nrenewal_interval_ms = 2000\n",
        &genesis.operators[0].public_key.to_string(),
        &toml::to_string(&genesis).expect("a genesis has a TOML form"),
    ];
    samples.map(|sample| sample.as_bytes().to_vec()).into()
}

fn read_id_list(text: &str, column: Option<&str>) -> bool {
    let selector = Selector {
        ids: vec![text.into()],
        column: column.map(String::from),
        ..Selector::default()
    };
    (selector.list_unverified_ids(&mut ChangePlan::default())).is_ok()
}

fn parse_toml<T: DeserializeOwned>(text: &str) -> Option<T> {
    toml::from_str(text).ok()
}

fn check_round_trip<T: FromStr + Display + Debug + PartialEq>(text: &str) -> bool {
    let Ok(value) = text.parse::<T>() else {
        return false;
    };
    assert_eq!(value.to_string().parse().ok(), Some(value));
    true
}
