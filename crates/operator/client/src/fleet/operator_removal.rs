//! Removes an operator from every cell, and saves the removal for those that do not acknowledge it.
//!
//! Such a decision names a key and no configuration version, so it can be signed for a cell that does
//! not answer. A removed key never returns, so a late one undoes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use qlease_config::ConfigError;
use qlease_core::{ClusterId, Digest, codec};
use qlease_registry::{
    Command, Configuration, ConfigurationChange, EntryError, Outcome, Rejection, SignedDecision,
};
use tokio::sync::watch;

use super::{CellResults, Fleet, STRAGGLER_TIMEOUT, add_cell_prefix, collect_results};
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::{Client, ClientError};

const FILE_EXTENSION: &str = "removal";
/// Far more than the approvals of 64 keys of one name.
const FILE_SIZE_MAX: usize = 16 << 20;
const SCAN_INTERVAL: Duration = Duration::from_secs(2);

/// The removal of one operator from one cell.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OperatorRemoval {
    /// The operator's name, which the decisions do not authenticate.
    pub name: String,
    /// One decision for each key that has the name in any cell. There is at least one.
    pub decisions: Vec<SignedDecision>,
    /// The file in which it is saved.
    #[borsh(skip)]
    pub file: Option<PathBuf>,
}

/// Why an operator may still exist in a cell.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum RemovalError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("the removal of operator {0:?} was rejected: {1}")]
    Rejected(String, EntryError),
    #[error("operator {0:?} has another key in this cell; remove it again")]
    OtherKey(String),
    #[error(
        "the removal of operator {0:?} is for a cluster ID that no cell has; remove it again, and discard this one"
    )]
    OtherCluster(String),
}

impl RemovalError {
    /// Returns whether another attempt can succeed.
    pub fn is_pending(&self) -> bool {
        use ClientError::{NoQuorum, NotSent, OutcomeUnknown};
        matches!(
            self,
            Self::Client(NoQuorum(_) | NotSent { .. } | OutcomeUnknown { .. })
        )
    }
}

impl OperatorRemoval {
    /// Decodes a saved removal.
    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        let removal: Self =
            codec::decode(bytes, FILE_SIZE_MAX).map_err(|error| error.to_string())?;
        removal.validate().map(|()| removal)
    }

    /// Returns the ID of its cell.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.decisions[0].decision.cluster_id
    }

    /// Computes the digest of each decision.
    pub fn compute_digests(&self) -> Vec<Digest> {
        Vec::from_iter(self.decisions.iter().map(SignedDecision::compute_digest))
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        match self.list_keys().len() {
            count @ 1.. if count == self.decisions.len() => Ok(()),
            _ => Err("a decision does not remove an operator".into()),
        }
    }

    fn list_keys(&self) -> Vec<Digest> {
        Vec::from_iter(
            self.decisions
                .iter()
                .filter_map(|signed| match signed.decision.command {
                    Command::Configure {
                        change: ConfigurationChange::RemoveOperator(key),
                        ..
                    } => Some(key),
                    _ => None,
                }),
        )
    }
}

impl Fleet {
    /// Finds the keys that have the operator's `name` in the cells that answer, or whose fingerprint it is.
    /// Once a cell has one, the others get only a short time.
    pub async fn find_operator_keys(
        &self,
        name: &str,
    ) -> (BTreeSet<Digest>, CellResults<Configuration>) {
        let mut keys = BTreeSet::from_iter(name.parse().ok());
        let get_timeout = |_: &_, configuration: &Configuration| {
            let operators = configuration.operators.iter();
            keys.extend(
                operators.filter_map(|(key, operator)| (operator.name == name).then_some(*key)),
            );
            (!keys.is_empty()).then_some(STRAGGLER_TIMEOUT)
        };
        let mut results =
            collect_results(&self.cells, Client::get_configuration, get_timeout).await;
        results.failures.extend(self.list_unusable_cells());
        (keys, results)
    }

    /// Writes `removal` to the pending directory, unless the client has none.
    pub fn save_operator_removal(&self, removal: &mut OperatorRemoval) -> Result<(), ConfigError> {
        if let Some(store) = &self.cells[0].pending_store {
            let path = store.get_path(removal.decisions[0].compute_digest(), FILE_EXTENSION);
            store.write_file(&path, &codec::encode(removal))?;
            removal.file = Some(path);
        }
        Ok(())
    }

