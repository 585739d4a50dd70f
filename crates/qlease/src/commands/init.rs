//! `qlease init`: creates a cluster. This is an explicit step, so that a replica never takes an
//! empty disk for a new cluster (R6). Both commands can be repeated.

mod restore;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use qlease_client::archive::RestoreFile;
use qlease_config::file::check_absent;
use qlease_config::gateway_key::read_gateway_public_file;
use qlease_config::{
    ConfigFile, FileAccess, ReplicaConfig, read_file, read_public_key, read_replica_keys,
    read_trust_bundle, write_file, write_trust_bundle,
};
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{ClusterId, Digest, Epoch, Timing, TrustBundle, codec};
use qlease_registry::{GatewayKey, Genesis, LogHead, Operator, Registry, Role, RulesVersion};
use qlease_replica::keys::FileKeyStore;
use qlease_replica::{ReplicaError, StoredLog};

use self::restore::{BackupArguments, write_restored_storage};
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
    /// An administrator's name and operator.pub file; with --backup, these replace all operators
    #[arg(
        long = "admin",
        value_name = "NAME=FILE",
        required_unless_present = "backup_files"
    )]
    administrators: Vec<String>,
    #[command(flatten)]
    backup: BackupArguments,
    /// The gateway.pub files to register at once; `qlease gateway-key add` does so later
    #[arg(long = "gateway", value_name = "FILE", num_args = 1..)]
    gateway_files: Vec<PathBuf>,
    /// How many administrators must approve a change to replicas or operators [default: 1, or the backup's]
    #[arg(long, requires = "administrators")]
    approval_threshold: Option<u8>,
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
    let bundle_file = arguments.output_directory.join("trust-bundle.toml");
    let genesis_file = arguments.output_directory.join("genesis.bin");
    if !genesis_file.exists() {
        check_absent(&bundle_file)?;
    }
    let (bundle, hash) = if arguments.backup.is_present() {
        (arguments.backup).write_genesis_file(
            &genesis_file,
            genesis,
            arguments.approval_threshold,
        )?
    } else {
        write_genesis_file(&genesis_file, genesis)?
    };
    if bundle_file.exists() {
        ensure!(
            read_trust_bundle(&bundle_file)?.cluster == bundle.cluster,
            "{} belongs to another cluster and is not overwritten",
            bundle_file.display()
        );
    } else {
        write_trust_bundle(&bundle_file, &bundle)?;
        print_message(format_args!("Wrote {}", bundle_file.display()));
    }
    print_message(format_args!(
        "Cluster {}, genesis hash {hash}",
        bundle.cluster
    ));
    Ok(())
}

/// Returns the cluster's bundle and the genesis hash. An existing `genesis_file` must hold an equal state.
fn write_genesis_file(
    genesis_file: &Path,
    mut genesis: Genesis,
) -> anyhow::Result<(TrustBundle, Digest)> {
    let size = codec::encode(&genesis).len();
    ensure!(
        size <= GENESIS_SIZE_MAX,
        "the operators and gateway keys take {size} bytes, expected at most {GENESIS_SIZE_MAX}"
    );
    Registry::create(&genesis)?;
    if genesis_file.exists() {
        let existing = read_genesis(genesis_file)?;
        genesis.trust_bundle.cluster = existing.trust_bundle.cluster;
        genesis.rules_version = existing.rules_version;
        ensure!(
            genesis == existing,
            "{} was created with other arguments and is not overwritten",
            genesis_file.display()
        );
    } else {
        write_file(genesis_file, &codec::encode(&genesis), FileAccess::Public)?;
        print_message(format_args!("Wrote {}", genesis_file.display()));
    }
    let hash = genesis.compute_hash();
    Ok((genesis.trust_bundle, hash))
}

fn assemble_genesis(arguments: &ClusterArguments) -> anyhow::Result<Genesis> {
    let replicas = arguments
        .replica_files
        .iter()
        .map(|path| read_replica_keys(path))
        .collect::<Result<Vec<_>, _>>()?;
    let suite = replicas[0].attestation_key.get_suite();
    for (keys, path) in replicas.iter().zip(&arguments.replica_files) {
        let actual = keys.attestation_key.get_suite();
        ensure!(
            actual == suite,
            "attestation key in {} is {actual}, expected {suite} as for the first replica",
            path.display()
        );
    }
    let timing = Timing {
        lease_duration_ms: arguments.lease_duration_ms,
        renewal_interval_ms: arguments.renewal_interval_ms,
        ..Timing::default()
    };
    Ok(Genesis {
        trust_bundle: TrustBundle {
            cluster: ClusterId(generate_random_bytes()),
            epoch: Epoch(0),
            suite,
            timing,
            replicas,
        },
        operators: arguments
            .administrators
            .iter()
            .map(|argument| read_administrator(argument))
            .collect::<Result<_, _>>()?,
        approval_threshold: arguments.approval_threshold.unwrap_or(1),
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
        limits: Default::default(),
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
    let first_state = FirstState::read_file(genesis_file)?;
    let (bundle, head, hash) = match &first_state {
        FirstState::New(genesis) => (
            &genesis.trust_bundle,
            genesis.compute_head(),
            genesis.compute_hash(),
        ),
        FirstState::Restored(RestoreFile { header, .. }) => {
            (&header.options.trust_bundle, header.head, header.state_hash)
        }
    };
    ensure!(
        *bundle == config.read_trust_bundle()?,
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
    let directory = &config.data_directory;
    let result = match &first_state {
        FirstState::New(genesis) => {
            qlease_replica::create_data_directory(directory, genesis).map_err(Into::into)
        }
        FirstState::Restored(file) => write_restored_storage(directory, file),
    };
    if let Err(error) = result
        && !(matches!(
            error.downcast_ref(),
            Some(ReplicaError::DataDirectoryInUse(_))
        ) && holds_unused_state(directory, head)?)
    {
        return Err(error.context("initialization failed; remove the cause and repeat it"));
    }
    key_store.mark_initialized()?;
    print_message(format_args!(
        "Created {} with genesis hash {hash}",
        directory.display()
    ));
    Ok(())
}

/// Returns whether the log in `data_directory` ends at `head`, and no replica has started with it.
fn holds_unused_state(data_directory: &Path, head: LogHead) -> anyhow::Result<bool> {
    Ok(StoredLog::open(data_directory)?
        .is_some_and(|log| log.get_owner().is_none() && log.get_registry().log_head() == head))
}

/// The content of a genesis file.
enum FirstState {
    New(Genesis),
    Restored(RestoreFile),
}

impl FirstState {
    fn read_file(path: &Path) -> anyhow::Result<Self> {
        Ok(
            match RestoreFile::open(path).with_context(|| path.display().to_string())? {
                Some(file) => Self::Restored(file),
                None => Self::New(read_genesis(path)?),
            },
        )
    }
}
