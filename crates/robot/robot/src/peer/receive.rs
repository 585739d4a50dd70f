//! Key proofs and key exchange messages that a gateway delivers.

use qlease_core::lease::compute_deadline;
use qlease_core::session::{DeliveryItem, ExchangeMessage, KeyProof, ProofKind, ProofStamp};
use qlease_core::{MonotonicTime, RobotId};

use super::cache::{KeyState, PeerCache};
use super::neighbour::{AnswerKey, Neighbour, ReceivedProof};
use super::proof::FullStamp;
use super::request::RequestState;
use super::set::{PeerContext, PeerSet};
use super::table::NeighbourTable;
use super::{KEY_PROOF_LIFETIME, PeerError, PeerEventKind};
use crate::traffic::policy::{ANSWER_INTERVAL, EXCHANGE_INTERVAL, REFRESH_AGE};

/// Peers without a contact or a verified proof for which one gateway can make the robot keep state,
/// at about 2 KiB each.
const UNVERIFIED_PEER_COUNT_MAX: usize = 32;

impl PeerSet {
    /// Handles one item of a delivery. An invalid one is counted, and does not affect the others.
    pub(crate) fn handle_item(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        item: DeliveryItem,
    ) {
        let result = match item {
            DeliveryItem::Proof { peer, stamp, proof } => {
                self.handle_proof(context, gateway, &peer, stamp, proof)
            }
            DeliveryItem::Exchange { peer, message } => {
                self.handle_exchange(context, gateway, &peer, Some(&message))
            }
            DeliveryItem::Grant(membership) => {
                return self.handle_grant(context, Some(gateway), membership);
            }
            DeliveryItem::Removed { peer, site_version } => {
                return self.handle_notice(context, gateway, &peer, site_version);
            }
            DeliveryItem::ChainValues { .. } => return,
        };
        self.statistics.dropped_datagram_count += u64::from(result.is_err());
    }

    fn handle_proof(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        peer: &RobotId,
        stamp: ProofStamp,
        proof: KeyProof,
    ) -> Result<(), PeerError> {
        let now = context.now;
        let latest_now = context.time_bounds.ok_or(PeerError::StaleProof)?.latest;
        let stamp = FullStamp::expand_time(stamp, latest_now);
        // R9: the deadline depends on the proof's time, and not on its arrival.
        let deadline = compute_deadline(stamp.get_time() + KEY_PROOF_LIFETIME, latest_now, now)
            .map_err(|_| PeerError::StaleProof)?;
        let Some(key) = self.find_proof_key(gateway, peer, stamp, proof) else {
            let needs_exchange = match proof.kind {
                ProofKind::Request | ProofKind::Retransmission => true,
                // The peer may use a candidate whose ciphertext was lost. While the robot holds any
                // other key its timeouts repeat only proofs, and a peer without a contact has none.
                ProofKind::Answer => self
                    .neighbours
                    .find_neighbour(peer)
                    .is_some_and(Neighbour::is_request_stalled),
                ProofKind::Refresh => false,
            };
            if needs_exchange {
                self.handle_exchange(context, gateway, peer, None)?;
            }
            return Err(PeerError::InvalidTag);
        };
        let (cache, gateway_count) = (&mut self.cache, self.timers.len());
        let (neighbour, _) = self
            .neighbours
            .find_or_insert(peer, || Neighbour::new(peer, cache, gateway_count));
        neighbour.retained_until = now + KEY_PROOF_LIFETIME;
        let has_grant = neighbour.get_grant(cache).get_index().is_some();
        let mailbox = &mut neighbour.mailboxes[gateway];
        // A gateway forwards nothing from a revoked robot, so this one may have been reinstated.
        mailbox
            .notice
            .take_if(|notice| !has_grant && notice.received_at < stamp.get_time());
        if mailbox.notice.is_some() || stamp.get_time() <= mailbox.proof_time {
            return Err(PeerError::StaleProof);
        }
        // A peer gains no weight by sending more often than a correct one.
        let is_spaced = mailbox.proof_time + REFRESH_AGE.minimum <= stamp.get_time();
        let is_paired = key == AnswerKey::Paired || neighbour.adopt_candidate(cache, gateway);
        self.statistics.key_exchange_count += u64::from(is_paired && key == AnswerKey::Candidate);
        match (proof.kind, neighbour.request) {
            // A gateway can make proofs under a candidate key.
            _ if !is_paired || neighbour.contact.is_none() => {}
            (ProofKind::Request | ProofKind::Refresh, _) if is_spaced => {
                context.traffic.record_peer_choice(gateway)
            }
            // A pending request records its own outcome.
            (ProofKind::Retransmission, RequestState::Idle { .. }) => {
                context.traffic.record_peer_retransmission(now, gateway)
            }
            _ => {}
        }
        let mut result = Ok(());
        if neighbour.needs_answer(proof.kind, gateway) {
            let mailbox = &mut neighbour.mailboxes[gateway];
            result = mailbox.charge_reply(now, ANSWER_INTERVAL);
            mailbox.due_answer = mailbox.due_answer.or(result.is_ok().then_some(key));
        }
        if is_paired {
            let received = ReceivedProof {
                stamp,
                deadline,
                refresh_gateway: proof.has_contact.then_some(gateway),
            };
            neighbour.accept_proof(context, cache, gateway, received);
        }
        neighbour.schedule_batches(context, cache, &mut self.timers);
        result
    }

