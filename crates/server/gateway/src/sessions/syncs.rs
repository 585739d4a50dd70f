//! Applies syncs, by the rules of [`qlease_core::session::sync`].

use std::time::Duration;

use parking_lot::MutexGuard;
use qlease_core::session::{
    DeliveryItem, ExchangeMessage, PeerName, ProofSet, Schedule, Shedding, Sync, SyncItem,
    SyncKind, TaggedProofSet,
};
use qlease_core::{GrantIndex, MonotonicTime, RobotId, SiteVersion};
use smallvec::SmallVec;

use super::alignment::{compute_pose_period, compute_shift_ms};
use super::arrivals::Arrival;
use super::directory::{Peer, SessionDirectory};
use super::introductions::Path;
use super::links::StoredProof;
use super::mailbox::{Origin, PendingReply};
use super::outages::{OUTAGE_RANGE_MS, OUTAGE_SPACING_MIN};
use super::recovery::{create_spread_item, resume_robots};
use super::session::Session;
use super::{DeliveryContext, Sender, SessionTable};

/// With the next two, a robot can send 1,000 key proofs or 50 key exchange steps a second, or ask for
/// 200 grants. 100 contacts that each last 4 s need at most 250, 50 and 25.
const ITEM_COST: Duration = Duration::from_millis(1);
const EXCHANGE_COST: Duration = Duration::from_millis(14);
const GRANT_COST: Duration = Duration::from_millis(4);
/// The cost of a part of the grant table, which may need a search of all indexes.
const TABLE_COST: Duration = Duration::from_millis(50);
/// The cost of a pose, which moves the robot in the path grid and causes a search.
const POSE_COST: Duration = Duration::from_millis(20);

/// A first proof has no clock echo, so a peer is introduced this many periods and this long ahead.
const HORIZON_PERIOD_COUNT: u32 = 3;
const HORIZON_MARGIN: Duration = Duration::from_millis(400);
/// A peer that can be near within a period and this time gets every pose delivered.
const IMMINENT_HORIZON_MARGIN: Duration = Duration::from_millis(170);

/// Closer syncs of a robot count as one for the site's outages.
const SYNC_SPACING_MIN: Duration = Duration::from_millis(150);

/// What became of one proof.
enum Receipt {
    /// The recipient's grant index, and its slot if it has a session.
    Accepted(GrantIndex, Option<u32>),
    Refused(RobotId, SiteVersion),
    Dropped,
}

