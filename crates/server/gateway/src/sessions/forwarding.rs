//! Moves the items of batches into the mailboxes of their recipients, with the grants and removal
//! notices that belong to them.

use std::collections::{BTreeSet, VecDeque};
use std::hint::black_box;
use std::time::Duration;

use qlease_core::rate_limit::TokenBucket;
use qlease_core::session::{
    Batch, BatchContent, BatchItem, DeliveryItem, ExchangeMessage, ProofKind, ProofStamp,
};
use qlease_core::{Grant, MonotonicTime, RobotId, SiteVersion};
use smallvec::SmallVec;

use super::mailbox::{KEY_PROOF_LIFETIME, LargeItem, Urgency};
use super::routes::{ROUTE_COUNT_MAX, RouteShare};
use super::{Sender, Session, SessionTable};
use crate::Outbox;
use crate::catalog::Catalog;

/// With the next two, a robot can send 1,000 key proofs or 66 key exchange steps a second, or ask for
/// 200 grants. 100 contacts that each last 4 s need at most 250, 50 and 25.
const ITEM_COST: Duration = Duration::from_millis(1);
const EXCHANGE_COST: Duration = Duration::from_millis(14);
const GRANT_COST: Duration = Duration::from_millis(4);
const BURST_CAPACITY: Duration = Duration::from_secs(2);

/// The most deliveries for each call, so that those of a large site alternate with renewals.
const DELIVERY_COUNT_MAX: usize = 128;

/// From this version on, a grant can have the version byte of an earlier one, so that a robot which
/// holds the earlier one does not ask for it.
const AMBIGUOUS_VERSION_MIN: u64 = 1 << u8::BITS;
/// How often such a grant goes with its robot's key proofs to each recipient, in case it was lost.
const GRANT_REPEAT_INTERVAL: Duration = Duration::from_secs(15);

/// What a robot has sent.
#[derive(Debug, Default)]
pub(super) struct SenderState {
    /// By route index.
    budgets: [TokenBucket; ROUTE_COUNT_MAX],
    /// The recipient's slot for each key proof that may still give trust, oldest first. `budgets` bound
    /// it. If a slot is reused, its new robot at worst gets a true notice.
    proof_recipients: VecDeque<(MonotonicTime, usize)>,
    grant_recipients: GrantRecipients,
}

/// The slots that have been sent one version of the robot's grant, remembered until `expiry`.
#[derive(Debug, Default)]
struct GrantRecipients {
    version: u64,
    expiry: MonotonicTime,
    slots: BTreeSet<usize>,
}

/// The slots of the sessions whose mailboxes have a deadline, by that deadline.
pub(super) type MailboxDeadlines = BTreeSet<(MonotonicTime, usize)>;

/// Changes mailboxes, and keeps their deadlines indexed.
struct MailboxWriter<'a> {
    now: MonotonicTime,
    catalog: &'a Catalog,
    deadlines: &'a mut MailboxDeadlines,
    outbox: &'a mut Outbox,
}

