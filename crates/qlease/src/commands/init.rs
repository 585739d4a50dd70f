//! `qlease init`: creates a cluster. This is an explicit step, so that a replica never takes an
//! empty disk for a new cluster (R6). Both commands can be repeated.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use qlease_client::inventory::copy_configuration;
use qlease_config::file::check_absent;
use qlease_config::gateway_key::read_gateway_public_file;
use qlease_config::{
    ConfigFile, FileAccess, ReplicaConfig, read_file, read_public_key, read_replica_keys,
    read_trust_bundle, write_file, write_trust_bundle,
};
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{ClusterId, Epoch, Timing, TrustBundle, codec};
use qlease_registry::{GatewayKey, Genesis, Operator, Registry, Role, RulesVersion};
use qlease_replica::keys::FileKeyStore;
use qlease_replica::{ReplicaError, StoredLog};

use super::client::archive::verify_files;
use crate::terminal::{print_message, print_note};

/// Sixteen replicas, several hundred administrators and 10,000 gateway keys fit. It must also fit a response.
const GENESIS_SIZE_MAX: usize = 2 << 20;

#[derive(clap::Subcommand)]
pub enum InitCommand {
    /// Assemble trust-bundle.toml and genesis.bin from public keys
    Cluster(ClusterArguments),
    /// Create one replica's data directory for a new cluster
    ///
    /// It does so once for each set of keys. After a disk loss it leaves the data directory empty, so
    /// that the replica recovers from its peers before it votes.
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
    #[arg(
        long = "admin",
        value_name = "NAME=FILE",
        required_unless_present = "backup_files"
    )]
    administrators: Vec<String>,
    /// Take the operators, approval threshold, timing, sites and gateway keys from the parts of a backup
    #[arg(long = "backup", value_name = "FILE", num_args = 1.., requires = "backup_bundle_file")]
    #[arg(conflicts_with_all = ["administrators", "gateway_files", "approval_threshold", "lease_duration_ms", "renewal_interval_ms"])]
    backup_files: Vec<PathBuf>,
    /// A trust bundle of the cluster that wrote the backup
    #[arg(
        long = "backup-trust-bundle",
        value_name = "FILE",
        requires = "backup_files"
    )]
    backup_bundle_file: Option<PathBuf>,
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
    let mut genesis = assemble_genesis(arguments)?;
    if let Some(path) = &arguments.backup_bundle_file {
        let archive = verify_files(&arguments.backup_files, &read_trust_bundle(path)?)?;
        copy_configuration(&archive.registry, &mut genesis);
    }
    if codec::encode(&genesis).len() > GENESIS_SIZE_MAX {
        // `backup restore` adds the other zones, in order.
        for site in &mut genesis.sites {
            site.zone_names.truncate(1);
        }
    }
    let size = codec::encode(&genesis).len();
    ensure!(
        size <= GENESIS_SIZE_MAX,
        "the operators, sites and gateway keys take {size} bytes, expected at most {GENESIS_SIZE_MAX}"
    );

    Registry::create(&genesis)?;
    let bundle_file = arguments.output_directory.join("trust-bundle.toml");
    let genesis_file = arguments.output_directory.join("genesis.bin");
    if genesis_file.exists() {
        let existing = read_genesis(&genesis_file)?;
        genesis.trust_bundle.cluster = existing.trust_bundle.cluster;
        genesis.rules_version = existing.rules_version;
        ensure!(
            genesis == existing,
            "{} was created with other arguments and is not overwritten",
            genesis_file.display()
        );
    } else {
        check_absent(&bundle_file)?;
        write_file(&genesis_file, &codec::encode(&genesis), FileAccess::Public)?;
        print_message(format_args!("Wrote {}", genesis_file.display()));
    }
    if bundle_file.exists() {
        ensure!(
            read_trust_bundle(&bundle_file)?.cluster == genesis.trust_bundle.cluster,
            "{} belongs to another cluster and is not overwritten",
            bundle_file.display()
        );
    } else {
        write_trust_bundle(&bundle_file, &genesis.trust_bundle)?;
        print_message(format_args!("Wrote {}", bundle_file.display()));
    }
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

fn read_genesis(path: &Path) -> anyhow::Result<Genesis> {
    codec::decode(&read_file(path, GENESIS_SIZE_MAX as u64)?, GENESIS_SIZE_MAX)
        .with_context(|| format!("{} is not a genesis file", path.display()))
}

fn initialize_replica(config_file: &Path, genesis_file: &Path) -> anyhow::Result<()> {
    let config = ReplicaConfig::load(config_file)?;
    let genesis = read_genesis(genesis_file)?;
    ensure!(
        genesis.trust_bundle == config.read_trust_bundle()?,
        "{} and {} hold different trust bundles",
        genesis_file.display(),
        config.trust_bundle_file.display()
    );
    qlease_replica::check_startup(&config)?;
    let key_store = FileKeyStore::open(&config.attestation_key_file)?;
    if key_store.has_been_initialized()? {
        print_note(format_args!(
            "Replica {} was initialized before, so {} is unchanged. If it is empty, the replica recovers from its peers when it starts.",
            config.id,
            config.data_directory.display()
        ));
        return Ok(());
    }
    // The data precedes the marker, so that a failed or interrupted run can be repeated.
    match qlease_replica::create_data_directory(&config.data_directory, &genesis) {
        Err(ReplicaError::DataDirectoryInUse(path)) if holds_unused_genesis(&path, &genesis)? => {}
        result => result.context("initialization failed; remove the cause and repeat it")?,
    }
    key_store.mark_initialized()?;
    print_message(format_args!(
        "Created {} with genesis hash {}",
        config.data_directory.display(),
        genesis.compute_hash()
    ));
    Ok(())
}

/// Returns whether `data_directory` was created from `genesis`, and no replica has started with it.
fn holds_unused_genesis(data_directory: &Path, genesis: &Genesis) -> anyhow::Result<bool> {
    Ok(StoredLog::open(data_directory)?.is_some_and(|log| {
        log.get_owner().is_none() && log.get_registry().get_genesis() == genesis
    }))
}