impl SessionTable {
    /// Applies a sync that `sender` has sent to this gateway, and replies with `lease_answer`. Returns
    /// whether its items and proofs were admitted and within the rate limit.
    pub(crate) fn apply_sync(
        &self,
        context: &mut DeliveryContext,
        sender: &Sender,
        mut sync: Sync,
        lease_answer: Option<DeliveryItem>,
    ) -> bool {
        let (now, directory) = (context.now, self.directory.read());
        self.queue_notices(&directory, context);
        // Another thread may have removed the session since it authenticated `sender`.
        let Some(mut session) = directory.lock_sender(sender) else {
            return true;
        };
        let is_within_limit = session.try_charge_cost(now, Some(sender.route), compute_cost(&sync));
        if !is_within_limit && lease_answer.is_none() {
            return false;
        }
        sync.proofs
            .iter()
            .for_each(|tagged| directory.load_log_entries(&tagged.set));
        let reads_inbox = reads_inbox(&sync);
        if reads_inbox {
            directory.apply_logs(&context.catalog.site, &mut session);
        }
        session.report = sync.report.map(|report| (now, report)).or(session.report);
        // A robot without a grant reports too, although its other items are ignored.
        if let Some(SyncItem::LimitedTime(batch)) = sync
            .items
            .iter()
            .find(|item| matches!(item, SyncItem::LimitedTime(_)))
            && session.limited_time_sequence.replace(batch.sequence) != Some(batch.sequence)
        {
            self.limited_time.lock().add_batch(batch);
        }
        if let Some(answer) = &lease_answer {
            let is_refused = matches!(answer, DeliveryItem::Refusal(_));
            session.last_refusal = is_refused.then_some((now, sync.site_version));
        }
        session.sync_route_index = sender.route.index;
        let (robot, previous_advice) = (
            (session.slot, session.grant_index),
            session.admission.get_advice(),
        );
        if !(session.admission).admit_sync(context, self, robot, sender, &sync) {
            return false;
        }
        let radio = session.admission.get_advice();
        session.mailbox.record_sync(now, &sync);
        session.mailbox.record_advice(now, radio);
        let set = sync.proofs.take().map(|tagged| tagged.set);
        let set = set.filter(|_| is_within_limit && sender.removal_version.is_none());
        let is_scheduled = matches!(sync.kind, SyncKind::Scheduled | SyncKind::Retry { .. });
        self.record_arrival(now, &mut session, &sync);
        if set.as_ref().map_or(is_scheduled, |set| set.is_primary) {
            session.mailbox.record_primary(now, Origin::Direct);
        }
        if let Some(site_version) = sender.removal_version {
            session
                .mailbox
                .refuse_item(now, sender.robot.clone(), site_version);
        } else if is_within_limit {
            for item in std::mem::take(&mut sync.items) {
                apply_item(&directory, context, &mut session, item);
            }
        }
        if let Some(set) = &set {
            self.apply_set(&directory, context, &mut session, set, Origin::Direct);
        }
        let spread_item = (lease_answer.as_ref())
            .and_then(|answer| create_spread_item(&directory, &session.admission, answer));
        let mut reply = PendingReply {
            last_items: Vec::from_iter(spread_item.into_iter().chain(lease_answer)),
            ..PendingReply::default()
        };
        if sync.kind == SyncKind::Extra
            && sender.removal_version.is_none()
            && self.copies.try_request_copies(now, &mut session)
        {
            reply.last_items.push(DeliveryItem::CopyRequest);
        }
        let schedule = Schedule {
            radio,
            ..Schedule::default()
        };
        // The robot would otherwise send extra syncs until its next scheduled one.
        let begins_shedding = previous_advice.shedding < Shedding::ExtraSyncs
            && radio.shedding >= Shedding::ExtraSyncs;
        if is_scheduled && radio.shedding < Shedding::Proofs {
            let has_pose = set.is_some_and(|set| set.pose.is_some());
            let reply = (reply, schedule);
            self.reply_with_inbox(context, &mut session, sender, (&sync, has_pose), reply);
        } else if sync.kind != SyncKind::Extra || !reply.last_items.is_empty() || begins_shedding {
            reply.insert_schedule(schedule);
            session.send_deliveries(context, Some(reply));
        }
        if let Some(log) = directory
            .find_log(session.grant_index)
            .filter(|_| reads_inbox && sender.removal_version.is_none())
        {
            log.reopen(now, &mut session, Origin::Direct);
        }
        session.queue_deadline(context.queue);
        let resumed_slots = session.admission.take_resumed_robots(now);
        drop(session);
        resume_robots(&directory, context, &resumed_slots);
        is_within_limit
    }

    /// Applies an encoded [`TaggedProofSet`] from another gateway, and returns whether it is authentic,
    /// new and within its robot's rate limit.
    pub(crate) fn apply_forwarded_set(&self, context: &mut DeliveryContext, bytes: &[u8]) -> bool {
        let Ok(TaggedProofSet { set, .. }) = borsh::from_slice(bytes) else {
            return false;
        };
        let (now, directory) = (context.now, self.directory.read());
        directory.prefetch_by_index(set.sender);
        directory.prefetch_recipients(&set);
        self.queue_notices(&directory, context);
        let name = PeerName::Index(set.sender);
        let Peer::Present(mut session) = directory.lock_peer(&context.catalog.site, &name) else {
            return false;
        };
        if set.pose.is_some() {
            directory.load_inbox(&session);
        }
        if !(session.key.verify_forwarded(bytes)
            && session.forwarded_sets.admit_sequence(now, set.sequence)
            && session.try_charge_cost(now, None, ITEM_COST + compute_set_cost(&set)))
        {
            return false;
        }
        self.outages.record_forwarded_sync(now);
        directory.load_log_entries(&set);
        if set.is_primary && session.forwarded_sets.is_newest(set.sequence) {
            session.mailbox.record_primary(now, Origin::Forwarded);
            let slot = session.slot;
            session.admission.record_forwarded_sync(now, slot);
        }
        self.apply_set(&directory, context, &mut session, &set, Origin::Forwarded);
        if let Some(log) = directory.find_log(session.grant_index) {
            log.reopen(now, &mut session, Origin::Forwarded);
        }
        session.queue_deadline(context.queue);
        true
    }

