//! Holds time requests until a quorum has signed their nonces (R7).

use std::net::SocketAddr;
use std::time::Duration;

use indexmap::IndexMap;
use qlease_core::radio::RefusalReason;
use qlease_core::{MonotonicTime, TimeNonce, codec};

use super::reply::Reply;
use super::sources::SourceTable;
use crate::Outbox;
use crate::catalog::Catalog;

/// How long a request waits for signatures. A retry after that submits its nonce again.
const SIGNING_TIMEOUT: Duration = Duration::from_secs(1);

/// The most waiting requests (about 8 MB): several times the largest site.
const WAITING_COUNT_MAX: usize = 1 << 16;

/// The most replies for each call, so that a large batch alternates with renewals.
const REPLY_BATCH_SIZE: usize = 32;

#[derive(Clone, Copy, Debug)]
struct WaitingRequest {
    nonce: TimeNonce,
    reply: Reply,
    deadline: MonotonicTime,
}

#[derive(Debug, Default)]
pub(super) struct TimeService {
    /// The latest request of each source.
    waiting: IndexMap<SocketAddr, WaitingRequest>,
    /// Requests whose nonce is signed and whose reply is not sent yet.
    ready: Vec<WaitingRequest>,
    new_nonces: Vec<TimeNonce>,
    seen_batch_count: u64,
    next_sweep_time: MonotonicTime,
}

impl TimeService {
    /// Sends the certificate for `nonce`, or refuses with `Pending` and sends it once it exists.
    pub(super) fn serve_time(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        nonce: TimeNonce,
        reply: Reply,
        outbox: &mut Outbox,
    ) -> Result<(), RefusalReason> {
        if catalog.is_nonce_signed(nonce) {
            self.waiting.swap_remove(&reply.destination.remote);
            return send_certificate(catalog, nonce, reply, outbox);
        }
        if now >= self.next_sweep_time {
            self.next_sweep_time = now + SIGNING_TIMEOUT;
            self.waiting.retain(|_, request| now < request.deadline);
        }
        let is_full = self.waiting.len() + self.ready.len() >= WAITING_COUNT_MAX;
        match self.waiting.get_mut(&reply.destination.remote) {
            Some(request) if request.nonce == nonce && now < request.deadline => {
                request.reply = reply
            }
            None if is_full => return Err(RefusalReason::NotReady),
            _ => {
                self.waiting.insert(
                    reply.destination.remote,
                    WaitingRequest {
                        nonce,
                        reply,
                        deadline: now + SIGNING_TIMEOUT,
                    },
                );
                self.new_nonces.push(nonce);
            }
        }
        Err(RefusalReason::Pending)
    }

    pub(super) fn drain_nonces(&mut self) -> impl Iterator<Item = TimeNonce> {
        self.new_nonces.drain(..)
    }

    pub(super) fn has_new_batch(&self, catalog: &Catalog) -> bool {
        self.seen_batch_count != catalog.time_batch_count || !self.ready.is_empty()
    }

    pub(super) fn send_ready_replies(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        sources: &mut SourceTable,
        outbox: &mut Outbox,
    ) {
        if self.seen_batch_count != catalog.time_batch_count {
            self.seen_batch_count = catalog.time_batch_count;
            let signed = self
                .waiting
                .extract_if(.., |_, request| catalog.is_nonce_signed(request.nonce));
            self.ready.extend(signed.map(|(_, request)| request));
        }
        for WaitingRequest { nonce, reply, .. } in self
            .ready
            .drain(self.ready.len().saturating_sub(REPLY_BATCH_SIZE)..)
        {
            let initial_byte_count = outbox.get_byte_count();
            if sources.is_within_limit(now, reply.source)
                && send_certificate(catalog, nonce, reply, outbox).is_ok()
            {
                sources.charge_reply(
                    now,
                    reply.source,
                    outbox.get_byte_count() - initial_byte_count,
                );
            }
        }
    }
}

fn send_certificate(
    catalog: &Catalog,
    nonce: TimeNonce,
    reply: Reply,
    outbox: &mut Outbox,
) -> Result<(), RefusalReason> {
    let (object_id, certificate) = catalog
        .find_time_certificate(nonce)
        .ok_or(RefusalReason::NotReady)?;
    reply.send_inline_object(object_id, &codec::encode(&certificate), outbox)
}