impl SessionTable {
    /// Queues the items of `batch`, and returns whether all were within the sender's rate limit.
    pub(crate) fn forward_batch(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        sender: Sender,
        batch: Batch,
        outbox: &mut Outbox,
    ) -> bool {
        self.queue_notices(now, catalog, outbox);
        let Some(sender_slot) = self.find_slot(sender) else {
            return true;
        };
        let recipient_slots = self.find_recipients(&batch.items);
        let mut writer = MailboxWriter {
            now,
            catalog,
            deadlines: &mut self.deadlines,
            outbox,
        };
        let session = &mut self.sessions[sender_slot];
        if !session.sent.try_charge_cost(now, sender.route, ITEM_COST) {
            return false;
        }
        session.report = batch.report.map(|report| (now, report)).or(session.report);
        session.sent.remove_expired_proofs(now);
        session.batch_route_index = sender.route.index;
        writer.update_mailbox(session, |_, session| {
            session.mailbox.record_batch(now, &batch)
        });
        if sender.removal_version.is_some() {
            self.queue_own_notice(now, catalog, sender, outbox);
            return true;
        }
        let grant = catalog.site.get_grant(&session.robot);
        let ambiguous_grant = grant.filter(|grant| grant.version >= AMBIGUOUS_VERSION_MIN);
        for (item, slot) in batch.items.into_iter().zip(recipient_slots) {
            let (session, mut recipient) = match slot.filter(|&slot| slot != sender_slot) {
                Some(slot) => {
                    let sessions = self.sessions.get2_mut(sender_slot, slot);
                    let (session, recipient) = sessions.expect("forwarding removes no session");
                    (session, Some(recipient))
                }
                None => (&mut self.sessions[sender_slot], None),
            };
            if !session
                .sent
                .try_charge_cost(now, sender.route, compute_cost(&item))
            {
                return false;
            }
            if let (Some(grant), Some(recipient)) = (ambiguous_grant, &mut recipient) {
                writer.repeat_grant(&mut session.sent.grant_recipients, recipient, grant);
            }
            writer.forward_item(session, recipient, batch.stamp, item);
        }
        true
    }

    /// Tells `sender` that it has no grant, if that is so.
    pub(crate) fn queue_own_notice(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        sender: Sender,
        outbox: &mut Outbox,
    ) {
        if let Some(site_version) = sender.removal_version
            && let Some(slot) = self.find_slot(sender)
        {
            let session = &mut self.sessions[slot];
            let item = DeliveryItem::Removed {
                peer: session.robot.clone(),
                site_version,
            };
            let mut writer = MailboxWriter {
                now,
                catalog,
                deadlines: &mut self.deadlines,
                outbox,
            };
            writer.queue_item(session, item, Urgency::Spaced);
        }
    }

