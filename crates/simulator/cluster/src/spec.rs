//! The description of a local cluster.

use std::fmt;
use std::path::PathBuf;

use qlease_core::{SignatureSuite, Timing};
use qlease_registry::RulesVersion;

/// What [`LocalCluster::open`](crate::LocalCluster::open) runs. An existing cluster keeps its own
/// `replica_count`, `suite`, `timing` and `rules_version`.
#[derive(Clone, Debug)]
pub struct ClusterSpec {
    /// The executable, called as `PROGRAM replica|gateway --config FILE`.
    pub program: PathBuf,
    /// The directory of the administrator's key, which cells share. Defaults to the cluster's.
    pub operator_directory: Option<PathBuf>,
    /// The number of replicas, 3f + 1.
    pub replica_count: u8,
    /// The suite of the attestation keys.
    pub suite: SignatureSuite,
    /// The timing parameters.
    pub timing: Timing,
    /// The rules of the genesis state. Version 1 gives the cluster that an earlier release created.
    pub rules_version: RulesVersion,
    /// The sites that get gateways. The caller creates them in the registry with a client.
    pub site_names: Vec<String>,
    /// The number of gateways at each site.
    pub gateways_per_site: usize,
    /// Top-level keys and tables that replace those of each replica's configuration.
    pub replica_overrides: toml::Table,
    /// Top-level keys and tables that replace those of each gateway's configuration.
    pub gateway_overrides: toml::Table,
}

impl ClusterSpec {
    /// Describes seven replicas with default settings and two gateways for each site.
    pub fn new(program: impl Into<PathBuf>, site_names: Vec<String>) -> Self {
        Self {
            program: program.into(),
            operator_directory: None,
            replica_count: 7,
            suite: SignatureSuite::CLUSTER_DEFAULT,
            timing: Timing::default(),
            rules_version: RulesVersion::LATEST,
            site_names,
            gateways_per_site: 2,
            replica_overrides: toml::Table::new(),
            gateway_overrides: toml::Table::new(),
        }
    }

    /// Lists each gateway with the name of its site.
    pub(crate) fn list_gateways(&self) -> impl Iterator<Item = (&str, Node)> {
        self.site_names.iter().enumerate().flat_map(|(site, name)| {
            (0..self.gateways_per_site)
                .map(move |index| (name.as_str(), Node::Gateway { site, index }))
        })
    }
}

/// One process of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    /// The replica with this index in the trust bundle.
    Replica(u8),
    /// A gateway.
    Gateway {
        /// The index in [`ClusterSpec::site_names`].
        site: usize,
        /// The index among the site's gateways.
        index: usize,
    },
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(index) => write!(formatter, "replica-{index}"),
            Self::Gateway { site, index } => write!(formatter, "gateway-{site}-{index}"),
        }
    }
}
