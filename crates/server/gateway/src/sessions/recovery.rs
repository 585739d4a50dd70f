//! The pushes at the end of a stall, an overload or a silence.
//!
//! Chains outlast a stall, so one datagram renews the certificate that a robot holds, without a
//! download, and robots need not poll. It goes only to robots that this gateway has just refused. If the
//! chains have ended, that datagram starts the download.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use qlease_core::MonotonicTime;
use qlease_core::session::{DeliveryItem, Schedule};

use super::directory::SessionDirectory;
use super::mailbox::PendingReply;
use super::{DELIVERY_COUNT_MAX, DeliveryContext};
use crate::catalog::Catalog;

/// The time from the first new expiry to the push, in which the other replicas' chain values arrive.
const PUSH_DELAY: Duration = Duration::from_millis(50);
/// After this time, every robot has synced.
const PUSH_DURATION: Duration = Duration::from_secs(1);
/// A robot that was refused earlier has found a lease elsewhere. In a stall its syncs take turns at its
/// gateways, so two or three of them push.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(2500);

/// The end of the latest stall that a thread has seen, and the slots that no thread has taken for it.
#[derive(Debug, Default)]
pub(super) struct RecoveryPush(Mutex<(MonotonicTime, Range<u32>)>);

impl RecoveryPush {
    pub(super) fn poll_timeout(&self, catalog: &Catalog) -> Option<MonotonicTime> {
        let stall_end = find_recent_stall_end(catalog)?;
        let (seen_end, slots) = &*self.0.lock();
        (*seen_end != stall_end || !slots.is_empty()).then_some(stall_end + PUSH_DELAY)
    }

    pub(super) fn push_chain_values(
        &self,
        directory: &SessionDirectory,
        context: &mut DeliveryContext,
    ) {
        let (now, catalog) = (context.now, context.catalog);
        let Some(stall_end) = find_recent_stall_end(catalog).filter(|&end| end + PUSH_DELAY <= now)
        else {
            return;
        };
        for slot in self.take_slots(stall_end, directory.get_slot_limit()) {
            if let Some(mut session) = directory.lock_slot(slot)
                && let Some((refused_at, site_version)) = session.last_refusal.take()
                && now < refused_at + REFUSAL_LIFETIME
                && session.check_grant(&catalog.site) == Ok(None)
            {
                let offer = catalog.find_offer_of_version(site_version);
                let offer = offer.filter(|offer| offer.refresh_time >= stall_end);
                let links = Vec::from_iter(offer.into_iter().flat_map(|offer| offer.iter_links()));
                let reply = PendingReply {
                    last_items: vec![DeliveryItem::ChainValues {
                        site_version,
                        links,
                    }],
                    ..PendingReply::default()
                };
                session.send_deliveries(context, Some(reply));
                session.queue_deadline(context.queue);
            }
        }
    }

    fn take_slots(&self, stall_end: MonotonicTime, slot_limit: u32) -> Range<u32> {
        let (seen_end, slots) = &mut *self.0.lock();
        if std::mem::replace(seen_end, stall_end) != stall_end {
            *slots = 0..slot_limit;
        }
        let end = slots.end.min(slots.start + DELIVERY_COUNT_MAX as u32);
        std::mem::replace(&mut slots.start, end)..end
    }
}

/// Tells the robots in `slots`, which admission or a silence has paused, to sync at once.
pub(super) fn resume_robots(
    directory: &SessionDirectory,
    context: &mut DeliveryContext,
    slots: &[u32],
) {
    for mut session in slots.iter().filter_map(|&slot| directory.lock_slot(slot)) {
        let schedule = Schedule {
            radio: session.admission.resume_robot(),
            ..Schedule::default()
        };
        session.mailbox.record_advice(context.now, schedule.radio);
        let reply = PendingReply {
            last_items: vec![DeliveryItem::Schedule(schedule)],
            ..PendingReply::default()
        };
        session.send_deliveries(context, Some(reply));
        session.queue_deadline(context.queue);
    }
}

/// It spares the threads the lock at other times.
fn find_recent_stall_end(catalog: &Catalog) -> Option<MonotonicTime> {
    let refresh_time = catalog.get_last_refresh()?.monotonic;
    catalog
        .stall_end_time
        .filter(|&end| refresh_time < end + PUSH_DURATION)
}
