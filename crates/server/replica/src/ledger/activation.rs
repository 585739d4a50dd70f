//! The ledger's part in activating a rules version.
//!
//! A replica approves the activation only while every peer reports support for it, so no approval
//! exists as long as one correct replica runs the previous release. A faulty replica can withhold
//! its own; administrators then make the decision instead.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId};
use qlease_registry::{Approval, Registry, RulesVersion, SignedDecision};

use super::context::Context;
use super::mempool::{Mempool, Source};
use super::peers::Peers;
use crate::message::PeerMessage;

/// The time between two broadcasts of an approval, and between two checks of the peers' approvals.
const APPROVAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Activation {
    /// The activation for the current configuration, with this replica's approval.
    own: Option<SignedDecision>,
    /// The last approval from each replica, unverified.
    approvals: BTreeMap<ReplicaId, Approval>,
    has_unchecked_approval: bool,
    next_attempt_at: MonotonicTime,
}

impl Activation {
    pub(super) fn add_approval(&mut self, replica_id: ReplicaId, approval: Approval) {
        if self.approvals.get(&replica_id) != Some(&approval) {
            self.approvals.insert(replica_id, approval);
            self.has_unchecked_approval = true;
        }
    }

    /// Sends this replica's approval, and adds the activation to the mempool once it has them all.
    pub(super) fn advance_activation(
        &mut self,
        context: &mut Context,
        registry: &Registry,
        mempool: &mut Mempool,
        peers: &Peers,
        now: MonotonicTime,
    ) {
        let replica_count = context.options.trust_bundle.replicas.len();
        if now < self.next_attempt_at
            || count_supporters(peers, now, RulesVersion::LATEST) != replica_count
        {
            return;
        }
        let Some(decision) = registry.create_activation() else {
            return;
        };
        self.next_attempt_at = now + APPROVAL_INTERVAL;
        self.own.take_if(|own| own.decision != decision);
        let own = self
            .own
            .get_or_insert_with(|| decision.clone().sign(&context.options.identity_key));
        let approval = own.approvals[0].clone();
        self.add_approval(context.options.id, approval.clone());
        if mem::take(&mut self.has_unchecked_approval) {
            let approvals = self.approvals.values().cloned().collect();
            let signed = SignedDecision {
                decision,
                approvals,
            };
            mempool
                .add_decision(now, registry, signed, Source::Replica)
                .ok();
        }
        context.broadcast_message(&PeerMessage::ActivationApproval(approval));
    }
}

/// Fails if `signed` is an activation that no quorum could vote for. In the mempool, it would
/// invalidate this replica's proposals for the others, and theirs for this replica (R8).
pub(super) fn check_activation(
    context: &Context,
    peers: &Peers,
    now: MonotonicTime,
    signed: &SignedDecision,
) -> Result<(), String> {
    let command = &signed.decision.command;
    if !command.activates_rules() {
        return Ok(());
    }
    let version = command.get_rules_version();
    let supporter_count = count_supporters(peers, now, version);
    let quorum_size = context.options.trust_bundle.get_quorum_size();
    if supporter_count < quorum_size {
        return Err(format!(
            "{supporter_count} connected replicas support rules version {version}, expected at \
                 least {quorum_size}"
        ));
    }
    Ok(())
}

/// Counts this replica and the connected peers that report support for `version`.
fn count_supporters(peers: &Peers, now: MonotonicTime, version: RulesVersion) -> usize {
    let peers = peers.iter_connected(now);
    1 + peers
        .filter(|(_, heartbeat)| heartbeat.session.supports_rules(version))
        .count()
}
