//! Answers syncs, and exchanges their proofs with the site's other gateways.

use qlease_core::MonotonicTime;
use qlease_core::radio::{Refusal, RefusalReason, Selection};
use qlease_core::session::{
    CONTACT_GRANT_COUNT_MAX, DeliveryItem, Forwarding, ProofKind, Sync, find_forwarded_bytes,
};

use super::lease::{report_stall, should_fail_over};
use super::reply::Reply;
use super::{Outcome, Responder};
use crate::catalog::Catalog;
use crate::sessions::{DeliveryContext, Sender};
use crate::{AddressPair, Outbox};

impl Responder {
    /// Serves `sync`, which was decoded from `datagram`. Its lease and its proofs have separate rate
    /// limits, so that proofs never cost the robot a renewal.
    pub(super) fn serve_sync(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        sender: &Sender,
        (sync, datagram): (Sync, &[u8]),
        mut reply: Reply,
        outbox: &mut Outbox,
    ) -> Outcome {
        if sender.is_deferred(&sync) && reply.selection == Selection::All {
            reply.selection = Selection::Nothing;
        }
        let mut lease_answer = None;
        let lease_result = sync.lease.as_ref().map(|lease| {
            let request =
                lease.to_request(catalog.site.id, sender.robot.clone(), sync.site_version);
            let contact_grants =
                &lease.contact_grants[..lease.contact_grants.len().min(CONTACT_GRANT_COUNT_MAX)];
            self.serve_within_limit(
                now,
                reply.source,
                sender.route.route_count,
                outbox,
                |responder, outbox| {
                    let result = if should_fail_over(now, catalog, sync.kind, lease) {
                        Err(RefusalReason::NotReady)
                    } else {
                        responder
                            .serve_request(now, catalog, &request, contact_grants, reply, outbox)
                            .map_err(|reason| report_stall(now, catalog, reason))
                    };
                    let outcome;
                    (lease_answer, outcome) = match result {
                        Ok(summary) => (summary.map(DeliveryItem::Summary), Outcome::Lease),
                        Err(reason) => {
                            let refusal = Refusal {
                                request_id: request.request_id,
                                reason,
                            };
                            (Some(DeliveryItem::Refusal(refusal)), Outcome::Refusal)
                        }
                    };
                    outcome
                },
            )
        });
        let tagged = sync.proofs.as_ref();
        let copy = tagged
            .filter(|tagged| !tagged.tags.is_empty() && sender.removal_version.is_none())
            .map(|tagged| {
                let set = &tagged.set;
                let is_urgent = set.pose.is_some()
                    || set
                        .proofs
                        .iter()
                        .any(|item| item.proof.kind != ProofKind::Refresh);
                (find_forwarded_bytes(datagram, tagged), is_urgent)
            });
        let mut context = DeliveryContext {
            now,
            catalog,
            queue: &mut self.deliveries,
            outbox,
        };
        if !self
            .status_table
            .sessions
            .apply_sync(&mut context, sender, sync, lease_answer)
        {
            return Outcome::RateLimited;
        }
        if let Some((bytes, is_urgent)) = copy {
            self.forwarder.queue_copy(now, bytes, is_urgent);
        }
        lease_result.map_or(Outcome::Relay, |result| {
            result.unwrap_or_else(|outcome| outcome)
        })
    }

    /// The datagram gets no reply, so its source needs no validation.
    pub(super) fn handle_forwarded_syncs(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        _: AddressPair,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Outcome, Outcome> {
        let forwarding = Forwarding::decode(datagram).ok_or(Outcome::Malformed)?;
        let table = &self.status_table;
        if table
            .forwarding_targets
            .detect_loop(now, forwarding.path_token)
        {
            return Ok(Outcome::Status);
        }
        let mut context = DeliveryContext {
            now,
            catalog,
            queue: &mut self.deliveries,
            outbox,
        };
        let copies = forwarding.iter_copies();
        match copies
            .filter(|copy| table.sessions.apply_forwarded_set(&mut context, copy))
            .count()
        {
            0 => Err(Outcome::Unauthenticated),
            _ => Ok(Outcome::Forwarded),
        }
    }
}