    /// Reads the saved removals for all cells.
    pub fn load_operator_removals(&self) -> Vec<Result<OperatorRemoval, ConfigError>> {
        self.cells[0].read_pending_files(FILE_EXTENSION, FILE_SIZE_MAX as u64, |bytes, path| {
            let file = Some(path.into());
            OperatorRemoval::decode(bytes).map(|removal| OperatorRemoval { file, ..removal })
        })
    }

    /// Deletes the file of `removal`.
    pub fn discard_operator_removal(&self, removal: &OperatorRemoval) -> Result<(), ConfigError> {
        let store = self.cells[0].pending_store.as_ref();
        store.map_or(Ok(()), |store| store.remove_decisions(&removal.file))
    }

    /// Submits the decisions of `removal` whose keys its cell has, and deletes its file on success.
    /// Returns whether there was one. With `is_first_attempt`, it waits only briefly for a silent cell.
    pub async fn submit_operator_removal(
        &self,
        removal: &OperatorRemoval,
        is_first_attempt: bool,
    ) -> Result<bool, RemovalError> {
        let name = || removal.name.clone();
        let cell = self.find_cluster(removal.get_cluster_id());
        let cell = cell.ok_or_else(|| RemovalError::OtherCluster(name()))?;
        let reader = match is_first_attempt {
            true => cell.with_timeout(cell.timeout.min(2 * REVOCATION_READ_TIMEOUT)),
            false => cell.clone(),
        };
        let keys = removal.list_keys();
        let has_operator = match reader.get_configuration().await {
            // An operator who has removed their own key can read nothing.
            Err(ClientError::Rejected(Rejection::RemovedOperator(key))) if keys == [key] => true,
            result => cell.remove_keys(removal, &result?).await?,
        };
        if let Err(error) = self.discard_operator_removal(removal) {
            tracing::warn!(%error, "cannot delete a finished decision");
        }
        Ok(has_operator)
    }

    /// Submits the saved removals until the future is dropped. `alerts` describes those that are not done.
    pub async fn deliver_operator_removals(
        &self,
        alerts: &watch::Sender<Vec<String>>,
    ) -> Infallible {
        let client = self.with_timeout(2 * REVOCATION_READ_TIMEOUT);
        loop {
            let submit_removal = async |result: Result<OperatorRemoval, ConfigError>| {
                let removal = result.map_err(|error| error.to_string())?;
                let cell = self.find_cluster(removal.get_cluster_id());
                let result = client.submit_operator_removal(&removal, false).await;
                result.map_err(|error| {
                    let message = format!("operator {:?} may still exist: {error}", removal.name);
                    add_cell_prefix(cell.and_then(Client::get_cell_name), message)
                })
            };
            let results = join_all(
                self.load_operator_removals()
                    .into_iter()
                    .map(submit_removal),
            );
            alerts.send_replace(results.await.into_iter().filter_map(Result::err).collect());
            tokio::time::sleep(SCAN_INTERVAL).await;
        }
    }
}

impl Client {
    /// Returns whether `configuration` has or had a key of `removal`.
    async fn remove_keys(
        &self,
        removal: &OperatorRemoval,
        configuration: &Configuration,
    ) -> Result<bool, RemovalError> {
        let name = || removal.name.clone();
        let decisions =
            BTreeMap::from_iter(removal.list_keys().into_iter().zip(&removal.decisions));
        let mut has_key = false;
        for (key, signed) in &decisions {
            has_key |= configuration.removed_operator_keys.contains(key);
            if !configuration.operators.contains_key(key) {
                continue;
            }
            // No refusal of the replicas for this cause is final, so it would end in a timeout.
            let (approval_count, approval_threshold) = (
                configuration.count_approvals(signed),
                configuration.approval_threshold,
            );
            if approval_count < approval_threshold {
                let rejection = Rejection::TooFewApprovals {
                    approval_count,
                    approval_threshold,
                };
                return Err(ClientError::Rejected(rejection).into());
            }
            let mut signed = SignedDecision::clone(signed);
            let author = signed.decision.author;
            (signed.approvals).retain(|approval| {
                approval.signer == author || configuration.operators.contains_key(&approval.signer)
            });
            match self.submit_decision(&signed).await?.record.outcomes[..] {
                [Outcome::Rejected(error)] if error != EntryError::UnknownOperator => {
                    return Err(RemovalError::Rejected(name(), error));
                }
                _ => has_key = true,
            }
        }
        // After a removal, the name can be given to a new key on purpose.
        let has_name =
            (configuration.operators.values()).any(|operator| operator.name == removal.name);
        match has_name && !has_key {
            true => Err(RemovalError::OtherKey(name())),
            false => Ok(has_key),
        }
    }
}
