//! Proposals that name decisions by digest.

use std::cell::RefCell;
use std::rc::Rc;

use qlease_core::Digest;
use qlease_dst::{ALL, ReplicaCluster};
use qlease_registry::{Request, SignedDecision};
use qlease_replica::compact_block::{CompactProposal, ExpansionError};
use qlease_replica::message::{PAYLOAD_DECISION_COUNT_MAX, PeerMessage};

use super::create_revocation;

const DECISION_COUNT: usize = 40;

/// The replica that gets other submissions than the rest.
const OUTLIER: usize = 3;

struct Transfer {
    decisions: Vec<SignedDecision>,
    /// What [`OUTLIER`] received.
    proposals: Vec<CompactProposal>,
    /// The number of known decisions in each request of any replica.
    known_counts: Vec<usize>,
}

/// Commits a burst that waited in the mempools. `alter` gives what [`OUTLIER`] is sent in place of
/// each decision. Forwarding and block sync are cut, so it can commit only by expanding a proposal.
fn commit_burst(
    alter: impl Fn(&ReplicaCluster, usize, SignedDecision) -> Option<SignedDecision>,
) -> Transfer {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = Box::new(|_, _, message| {
        !matches!(
            message,
            PeerMessage::Consensus(_) | PeerMessage::Decisions(_)
        )
    });
    cluster.submit_command(&ALL, create_revocation(0));
    cluster.run_millis(10);
    let (mut decisions, mut last_id) = (Vec::new(), 0);
    for index in 0..DECISION_COUNT {
        let signed = cluster.sign_command(create_revocation(0));
        if let Some(altered) = alter(&cluster, index, signed.clone()) {
            cluster.send_request(&[OUTLIER], Request::Submit(altered));
        }
        last_id = cluster.send_request(&[0, 1, 2, 4, 5, 6], Request::Submit(signed.clone()));
        decisions.push(signed);
    }
    let transfer = Rc::new(RefCell::new(Transfer {
        decisions,
        proposals: Vec::new(),
        known_counts: Vec::new(),
    }));
    let observed = transfer.clone();
    cluster.filter = Box::new(move |_, receiver, message| {
        let mut observed = observed.borrow_mut();
        match message {
            PeerMessage::CompactProposal(compact) if receiver == OUTLIER => {
                observed.proposals.push(compact.clone())
            }
            PeerMessage::GetProposal { known, .. } => observed.known_counts.push(known.len()),
            _ => {}
        }
        !matches!(message, PeerMessage::Decisions(_) | PeerMessage::Blocks(_))
    });
    cluster.wait_until(|cluster| cluster.list_receipt_times(last_id).len() == 6);
    cluster.wait_until_tables_match(0, OUTLIER);
    assert_eq!(cluster.get_status(OUTLIER).evidence, []);
    drop(cluster);
    Rc::into_inner(transfer).unwrap().into_inner()
}

#[test]
fn proposal_omits_the_decisions_that_every_replica_holds() {
    let transfer = commit_burst(|_, _, signed| Some(signed));
    assert_eq!(
        transfer.proposals[0].block.omitted.len(),
        DECISION_COUNT + 1
    );
    assert_eq!(transfer.known_counts, [0; 0]);
}

#[test]
fn replica_requests_only_the_decisions_that_it_lacks() {
    let transfer = commit_burst(|_, index, signed| (index % 4 > 0).then_some(signed));
    assert_eq!(transfer.known_counts, [31]);
    assert_eq!(transfer.proposals[1].block.omitted.len(), 31);
}

#[test]
fn replica_with_another_approval_of_a_decision_requests_only_that_decision() {
    let transfer = commit_burst(|cluster, index, mut signed| {
        if index == 7 {
            let original = signed.clone();
            signed.add_approval(&cluster.operator_key);
            assert_ne!(signed, original);
        }
        Some(signed)
    });
    assert_eq!(transfer.known_counts, [DECISION_COUNT]);
}

#[test]
fn invalid_compact_proposal_does_not_expand() {
    let transfer = commit_burst(|_, _, signed| Some(signed));
    let mismatch = ExpansionError::Incomplete { known: Vec::new() };
    for (index, count, expected) in [
        (0, 0, ExpansionError::Malformed),
        (1, 1, ExpansionError::Malformed),
        (0, PAYLOAD_DECISION_COUNT_MAX + 1, ExpansionError::Malformed),
        (0, PAYLOAD_DECISION_COUNT_MAX, mismatch),
    ] {
        let mut compact = transfer.proposals[0].clone();
        compact.block.omitted = vec![(index, Digest::ZERO); count];
        assert_eq!(
            compact.expand(|_| transfer.decisions.first()),
            Err(expected)
        );
    }
}
