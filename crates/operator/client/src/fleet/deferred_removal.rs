//! The file of a removal by a selector that waits for its cell.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::PathBuf;

use qlease_core::{ClusterId, Digest, RobotId, WallTime};
use qlease_registry::encode_reason;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Client, RobotOperation, Selector};

pub(super) const FILE_EXTENSION: &str = "selection";
/// Above the IDs of 1,000,000 robots.
pub(super) const FILE_SIZE_MAX: u64 = 1 << 28;

/// A revocation, a removal of zones or a retirement that waits for its cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeferredRemoval {
    /// The cell.
    pub cluster_id: ClusterId,
    /// When the operator confirmed it.
    pub created_at: WallTime,
    /// The reason as a decision has it, with the signed-in person.
    pub reason: String,
    /// The change.
    pub operation: RobotOperation,
    /// The robots. Its IDs are literal.
    #[serde(serialize_with = "serialize_conditions")]
    pub selector: Selector,
    /// The end of the cell's log as the operator last saw it.
    pub(super) known_sequence: u64,
    /// The selected robots that other cells have, if the selector has IDs.
    pub(super) other_cell_ids: BTreeSet<RobotId>,
    /// Whether another cell has a selected robot, so that it is no error if this one has none.
    pub(super) has_other_matches: bool,
    #[serde(skip)]
    pub(super) file: Option<PathBuf>,
}

impl DeferredRemoval {
    /// Decodes a saved removal.
    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        let removal: Self = serde_json::from_slice(bytes).map_err(|error| error.to_string())?;
        match removal.operation.only_removes_trust() && !removal.selector.is_unconditional() {
            true => Ok(removal),
            false => Err(
                "expected a revocation, a removal of zones or a retirement, with a condition"
                    .into(),
            ),
        }
    }

    /// Computes the value by which an operator names it.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute("qlease/deferred-removal", &self.encode())
    }

    /// Returns the name of the action, as the audit log has it.
    pub fn get_action_name(&self) -> &'static str {
        match self.operation {
            RobotOperation::Revoke => "revoke",
            RobotOperation::Retire => "retire",
            _ => "remove_zones",
        }
    }

    /// Describes the selection.
    pub fn describe_robots(&self) -> String {
        format!("robots {}", list_conditions(&self.selector))
    }

    /// Says that it is not applied because of `cause`.
    pub fn describe_failure(&self, cause: impl Display) -> String {
        format!(
            "`{}` of {} is not applied: {cause}; `qlease decision discard {}` drops it",
            self.get_action_name(),
            self.describe_robots(),
            self.compute_digest()
        )
    }

    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("all keys are strings")
    }

    /// Completes the removal with its confirmation, and writes it to the pending directory.
    pub(super) fn save(
        mut self,
        cell: &Client,
        reason: &str,
        created_at: WallTime,
    ) -> Result<(), String> {
        let store = (cell.pending_store.as_ref()).ok_or("client has no pending directory")?;
        (self.reason, self.created_at) = (encode_reason(cell.person.as_ref(), reason), created_at);
        self.known_sequence = store.read_known_sequence(self.cluster_id);
        let path = store.get_path(self.compute_digest(), FILE_EXTENSION);
        (store.write_file(&path, &self.encode())).map_err(|error| error.to_string())
    }
}

/// Returns `selector` without its empty conditions, which its deserialization rejects.
fn list_conditions(selector: &Selector) -> Value {
    let empty = serde_json::json!(Selector::default());
    let mut value = serde_json::json!(selector);
    if let Value::Object(fields) = &mut value {
        fields.retain(|name, field| *field != empty[name]);
    }
    value
}

fn serialize_conditions<S: serde::Serializer>(
    selector: &Selector,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    list_conditions(selector).serialize(serializer)
}
