//! `qlease init`: creates a cluster. This is an explicit step, so that a replica never takes an
//! empty disk for a new cluster (R6).

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use qlease_config::file::check_absent;
use qlease_config::gateway_key::read_gateway_public_file;
use qlease_config::{
    ConfigFile, FileAccess, ReplicaConfig, read_file, read_public_key, read_replica_keys,
    write_file, write_trust_bundle,
};
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{ClusterId, Epoch, Timing, TrustBundle, codec};
use qlease_registry::{GatewayKey, Genesis, Operator, Registry, Role, RulesVersion};

use crate::terminal::print_message;

/// Sixteen replicas, several hundred administrators and 10,000 gateway keys fit.
const GENESIS_SIZE_MAX: usize = 2 << 20;

#[derive(clap::Subcommand)]
pub enum InitCommand {
    /// Assemble trust-bundle.toml and genesis.bin from public keys
    Cluster(ClusterArguments),
    /// Create one replica's data directory for a new cluster
    ///
    /// Never run this after a disk loss. Start the replica with an empty data directory instead, so
    /// that it recovers from its peers before it votes.
    Replica {
        /// The replica's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The genesis.bin that `qlease init cluster` wrote
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The replica.pub files, in order of replica ID
    #[arg(long = "replica", value_name = "FILE", required = true, num_args = 1..)]
    replica_files: Vec<PathBuf>,
    /// An administrator's name and operator.pub file
    #[arg(long = "admin", value_name = "NAME=FILE", required = true)]
    administrators: Vec<String>,
    /// The gateway.pub files to register at once; `qlease gateway-key add` does so later
    #[arg(long = "gateway", value_name = "FILE", num_args = 1..)]
    gateway_files: Vec<PathBuf>,
    /// How many administrators must approve a change to replicas or operators
    #[arg(long, default_value_t = 1)]
    approval_threshold: u8,
    /// How long a lease lasts
    #[arg(long, default_value_t = Timing::default().lease_duration_ms)]
    lease_duration_ms: u32,
    /// How often robots renew
    #[arg(long, default_value_t = Timing::default().renewal_interval_ms)]
    renewal_interval_ms: u32,
    /// Directory for the two files
    #[arg(long = "out-dir", value_name = "DIR")]
    output_directory: PathBuf,
}

pub fn run_command(command: InitCommand) -> anyhow::Result<()> {
    match command {
        InitCommand::Cluster(arguments) => create_cluster_files(&arguments),
        InitCommand::Replica { config, genesis } => initialize_replica(&config, &genesis),
    }
}

fn create_cluster_files(arguments: &ClusterArguments) -> anyhow::Result<()> {
    let genesis = assemble_genesis(arguments)?;
    Registry::create(&genesis)?;
    let bundle_file = arguments.output_directory.join("trust-bundle.toml");
    let genesis_file = arguments.output_directory.join("genesis.bin");
    check_absent(&bundle_file)?;
    check_absent(&genesis_file)?;
    write_file(&genesis_file, &codec::encode(&genesis), FileAccess::Public)?;
    write_trust_bundle(&bundle_file, &genesis.trust_bundle)?;
    print_message(format_args!(
        "Wrote {} and {}",
        bundle_file.display(),
        genesis_file.display()
    ));
    print_message(format_args!(
        "Cluster {}, genesis hash {}",
        genesis.trust_bundle.cluster,
        genesis.compute_hash()
    ));
    Ok(())
}

fn assemble_genesis(arguments: &ClusterArguments) -> anyhow::Result<Genesis> {
    let replicas = arguments
        .replica_files
        .iter()
        .map(|path| read_replica_keys(path))
        .collect::<Result<Vec<_>, _>>()?;
    let timing = Timing {
        lease_duration_ms: arguments.lease_duration_ms,
        renewal_interval_ms: arguments.renewal_interval_ms,
        ..Timing::default()
    };
    Ok(Genesis {
        trust_bundle: TrustBundle {
            cluster: ClusterId(generate_random_bytes()),
            epoch: Epoch(0),
            suite: replicas[0].attestation_key.get_suite(),
            timing,
            replicas,
        },
        operators: arguments
            .administrators
            .iter()
            .map(|argument| read_administrator(argument))
            .collect::<Result<_, _>>()?,
        approval_threshold: arguments.approval_threshold,
        rules_version: RulesVersion::LATEST,
        gateway_keys: read_gateway_keys(&arguments.gateway_files)?,
        sites: Vec::new(),
    })
}

fn read_administrator(argument: &str) -> anyhow::Result<Operator> {
    let (name, path) = argument
        .split_once('=')
        .with_context(|| format!("--admin is {argument:?}, expected NAME=FILE"))?;
    Ok(Operator {
        name: name.to_owned(),
        public_key: read_public_key(Path::new(path))?,
        role: Role::Administrator,
    })
}

fn read_gateway_keys(paths: &[PathBuf]) -> anyhow::Result<Vec<GatewayKey>> {
    let keys = paths.iter().map(|path| {
        let file = read_gateway_public_file(path)?;
        Ok(GatewayKey::new(&file.site, &file.name, &file.public_key))
    });
    keys.collect()
}

fn initialize_replica(config_file: &Path, genesis_file: &Path) -> anyhow::Result<()> {
    let config = ReplicaConfig::load(config_file)?;
    let genesis: Genesis = codec::decode(
        &read_file(genesis_file, GENESIS_SIZE_MAX as u64)?,
        GENESIS_SIZE_MAX,
    )
    .with_context(|| format!("{} is not a genesis file", genesis_file.display()))?;
    ensure!(
        genesis.trust_bundle == config.read_trust_bundle()?,
        "{} and {} hold different trust bundles",
        genesis_file.display(),
        config.trust_bundle_file.display()
    );
    qlease_replica::create_data_directory(&config.data_directory, &genesis)?;
    print_message(format_args!(
        "Created {} with genesis hash {}",
        config.data_directory.display(),
        genesis.compute_hash()
    ));
    Ok(())
}
