//! When a robot asks a peer for a key proof between two scheduled syncs, and through which gateway.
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
use qlease_core::session::{ProofKind, SYNC_PERIOD_MAX, Shedding};

use super::{Neighbour, Proximity};
use crate::peer::cache::PeerCache;
use crate::peer::context::PeerContext;
use crate::policy::REPAIR_MARGIN;

#[derive(Clone, Copy)]
pub(in crate::peer) enum RequestState {
    /// No request is outstanding.
    Idle { not_before: MonotonicTime },
    /// The latest request went through `gateway`.
    Pending {
        gateway: usize,
        /// The latest gateway that failed to deliver in time.
        late_gateway: Option<usize>,
        timeout_count: u32,
        /// Whether a refresh is overdue at a site without lasting losses, so that the peer is probably off.
        is_repair: bool,
        sent_at: MonotonicTime,
        timeout: MonotonicTime,
    },
}

impl RequestState {
    /// Permits a request at once.
    pub(in crate::peer) const READY: Self = Self::Idle {
        not_before: MonotonicTime::ZERO,
    };
}

/// After this many timeouts a peer is probably switched off, and such peers take turns.
const SILENT_TIMEOUT_COUNT: u32 = 3;

/// Orders the contacts that compete for the budget of key exchanges. The lowest is served first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::peer) struct ExchangeRank {
    is_approaching: bool,
    attempt_count: u32,
}

/// The next request of a contact.
#[derive(Clone, Copy)]
pub(in crate::peer) struct PlannedRequest {
    pub(in crate::peer) due_at: MonotonicTime,
    pub(in crate::peer) gateway: usize,
    /// The gateway whose answer or refresh will be overdue by then.
    late_gateway: Option<usize>,
}

