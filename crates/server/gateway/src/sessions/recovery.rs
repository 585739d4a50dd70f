//! The pushes at the end of a stall, an overload or a silence.
//!
//! Chains outlast a stall, so one datagram renews the certificate that a robot holds, without a
//! download, and robots need not poll. It goes only to robots that this gateway has just refused. If the
//! chains have ended or the site has changed, that datagram starts the download, after a random delay
//! whose range the refusals have advised. `journal/stall-downloads.md` has the measurements.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use qlease_core::MonotonicTime;
use qlease_core::radio::RefusalReason;
use qlease_core::session::{DeliveryItem, QueueDelay, SYNC_PERIOD_MAX, Schedule};

use super::admission::RobotAdmission;
use super::directory::SessionDirectory;
use super::mailbox::{NOTICE_REPEAT_DELAY, PendingReply};
use super::{DELIVERY_COUNT_MAX, DeliveryContext};
use crate::catalog::{Catalog, StallEnd};

/// After this time, every robot has synced.
const PUSH_DURATION: Duration = Duration::from_secs(1);

/// In a stall a robot's syncs take turns at its gateways. The one that had the last sync pushes first, and the
/// others after a roaming gap, which would lose simultaneous pushes together. A robot that was refused
/// earlier still has found a lease elsewhere.
const PASSES: [Pass; 2] = [
    Pass {
        delay: Duration::ZERO,
        refusal_age_max: SYNC_PERIOD_MAX,
    },
    Pass {
        delay: NOTICE_REPEAT_DELAY,
        refusal_age_max: Duration::from_millis(2500),
    },
];

/// The airtime of one download on an idle channel of 50 Mbit/s.
const DOWNLOAD_AIRTIME: Duration = Duration::from_millis(1);
/// The time in which two gateways send one download over links of 1 Gbit/s.
const DOWNLOAD_SEND_DURATION: Duration = Duration::from_micros(16);

/// One visit of all sessions.
#[derive(Clone, Copy)]
struct Pass {
    delay: Duration,
    refusal_age_max: Duration,
}

/// The end of the latest stall that a thread has seen, and for each of [`PASSES`] the slots that no thread has taken.
#[derive(Debug, Default)]
pub(super) struct RecoveryPush(Mutex<(MonotonicTime, [Range<u32>; 2])>);

impl RecoveryPush {
    pub(super) fn poll_timeout(&self, catalog: &Catalog) -> Option<MonotonicTime> {
        let stall_end = find_recent_stall_end(catalog)?;
        let (seen_end, slots) = &*self.0.lock();
        let is_pending = |slots: &Range<u32>| *seen_end != stall_end.time || !slots.is_empty();
        Some(stall_end.settled_at + PASSES[slots.iter().position(is_pending)?].delay)
    }

    pub(super) fn push_chain_values(
        &self,
        directory: &SessionDirectory,
        context: &mut DeliveryContext,
    ) {
        let (now, catalog) = (context.now, context.catalog);
        let Some(stall_end) = find_recent_stall_end(catalog) else {
            return;
        };
        let Some((pass, slots)) = self.take_slots(now, stall_end, directory.get_slot_limit())
        else {
            return;
        };
        let is_due = |(refused_at, _): &mut _| stall_end.time < *refused_at + pass.refusal_age_max;
        for slot in slots {
            if let Some(mut session) = directory.lock_slot(slot)
                && let Some((_, site_version)) = session.last_refusal.take_if(is_due)
                && session.check_grant(&catalog.site) == Ok(None)
            {
                let offer = catalog.find_offer_of_version(site_version);
                let offer = offer.filter(|offer| offer.refresh_time >= stall_end.time);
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

    /// Takes the next slots of the first unfinished pass, if that is due.
    fn take_slots(
        &self,
        now: MonotonicTime,
        stall_end: StallEnd,
        slot_limit: u32,
    ) -> Option<(Pass, Range<u32>)> {
        let (seen_end, slots) = &mut *self.0.lock();
        if std::mem::replace(seen_end, stall_end.time) != stall_end.time {
            slots.fill(0..slot_limit);
        }
        let mut passes = PASSES.into_iter().zip(slots);
        let (pass, slots) = passes.find(|(_, slots)| slots.start < slots.end)?;
        let end = slots.end.min(slots.start + DELIVERY_COUNT_MAX as u32);
        (stall_end.settled_at + pass.delay <= now)
            .then(|| (pass, std::mem::replace(&mut slots.start, end)..end))
    }
}

/// Returns the item that precedes `answer`, if that is a refusal in a stall.
pub(super) fn create_spread_item(
    directory: &SessionDirectory,
    admission: &RobotAdmission,
    answer: &DeliveryItem,
) -> Option<DeliveryItem> {
    if !matches!(answer, DeliveryItem::Refusal(refusal) if refusal.reason == RefusalReason::Stalled)
    {
        return None;
    }
    // A queue is the only sign of a slower channel.
    let airtime = DOWNLOAD_AIRTIME + admission.get_advice().queue_delay.to_duration() / 4;
    let spread = (airtime * admission.count_channel_members())
        .max(DOWNLOAD_SEND_DURATION * directory.get_slot_limit());
    Some(DeliveryItem::DownloadSpread(QueueDelay::new(spread)))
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
fn find_recent_stall_end(catalog: &Catalog) -> Option<StallEnd> {
    let refresh_time = catalog.get_last_refresh()?.monotonic;
    catalog
        .stall_end
        .filter(|end| refresh_time < end.time + PUSH_DURATION)
}
