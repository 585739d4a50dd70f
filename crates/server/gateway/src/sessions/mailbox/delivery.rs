//! Turns a mailbox into deliveries, with the grants that its proofs need.

use std::time::Duration;

use qlease_core::radio::Membership;
use qlease_core::session::{
    DeliveredProof, DeliveryItem, EncodedItems, PeerName, ProofKind, RelayTimestamp,
    SYNC_PERIOD_MAX, Shedding,
};
use qlease_core::{Grant, GrantIndex, MonotonicTime, RobotId, SiteVersion};

use super::{Mailbox, Origin, PendingReply};
use crate::catalog::Catalog;
use crate::sessions::links::{GrantState, KEY_PROOF_LIFETIME, KnownGrants, Link, ProofState};

/// An older timestamp no longer describes the radio's queue, and is not echoed.
const ECHO_AGE_MAX: Duration = Duration::from_millis(1500);
/// A delivery arrives within this time.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(500);
/// How often a grant of an ambiguous version goes with its robot's proofs, in case it was lost.
const GRANT_REPEAT_INTERVAL: Duration = Duration::from_secs(15);

/// The least time between the delivered poses of an introduced peer that cannot be near before the next
/// reply. They only keep the clock bounds and the trust fresh, so that its next pose is usable at once.
const DISTANT_POSE_INTERVAL: Duration = Duration::from_millis(1500);

/// Fills datagrams with items.
struct DeliveryWriter<'a, F> {
    now: MonotonicTime,
    catalog: &'a Catalog,
    /// The recipient's version.
    site_version: SiteVersion,
    table_version: SiteVersion,
    /// Whether a retry repeats the delivery.
    has_inbox: bool,
    /// Whether it has the first proofs of the robot's contacts, which then rarely need their own frames.
    has_first_proofs: bool,
    known_grants: &'a mut KnownGrants,
    items: &'a mut EncodedItems,
    send_datagram: F,
}

impl Mailbox {
    /// Passes the echo and the items of each datagram of `reply`, or else of a push, to `send_delivery`.
    pub(in crate::sessions) fn take_deliveries(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        reply: Option<PendingReply>,
        buffer: &mut EncodedItems,
        mut send_delivery: impl FnMut(Option<RelayTimestamp>, &EncodedItems),
    ) {
        let (is_reply, reply) = (reply.is_some(), reply.unwrap_or_default());
        let echo = self.last_sync.and_then(|(arrival_time, timestamp)| {
            let age = now.saturating_duration_since(arrival_time);
            (age <= ECHO_AGE_MAX).then(|| timestamp.add_duration(age))
        });
        for &(peer, is_imminent) in &reply.introductions {
            self.offer_grant(now, &catalog.site, peer);
            if !is_imminent && let Some(link) = self.links.find_link(peer) {
                link.is_deferred =
                    now + KEY_PROOF_LIFETIME < link.trusted_until + DISTANT_POSE_INTERVAL;
            }
        }
        (self.push_deadline, self.last_send_time) = (None, now);
        self.next_push_time = self.pacer.record_frame(now, self.spacing);
        self.keys_in_transit.retain_mut(|(_, seen_at)| {
            *seen_at = (now + 2 * self.spacing).min(*seen_at);
            now < *seen_at
        });
        self.notices.retain_mut(|notice| {
            notice.first_send_time.get_or_insert(now);
            !notice.is_expired(now)
        });
        let queue_delay = Some(self.advice.0.queue_delay)
            .filter(|_| !is_reply && self.sheds_at(now, Shedding::Precautions));
        let has_proofs = !self.sheds_at(now, Shedding::Proofs);
        let mut writer = DeliveryWriter {
            now,
            catalog,
            site_version: self.site_version,
            table_version: self.table_version,
            has_inbox: reply.has_inbox,
            has_first_proofs: matches!(self.primary, Some((Origin::Direct, _)))
                && self.backup_until <= now,
            known_grants: &mut self.known_grants,
            items: buffer,
            send_datagram: |items: &EncodedItems| send_delivery(echo, items),
        };
        // A proof may need the pair key of an exchange, which needs the grant.
        for (peer, link) in self.links.iter_links().filter(|_| has_proofs) {
            writer.write_grant(peer, link);
        }
        for item in std::mem::take(&mut self.items) {
            match item {
                DeliveryItem::Removed {
                    peer, site_version, ..
                } => writer.write_notice(peer, site_version),
                item => writer.write_item(&item),
            }
        }
        let mut has_retransmission = false;
        for (peer, link) in self.links.iter_links() {
            has_retransmission |= link.proof_state == ProofState::Urgent
                && link
                    .proof
                    .is_some_and(|stored| stored.proof.kind == ProofKind::Retransmission);
            if has_proofs {
                writer.write_proof(peer, link);
            }
            link.is_deferred = false;
            if reply.has_inbox && std::mem::take(&mut link.is_pose_expected) {
                self.missing_pose_count -= 1;
                link.awaited_until = link.awaited_until.max(now + reply.late_pose_duration);
            }
        }
        self.unanswered_push_count = self
            .unanswered_push_count
            .saturating_add(has_retransmission.into());
        for notice in &self.notices {
            writer.write_notice(notice.peer.clone(), notice.site_version);
        }
        if !reply.introductions.is_empty() {
            let peers = reply.introductions.iter().map(|(peer, _)| *peer);
            writer.write_item(&DeliveryItem::Introductions(peers.collect()));
        }
        if let Some(delay) = queue_delay.filter(|_| !writer.items.as_bytes().is_empty()) {
            _ = writer.items.try_push(&DeliveryItem::QueueDelay(delay));
        }
        // The schedule belongs to the summary or the refusal, so they share a datagram.
        let sizes = reply.last_items.iter().map(borsh::object_length);
        if !writer.items.as_bytes().is_empty()
            && sizes.flatten().sum::<usize>() > writer.items.get_free_size()
        {
            writer.flush_items();
        }
        reply
            .last_items
            .iter()
            .for_each(|item| writer.write_item(item));
        // The table never costs a frame.
        if let Some(request) = self.table_request.take_if(|_| is_reply)
            && let Some(item) = catalog
                .site
                .create_table_item(request, writer.items.get_free_size())
        {
            _ = writer.items.try_push(&item);
        }
        if is_reply || !writer.items.as_bytes().is_empty() {
            writer.flush_items();
        }
    }
}

