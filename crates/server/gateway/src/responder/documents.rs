//! Serves the directory, the zone table and the map.

use qlease_core::radio::{
    DocumentQuery, FRAGMENT_COUNT_MAX, ObjectId, RefusalReason, Request, Selection,
};
use qlease_core::{Digest, MonotonicTime};

use super::reply::Reply;
use super::{Outcome, Responder};
use crate::Outbox;
use crate::catalog::Catalog;

impl Responder {
    /// Serves a request outside a session, which may come from a robot of another site. It is charged
    /// to the robot that has looked itself up from the same address, if possible.
    pub(super) fn serve_directory(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        request: &Request,
        reply: Reply,
        outbox: &mut Outbox,
    ) -> Result<Outcome, Outcome> {
        self.check_cookie(now, reply, request.cookie, outbox)?;
        let datagram_count = match request.selection {
            Selection::Nothing => 1,
            Selection::All => FRAGMENT_COUNT_MAX.into(),
            Selection::Missing { mask, .. } => mask.count_ones().max(1),
        };
        let serve = |_: &mut Self, outbox: &mut Outbox| {
            serve_document(catalog, DocumentQuery::Directory, reply, outbox).unwrap_or_else(
                |reason| {
                    reply.send_refusal(reason, outbox);
                    Outcome::Refusal
                },
            )
        };
        let is_charged = (self.status_table.discovery.lock().budgets).try_charge_replies(
            now,
            reply.destination.remote,
            datagram_count,
        );
        if is_charged {
            return Ok(serve(self, outbox));
        }
        self.serve_within_limit(now, reply.source, 1, outbox, serve)
    }

    /// Serves a robot that still trusts another cell, and so cannot name this site or its epoch.
    pub(super) fn serve_move_document(
        &self,
        hash: Digest,
        reply: Reply,
        outbox: &mut Outbox,
    ) -> Outcome {
        let document = self
            .status_table
            .discovery
            .lock()
            .itineraries
            .find_document(&hash);
        let object_id = ObjectId::from_le_bytes(hash.get_prefix());
        let result = (document.ok_or(RefusalReason::NotReady))
            .and_then(|bytes| reply.send_object(object_id, &bytes, outbox));
        match result {
            Ok(()) => Outcome::Object,
            Err(reason) => {
                reply.send_refusal(reason, outbox);
                Outcome::Refusal
            }
        }
    }
}

pub(super) fn serve_document(
    catalog: &Catalog,
    query: DocumentQuery,
    reply: Reply,
    outbox: &mut Outbox,
) -> Result<Outcome, RefusalReason> {
    let document = catalog.documents.find_document(query);
    let document = document.ok_or(RefusalReason::NotReady)?;
    reply.send_object(document.object_id, &document.bytes, outbox)?;
    Ok(Outcome::Object)
}
