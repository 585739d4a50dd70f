//! Key proofs and key exchange messages that a gateway delivers.

use core::time::Duration;

use qlease_core::lease::compute_deadline;
use qlease_core::session::{
    DeliveredProof, DeliveryItem, ExchangeMessage, KeyProof, PeerName, ProofKind, ProofStamp,
    SYNC_PERIOD_MAX,
};
use qlease_core::{MonotonicTime, RobotId};

use super::cache::{KeyState, PeerCache};
use super::neighbour::{AnswerKey, Neighbour, ReceivedProof, RequestState};
use super::proof::{FullStamp, KEY_PROOF_LIFETIME};
use super::table::NeighbourTable;
use super::{PeerContext, PeerError, PeerEventKind, PeerSet};
use crate::policy::{ANSWER_INTERVAL, EXCHANGE_INTERVAL};

/// One gateway can test 1,000 tags a second. At 10,000 robots, one forgery then takes 58,000 years.
const TAG_FAILURE_COST: Duration = Duration::from_millis(1);
const TAG_FAILURE_BURST: Duration = Duration::from_secs(1);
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
            DeliveryItem::Proof(proof) => self.handle_proof(context, gateway, &proof),
            DeliveryItem::Exchange { peer, message } => {
                self.load_grant(context, &peer);
                self.handle_exchange(context, gateway, &peer, Some(&message))
            }
            DeliveryItem::Grant(membership) => {
                return self.handle_grant(context, Some(gateway), membership);
            }
            DeliveryItem::Removed {
                peer,
                site_version,
                is_pending,
            } => {
                return self.handle_notice(context, gateway, &peer, site_version, is_pending);
            }
            DeliveryItem::Introductions(indexes) => {
                return self.handle_introductions(context, gateway, &indexes);
            }
            DeliveryItem::CopyRequest if self.pose_clock.has_pose(context.now) => {
                return context.traffic.record_copy_request(gateway);
            }
            DeliveryItem::Table(reply) => return self.handle_table_reply(context, gateway, reply),
            DeliveryItem::CopyRequest
            | DeliveryItem::Summary(_)
            | DeliveryItem::Refusal(_)
            | DeliveryItem::ChainValues { .. }
            | DeliveryItem::QueueDelay(_)
            | DeliveryItem::DownloadSpread(_)
            | DeliveryItem::Schedule(_) => return,
        };
        self.statistics.dropped_datagram_count += u64::from(result.is_err());
    }

    /// Finds the sender of a proof, and the key under which it verifies. `None` awaits a lookup.
    fn authenticate_proof(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        delivered: &DeliveredProof,
        stamp: &mut FullStamp,
    ) -> Result<Option<(RobotId, AnswerKey)>, PeerError> {
        let (now, proof) = (context.now, delivered.proof);
        let peer = match &delivered.peer {
            PeerName::Id(robot_id) => {
                self.load_grant(context, robot_id);
                robot_id.clone()
            }
            &PeerName::Index(index) => {
                let Some(robot_id) = self.find_granted_robot(context, index) else {
                    let due_at = (proof.kind != ProofKind::Refresh).then_some(now);
                    self.extra_syncs[gateway].push_lookup(index, due_at);
                    return Ok(None);
                };
                robot_id
            }
        };
        if now < self.tag_failures[gateway].get_ready_time(TAG_FAILURE_BURST) {
            return Err(PeerError::RateLimited);
        }
        let neighbour = self.neighbours.find_neighbour(&peer);
        if delivered.is_abbreviated
            && let Some(previous) = neighbour.and_then(|known| known.newest_proof)
        {
            stamp.stamp = ProofStamp {
                time_ms: stamp.stamp.time_ms,
                ..previous.stamp.stamp
            };
        }
        if let Some(key) = self.find_proof_key(gateway, &peer, *stamp, proof) {
            return Ok(Some((peer, key)));
        }
        self.tag_failures[gateway].charge_cost(now, TAG_FAILURE_COST);
        // The proof with the whole stamp was lost, and a lookup gets another.
        if delivered.is_abbreviated
            && let PeerName::Index(index) = delivered.peer
        {
            self.extra_syncs[gateway].push_lookup(index, None);
        }
        let needs_exchange = match proof.kind {
            ProofKind::Request | ProofKind::Retransmission => true,
            // The peer may use a candidate whose ciphertext was lost. While the robot holds any
            // other key its timeouts repeat only proofs, and a peer without a contact has none.
            ProofKind::Answer => neighbour.is_some_and(Neighbour::is_request_stalled),
            ProofKind::Refresh => false,
        };
        if needs_exchange {
            self.handle_exchange(context, gateway, &peer, None)?;
        }
        Err(PeerError::InvalidTag)
    }

    fn handle_proof(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        delivered: &DeliveredProof,
    ) -> Result<(), PeerError> {
        let (now, pose, proof) = (context.now, delivered.pose, delivered.proof);
        let latest_now = context.time_bounds.ok_or(PeerError::StaleProof)?.latest;
        let mut stamp = FullStamp::expand_time(delivered.stamp, pose, latest_now);
        // R9: the deadline depends on the proof's time, and not on its arrival.
        let deadline = compute_deadline(stamp.get_time() + KEY_PROOF_LIFETIME, latest_now, now)
            .map_err(|_| PeerError::StaleProof)?;
        let Some((ref peer, key)) =
            self.authenticate_proof(context, gateway, delivered, &mut stamp)?
        else {
            return Ok(());
        };
        // Without a contact, only its peers can show the robot that its gateway withholds.
        let trusts_any_report = proof.kind == ProofKind::Retransmission
            && !self.neighbours.iter().any(Neighbour::needs_proofs);
        let (cache, gateway_count) = (&mut self.cache, self.extra_syncs.len());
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
        // A proof that is later than the upper bound precedes a backward step of the replicas' clocks.
        if mailbox.notice.is_some() || (stamp.get_time()..=latest_now).contains(&mailbox.proof_time)
        {
            return Err(PeerError::StaleProof);
        }
        let is_paired = key == AnswerKey::Paired || neighbour.adopt_candidate(cache, gateway);
        self.statistics.key_exchange_count += u64::from(is_paired && key == AnswerKey::Candidate);
        // The peer has missed the proofs that the robot sent to its primary gateway. A gateway can make
        // proofs under a candidate key, and a pending request records its own outcome.
        let primary = context.traffic.get_primary();
        if is_paired
            && proof.kind == ProofKind::Retransmission
            && gateway != primary
            && !context.traffic.is_suspected(gateway)
            && now < neighbour.proof_sent_at + 2 * SYNC_PERIOD_MAX
            && matches!(neighbour.request, RequestState::Idle { .. })
            && (!core::mem::replace(&mut neighbour.has_reported_miss, true) || trusts_any_report)
        {
            context.traffic.record_miss(primary);
        }
        if is_paired && proof.kind == ProofKind::Retransmission && neighbour.introduction.is_some()
        {
            context.traffic.record_lost_proof();
        }
        let mut result = Ok(());
        if neighbour.needs_answer(now, proof.kind, gateway) {
            let mailbox = &mut neighbour.mailboxes[gateway];
            result = mailbox.charge_reply(now, ANSWER_INTERVAL);
            mailbox.due_answer = mailbox.due_answer.or(result.is_ok().then_some(key));
        }
        if is_paired {
            let received = ReceivedProof {
                stamp,
                deadline,
                has_contact: proof.has_contact,
            };
            let clock = &mut self.pose_clock;
            let pose = pose.and_then(|pose| {
                neighbour
                    .pair_clock
                    .handle_pose(clock, now, &pose, proof.echo)
            });
            let poses = neighbour.pose.into_iter().chain(pose);
            neighbour.pose = poses.max_by_key(|pose| pose.earliest_time);
            neighbour.accept_proof(context, cache, gateway, received);
        }
        neighbour.schedule_syncs(context, cache, &mut self.extra_syncs);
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
        let is_valid = |key| stamp.verify_proof(key, &self.identity.owner, &proof);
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
        let (now, cache, gateway_count) = (context.now, &mut self.cache, self.extra_syncs.len());
        let neighbour =
            self.neighbours
                .retain_unverified(cache, now, peer, gateway, gateway_count)?;
        neighbour.mailboxes[gateway].charge_reply(now, EXCHANGE_INTERVAL)?;
        let window = now..now + context.traffic.compute_sync_spacing(gateway);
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
            self.extra_syncs[gateway].push_reply(neighbour.create_exchange_item(cache, reply));
        }
        neighbour.schedule_syncs(context, cache, &mut self.extra_syncs);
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
        (self.unverified_source, self.quiet_until) = (None, None);
        if self
            .newest_proof
            .is_none_or(|newest| newest.stamp.get_time() < time)
        {
            self.newest_proof = Some(proof);
        }
        self.finish_request(context, cache, gateway);
        if was_trusted {
            self.push_event(context, PeerEventKind::Renewed);
        } else if self.get_zones(cache, context.now).is_ok() {
            self.push_event(context, PeerEventKind::Authenticated);
        }
    }
}