    /// Stores the proofs of `set`. It unlocks `session`, their sender, meanwhile.
    fn apply_set(
        &self,
        directory: &SessionDirectory,
        context: &mut DeliveryContext,
        session: &mut MutexGuard<Session>,
        set: &ProofSet,
        origin: Origin,
    ) {
        let (now, own_slot) = (context.now, session.slot);
        let sender = (session.grant_index, session.has_ambiguous_version);
        if origin == Origin::Direct {
            session
                .forwarded_sets
                .record_direct_sequence(now, set.sequence);
        }
        if let Some(pose) = &set.pose {
            let path = Path::new(sender.0, &pose.pose.decode(), now - pose.get_send_delay());
            self.paths.replace_path(&mut session.path, Some(path));
            self.copies.record_pose(now);
        }
        let receipts: SmallVec<[_; 32]> = MutexGuard::unlocked(session, || {
            let receipts = set.proofs.iter().map(|item| {
                if let PeerName::Index(index) = item.peer
                    && index != sender.0
                    && let Some(arrival) = Arrival::new(now, sender, set, &item.proof)
                    && let Some(slot) = directory
                        .find_log(index)
                        .and_then(|log| log.try_append(arrival))
                {
                    return Receipt::Accepted(index, Some(slot));
                }
                match directory.lock_peer(&context.catalog.site, &item.peer) {
                    Peer::Present(recipient) if recipient.slot == own_slot => Receipt::Dropped,
                    Peer::Present(mut recipient) => {
                        if recipient.has_route(now) {
                            if let Some(log) = directory.find_log(recipient.grant_index) {
                                log.apply_if_full(&mut recipient);
                            }
                            let proof = StoredProof {
                                arrival_time: now,
                                sequence: set.sequence,
                                stamp: set.stamp,
                                pose: set.pose,
                                proof: item.proof,
                            };
                            recipient.mailbox.store_proof(now, sender, proof, origin);
                            recipient.queue_deadline(context.queue);
                        }
                        Receipt::Accepted(recipient.grant_index, Some(recipient.slot))
                    }
                    Peer::Absent(index) => Receipt::Accepted(index, None),
                    Peer::Removed(robot, version) => Receipt::Refused(robot, version),
                    Peer::Unknown => Receipt::Dropped,
                }
            });
            receipts.collect()
        });
        let Session {
            mailbox, send_log, ..
        } = &mut **session;
        let is_backup = origin == Origin::Forwarded && mailbox.has_other_primary(now) == Some(true);
        if set.is_complete {
            mailbox.complete_set_time = now;
        }
        for (item, receipt) in set.proofs.iter().zip(receipts) {
            match receipt {
                Receipt::Accepted(_, Some(slot))
                    if is_backup && send_log.try_append(now, item, slot) => {}
                Receipt::Accepted(index, slot) => mailbox.record_sent_proof(
                    (now, &context.catalog.site),
                    (index, slot),
                    item,
                    origin,
                ),
                Receipt::Refused(robot, version)
                    if origin == Origin::Direct && !mailbox.is_ahead_of(version) =>
                {
                    mailbox.refuse_item(now, robot, version)
                }
                Receipt::Refused(..) | Receipt::Dropped => {}
            }
        }
    }

    /// Sends or holds the reply to a scheduled sync or its retry.
    fn reply_with_inbox(
        &self,
        context: &mut DeliveryContext,
        session: &mut Session,
        sender: &Sender,
        (sync, has_pose): (&Sync, bool),
        (mut reply, mut schedule): (PendingReply, Schedule),
    ) {
        let (now, is_retry) = (context.now, sync.kind != SyncKind::Scheduled);
        if let Some(earlier_reply) = session.mailbox.take_held_reply() {
            session.send_deliveries(context, Some(*earlier_reply));
            // A retry has crossed that reply, so it repeats nothing.
            session.mailbox.end_last_reply(false);
        }
        let is_repeated = is_retry && {
            let (proof_count, grant_count) = session.mailbox.count_last_reply();
            let cost = ITEM_COST * proof_count + GRANT_COST * grant_count;
            session.try_charge_cost(now, Some(sender.route), cost)
        };
        session.mailbox.end_last_reply(is_repeated);
        session.mailbox.links.remove_unused_links(now);
        schedule.outage_ms = self.outages.estimate_outage_ms(now);
        let period = compute_pose_period(context.catalog);
        if let Some(path) = session.path.as_ref().filter(|_| has_pose) {
            let horizon = HORIZON_PERIOD_COUNT * period + HORIZON_MARGIN;
            let horizons = [horizon, period + IMMINENT_HORIZON_MARGIN];
            reply.introductions = self.paths.find_near_robots(now, path, horizons);
            if !is_retry {
                let send_time = session
                    .send_time_filter
                    .estimate_send_time(now, sync.timestamp);
                let site_time = context.catalog.convert_to_site_time(send_time);
                schedule.shift_ms = compute_shift_ms(site_time, period, path.get_position_m());
            }
        }
        reply.insert_schedule(schedule);
        reply.has_inbox = true;
        if is_retry || reply.introductions.is_empty() {
            session.send_deliveries(context, Some(reply));
        } else {
            session.mailbox.hold_reply(now, reply, period);
        }
    }

