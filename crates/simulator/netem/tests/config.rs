//! Presets, overrides and invalid network values.

use qlease_netem::{NetworkConfig, RadioConfig};

fn parse_network(value: &str) -> Result<NetworkConfig, String> {
    value
        .parse::<toml::Value>()
        .unwrap()
        .try_into::<NetworkConfig>()
        .map_err(|error| error.to_string())
}

#[test]
fn presets_select_the_emulation() {
    let lan = parse_network(r#""lan""#).unwrap();
    assert_eq!(
        (lan.get_radio("north"), lan.has_wide_area_emulation()),
        (None, false)
    );
    let warehouse = parse_network(r#""warehouse""#).unwrap();
    assert_eq!(
        (
            warehouse.get_radio("north"),
            warehouse.has_wide_area_emulation()
        ),
        (Some(RadioConfig::WAREHOUSE), true)
    );
}

#[test]
fn site_values_override_common_values_and_the_preset() {
    let network = parse_network(
        r#"{ preset = "warehouse", radio.loss_percent = 2, sites.north.radio.queue_ms = 10 }"#,
    )
    .unwrap();
    let common = RadioConfig {
        loss_percent: 2.0,
        ..RadioConfig::WAREHOUSE
    };
    assert_eq!(network.get_radio("south"), Some(common));
    assert_eq!(
        network.get_radio("north"),
        Some(RadioConfig {
            queue_ms: 10.0,
            ..common
        })
    );
    assert!(network.validate_site_names(&["north"]).is_ok());
    assert!(network.validate_site_names(&["south"]).is_err());
}

#[test]
fn invalid_values_name_their_cause() {
    for (value, expected) in [
        (r#""wifi""#, "unknown network preset"),
        ("7", "a preset name or a table"),
        ("{ radios = {} }", "radios"),
        ("{ sites.north.radio.loss = 1 }", "unknown field `loss`"),
        ("{ radio.loss_percent = 101 }", "loss_percent = 101"),
        ("{ radio.loss_percent = nan }", "loss_percent = NaN"),
        ("{ radio.delay_median_ms = 5 }", "delay_p99_ms"),
        ("{ uplink.capacity_mbit_s = 0 }", "capacity_mbit_s"),
        ("{ wan.round_trip_ms = [[1, 2]] }", "square"),
        ("{ sites.north.location = 1 }", "location = 1"),
    ] {
        let message = parse_network(value).unwrap_err();
        assert!(message.contains(expected), "{value}: {message}");
    }
}