    /// Returns when [`Self::send_due_deliveries`] is next due.
    pub(crate) fn poll_timeout(&self, catalog: &Catalog) -> Option<MonotonicTime> {
        if self.notified_deletion_count < catalog.site.deletions.get_count() {
            return Some(MonotonicTime::ZERO);
        }
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub(crate) fn send_due_deliveries(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        outbox: &mut Outbox,
    ) {
        self.queue_notices(now, catalog, outbox);
        let mut writer = MailboxWriter {
            now,
            catalog,
            deadlines: &mut self.deadlines,
            outbox,
        };
        for _ in 0..DELIVERY_COUNT_MAX {
            let Some(&(_, slot)) = writer
                .deadlines
                .first()
                .filter(|(deadline, _)| *deadline <= now)
            else {
                return;
            };
            writer.update_mailbox(&mut self.sessions[slot], MailboxWriter::send_deliveries);
        }
    }

    /// Finds the slot of each item's recipient, and loads its mailbox into the CPU cache. The CPU overlaps
    /// the cache misses of these short loops, but not those of whole items.
    fn find_recipients(&self, items: &[BatchItem]) -> SmallVec<[Option<usize>; 16]> {
        let slots = SmallVec::from_iter(
            items
                .iter()
                .map(|item| self.slots_by_robot.get(&item.peer).copied()),
        );
        for &slot in slots.iter().flatten() {
            let session: &Session = &self.sessions[slot];
            black_box((
                session.granted_version,
                session.has_route(session.last_use_time),
            ));
            session.mailbox.prefetch_fields();
        }
        slots
    }

    /// Queues a notice of each new deletion for the robot itself, and for the holders of its proofs.
    fn queue_notices(&mut self, now: MonotonicTime, catalog: &Catalog, outbox: &mut Outbox) {
        let deletions = &catalog.site.deletions;
        let notified_count =
            std::mem::replace(&mut self.notified_deletion_count, deletions.get_count());
        let mut writer = MailboxWriter {
            now,
            catalog,
            deadlines: &mut self.deadlines,
            outbox,
        };
        for (robot, version) in deletions.iter_after(notified_count) {
            let Some(&own_slot) = self.slots_by_robot.get(robot) else {
                continue;
            };
            let sent = &mut self.sessions[own_slot].sent;
            sent.remove_expired_proofs(now);
            let holder_slots = sent.proof_recipients.drain(..).map(|(_, slot)| slot);
            for slot in BTreeSet::from_iter(holder_slots.chain([own_slot])) {
                let Some(session) = self.sessions.get_mut(slot) else {
                    continue;
                };
                writer.update_mailbox(session, |_, session| {
                    session.mailbox.push_notice(now, robot, *version)
                });
            }
        }
    }
}

impl MailboxWriter<'_> {
    /// An item for a robot without a session or a recent address is dropped.
    fn forward_item(
        &mut self,
        sender: &mut Session,
        recipient: Option<&mut Session>,
        stamp: ProofStamp,
        item: BatchItem,
    ) {
        let site = &self.catalog.site;
        let (urgency, is_request) = match &item.content {
            BatchContent::Exchange(_) => (Urgency::Immediate, true),
            BatchContent::Proof(proof) => match proof.kind {
                ProofKind::Request | ProofKind::Retransmission => (Urgency::Spaced, true),
                ProofKind::Answer => (Urgency::Spaced, false),
                ProofKind::Refresh => (Urgency::Held, false),
            },
        };
        let (removal_version, recipient) =
            match recipient.and_then(|session| Some((session.check_grant(site).ok()?, session))) {
                Some((removal_version, session)) => (removal_version, Some(session)),
                None => (site.find_removal_version(&item.peer), None),
            };
        if let Some(site_version) = removal_version {
            return self.refuse_item(
                sender,
                item.peer,
                site_version,
                urgency.max(Urgency::Spaced),
            );
        }
        if item.needs_grant {
            // No answer follows the other items, so the grant cannot wait for one.
            self.queue_grant(
                sender,
                &item.peer,
                true,
                if is_request {
                    Urgency::Held
                } else {
                    Urgency::Spaced
                },
            );
        }
        let Some(recipient) = recipient.filter(|session| session.has_route(self.now)) else {
            return;
        };
        let peer = sender.robot.clone();
        // Retransmissions follow a failover, and their recipients have the grant from the other gateway.
        let is_retransmission = matches!(item.content, BatchContent::Proof(proof) if proof.kind == ProofKind::Retransmission);
        if is_request && !is_retransmission {
            self.queue_grant(recipient, &peer, false, urgency);
        }
        let item = match item.content {
            BatchContent::Exchange(ExchangeMessage::PublicKey(())) => {
                self.queue_public_key(recipient, sender);
                return self.queue_public_key(sender, recipient);
            }
            BatchContent::Exchange(message) => DeliveryItem::Exchange {
                peer,
                message: message.insert_key(&sender.public_key),
            },
            BatchContent::Proof(proof) => {
                sender
                    .sent
                    .proof_recipients
                    .push_back((self.now, recipient.slot));
                DeliveryItem::Proof { peer, stamp, proof }
            }
        };
        self.queue_item(recipient, item, urgency);
    }

    /// Queues `grant` once `recipient` can verify it, unless it is among the recent `recipients`.
    fn repeat_grant(
        &mut self,
        recipients: &mut GrantRecipients,
        recipient: &mut Session,
        grant: &Grant,
    ) {
        if recipients.version != grant.version || recipients.expiry <= self.now {
            *recipients = GrantRecipients {
                version: grant.version,
                expiry: self.now + GRANT_REPEAT_INTERVAL,
                slots: BTreeSet::new(),
            };
        }
        let site_version = recipient.mailbox.site_version;
        if !recipients.slots.contains(&recipient.slot)
            && recipient.check_grant(&self.catalog.site) == Ok(None)
            && let Some(membership) = self.catalog.prove_peer_grant(site_version, grant)
        {
            recipients.slots.insert(recipient.slot);
            recipient.mailbox.record_sent_grant(grant.index);
            self.queue_item(recipient, DeliveryItem::Grant(membership), Urgency::Held);
        }
    }

