//! Checks the stored state and votes, at start and after a snapshot.

use qlease_core::Height;

use super::context::Context;
use super::state::State;
use crate::ReplicaError;
use crate::storage::VoteRecords;

/// Loads the stored state, which must belong to the configured cluster.
pub(super) fn load_state(context: &mut Context) -> Result<State, ReplicaError> {
    let mut state = State::load(&*context.storage.open_view()?)?;
    state.complete_activation(context)?;
    let actual = state.registry.get_trust_bundle().cluster;
    let expected = context.options.trust_bundle.cluster;
    if actual != expected {
        return Err(ReplicaError::WrongCluster { expected, actual });
    }
    Ok(state)
}

/// R6: makes this replica the disk's owner, and returns why `votes` may lack some of its votes at
/// `height`, if they may. The caller must then start rejoining, which stores the owner.
pub(super) fn detect_vote_loss(
    context: &mut Context,
    votes: &VoteRecords,
    height: Height,
) -> Result<Option<&'static str>, ReplicaError> {
    let owner = context
        .options
        .identity_key
        .get_public_key()
        .compute_fingerprint();
    let previous_owner = context.disk.owner.replace(owner);
    if previous_owner.is_some_and(|previous| previous != owner) {
        return Ok(Some(
            "the data directory was used with another identity key",
        ));
    }
    if votes.height > height.0 || votes.damaged_height >= Some(height.0) {
        return Ok(Some("the vote log is damaged or newer than the database"));
    }
    if previous_owner.is_none() {
        context.store_disk_status()?;
    }
    Ok(None)
}