    /// Counts a scheduled sync, or the delay of a late retry.
    fn record_arrival(&self, now: MonotonicTime, session: &mut Session, sync: &Sync) {
        // After a restart the gateway has no sample without a queue, so a running robot's first retry does not count.
        let is_starting = sync.site_version == SiteVersion::default();
        if (is_starting || sync.kind == SyncKind::Scheduled)
            && session.last_sync_time == MonotonicTime::ZERO
        {
            session.next_outage_time = now;
        }
        // A retry behind a queue shows no loss.
        let advice = session.admission.get_advice();
        if matches!(sync.kind, SyncKind::Extra | SyncKind::Poll)
            || advice.shedding > Shedding::Nothing
        {
            return;
        }
        if let SyncKind::Retry { delay_ms } = sync.kind
            && OUTAGE_RANGE_MS.contains(&delay_ms)
            && now >= session.next_outage_time
        {
            let queue_delay = advice.queue_delay.to_duration();
            self.outages.record_outage(now, delay_ms, queue_delay);
            session.next_outage_time = now + OUTAGE_SPACING_MIN;
        }
        if now >= session.last_sync_time + SYNC_SPACING_MIN {
            session.last_sync_time = now;
            self.outages.record_sync();
        }
    }
}

/// Returns false for a sync that only keeps its session, as at a robot's backup gateway.
pub(super) fn reads_inbox(sync: &Sync) -> bool {
    sync.kind != SyncKind::Extra
        || sync.lease.is_some()
        || sync.proofs.is_some()
        || !sync.items.is_empty()
}

/// Handles an item of `session`, which it unlocks meanwhile.
fn apply_item(
    directory: &SessionDirectory,
    context: &mut DeliveryContext,
    session: &mut MutexGuard<Session>,
    item: SyncItem,
) {
    let (now, site) = (context.now, &context.catalog.site);
    let (peer, needs_grant, message) = match item {
        SyncItem::LookUp(index) if site.find_grant(index).is_some() => {
            return session.mailbox.look_up_peer(now, index);
        }
        SyncItem::LookUp(_) | SyncItem::LimitedTime(_) => return,
        SyncItem::Table(request) => return session.mailbox.table_request = Some(request),
        SyncItem::Unmatched(position_mm) => {
            return session.unmatched.record_position(now, position_mm);
        }
        SyncItem::Exchange { peer, .. } if peer == session.robot => return,
        SyncItem::Exchange {
            peer,
            needs_grant,
            message,
        } => (peer, needs_grant, message),
    };
    let is_start = matches!(message, ExchangeMessage::PublicKey(()));
    let message = message.insert_key(&session.public_key);
    let (robot, own_index, mut peer_key) = (session.robot.clone(), session.grant_index, None);
    let receipt = MutexGuard::unlocked(session, || match directory.lock_named_peer(site, &peer) {
        Peer::Present(mut recipient) => {
            if recipient.has_route(now) {
                peer_key = is_start.then(|| recipient.public_key.clone());
                recipient.mailbox.offer_grant(now, site, own_index);
                recipient.mailbox.push_exchange(now, &robot, message);
                recipient.queue_deadline(context.queue);
            }
            Receipt::Accepted(recipient.grant_index, None)
        }
        Peer::Absent(index) => Receipt::Accepted(index, None),
        Peer::Removed(robot, version) => Receipt::Refused(robot, version),
        Peer::Unknown => Receipt::Dropped,
    });
    let mailbox = &mut session.mailbox;
    match receipt {
        Receipt::Accepted(index, _) => mailbox.record_sent_exchange(now, index, needs_grant),
        Receipt::Refused(robot, version) if !mailbox.is_ahead_of(version) => {
            mailbox.refuse_item(now, robot, version)
        }
        Receipt::Refused(..) | Receipt::Dropped => {}
    }
    if let Some(key) = peer_key {
        mailbox.push_exchange(now, &peer, ExchangeMessage::PublicKey(key));
    }
}

fn compute_cost(sync: &Sync) -> Duration {
    let item_costs = sync.items.iter().map(|item| match item {
        // Either robot may get the other's grant.
        SyncItem::Exchange { .. } => ITEM_COST + EXCHANGE_COST + GRANT_COST,
        SyncItem::LookUp(_) => ITEM_COST + GRANT_COST,
        SyncItem::Unmatched(_) | SyncItem::LimitedTime(_) => ITEM_COST,
        SyncItem::Table(_) => TABLE_COST,
    });
    let set_cost = sync
        .proofs
        .iter()
        .map(|tagged| compute_set_cost(&tagged.set));
    ITEM_COST + item_costs.chain(set_cost).sum::<Duration>()
}

fn compute_set_cost(set: &ProofSet) -> Duration {
    let grant_count = set.proofs.iter().filter(|item| item.needs_grant).count();
    ITEM_COST * set.proofs.len() as u32
        + GRANT_COST * grant_count as u32
        + POSE_COST * set.pose.is_some().into()
}
