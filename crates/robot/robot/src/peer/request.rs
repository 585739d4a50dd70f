//! When a contact asks its peer for a key proof, and through which gateway.
//!
//! ```text
//!        a pair key, a grant or a fresh proof is missing
//! Idle -------------------------------------------------> Pending --+ timeout: next gateway
//!      <-------------------------------------------------         <-+
//!                       all three are held
//! ```
//!
//! The state decides only what the robot sends. No transition begins or ends trust.

use qlease_core::MonotonicTime;
use qlease_core::session::ProofKind;

use super::PeerContext;
use super::cache::PeerCache;
use super::neighbour::{Neighbour, Proximity};
use crate::traffic::policy::{REPAIR_MARGIN, REQUEST_TIMEOUT};

#[derive(Clone, Copy)]
pub(super) enum RequestState {
    /// No request is outstanding.
    Idle { not_before: MonotonicTime },
    /// The latest request went through `gateway`.
    Pending {
        gateway: usize,
        /// The latest gateway that failed to deliver in time.
        late_gateway: Option<usize>,
        timeout_count: u32,
        sent_at: MonotonicTime,
        timeout: MonotonicTime,
    },
}

impl RequestState {
    /// Permits a request at once.
    pub(super) const READY: Self = Self::Idle {
        not_before: MonotonicTime::ZERO,
    };
}

/// After this many timeouts a peer is probably switched off, and such peers take turns.
const SILENT_TIMEOUT_COUNT: u32 = 3;

/// Orders the contacts that compete for the budget of key exchanges. The lowest is served first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ExchangeRank {
    is_approaching: bool,
    attempt_count: u32,
}

/// The next request of a contact.
#[derive(Clone, Copy)]
pub(super) struct PlannedRequest {
    pub(super) due_at: MonotonicTime,
    pub(super) gateway: usize,
    /// The gateway whose answer or refresh will be overdue by then.
    late_gateway: Option<usize>,
}

impl Neighbour {
    pub(super) fn plan_request(
        &self,
        context: &PeerContext<'_>,
        cache: &PeerCache,
    ) -> Option<PlannedRequest> {
        let is_early = self.contact?.is_early;
        let (due_at, late_gateway) = match self.request {
            // The timeout shrinks with the round trip, or it would outlast a queue by up to a second.
            // Key exchanges and requests after a notice keep their backoff.
            RequestState::Pending {
                gateway,
                timeout_count,
                sent_at,
                timeout,
                ..
            } if self.get_pair_key(cache).is_some() && !self.has_notice() => {
                let duration = context
                    .traffic
                    .compute_request_timeout(gateway, timeout_count);
                (timeout.min(sent_at + duration), Some(gateway))
            }
            RequestState::Pending {
                gateway, timeout, ..
            } => (timeout, Some(gateway)),
            RequestState::Idle { not_before } if self.needs_grant(cache) => (not_before, None),
            RequestState::Idle { not_before } => {
                let refresh_gateway = self.get_refresh_gateway();
                let awaits_refresh = refresh_gateway
                    .is_some_and(|gateway| !is_early || context.traffic.has_queue(gateway));
                let margin = REPAIR_MARGIN * if awaits_refresh { 1 } else { 2 };
                (
                    not_before.max(self.proof_deadline - margin),
                    refresh_gateway,
                )
            }
        };
        let mut gateway = self.select_gateway(context, late_gateway)?;
        // One timeout is more probably a lost frame than a second faulty gateway.
        if context.traffic.is_suspected(gateway)
            && !matches!(
                self.request,
                RequestState::Pending {
                    late_gateway: Some(_),
                    ..
                }
            )
        {
            gateway = self.select_gateway(context, None)?;
        }
        Some(PlannedRequest {
            due_at: match self.get_pair_key(cache) {
                Some(_) => due_at,
                None => due_at.max(context.traffic.get_exchange_time()),
            },
            gateway,
            late_gateway,
        })
    }

    /// Returns the rank and the due time of a contact that lacks a pair key.
    pub(super) fn rank_exchange(&self, cache: &PeerCache) -> Option<(ExchangeRank, MonotonicTime)> {
        let contact = self
            .contact
            .filter(|_| self.get_pair_key(cache).is_none())?;
        let (attempt_count, due_at) = match self.request {
            RequestState::Idle { not_before } => (0, not_before),
            RequestState::Pending {
                timeout_count,
                timeout,
                ..
            } => (timeout_count.min(SILENT_TIMEOUT_COUNT) + 1, timeout),
        };
        let rank = ExchangeRank {
            is_approaching: contact.proximity == Proximity::Approaching,
            attempt_count,
        };
        Some((rank, due_at))
    }

