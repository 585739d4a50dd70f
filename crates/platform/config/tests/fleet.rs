//! The operator's configuration with and without cells.

use std::fs;

use qlease_config::{
    CELL_COUNT_MAX, CellName, ConfigError, ConfigFile, FileAccess, FleetConfig, OperatorConfig,
    write_toml,
};
use tempfile::tempdir;

const KEY: &str = "key_file = '/keys/operator.key'\n";
const CLUSTER: &str = "replica_addresses = ['a:1']\ntrust_bundle_file = 'bundle.toml'\n";

fn load_text(text: &str) -> Result<FleetConfig, ConfigError> {
    let directory = tempdir().unwrap();
    let path = directory.path().join("operator.toml");
    fs::write(&path, text).unwrap();
    FleetConfig::load(&path)
}

fn create_cells(cell_count: usize) -> String {
    let tables = (0..cell_count).map(|index| format!("[cells.c{index}]\n{CLUSTER}"));
    format!("{KEY}{}", tables.collect::<String>())
}

#[test]
fn top_level_cluster_is_the_default_cell() {
    let single = load_text(&format!("{KEY}{CLUSTER}[gateways]\nnorth = ['g:1']")).unwrap();
    assert!(!single.has_cell_tables);
    assert_eq!(Vec::from_iter(single.cells.keys()), [&CellName::default()]);
    assert!(single.find_cell_of_gateways("north").is_ok());

    let both = load_text(&format!("{KEY}{CLUSTER}[cells.south]\n{CLUSTER}")).unwrap();
    assert!(both.has_cell_tables);
    let names = Vec::from_iter(both.cells.keys().map(CellName::as_str));
    assert_eq!(names, ["default", "south"]);
    let is_resolved = |(_, cell): (_, OperatorConfig)| cell.trust_bundle_file.is_absolute();
    assert!(both.list_cells().all(is_resolved));
}

#[test]
fn written_cells_load_but_not_as_one_cluster() {
    let (directory, config) = (tempdir().unwrap(), create_cells(CELL_COUNT_MAX));
    let (path, config) = (directory.path().join("a"), load_text(&config).unwrap());
    write_toml(&path, &config, FileAccess::Public).unwrap();
    assert_eq!(FleetConfig::load(&path).unwrap(), config);
    let error = OperatorConfig::load(&path).unwrap_err().to_string();
    assert!(error.contains("has 64 cells, expected one"), "{error}");
}

#[test]
fn invalid_file_names_its_fault() {
    for (text, expected) in [
        (KEY.into(), "missing field `replica_addresses`"),
        (create_cells(CELL_COUNT_MAX + 1), "expected 1 to 64"),
        (format!("{KEY}[cells.'../a']\n{CLUSTER}"), "cell name"),
        (
            format!("{KEY}{CLUSTER}[cells.default]\n{CLUSTER}"),
            "repeats",
        ),
        (create_cells(1) + "[gateways]\na = ['g:1']", "no cell"),
        (create_cells(1) + "gateways.a = []", "cells.c0.gateways.a"),
        (create_cells(1) + KEY, "unknown field `key_file`"),
    ] {
        let error = load_text(&text).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
