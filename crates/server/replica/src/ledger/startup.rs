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
    let unusable_heights = [
        Some(votes.height).filter(|logged| *logged > height.0),
        votes.damaged_height,
        context.progress_record.find_missing_vote(votes),
    ];
    let lost_height = unusable_heights.into_iter().flatten().max();
    let lost_height = lost_height.map(Height).filter(|lost| *lost >= height);
    let durable_height = context.progress_record.get_durable_height();
    if lost_height > Some(durable_height) {
        return Ok(Some("the vote log is damaged or newer than the database"));
    }
    if durable_height >= height {
        tracing::warn!(%durable_height, "the log lacks blocks that were durable; the replica attests once it has them again");
    }
    // Those votes were for decided blocks, so abstaining until they arrive is enough.
    if lost_height.is_some() {
        context.disk.minimum_height = context.disk.minimum_height.max(durable_height);
    }
    if previous_owner.is_none() || lost_height.is_some() {
        context.store_disk_status()?;
    }
    Ok(None)
}
