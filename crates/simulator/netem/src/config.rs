//! The `network` value of a scenario: a preset name, or a table of overrides on a preset.
//!
//! ```toml
//! [network]
//! preset = "warehouse"
//! radio = { loss_percent = 2.0 }
//! wan = { jitter_ms = 5.0 }
//! sites.north = { location = 6, radio = { roaming_gap_max_ms = 3000 }, uplink = { capacity_mbit_s = 10 } }
//! ```

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::{RadioConfig, UplinkConfig, WanConfig};

/// An invalid `network` value.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// An unknown key, or a value of the wrong type.
    #[error("invalid network table: {}", .0.message())]
    Syntax(#[from] toml::de::Error),
    /// The preset name is not known.
    #[error("unknown network preset {0:?}; expected \"lan\" or \"warehouse\"")]
    UnknownPreset(String),
    /// `network.sites` names a site that the scenario does not have.
    #[error("network.sites names {0:?}, which is not a site of the scenario")]
    UnknownSite(String),
    /// The round-trip matrix is empty or not square.
    #[error("network.wan.round_trip_ms has {row_count} rows; it must be a non-empty square matrix")]
    MatrixNotSquare {
        /// Number of rows.
        row_count: usize,
    },
    /// A number is outside its range.
    #[error("network value {key} = {value} is outside {range:?}")]
    OutOfRange {
        /// The key.
        key: &'static str,
        /// Its value.
        value: f64,
        /// The permitted range.
        range: RangeInclusive<f64>,
    },
}

/// A validated network description. It serializes as it was written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Value", into = "Value")]
pub struct NetworkConfig {
    source: Value,
    preset: String,
    pub(crate) wan: WanConfig,
    default_site: SiteNetwork,
    sites: BTreeMap<String, SiteNetwork>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct SiteNetwork {
    pub(crate) location: Option<usize>,
    radio: RadioConfig,
    pub(crate) uplink: UplinkConfig,
}

impl NetworkConfig {
    /// Returns the preset `lan` or `warehouse`.
    pub fn from_preset(name: &str) -> Result<Self, ConfigError> {
        Self::try_from(Value::from(name))
    }

    /// Returns the preset's name, followed by " (modified)" if the scenario gave a table.
    pub fn get_name(&self) -> String {
        let suffix = if self.source.is_table() {
            " (modified)"
        } else {
            ""
        };
        format!("{}{suffix}", self.preset)
    }

    /// Returns the radio of `site_name`, or `None` if its datagrams need no emulation.
    pub fn get_radio(&self, site_name: &str) -> Option<RadioConfig> {
        Some(self.get_site(site_name).radio).filter(|radio| *radio != RadioConfig::IDEAL)
    }

    /// Returns whether TCP links need a [`Wan`](crate::Wan) even without partitions.
    pub fn has_wide_area_emulation(&self) -> bool {
        let mut sites = self.sites.values().chain([&self.default_site]);
        self.wan != WanConfig::new_ideal() || sites.any(|site| site.uplink != UplinkConfig::IDEAL)
    }

    /// Checks that every site with overrides is one of `site_names`.
    pub fn validate_site_names(&self, site_names: &[impl AsRef<str>]) -> Result<(), ConfigError> {
        let is_unknown = |name: &&String| !site_names.iter().any(|known| known.as_ref() == *name);
        self.sites
            .keys()
            .find(is_unknown)
            .map_or(Ok(()), |name| Err(ConfigError::UnknownSite(name.clone())))
    }

    pub(crate) fn get_site(&self, site_name: &str) -> SiteNetwork {
        *self.sites.get(site_name).unwrap_or(&self.default_site)
    }
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self::from_preset("lan").expect("lan is a preset")
    }
}

impl From<NetworkConfig> for Value {
    fn from(config: NetworkConfig) -> Self {
        config.source
    }
}

impl TryFrom<Value> for NetworkConfig {
    type Error = ConfigError;

    fn try_from(source: Value) -> Result<Self, ConfigError> {
        let table = match &source {
            Value::String(preset) => NetworkTable {
                preset: Some(preset.clone()),
                ..NetworkTable::default()
            },
            other => other.clone().try_into()?,
        };
        let preset = table.preset.unwrap_or_else(|| "lan".to_owned());
        let (radio, wan) = match preset.as_str() {
            "lan" => (RadioConfig::IDEAL, WanConfig::new_ideal()),
            "warehouse" => (RadioConfig::WAREHOUSE, WanConfig::new_warehouse()),
            _ => return Err(ConfigError::UnknownPreset(preset)),
        };
        let wan = apply_overrides(&wan, table.wan)?;
        wan.validate_ranges()?;
        let preset_site = SiteNetwork {
            location: None,
            radio,
            uplink: UplinkConfig::IDEAL,
        };
        let common_overrides = SiteTable {
            location: None,
            radio: table.radio,
            uplink: table.uplink,
        };
        let default_site = common_overrides.resolve_site(&preset_site, &wan)?;
        let mut sites = BTreeMap::new();
        for (name, overrides) in table.sites {
            sites.insert(name, overrides.resolve_site(&default_site, &wan)?);
        }
        Ok(Self {
            source,
            preset,
            wan,
            default_site,
            sites,
        })
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "a preset name or a table")]
struct NetworkTable {
    preset: Option<String>,
    radio: Table,
    uplink: Table,
    wan: Table,
    sites: BTreeMap<String, SiteTable>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct SiteTable {
    location: Option<usize>,
    radio: Table,
    uplink: Table,
}

impl SiteTable {
    fn resolve_site(self, base: &SiteNetwork, wan: &WanConfig) -> Result<SiteNetwork, ConfigError> {
        let radio = apply_overrides(&base.radio, self.radio)?;
        let uplink = apply_overrides(&base.uplink, self.uplink)?;
        radio.validate_ranges()?;
        uplink.validate_ranges()?;
        wan.validate_location("location", self.location.unwrap_or(0))?;
        Ok(SiteNetwork {
            location: self.location,
            radio,
            uplink,
        })
    }
}

fn apply_overrides<T: Serialize + DeserializeOwned>(
    base: &T,
    overrides: Table,
) -> Result<T, ConfigError> {
    let mut table = Table::try_from(base).expect("settings are structs of numbers and arrays");
    table.extend(overrides);
    Ok(table.try_into()?)
}
