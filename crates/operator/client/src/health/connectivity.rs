//! Whether replicas form a quorum, given the connections that they report.

use super::ReplicaReport;

/// Returns whether a subset of `replicas` exists in which each hears a quorum, itself included.
pub(super) fn has_connected_quorum(replicas: &[&ReplicaReport], quorum_size: usize) -> bool {
    let hears_quorum = |replica: &&ReplicaReport| {
        let peers = replicas
            .iter()
            .filter(|peer| peer.id == replica.id || !replica.is_disconnected_from(peer.id));
        peers.count() >= quorum_size
    };
    let members = Vec::from_iter(replicas.iter().copied().filter(hears_quorum));
    members.len() >= quorum_size
        && (members.len() == replicas.len() || has_connected_quorum(&members, quorum_size))
}

/// Returns how many of `replicas`, whichever they are, can fail and leave a connected quorum.
pub(super) fn compute_fault_margin(replicas: &[&ReplicaReport], quorum_size: usize) -> usize {
    (1..=replicas.len().saturating_sub(quorum_size))
        .take_while(|count| tolerates_failures(replicas, 0, *count, quorum_size))
        .count()
}

/// Checks each choice of `failure_count` replicas from `first_index` on.
fn tolerates_failures(
    replicas: &[&ReplicaReport],
    first_index: usize,
    failure_count: usize,
    quorum_size: usize,
) -> bool {
    if failure_count == 0 {
        return has_connected_quorum(replicas, quorum_size);
    }
    (first_index..replicas.len()).all(|index| {
        let survivors = [&replicas[..index], &replicas[index + 1..]].concat();
        tolerates_failures(&survivors, index, failure_count - 1, quorum_size)
    })
}