    /// Returns the key of `peer` under which `proof` verifies.
    fn find_proof_key(
        &self,
        gateway: usize,
        peer: &RobotId,
        stamp: FullStamp,
        proof: KeyProof,
    ) -> Option<AnswerKey> {
        let is_valid = |key| stamp.verify_proof(key, &self.identity, proof);
        let neighbour = self.neighbours.find_neighbour(peer);
        let entry = neighbour.map_or_else(|| self.cache.find_entry(peer), |known| known.entry);
        let pair_key = entry.and_then(|entry| self.cache[entry].key.get_pair_key());
        if pair_key.is_some_and(is_valid) {
            return Some(AnswerKey::Paired);
        }
        is_valid(neighbour?.get_candidate(&self.cache, gateway)?).then_some(AnswerKey::Candidate)
    }

    /// Handles `message`, or without one starts an exchange. Neither is authenticated, so the pair key
    /// and the proofs that the robot holds stay as they are.
    fn handle_exchange(
        &mut self,
        context: &PeerContext<'_>,
        gateway: usize,
        peer: &RobotId,
        message: Option<&ExchangeMessage>,
    ) -> Result<(), PeerError> {
        let (now, cache, gateway_count) = (context.now, &mut self.cache, self.timers.len());
        let neighbour =
            self.neighbours
                .retain_unverified(cache, now, peer, gateway, gateway_count)?;
        neighbour.mailboxes[gateway].charge_reply(now, EXCHANGE_INTERVAL)?;
        let window = now..now + context.traffic.compute_batch_spacing(gateway);
        let reply = match message {
            Some(message) => {
                let keys = self.identity.get_kem_keys();
                neighbour.handle_exchange_message(cache, keys, gateway, window, message)?
            }
            None => Some(neighbour.request_exchange(cache, gateway)),
        };
        if neighbour.get_candidate(cache, gateway).is_some() {
            neighbour.mailboxes[gateway].due_answer = Some(AnswerKey::Candidate);
        }
        if neighbour.get_pair_key(cache).is_none() {
            neighbour.defer_request(now + context.traffic.compute_request_timeout(gateway, 0));
        }
        if let Some(reply) = reply {
            self.timers[gateway].push_reply(neighbour.create_exchange_item(cache, reply));
        }
        neighbour.schedule_batches(context, cache, &mut self.timers);
        Ok(())
    }
}

impl NeighbourTable {
    /// Returns the state for `peer`, which is created or kept on the word of `gateway` alone.
    pub(super) fn retain_unverified(
        &mut self,
        cache: &mut PeerCache,
        now: MonotonicTime,
        peer: &RobotId,
        gateway: usize,
        gateway_count: usize,
    ) -> Result<&mut Neighbour, PeerError> {
        if self.find_neighbour(peer).is_none() {
            self.discard_expired(now, cache);
            let is_unverified = |other: &&Neighbour| other.unverified_source == Some(gateway);
            if self.iter().filter(is_unverified).count() >= UNVERIFIED_PEER_COUNT_MAX {
                return Err(PeerError::RateLimited);
            }
        }
        let (neighbour, _) = self.find_or_insert(peer, || Neighbour {
            unverified_source: Some(gateway),
            ..Neighbour::new(peer, cache, gateway_count)
        });
        neighbour.retained_until = now + KEY_PROOF_LIFETIME;
        Ok(neighbour)
    }
}

impl Neighbour {
    /// Makes the candidate from `gateway` the pair key, if a verified grant has its key hash (R9).
    fn adopt_candidate(&mut self, cache: &mut PeerCache, gateway: usize) -> bool {
        let (Some(entry), Some(candidate)) = (self.entry, self.get_candidate(cache, gateway))
        else {
            return false;
        };
        let entry = &mut cache[entry];
        let is_granted = entry.grant.get_index().is_some()
            && *entry.key.get_key_hash() == candidate.peer_key_hash;
        if is_granted {
            entry.key = KeyState::Paired(candidate.clone());
            for mailbox in &mut self.mailboxes {
                mailbox.exchange = None;
            }
        }
        is_granted
    }

    fn accept_proof(
        &mut self,
        context: &mut PeerContext<'_>,
        cache: &PeerCache,
        gateway: usize,
        proof: ReceivedProof,
    ) {
        let was_trusted = self.get_zones(cache, context.now).is_ok();
        let (mailbox, time) = (&mut self.mailboxes[gateway], proof.stamp.get_time());
        (mailbox.proof_time, mailbox.proof_deadline) = (time, proof.deadline);
        self.proof_deadline = self.proof_deadline.max(proof.deadline);
        self.unverified_source = None;
        if self
            .newest_proof
            .is_none_or(|newest| newest.stamp.get_time() < time)
        {
            self.newest_proof = Some(proof);
        }
        self.finish_request(context, cache, gateway);
        if was_trusted {
            context.push_event(self, PeerEventKind::Renewed);
        } else if self.get_zones(cache, context.now).is_ok() {
            context.push_event(self, PeerEventKind::Authenticated);
        }
    }
}