impl Neighbour {
    pub(in crate::peer) fn plan_request(
        &self,
        context: &PeerContext<'_>,
        cache: &PeerCache,
    ) -> Option<PlannedRequest> {
        if !self.needs_proofs()
            || context.traffic.get_shedding() >= self.get_request_shedding(cache)
        {
            return None;
        }
        let (due_at, late_gateway) = match self.request {
            // The timeout shrinks with the round trip, or it would outlast a queue by up to a second.
            // Key exchanges and requests after a notice keep their backoff.
            RequestState::Pending {
                gateway,
                timeout_count,
                is_repair: false,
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
            // A key exchange takes three round trips, and scheduled syncs cannot spare it a frame.
            RequestState::Idle { not_before } if self.get_pair_key(cache).is_none() => {
                (not_before, None)
            }
            RequestState::Idle { not_before } if self.needs_grant(cache) => {
                (not_before.max(self.needed_at), None)
            }
            RequestState::Idle { not_before } => {
                let repair_at = self.proof_deadline - REPAIR_MARGIN;
                // A proof that was fresh during this contact should have had a successor.
                let late_gateway = (self.needed_at + SYNC_PERIOD_MAX < repair_at
                    && !context.traffic.has_recent_overload(context.now))
                .then(|| context.traffic.get_primary());
                (not_before.max(self.needed_at).max(repair_at), late_gateway)
            }
        };
        let due_at = due_at.max(self.quiet_until.unwrap_or_default());
        let exchange_gateway = (late_gateway.is_none() && self.get_pair_key(cache).is_none())
            .then(|| context.traffic.get_exchange_gateway())
            .flatten()
            .filter(|&gateway| self.mailboxes[gateway].notice.is_none());
        let gateway = exchange_gateway.or_else(|| self.select_gateway(context, late_gateway))?;
        Some(PlannedRequest {
            due_at: match self.get_pair_key(cache) {
                Some(_) => due_at,
                None => due_at.max(context.traffic.get_exchange_time()),
            },
            gateway,
            late_gateway,
        })
    }

    /// Returns the level at which the robot sends this peer no request.
    fn get_request_shedding(&self, cache: &PeerCache) -> Shedding {
        let is_approaching = self
            .contact
            .is_some_and(|contact| contact.proximity == Proximity::Approaching);
        match (self.get_pair_key(cache), is_approaching) {
            (Some(_), true) => Shedding::Precautions,
            (Some(_), false) => Shedding::ExtraSyncs,
            (None, _) => self.get_proof_shedding(),
        }
    }

    /// Returns the level at which the robot sends this peer nothing.
    pub(in crate::peer) fn get_proof_shedding(&self) -> Shedding {
        match self.contact {
            Some(contact) if contact.proximity == Proximity::Approaching => Shedding::FarProofs,
            _ => Shedding::Proofs,
        }
    }

    /// Returns the rank and the due time of a contact that lacks a pair key.
    pub(in crate::peer) fn rank_exchange(
        &self,
        cache: &PeerCache,
    ) -> Option<(ExchangeRank, MonotonicTime)> {
        if !self.needs_proofs() || self.get_pair_key(cache).is_some() {
            return None;
        }
        let (attempt_count, due_at) = match self.request {
            RequestState::Idle { not_before } => (0, not_before),
            RequestState::Pending {
                timeout_count,
                timeout,
                ..
            } => (timeout_count.min(SILENT_TIMEOUT_COUNT) + 1, timeout),
        };
        let rank = ExchangeRank {
            is_approaching: self
                .contact
                .is_none_or(|contact| contact.proximity == Proximity::Approaching),
            attempt_count,
        };
        Some((rank, due_at))
    }

    /// Selects the gateway after `previous`, or the preferred one, among those without a notice.
    pub(in crate::peer) fn select_gateway(
        &self,
        context: &PeerContext<'_>,
        previous: Option<usize>,
    ) -> Option<usize> {
        let is_usable = |gateway: usize| self.mailboxes[gateway].notice.is_none();
        context.traffic.select_gateway(previous, is_usable)
    }

    /// Starts the timeout of `request`, and returns the kind of its proof.
    pub(in crate::peer) fn start_request(
        &mut self,
        context: &mut PeerContext<'_>,
        request: PlannedRequest,
        is_exchange: bool,
    ) -> ProofKind {
        let late_gateway = request.late_gateway;
        let (timeout_count, is_repair) = match self.request {
            RequestState::Idle { .. } => {
                let is_overdue = self.needed_at + SYNC_PERIOD_MAX < context.now;
                (
                    0,
                    is_overdue && context.traffic.get_outage_margin().is_zero(),
                )
            }
            RequestState::Pending {
                timeout_count,
                is_repair,
                ..
            } => (timeout_count.saturating_add(1), is_repair),
        };
        // A notice is probably true. An exchange is large, so it backs off at once.
        let (traffic, gateway) = (&context.traffic, request.gateway);
        let duration = match (self.has_notice(), is_exchange || is_repair) {
            (true, _) => traffic.compute_backoff_timeout(gateway, timeout_count.saturating_add(2)),
            (false, true) => traffic.compute_backoff_timeout(gateway, timeout_count),
            (false, false) => traffic.compute_request_timeout(gateway, timeout_count),
        };
        if is_exchange {
            context
                .traffic
                .record_exchange(context.now, request.gateway);
        }
        self.request = RequestState::Pending {
            gateway: request.gateway,
            late_gateway,
            timeout_count,
            is_repair,
            sent_at: context.now,
            timeout: context.now + duration,
        };
        match late_gateway {
            Some(_) => ProofKind::Retransmission,
            None => ProofKind::Request,
        }
    }

    /// Ends the timeout of a pending request, and returns whether it did.
    /// Key exchanges and requests after a notice keep their backoff.
    pub(in crate::peer) fn expire_request(&mut self, cache: &PeerCache) -> bool {
        if self.get_pair_key(cache).is_some()
            && !self.has_notice()
            && let RequestState::Pending {
                sent_at, timeout, ..
            } = &mut self.request
        {
            *timeout = *sent_at;
            return true;
        }
        false
    }

    /// Gives an exchange that has just advanced until `time`. Each state waits at most twice, so that
    /// a faulty gateway cannot defer a request for long.
    pub(in crate::peer) fn defer_request(&mut self, time: MonotonicTime) {
        if self.deferral_count < 2 {
            self.deferral_count += 1;
            let (RequestState::Idle { not_before: due_at }
            | RequestState::Pending {
                timeout: due_at, ..
            }) = &mut self.request;
            *due_at = time.max(*due_at);
        }
    }

    /// Returns whether a proof of `kind` from `gateway` needs an answer at once. A first request does not
    /// if the robot has sent a proof in this period, because the gateway then delivers that one.
    pub(in crate::peer) fn needs_answer(
        &self,
        now: MonotonicTime,
        kind: ProofKind,
        gateway: usize,
    ) -> bool {
        match kind {
            ProofKind::Answer | ProofKind::Refresh => false,
            ProofKind::Retransmission => {
                !matches!(self.request, RequestState::Pending { gateway: own, timeout_count: 0, .. } if own == gateway)
            }
            ProofKind::Request => self.proof_sent_at + SYNC_PERIOD_MAX <= now,
        }
    }

    /// Returns whether a contact's request has had [`SILENT_TIMEOUT_COUNT`] timeouts.
    pub(in crate::peer) fn is_request_stalled(&self) -> bool {
        self.needs_proofs()
            && matches!(self.request, RequestState::Pending { timeout_count, .. } if timeout_count >= SILENT_TIMEOUT_COUNT)
    }

    /// Ends the request if an item from `gateway` has supplied all that was missing.
    pub(in crate::peer) fn finish_request(
        &mut self,
        context: &mut PeerContext<'_>,
        cache: &PeerCache,
        gateway: usize,
    ) {
        let RequestState::Pending {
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
        if late_gateway.is_some_and(|late| late != gateway) && self.introduction.is_some() {
            context.traffic.record_lost_proof();
        }
        match late_gateway {
            None => context.traffic.record_answer(gateway),
            // Scheduled syncs are retried, so no lost frame explains a missing refresh.
            Some(late_gateway) if late_gateway != gateway && timeout_count == 0 => {
                context.traffic.record_fault(late_gateway)
            }
            Some(late_gateway) if late_gateway != gateway => {
                context.traffic.record_miss(late_gateway)
            }
            Some(_) => {}
        }
        // A peer that answers with old proofs cannot make the robot ask continuously.
        self.request = RequestState::Idle {
            not_before: context.now + REPAIR_MARGIN / 2,
        };
    }
}
