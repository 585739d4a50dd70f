//! The file through which administrators approve a change, in one cell or in several.

use std::path::Path;

use qlease_config::{CELL_COUNT_MAX, ConfigError, read_file};
use qlease_core::codec;
use qlease_registry::{REQUEST_SIZE_MAX, SignedDecision};

use super::OperatorRemoval;

/// Starts a file that holds more than one encoded decision, which starts with the byte 1.
const MAGIC: &[u8] = b"qlease-proposal\n";
const FILE_SIZE_MAX: usize = REQUEST_SIZE_MAX + CELL_COUNT_MAX * (1 << 20);

/// The decisions that one approval covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// At least one. Those of one cell are adjacent.
    pub decisions: Vec<SignedDecision>,
    /// The operator's name, if the decisions remove one from cells.
    pub operator_name: Option<String>,
}

impl Proposal {
    /// Creates a proposal that is no removal from cells.
    pub fn new(decisions: Vec<SignedDecision>) -> Self {
        Self {
            decisions,
            operator_name: None,
        }
    }

    /// Reads a proposal file.
    pub fn read_file(path: &Path) -> Result<Self, ConfigError> {
        Self::decode(&read_file(path, FILE_SIZE_MAX as u64)?).map_err(|error| {
            ConfigError::from_message(path, format!("not a signed decision: {error}"))
        })
    }

    /// Decodes the content of a file.
    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        let (decisions, operator_name): (Vec<SignedDecision>, _) =
            match bytes.strip_prefix(MAGIC) {
                Some(body) => codec::decode(body, FILE_SIZE_MAX),
                None => codec::decode(bytes, REQUEST_SIZE_MAX).map(|signed| (vec![signed], None)),
            }
            .map_err(|error| error.to_string())?;
        let origins = decisions
            .iter()
            .map(|signed| (signed.decision.author, &signed.decision.reason));
        // An approver sees only the author and the reason of the first.
        if origins
            .clone()
            .min()
            .is_none_or(|first| Some(first) != origins.max())
        {
            return Err("expected decisions with one author and one reason".into());
        }
        let proposal = Self {
            decisions,
            operator_name,
        };
        (proposal.list_operator_removals().iter().flatten())
            .try_for_each(OperatorRemoval::validate)?;
        Ok(proposal)
    }

    /// Encodes the content of a file.
    pub fn encode(&self) -> Vec<u8> {
        match (&self.decisions[..], &self.operator_name) {
            ([signed], None) => codec::encode(signed),
            _ => [
                MAGIC,
                &codec::encode(&(&self.decisions, &self.operator_name)),
            ]
            .concat(),
        }
    }

    /// Returns the removal from each cell, if the decisions remove an operator from cells.
    pub fn list_operator_removals(&self) -> Option<Vec<OperatorRemoval>> {
        let name = self.operator_name.as_ref()?;
        let cells = (self.decisions)
            .chunk_by(|left, right| left.decision.cluster_id == right.decision.cluster_id);
        Some(Vec::from_iter(cells.map(|decisions| OperatorRemoval {
            name: name.clone(),
            decisions: decisions.into(),
            file: None,
        })))
    }
}
