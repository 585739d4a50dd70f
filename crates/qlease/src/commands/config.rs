//! `qlease config`: generates and checks configuration files, without a connection.

use std::collections::HashMap;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use qlease_agent::AgentConfig;
use qlease_client::{ClientOptions, InputError};
use qlease_config::{
    ConfigFile, FleetConfig, GatewayConfig, HostAddress, ReplicaConfig, read_toml,
};
use qlease_core::TrustBundle;
use qlease_monitoring::check_tls_files;
use serde::Serialize;
use serde_json::json;

use crate::deployment::Deployment;
use crate::terminal::{OutputFormat, print_message, print_notes};

#[derive(clap::Subcommand)]
pub enum ConfigCommand {
    /// Check a configuration file, its keys and its trust bundle
    Validate(ConfigArguments),
    /// Write every host's configuration and the Ansible inventory from a deployment file
    Generate {
        /// The description of the replicas, sites, zones and gateways
        deployment_file: PathBuf,
        /// Directory for the files; keep it, because the playbook adds the trust bundle
        #[arg(long = "out-dir", value_name = "DIR")]
        output_directory: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct ConfigArguments {
    /// The configuration file
    #[arg(env = "QLEASE_CONFIG")]
    pub file: PathBuf,
    /// The program that the file configures [default: inferred from its keys]
    #[arg(long, value_enum)]
    kind: Option<ConfigKind>,
    /// Format of the result on standard output
    #[arg(long, short, value_enum, default_value_t)]
    pub output: OutputFormat,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
enum ConfigKind {
    Operator,
    Replica,
    Gateway,
    Agent,
}

/// A configuration whose files are readable and consistent.
pub enum ValidConfig {
    Operator(FleetConfig),
    /// With the newest bundle that the replica has stored.
    Replica(ReplicaConfig, TrustBundle),
    Gateway(GatewayConfig),
    Agent(AgentConfig),
}

pub fn run_command(command: &ConfigCommand) -> anyhow::Result<()> {
    match command {
        ConfigCommand::Validate(arguments) => print_validation(arguments),
        ConfigCommand::Generate {
            deployment_file,
            output_directory,
        } => {
            let deployment_file = std::path::absolute(deployment_file)?;
            let deployment = Deployment::load(&deployment_file)?;
            print_notes("warning", &deployment.list_warnings());
            deployment.write_files(&deployment_file, output_directory)?;
            for cluster in deployment.list_clusters() {
                print_message(format_args!("{}", cluster.describe_tolerance()));
            }
            print_message(format_args!(
                "Wrote the configuration to {}",
                output_directory.display()
            ));
            Ok(())
        }
    }
}

fn print_validation(arguments: &ConfigArguments) -> anyhow::Result<()> {
    let (_, warnings) = arguments.validate_config()?;
    print_notes("warning", &warnings);
    let kind = arguments.detect_kind()?;
    arguments
        .output
        .print_outcome(&json!({ "kind": kind, "warnings": warnings }), || {
            format!(
                "{} is a valid {} configuration.",
                arguments.file.display(),
                format!("{kind:?}").to_lowercase()
            )
        });
    Ok(())
}

impl ConfigArguments {
    /// Runs the start-up checks of the configured program. The warnings name faults with which it starts.
    pub fn validate_config(&self) -> anyhow::Result<(ValidConfig, Vec<String>)> {
        let path = &self.file;
        let mut warnings = Vec::new();
        let config = match self.detect_kind()? {
            ConfigKind::Operator => {
                let config = FleetConfig::load(path)?;
                let mut cell_names = HashMap::new();
                for (name, cell) in config.list_cells() {
                    let cluster_id = match ClientOptions::from_config(&cell) {
                        // Commands still serve the other cells.
                        Err(error) if config.cells.len() > 1 && error.path != config.key_file => {
                            warnings.push(format!("cell {name}: {error}"));
                            continue;
                        }
                        result => result?.trust_bundle.cluster,
                    };
                    if let Some(other) = cell_names.insert(cluster_id, name.clone()) {
                        return Err(InputError::RepeatedCluster(other, name.clone()).into());
                    }
                    check_distinct(path, &cell.replica_addresses)?;
                }
                warnings.extend(find_storage_problem(
                    &config.key_file,
                    "trust bundles and unacknowledged revocations",
                ));
                ValidConfig::Operator(config)
            }
            ConfigKind::Replica => {
                let config = ReplicaConfig::load(path)?;
                config.monitoring_tls.iter().try_for_each(check_tls_files)?;
                let startup = qlease_replica::check_startup(&config)?;
                let key_file = &config.attestation_key_file;
                if !startup.has_attestation_key {
                    warnings.push(format!("{} lacks the attestation key, so the replica attests only after `qlease cluster rotate-keys`", key_file.display()));
                }
                warnings.extend(find_storage_problem(key_file, "the next attestation key"));
                check_distinct(path, &config.replica_addresses)?;
                ValidConfig::Replica(config, startup.trust_bundle)
            }
            ConfigKind::Gateway => {
                let config = GatewayConfig::load(path)?;
                config.monitoring_tls.iter().try_for_each(check_tls_files)?;
                let storage_error = qlease_gateway::check_startup(&config)?.storage_error;
                warnings.extend(
                    storage_error
                        .map(|error| format!("cannot read the stored trust bundle: {error}")),
                );
                check_distinct(path, &config.replica_addresses)?;
                ValidConfig::Gateway(config)
            }
            ConfigKind::Agent => {
                let config = AgentConfig::load(path)?;
                let storage_error = qlease_agent::check_startup(&config)?.storage_error;
                warnings.extend(
                    storage_error.map(|error| format!("cannot write to state_directory: {error}")),
                );
                ValidConfig::Agent(config)
            }
        };
        Ok((config, warnings))
    }

    fn detect_kind(&self) -> anyhow::Result<ConfigKind> {
        const DISTINGUISHING_KEYS: [(&str, ConfigKind); 6] = [
            ("robot_id", ConfigKind::Agent),
            ("data_directory", ConfigKind::Replica),
            ("identity_key_file", ConfigKind::Replica),
            ("site", ConfigKind::Gateway),
            ("key_file", ConfigKind::Operator),
            ("gateways", ConfigKind::Operator),
        ];
        let table: toml::Table = read_toml(&self.file)?;
        let inferred = DISTINGUISHING_KEYS
            .into_iter()
            .find(|(key, _)| table.contains_key(*key));
        self.kind
            .or(inferred.map(|(_, kind)| kind))
            .with_context(|| {
                format!(
                    "{}: cannot infer which program the file configures; pass --kind",
                    self.file.display()
                )
            })
    }
}

/// Returns a warning unless the directory of `path` accepts new data, which permissions do not show.
fn find_storage_problem(path: &Path, content: &str) -> Option<String> {
    let directory = path.with_file_name(".");
    let error = tempfile::tempfile_in(&directory)
        .and_then(|mut file| file.write_all(&[0]))
        .err()?;
    Some(format!(
        "cannot store {content} beside {}: {error}",
        path.display()
    ))
}

fn check_distinct(path: &Path, addresses: &[HostAddress]) -> anyhow::Result<()> {
    for (index, address) in addresses.iter().enumerate() {
        anyhow::ensure!(
            !addresses[..index].contains(address),
            "{}: replica_addresses has {address} twice",
            path.display()
        );
    }
    Ok(())
}
