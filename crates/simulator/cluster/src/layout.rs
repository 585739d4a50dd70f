//! The files of a local cluster.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use qlease_config::gateway_key::{
    GATEWAY_PUBLIC_FILE_NAME, generate_gateway_key, read_gateway_public_file,
};
use qlease_config::keys::{generate_operator_key, generate_replica_keys};
use qlease_config::{ConfigError, read_trust_bundle, write_trust_bundle};
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{ClusterId, Epoch, TrustBundle};
use qlease_registry::{GatewayKey, Genesis, Operator, Role};

use crate::{ClusterError, ClusterSpec, Node};

/// The paths in a local cluster's directory.
#[derive(Clone, Debug)]
pub struct ClusterLayout {
    directory: PathBuf,
}

impl ClusterLayout {
    /// Describes the cluster in `directory`, which need not exist.
    pub fn new(directory: &Path) -> Result<Self, ConfigError> {
        let directory =
            std::path::absolute(directory).map_err(|cause| ConfigError::new(directory, cause))?;
        Ok(Self { directory })
    }

    /// Returns the absolute path of the cluster's directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the path of the trust bundle of epoch 0.
    pub(crate) fn get_trust_bundle_file(&self) -> PathBuf {
        self.directory.join("trust-bundle.toml")
    }

    /// Returns the path of the administrator's configuration.
    pub fn get_operator_config_file(&self) -> PathBuf {
        self.directory.join("operator.toml")
    }

    /// Returns the directory of the administrator's key.
    pub(crate) fn get_operator_directory<'a>(&'a self, spec: &'a ClusterSpec) -> &'a Path {
        spec.operator_directory.as_ref().unwrap_or(&self.directory)
    }

    /// Returns the directory with the configuration, log and keys of `node`.
    pub fn get_node_directory(&self, node: Node) -> PathBuf {
        self.directory.join(node.to_string())
    }

    /// Returns the path of a trust bundle that `node` uses instead of the cluster's, if it exists.
    /// A replacement replica needs the bundle of an epoch that it belongs to.
    pub fn get_node_bundle_file(&self, node: Node) -> PathBuf {
        self.get_node_directory(node).join("node-trust-bundle.toml")
    }

    /// Returns the path of the configuration of `node`, which each start rewrites.
    pub fn get_config_file(&self, node: Node) -> PathBuf {
        self.get_node_directory(node).join("config.toml")
    }

    /// Returns the file to which the output of `node` is appended.
    pub fn get_log_file(&self, node: Node) -> PathBuf {
        self.get_node_directory(node).join("output.log")
    }

    /// Returns the data directory of a replica.
    pub fn get_data_directory(&self, replica_index: u8) -> PathBuf {
        self.get_node_directory(Node::Replica(replica_index))
            .join("data")
    }

    /// Takes the lock that prevents two clusters from using the directory at once.
    pub(crate) fn lock_directory(&self) -> Result<File, ClusterError> {
        let describe_error = |cause| ConfigError::new(&self.directory, cause);
        fs::create_dir_all(&self.directory).map_err(describe_error)?;
        let directory = File::open(&self.directory).map_err(describe_error)?;
        match directory.try_lock() {
            Ok(()) => Ok(directory),
            Err(TryLockError::WouldBlock) => {
                Err(ClusterError::DirectoryInUse(self.directory.clone()))
            }
            Err(TryLockError::Error(cause)) => Err(describe_error(cause).into()),
        }
    }

    /// Reads the public key of each gateway of `spec`, after generating those that are missing.
    pub(crate) fn load_or_create_gateway_keys(
        &self,
        spec: &ClusterSpec,
    ) -> Result<Vec<GatewayKey>, ConfigError> {
        let mut keys = Vec::new();
        for (site_name, node) in spec.list_gateways() {
            let directory = self.get_node_directory(node);
            let public_file = directory.join(GATEWAY_PUBLIC_FILE_NAME);
            let file = if public_file.exists() {
                read_gateway_public_file(&public_file)?
            } else {
                generate_gateway_key(&directory, site_name, &node.to_string())?
            };
            keys.push(GatewayKey::new(site_name, &file.name, &file.public_key));
        }
        Ok(keys)
    }

    /// Reads the trust bundle, after creating keys and data directories if there is none.
    pub(crate) fn load_or_create_cluster(
        &self,
        spec: &ClusterSpec,
        gateway_keys: &[GatewayKey],
    ) -> Result<TrustBundle, ClusterError> {
        let bundle_file = self.get_trust_bundle_file();
        if bundle_file.exists() {
            return Ok(read_trust_bundle(&bundle_file)?);
        }
        spec.timing
            .validate()
            .map_err(|error| ClusterError::Creation(error.into()))?;
        let replicas = (0..spec.replica_count)
            .map(|index| {
                generate_replica_keys(&self.get_node_directory(Node::Replica(index)), spec.suite)
            })
            .collect::<Result<_, _>>()?;
        let cluster = ClusterId(generate_random_bytes());
        let administrator = Operator {
            name: "admin".to_owned(),
            public_key: generate_operator_key(self.get_operator_directory(spec))?,
            role: Role::Administrator,
            limits: Default::default(),
        };
        let genesis = Genesis {
            trust_bundle: TrustBundle {
                cluster,
                epoch: Epoch(0),
                suite: spec.suite,
                timing: spec.timing,
                replicas,
            },
            operators: vec![administrator],
            approval_threshold: 1,
            rules_version: spec.rules_version,
            gateway_keys: gateway_keys.to_vec(),
            sites: Vec::new(),
        };
        for index in 0..spec.replica_count {
            qlease_replica::create_data_directory(&self.get_data_directory(index), &genesis)
                .map_err(|error| ClusterError::Creation(error.into()))?;
        }
        // Written last, because its presence marks the cluster as completely created.
        write_trust_bundle(&bundle_file, &genesis.trust_bundle)?;
        Ok(genesis.trust_bundle)
    }
}
