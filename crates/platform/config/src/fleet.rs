//! The configuration file of the operator commands and the console.

mod edit;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{ConfigFile, HostAddress, OperatorConfig};

/// The largest number of cells. A command connects to every replica of each.
pub const CELL_COUNT_MAX: usize = 64;

const CELL_NAME_SIZE_MAX: usize = 64;

/// The name of a cell in one operator's file. It is also a valid file name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct CellName(String);

impl CellName {
    /// Returns the name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// The name of the cluster that the top level of a file describes.
impl Default for CellName {
    fn default() -> Self {
        Self("default".into())
    }
}

impl TryFrom<String> for CellName {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let is_valid = name.len() <= CELL_NAME_SIZE_MAX
            && name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && (name.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
        if !is_valid {
            return Err(format!(
                "invalid cell name {name:?}, expected 1 to {CELL_NAME_SIZE_MAX} characters from A-Za-z0-9_-, the first a letter or digit"
            ));
        }
        Ok(Self(name))
    }
}

impl FromStr for CellName {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for CellName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// A `[cells.NAME]` table: one independent cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CellConfig {
    /// The address at which the operator reaches each replica, in trust bundle order.
    pub replica_addresses: Vec<HostAddress>,
    /// The trust bundle.
    pub trust_bundle_file: PathBuf,
    /// The gateway addresses by site name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub gateways: BTreeMap<String, Vec<HostAddress>>,
}

/// An operator's key and the cells in which it is used.
///
/// A cluster at the top level of the file is the cell [`CellName::default`]. Serialization always
/// writes tables, so a file without them is written from an [`OperatorConfig`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "FleetFile")]
pub struct FleetConfig {
    /// The operator's private key.
    pub key_file: PathBuf,
    /// 1 to [`CELL_COUNT_MAX`] cells.
    pub cells: BTreeMap<CellName, CellConfig>,
    /// Whether the file has a `[cells.NAME]` table. Output names cells only if it has.
    #[serde(skip)]
    pub has_cell_tables: bool,
}

impl FleetConfig {
    /// Creates the configuration of a file with a table for each of `cells`.
    pub fn new(key_file: PathBuf, cells: BTreeMap<CellName, CellConfig>) -> Self {
        Self {
            key_file,
            cells,
            has_cell_tables: true,
        }
    }

    /// Lists the settings for each cell, in order of name.
    pub fn list_cells(&self) -> impl Iterator<Item = (&CellName, OperatorConfig)> {
        self.cells.iter().map(|(name, cell)| {
            let config = OperatorConfig {
                replica_addresses: cell.replica_addresses.clone(),
                trust_bundle_file: cell.trust_bundle_file.clone(),
                key_file: self.key_file.clone(),
                gateways: cell.gateways.clone(),
            };
            (name, config)
        })
    }

    /// Returns the settings for the one cell that has gateways for `site`.
    pub fn find_cell_of_gateways(&self, site: &str) -> Result<OperatorConfig, String> {
        let (names, mut configs): (Vec<_>, Vec<_>) = (self.list_cells())
            .filter(|(_, config)| config.gateways.contains_key(site))
            .map(|(name, config)| (name.as_str(), config))
            .unzip();
        match configs.pop() {
            Some(config) if configs.is_empty() => Ok(config),
            Some(_) => Err(format!(
                "has gateways for site {site:?} in the cells {names:?}, expected one"
            )),
            None => Err(format!(
                "has no gateways for site {site:?}, only for {:?}",
                Vec::from_iter(self.cells.values().flat_map(|cell| cell.gateways.keys()))
            )),
        }
    }
}

impl From<OperatorConfig> for CellConfig {
    fn from(config: OperatorConfig) -> Self {
        Self {
            replica_addresses: config.replica_addresses,
            trust_bundle_file: config.trust_bundle_file,
            gateways: config.gateways,
        }
    }
}

impl From<OperatorConfig> for FleetConfig {
    fn from(config: OperatorConfig) -> Self {
        Self {
            key_file: config.key_file.clone(),
            cells: [(CellName::default(), config.into())].into(),
            has_cell_tables: false,
        }
    }
}

impl ConfigFile for FleetConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let bundle_files = (self.cells.values_mut()).map(|cell| &mut cell.trust_bundle_file);
        bundle_files.chain([&mut self.key_file]).collect()
    }

    fn validate(&self) -> Result<(), String> {
        let cell_count = self.cells.len();
        if !(1..=CELL_COUNT_MAX).contains(&cell_count) {
            return Err(format!(
                "file has {cell_count} cells, expected 1 to {CELL_COUNT_MAX}"
            ));
        }
        for (name, cell) in &self.cells {
            if let Some((site, _)) = cell.gateways.iter().find(|(_, list)| list.is_empty()) {
                let prefix = self.has_cell_tables.then(|| format!("cells.{name}."));
                return Err(format!(
                    "{}gateways.{site} is empty, expected at least one address",
                    prefix.unwrap_or_default()
                ));
            }
        }
        Ok(())
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FleetFile {
    replica_addresses: Option<Vec<HostAddress>>,
    trust_bundle_file: Option<PathBuf>,
    key_file: PathBuf,
    gateways: Option<BTreeMap<String, Vec<HostAddress>>>,
    #[serde(default)]
    cells: BTreeMap<CellName, CellConfig>,
}

impl TryFrom<FleetFile> for FleetConfig {
    type Error = String;

    fn try_from(mut file: FleetFile) -> Result<Self, String> {
        let has_cell_tables = !file.cells.is_empty();
        match (file.replica_addresses, file.trust_bundle_file) {
            (Some(replica_addresses), Some(trust_bundle_file)) => {
                let cell = CellConfig {
                    replica_addresses,
                    trust_bundle_file,
                    gateways: file.gateways.unwrap_or_default(),
                };
                if file.cells.insert(CellName::default(), cell).is_some() {
                    return Err("cells.default repeats the cluster at the top level".into());
                }
            }
            (None, None) if has_cell_tables && file.gateways.is_some() => {
                return Err("gateways belongs to no cell, expected cells.NAME.gateways".into());
            }
            (None, None) if has_cell_tables => {}
            (None, _) => return Err("missing field `replica_addresses`".into()),
            (_, None) => return Err("missing field `trust_bundle_file`".into()),
        }
        Ok(Self {
            key_file: file.key_file,
            cells: file.cells,
            has_cell_tables,
        })
    }
}