    /// Selects the gateway after `previous`, or the preferred one, among those without a notice.
    pub(super) fn select_gateway(
        &self,
        context: &PeerContext<'_>,
        previous: Option<usize>,
    ) -> Option<usize> {
        let is_usable = |gateway: usize| self.mailboxes[gateway].notice.is_none();
        context.traffic.select_gateway(previous, is_usable)
    }

    /// Starts the timeout of `request`, and returns the kind of its proof.
    pub(super) fn start_request(
        &mut self,
        context: &mut PeerContext<'_>,
        request: PlannedRequest,
        is_exchange: bool,
    ) -> ProofKind {
        let late_gateway = request.late_gateway;
        let timeout_count = match self.request {
            RequestState::Idle { .. } => 0,
            RequestState::Pending { timeout_count, .. } => timeout_count.saturating_add(1),
        };
        // A notice is probably true. An exchange is large, so it backs off at once.
        let skipped_count = match (self.has_notice(), is_exchange) {
            (true, _) => REQUEST_TIMEOUT.backoff_threshold + 2,
            (false, true) => REQUEST_TIMEOUT.backoff_threshold,
            (false, false) => 0,
        };
        let duration = context
            .traffic
            .compute_request_timeout(request.gateway, skipped_count.saturating_add(timeout_count));
        if is_exchange {
            context
                .traffic
                .record_exchange(context.now, request.gateway);
        }
        self.request = RequestState::Pending {
            gateway: request.gateway,
            late_gateway,
            timeout_count,
            sent_at: context.now,
            timeout: context.now + duration,
        };
        match late_gateway {
            Some(_) => ProofKind::Retransmission,
            None => ProofKind::Request,
        }
    }

    /// Ends the timeout of a pending request. Key exchanges and requests after a notice keep their backoff.
    pub(super) fn expire_request(&mut self, cache: &PeerCache) {
        if self.get_pair_key(cache).is_some()
            && !self.has_notice()
            && let RequestState::Pending {
                sent_at, timeout, ..
            } = &mut self.request
        {
            *timeout = *sent_at;
        }
    }

    /// Gives an exchange that has just advanced until `time`. Each state waits at most twice, so that
    /// a faulty gateway cannot defer a request for long.
    pub(super) fn defer_request(&mut self, time: MonotonicTime) {
        if self.deferral_count < 2 {
            self.deferral_count += 1;
            let (RequestState::Idle { not_before: due_at }
            | RequestState::Pending {
                timeout: due_at, ..
            }) = &mut self.request;
            *due_at = time.max(*due_at);
        }
    }

    /// Returns whether a proof of `kind` from `gateway` needs an answer. Two requests that cross
    /// before their first timeout answer each other.
    pub(super) fn needs_answer(&self, kind: ProofKind, gateway: usize) -> bool {
        match kind {
            ProofKind::Answer | ProofKind::Refresh => false,
            ProofKind::Retransmission => {
                !matches!(self.request, RequestState::Pending { gateway: own, timeout_count: 0, .. } if own == gateway)
            }
            ProofKind::Request => !matches!(
                self.request,
                RequestState::Pending {
                    late_gateway: None,
                    ..
                }
            ),
        }
    }

    /// Returns whether a contact's request has had [`SILENT_TIMEOUT_COUNT`] timeouts.
    pub(super) fn is_request_stalled(&self) -> bool {
        self.contact.is_some()
            && matches!(self.request, RequestState::Pending { timeout_count, .. } if timeout_count >= SILENT_TIMEOUT_COUNT)
    }

    /// Ends the request if an item from `gateway` has supplied all that was missing.
    pub(super) fn finish_request(
        &mut self,
        context: &mut PeerContext<'_>,
        cache: &PeerCache,
        gateway: usize,
    ) {
        let RequestState::Pending {
            gateway: request_gateway,
            late_gateway,
            timeout_count,
            ..
        } = self.request
        else {
            return;
        };
        if self.needs_grant(cache) || self.proof_deadline <= context.now + REPAIR_MARGIN {
            return;
        }
        // A refresh that the peer never sent is no fault of a gateway.
        let is_miss = timeout_count > 0 || self.get_refresh_gateway().is_some();
        // A request goes through a suspected gateway only after two misses of another.
        for _ in 0..=u8::from(gateway == request_gateway && context.traffic.is_suspected(gateway)) {
            context
                .traffic
                .record_answer(context.now, gateway, late_gateway.filter(|_| is_miss));
        }
        // A peer that answers with old proofs cannot make the robot ask continuously.
        self.request = RequestState::Idle {
            not_before: context.now + REPAIR_MARGIN / 2,
        };
    }

    fn get_refresh_gateway(&self) -> Option<usize> {
        self.newest_proof?.refresh_gateway
    }
}
