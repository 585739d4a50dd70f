//! Adds and removes cells, and keeps the rest of the file with its comments.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use toml_edit::{DocumentMut, Item, Table};

use super::{CellConfig, CellName, FleetConfig};
use crate::bundle::read_bundle_for_addresses;
use crate::file::{TOML_SIZE_MAX, encode_toml, replace_file};
use crate::{ConfigError, ConfigFile, read_file};

impl FleetConfig {
    /// Adds `cell` to the file at `path`. Fails if the file has its name or its cluster.
    pub fn add_cell(path: &Path, name: &CellName, cell: &CellConfig) -> Result<(), ConfigError> {
        let bundle = read_bundle_for_addresses(&cell.trust_bundle_file, &cell.replica_addresses)?;
        for (other_name, other) in Self::load(path)?.list_cells() {
            let has_cluster =
                (other.read_trust_bundle()).is_ok_and(|other| other.cluster == bundle.cluster);
            if other_name == name || has_cluster {
                let message = format!("cell {other_name} already has this name or this cluster ID");
                return Err(ConfigError::from_message(path, message));
            }
        }
        let table = encode_toml(
            path,
            &BTreeMap::from([("cells", BTreeMap::from([(name, cell)]))]),
        )?;
        edit_file(path, |text| {
            Ok(format!("{}\n\n{}", text.trim_end(), *table))
        })
    }

    /// Removes the cell `name` from the file at `path`. Fails if it is the last.
    pub fn remove_cell(path: &Path, name: &CellName) -> Result<(), ConfigError> {
        let cells = Self::load(path)?.cells;
        edit_file(path, |text| {
            if !cells.contains_key(name) || cells.len() == 1 {
                return Err(format!("{name} is not one of several cells"));
            }
            let mut document = text
                .parse::<DocumentMut>()
                .map_err(|error| error.message().to_owned())?;
            let tables = document.get_mut("cells").and_then(Item::as_table_like_mut);
            if tables
                .and_then(|tables| tables.remove(name.as_str()))
                .is_none()
            {
                for key in ["replica_addresses", "trust_bundle_file", "gateways"] {
                    Table::remove(&mut document, key);
                }
            }
            Ok(document.to_string())
        })
    }
}

/// Replaces the file, with its owner and mode, if the result of `edit` is valid.
fn edit_file(
    path: &Path,
    edit: impl FnOnce(&str) -> Result<String, String>,
) -> Result<(), ConfigError> {
    let bytes = read_file(path, TOML_SIZE_MAX)?;
    let text = edit(&String::from_utf8_lossy(&bytes)).and_then(|text| {
        let config =
            toml::from_str::<FleetConfig>(&text).map_err(|error| error.message().to_owned())?;
        config.validate().map(|()| text)
    });
    let text = text.map_err(|message| ConfigError::from_message(path, message))?;
    let replace_target = || {
        let (target, metadata) = (path.canonicalize()?, path.metadata()?);
        replace_file(
            &target,
            text.as_bytes(),
            Some(&metadata),
            metadata.mode() & 0o777,
        )
    };
    replace_target().map_err(|cause| ConfigError::new(path, cause))
}