    fn queue_public_key(&mut self, recipient: &mut Session, owner: &Session) {
        let peer = owner.robot.clone();
        if !recipient
            .mailbox
            .is_in_transit(self.now, &LargeItem::PublicKey(peer.clone()))
        {
            let message = ExchangeMessage::PublicKey(owner.public_key.clone());
            self.queue_item(
                recipient,
                DeliveryItem::Exchange { peer, message },
                Urgency::Immediate,
            );
        }
    }

    fn refuse_item(
        &mut self,
        sender: &mut Session,
        peer: RobotId,
        site_version: SiteVersion,
        urgency: Urgency,
    ) {
        // A gateway that is behind the sender has nothing to tell it.
        if site_version >= sender.mailbox.site_version {
            self.queue_item(
                sender,
                DeliveryItem::Removed { peer, site_version },
                urgency,
            );
        }
    }

    /// Queues the grant of `peer`. Unless `is_requested`, each robot process gets it once.
    fn queue_grant(
        &mut self,
        recipient: &mut Session,
        peer: &RobotId,
        is_requested: bool,
        urgency: Urgency,
    ) {
        let (catalog, mailbox) = (self.catalog, &mut recipient.mailbox);
        let Some(grant) = catalog.site.get_grant(peer) else {
            return;
        };
        if !(mailbox.record_sent_grant(grant.index) || is_requested)
            || mailbox.is_in_transit(self.now, &LargeItem::Grant(grant.index))
        {
            return;
        }
        let prove_grant = |version, grant| catalog.prove_peer_grant(version, grant);
        // The newest version helps a recipient that has renewed since its last batch.
        let membership = prove_grant(mailbox.site_version, grant)
            .or_else(|| {
                prove_grant(
                    mailbox.site_version,
                    catalog.site.find_replaced_grant(grant)?,
                )
            })
            .or_else(|| prove_grant(catalog.site.get_version(), grant));
        if let Some(membership) = membership {
            self.queue_item(recipient, DeliveryItem::Grant(membership), urgency);
        }
    }

    fn queue_item(&mut self, recipient: &mut Session, item: DeliveryItem, urgency: Urgency) {
        self.update_mailbox(recipient, |writer, session| {
            if !session.mailbox.try_push_item(writer.now, &item, urgency) {
                writer.send_deliveries(session);
                session.mailbox.try_push_item(writer.now, &item, urgency);
            }
        });
    }

    fn send_deliveries(&mut self, session: &mut Session) {
        session
            .mailbox
            .take_deliveries(self.now, self.catalog, |echo, items| {
                for (index, address) in session.routes.iter_addresses(self.now) {
                    let echo = echo.filter(|_| index == session.batch_route_index);
                    self.outbox.write_burst(address, |output| {
                        session.key.encode_delivery(echo, items, output)
                    });
                }
            });
    }

    fn update_mailbox(
        &mut self,
        session: &mut Session,
        update: impl FnOnce(&mut Self, &mut Session),
    ) {
        let previous = session.mailbox.get_deadline();
        update(self, session);
        let current = session.mailbox.get_deadline();
        if current != previous {
            if let Some(deadline) = previous {
                self.deadlines.remove(&(deadline, session.slot));
            }
            self.deadlines
                .extend(current.map(|deadline| (deadline, session.slot)));
        }
    }
}

impl SenderState {
    fn try_charge_cost(&mut self, now: MonotonicTime, route: RouteShare, cost: Duration) -> bool {
        let budget = &mut self.budgets[usize::from(route.index)];
        budget.try_charge_cost(now, cost * route.route_count.into(), BURST_CAPACITY)
    }

    fn remove_expired_proofs(&mut self, now: MonotonicTime) {
        let is_expired = |(time, _): &mut (MonotonicTime, _)| *time + KEY_PROOF_LIFETIME <= now;
        while self.proof_recipients.pop_front_if(is_expired).is_some() {}
    }
}

fn compute_cost(item: &BatchItem) -> Duration {
    let is_exchange = matches!(item.content, BatchContent::Exchange(_));
    ITEM_COST + EXCHANGE_COST * is_exchange.into() + GRANT_COST * item.needs_grant.into()
}