impl<F: FnMut(&EncodedItems)> DeliveryWriter<'_, F> {
    fn is_proof_due(&self, link: &Link) -> bool {
        let is_first =
            link.trusted_until <= self.now && self.now < link.proof_sent_at + SYNC_PERIOD_MAX;
        let is_selected = link.proof_state == ProofState::Urgent
            || (self.has_inbox || self.has_first_proofs && is_first)
                && link.proof_state == ProofState::Stored
                && !link.is_deferred;
        is_selected && link.get_proof(self.now, KEY_PROOF_LIFETIME).is_some()
    }

    fn is_grant_held(&self, peer: GrantIndex) -> bool {
        let changes = &self.catalog.site.change_versions;
        changes.is_probably_in_table(peer, self.table_version) || self.known_grants.contains(peer)
    }

    fn write_grant(&mut self, peer: GrantIndex, link: &mut Link) {
        let proof = link.proof.as_ref().filter(|_| self.is_proof_due(link));
        // Retransmissions follow a failover, and their recipients have the grant from the other gateway.
        let is_unknown = proof.is_some_and(|stored| {
            stored.proof.kind != ProofKind::Retransmission && !self.is_grant_held(peer)
        });
        let is_due = link.grant_state == GrantState::Due || is_unknown;
        let changes = &self.catalog.site.change_versions;
        let may_be_stale =
            link.has_ambiguous_version && !changes.is_in_table(peer, self.table_version);
        if !(is_due || proof.is_some() && may_be_stale) {
            return;
        }
        if is_due {
            link.grant_state = GrantState::Idle;
        }
        let Some(grant) = self.catalog.site.find_grant(peer) else {
            return;
        };
        let membership = if is_due {
            self.prove_grant(grant)
        } else if link.sent_grant_version != grant.version as u16
            || link.grant_sent_at + GRANT_REPEAT_INTERVAL <= self.now
        {
            self.catalog.prove_peer_grant(self.site_version, grant)
        } else {
            None
        };
        if let Some(membership) = membership {
            (link.grant_sent_at, link.needs_id) = (self.now, true);
            link.sent_grant_version = membership.grant.version as u16;
            if self.has_inbox {
                link.grant_state = GrantState::InLastReply;
            }
            self.known_grants.insert(peer);
            self.write_item(&DeliveryItem::Grant(membership));
        }
    }

    fn prove_grant(&self, grant: &Grant) -> Option<Membership> {
        let (catalog, version) = (self.catalog, self.site_version);
        // The newest version helps a recipient that has renewed since its last sync.
        (catalog.prove_peer_grant(version, grant))
            .or_else(|| catalog.prove_peer_grant(version, catalog.site.find_replaced_grant(grant)?))
            .or_else(|| catalog.prove_peer_grant(catalog.site.get_version(), grant))
    }

    fn write_proof(&mut self, peer: GrantIndex, link: &mut Link) {
        let Some(stored) = link.proof.as_ref().filter(|_| self.is_proof_due(link)) else {
            return;
        };
        // The robot forgets a peer once its proof has expired. An urgent proof may repair a loss.
        let is_abbreviated = link.is_stamp_delivered
            && link.proof_state == ProofState::Stored
            && !link.needs_id
            && self.now + QUEUE_DELAY_MAX < link.trusted_until;
        link.is_stamp_delivered |= self.has_inbox;
        link.proof_state = match link.proof_state {
            _ if self.has_inbox => ProofState::InLastReply,
            // Nothing repeats a push that the robot does not await, so the next reply has the proof again.
            ProofState::Stored => ProofState::Stored,
            _ => ProofState::Delivered,
        };
        link.trusted_until = stored.arrival_time + KEY_PROOF_LIFETIME;
        let name = if !link.needs_id && self.is_grant_held(peer) {
            PeerName::Index(peer)
        } else if let Some(grant) = self.catalog.site.find_grant(peer) {
            PeerName::Id(grant.robot.clone())
        } else {
            return;
        };
        self.write_item(&DeliveredProof {
            peer: name,
            stamp: stored.stamp,
            is_abbreviated,
            pose: stored.pose,
            proof: stored.proof,
        });
    }

    fn write_notice(&mut self, peer: RobotId, site_version: SiteVersion) {
        let is_pending = (self.catalog.site.deletions).is_predicted(&peer, site_version);
        self.write_item(&DeliveryItem::Removed {
            peer,
            site_version,
            is_pending,
        });
    }

    /// `item` is a [`DeliveryItem`], or a proof, which is encoded like one.
    #[inline]
    fn write_item(&mut self, item: &impl borsh::BorshSerialize) {
        if !self.items.try_push(item) {
            self.flush_items();
            let is_written = self.items.try_push(item);
            debug_assert!(is_written, "every item fits a datagram");
        }
    }

    fn flush_items(&mut self) {
        (self.send_datagram)(self.items);
        self.items.clear();
    }
}
