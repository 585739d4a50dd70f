//! The state of a new cluster.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use borsh::{BorshDeserialize, BorshSerialize, io};
use qlease_core::bundle::BundleError;
use qlease_core::codec::create_data_error;
use qlease_core::{ClusterId, Digest, Height, TrustBundle};
use serde::{Deserialize, Serialize};

use crate::records::StateRecord;
use crate::{
    BlockEffects, Configuration, ConfigurationChange, DECISION_ENTRY_COUNT_MAX, EntryError,
    GatewayKey, GatewayKeyChange, LogHead, Operator, Registry, RulesVersion, SiteDefinition,
    StorageError, ValidationError,
};

/// The initial state, equal on all replicas. Its hash starts the audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The bundle of the first epoch.
    pub trust_bundle: TrustBundle,
    /// The first operators, with at least `approval_threshold` administrators.
    pub operators: Vec<Operator>,
    /// How many administrators must approve a configuration change.
    pub approval_threshold: u8,
    /// Sites that exist from the start.
    #[serde(default)]
    pub sites: Vec<SiteDefinition>,
    /// The rules that apply from the start.
    #[serde(default)]
    pub rules_version: RulesVersion,
    /// The first gateway keys. Rules version 1 has none, and starts with open feeds.
    #[serde(default)]
    pub gateway_keys: Vec<GatewayKey>,
}

/// Precedes a rules version above 1, at the offset where version 1 has its approval threshold, which
/// is never 0. A genesis state of version 1 thus keeps its encoding and its hash.
const RULES_VERSION_TAG: u8 = 0;

impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &(&self.trust_bundle, &self.operators))?;
        if self.rules_version > RulesVersion::V1 {
            borsh::to_writer(
                &mut *writer,
                &(RULES_VERSION_TAG, self.rules_version, &self.gateway_keys),
            )?;
        }
        borsh::to_writer(writer, &(self.approval_threshold, &self.sites))
    }
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (trust_bundle, operators, tag) = <(_, _, u8)>::deserialize_reader(reader)?;
        let (rules_version, gateway_keys, approval_threshold) = match tag {
            RULES_VERSION_TAG => BorshDeserialize::deserialize_reader(reader)?,
            approval_threshold => (RulesVersion::V1, Vec::new(), approval_threshold),
        };
        if tag == RULES_VERSION_TAG && rules_version == RulesVersion::V1 {
            return Err(create_data_error("genesis state is not in canonical form"));
        }
        Ok(Self {
            trust_bundle,
            operators,
            approval_threshold,
            sites: Vec::deserialize_reader(reader)?,
            rules_version,
            gateway_keys,
        })
    }
}

/// Why a genesis state is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum GenesisError {
    #[error("invalid trust bundle: {0}")]
    Bundle(BundleError),
    #[error(transparent)]
    Validation(#[from] ValidationError),
    #[error(transparent)]
    Entry(#[from] EntryError),
    #[error("invalid base state: {0}")]
    BaseState(#[from] StorageError),
    #[error("cluster ID {0} is that of an earlier cluster in the log")]
    UsedClusterId(ClusterId),
    #[error(
        "a replica has a key of the backup's cluster; generate new keys with `qlease keygen replica`"
    )]
    UsedReplicaKey,
    #[error(
        "the backup cannot show whether robots have moved to other cells since; pass --single-cluster, \
         or --with-other-cells if this cluster was one of several cells when it was lost"
    )]
    UnknownCellMembership,
}

impl Genesis {
    /// Computes the log hash before the first decision.
    pub fn compute_hash(&self) -> Digest {
        Digest::compute("qlease/genesis", self)
    }

    /// Computes the head before the first decision.
    pub fn compute_head(&self) -> LogHead {
        LogHead {
            sequence: 0,
            log_hash: self.compute_hash(),
            decision_digest: Digest::ZERO,
        }
    }

    fn create_configuration(&self) -> Result<Configuration, GenesisError> {
        self.trust_bundle.validate().map_err(GenesisError::Bundle)?;
        let mut configuration = Configuration {
            version: 0,
            trust_bundle: self.trust_bundle.clone(),
            approval_threshold: self.approval_threshold,
            operators: BTreeMap::new(),
            removed_operator_keys: BTreeSet::new(),
            next_attestation_keys: BTreeMap::new(),
        };
        configuration.add_first_operators(&self.operators, self.approval_threshold)?;
        Ok(configuration)
    }
}

impl Configuration {
    /// Adds `operators` and sets `approval_threshold`, without changing the version.
    pub(crate) fn add_first_operators(
        &mut self,
        operators: &[Operator],
        approval_threshold: u8,
    ) -> Result<(), GenesisError> {
        let version = self.version;
        let additions = operators
            .iter()
            .cloned()
            .map(ConfigurationChange::AddOperator);
        for change in additions.chain([ConfigurationChange::SetApprovalThreshold(
            approval_threshold,
        )]) {
            change.validate()?;
            self.apply_change(&change)?;
        }
        self.version = version;
        Ok(())
    }
}

impl Registry {
    /// Creates the state at height 0, and the effects that persist it.
    pub fn create(genesis: &Genesis) -> Result<(Self, BlockEffects), GenesisError> {
        let mut registry = Self {
            genesis: genesis.clone(),
            height: Height(0),
            log_head: genesis.compute_head(),
            pruning_sequence: 0,
            lineage: Default::default(),
            log_time: None,
            configuration: genesis.create_configuration()?,
            sites: BTreeMap::new(),
            robots: BTreeMap::new(),
            used_robot_keys: HashSet::new(),
            record_counts: Default::default(),
            rules_version: genesis.rules_version,
            revocations: BTreeMap::new(),
            operator_addition_count: 0,
            limit_usage: BTreeMap::new(),
            hourly_usage: BTreeMap::new(),
            join_tokens: BTreeMap::new(),
            gateway_directory: Default::default(),
            peer_cells: Vec::new(),
            itineraries: Default::default(),
            retired_replica_keys: Default::default(),
            robot_facts: Default::default(),
            removal_guards: Default::default(),
            gateway_keys: Default::default(),
        };
        let mut block = registry.begin_block(Height(0));
        for definition in &genesis.sites {
            definition.validate()?;
            block.create_site(definition)?;
        }
        if genesis.rules_version > RulesVersion::V1 {
            block.change_gateway_keys(&GatewayKeyChange::Require, 0)?;
            for keys in genesis.gateway_keys.chunks(DECISION_ENTRY_COUNT_MAX) {
                let addition = GatewayKeyChange::Add(keys.to_vec());
                addition.validate()?;
                block.change_gateway_keys(&addition, 0)?;
            }
        }
        let mut effects = block.finish();
        effects
            .changes
            .push(StateRecord::Genesis(genesis.clone()).into());
        effects
            .changes
            .push(StateRecord::Configuration(registry.configuration.clone()).into());
        Ok((registry, effects))
    }
}
