//! Forwards peer datagrams between robots, in one batch for each recipient.
//!
//! A batch leaves when its first item is due or when it is full. A session therefore holds at most
//! one datagram, and no sender can displace or delay the items of another.

use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;
use qlease_core::session::{LIST_SIZE_MAX, RelayItem, RelayTimestamp, SessionId, SessionReply};

use super::{Sender, SessionTable};
use crate::Outbox;
use crate::catalog::Site;

/// With [`BYTE_COST`], a robot can send 330 key proofs or 55 key exchange steps a second. 100 contacts
/// that each last 4 s need about 100 and 50.
const ITEM_COST: Duration = Duration::from_millis(2);
const BYTE_COST: Duration = Duration::from_micros(20);
const BURST_CAPACITY: Duration = Duration::from_secs(2);
/// An older timestamp no longer describes the queue, and is not echoed.
const ECHO_AGE_MAX: Duration = Duration::from_millis(300);

#[derive(Debug, Default)]
pub(super) struct RelayState {
    /// Limits what the robot sends.
    budget: TokenBucket,
    /// What the robot will receive.
    batch: Option<Batch>,
    /// The arrival time and the timestamp of the latest request, until they are echoed.
    echo: Option<(MonotonicTime, RelayTimestamp)>,
}

#[derive(Debug)]
struct Batch {
    items: Vec<RelayItem>,
    size: usize,
    deadline: MonotonicTime,
}

impl SessionTable {
    /// Queues `items` for their recipients, and returns whether all were within the rate limit. Items
    /// for a robot without a grant or a recent session datagram are dropped.
    pub(crate) fn relay_items(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        sender: &Sender,
        items: Vec<RelayItem>,
        timestamp: RelayTimestamp,
        outbox: &mut Outbox,
    ) -> bool {
        if let Some(session) = self.sessions.get_mut(&sender.session_id) {
            session.relay.echo = Some((now, timestamp));
        }
        items.into_iter().all(|mut item| {
            let cost = ITEM_COST + BYTE_COST * item.payload.len() as u32;
            let session = self.sessions.get_mut(&sender.session_id);
            let budget = session.map(|session| &mut session.relay.budget);
            if !budget.is_some_and(|budget| budget.try_charge_cost(now, cost, BURST_CAPACITY)) {
                return false;
            }
            let recipient = std::mem::replace(&mut item.peer, sender.robot.clone());
            if let Some(&session_id) = self.session_ids.get(&recipient) {
                self.queue_item(now, site, session_id, item, outbox);
            }
            true
        })
    }

    /// Returns when [`Self::send_due_batches`] is next due.
    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.relay_deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub(crate) fn send_due_batches(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        while let Some(&(deadline, session_id)) = self.relay_deadlines.first()
            && deadline <= now
        {
            self.relay_deadlines.pop_first();
            if let Some(session) = self.sessions.get_mut(&session_id) {
                session.send_batch(now, outbox);
            }
        }
    }

    fn queue_item(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        session_id: SessionId,
        item: RelayItem,
        outbox: &mut Outbox,
    ) {
        let Some(session) = self.sessions.get_mut(&session_id).filter(|session| {
            session.check_grant(site) == Some(true) && session.get_recent_datagram(now).is_some()
        }) else {
            return;
        };
        let size = item.get_size();
        if let Some(batch) = &session.relay.batch {
            self.relay_deadlines.remove(&(batch.deadline, session_id));
            if batch.size + size > LIST_SIZE_MAX {
                session.send_batch(now, outbox);
            }
        }
        let deadline = now + Duration::from_millis(item.batching_delay_ms.into());
        let batch = session.relay.batch.get_or_insert(Batch {
            items: Vec::new(),
            size: 0,
            deadline,
        });
        batch.items.push(item);
        batch.size += size;
        batch.deadline = batch.deadline.min(deadline);
        self.relay_deadlines.insert((batch.deadline, session_id));
    }
}

impl super::Session {
    fn send_batch(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        if let (Some(batch), Some((_, address))) = (self.relay.batch.take(), self.last_datagram) {
            let echo = self
                .relay
                .echo
                .take()
                .and_then(|(arrival_time, timestamp)| {
                    let age = now.saturating_duration_since(arrival_time);
                    (age <= ECHO_AGE_MAX).then(|| timestamp.add_duration(age))
                });
            let reply = SessionReply::Relay(batch.items, echo);
            outbox.write_burst(address, |output| self.key.encode_reply(&reply, output));
        }
    }
}
