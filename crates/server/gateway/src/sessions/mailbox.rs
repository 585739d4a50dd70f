//! What waits for one robot, and when it leaves.
//!
//! A mailbox is sent when its first item is due or when it is full. It therefore holds at most one
//! datagram of items, and no sender can displace or delay the items of another.

use std::time::Duration;

use qlease_core::session::{Batch, DeliveryItem, EncodedItems, ExchangeMessage, RelayTimestamp};
use qlease_core::{GrantIndex, MonotonicTime, RobotId, SiteVersion};

use crate::catalog::Catalog;

/// The longest wait of any item. With a refresh every 1.1 s it leaves a robot time for a repair.
const HOLD_DURATION_MAX: Duration = Duration::from_millis(500);
/// How long a key proof gives trust (R9). After that, its recipient needs no notice.
pub(super) const KEY_PROOF_LIFETIME: Duration = Duration::from_secs(3);
/// The delay of a notice's repetition: longer than a 50 ms roaming gap.
const NOTICE_REPEAT_DELAY: Duration = Duration::from_millis(60);
/// An older timestamp no longer describes the radio's queue, and is not echoed.
const ECHO_AGE_MAX: Duration = Duration::from_millis(1500);
/// Grant indexes share a bit of [`Mailbox::sent_grants`] modulo this, which bounds it to 2 kB.
const SENT_GRANT_BIT_COUNT: u32 = 1 << 14;

/// When an item makes its mailbox due, earliest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Immediate,
    /// The recipient's batch spacing after its previous delivery.
    Spaced,
    /// After [`HOLD_DURATION_MAX`].
    Held,
}

/// An item that is not repeated for a request that has crossed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum LargeItem {
    Grant(GrantIndex),
    PublicKey(RobotId),
}

/// A removal notice, which every delivery has until the robot acknowledges it.
#[derive(Debug)]
struct Notice {
    peer: RobotId,
    site_version: SiteVersion,
    first_send_time: Option<MonotonicTime>,
}

#[derive(Debug, Default)]
pub(super) struct Mailbox {
    /// The version under which the robot can verify grants.
    pub(super) site_version: SiteVersion,
    items: EncodedItems,
    item_deadline: Option<MonotonicTime>,
    notices: Vec<Notice>,
    last_send_time: MonotonicTime,
    spacing: Duration,
    /// The arrival time and the timestamp of the robot's latest batch.
    last_batch: Option<(MonotonicTime, RelayTimestamp)>,
    chain_signers: u16,
    /// The bitmap of the grant indexes that the robot's process has been sent.
    sent_grants: Vec<u8>,
    /// The large items in `items` and the latest deliveries, with the time by which the robot has seen them.
    in_transit: Vec<(LargeItem, MonotonicTime)>,
}

impl Mailbox {
    /// Applies the fields of the robot's own `batch` that concern its deliveries.
    pub(super) fn record_batch(&mut self, now: MonotonicTime, batch: &Batch) {
        self.last_batch = Some((now, batch.timestamp));
        self.spacing = Duration::from_millis(batch.spacing_ms.into()).min(HOLD_DURATION_MAX);
        if self.site_version != batch.site_version {
            self.in_transit
                .retain(|(item, _)| !matches!(item, LargeItem::Grant(_)));
        }
        (self.site_version, self.chain_signers) = (batch.site_version, batch.chain_signers);
        self.notices.retain(|notice| {
            notice.first_send_time.is_none() || notice.site_version > batch.notice_version
        });
    }

    /// Records that the robot is sent the grant at `index`, and returns whether that is the first time.
    pub(super) fn record_sent_grant(&mut self, index: GrantIndex) -> bool {
        let (byte_index, mask) = (
            (index.0 % SENT_GRANT_BIT_COUNT / 8) as usize,
            1 << (index.0 % 8),
        );
        if self.sent_grants.len() <= byte_index {
            self.sent_grants
                .resize((byte_index + 1).next_power_of_two(), 0);
        }
        let is_new = self.sent_grants[byte_index] & mask == 0;
        self.sent_grants[byte_index] |= mask;
        is_new
    }

    /// Loads the fields that a new item needs into the CPU cache.
    pub(super) fn prefetch_fields(&self) {
        std::hint::black_box((
            self.item_deadline,
            self.notices.len(),
            self.items.as_bytes().last().copied(),
        ));
    }

    pub(super) fn clear_sent_grants(&mut self) {
        self.sent_grants.clear();
    }

    /// Returns whether `item` waits here, or has crossed the robot's request for it.
    pub(super) fn is_in_transit(&self, now: MonotonicTime, item: &LargeItem) -> bool {
        let mut sent_items = self.in_transit.iter();
        sent_items.any(|(sent, seen_at)| sent == item && now < *seen_at)
    }

    /// Adds `item` unless the mailbox is full, and returns whether it did.
    pub(super) fn try_push_item(
        &mut self,
        now: MonotonicTime,
        item: &DeliveryItem,
        urgency: Urgency,
    ) -> bool {
        if !self.items.try_push(item) {
            return false;
        }
        let large_item = match item {
            DeliveryItem::Grant(membership) => Some(LargeItem::Grant(membership.grant.index)),
            DeliveryItem::Exchange {
                peer,
                message: ExchangeMessage::PublicKey(_),
            } => Some(LargeItem::PublicKey(peer.clone())),
            _ => None,
        };
        self.in_transit
            .extend(large_item.map(|item| (item, MonotonicTime::MAX)));
        self.advance_deadline(now, urgency);
        true
    }

    /// Adds the notice that `peer` has no grant in `site_version`. It follows any proof that waits here.
    pub(super) fn push_notice(
        &mut self,
        now: MonotonicTime,
        peer: &RobotId,
        site_version: SiteVersion,
    ) {
        self.notices.push(Notice {
            peer: peer.clone(),
            site_version,
            first_send_time: None,
        });
        self.advance_deadline(now, Urgency::Immediate);
    }

    /// Returns when [`Self::take_deliveries`] is due.
    pub(super) fn get_deadline(&self) -> Option<MonotonicTime> {
        let repeat_time = self
            .notices
            .last()
            .and_then(|notice| Some(notice.first_send_time? + NOTICE_REPEAT_DELAY))
            .filter(|&time| time > self.last_send_time);
        self.item_deadline.into_iter().chain(repeat_time).min()
    }

    /// Passes the echo and the items to `send_delivery`, in one datagram unless notices need more.
    pub(super) fn take_deliveries(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        mut send_delivery: impl FnMut(Option<RelayTimestamp>, &EncodedItems),
    ) {
        (self.item_deadline, self.last_send_time) = (None, now);
        let echo = self.last_batch.and_then(|(arrival_time, timestamp)| {
            let age = now.saturating_duration_since(arrival_time);
            (age <= ECHO_AGE_MAX).then(|| timestamp.add_duration(age))
        });
        self.in_transit.retain_mut(|(_, seen_at)| {
            *seen_at = (now + 2 * self.spacing).min(*seen_at);
            now < *seen_at
        });
        self.notices.retain_mut(|notice| {
            now < *notice.first_send_time.get_or_insert(now) + KEY_PROOF_LIFETIME
        });
        for notice in &self.notices {
            let item = DeliveryItem::Removed {
                peer: notice.peer.clone(),
                site_version: notice.site_version,
            };
            while !self.items.try_push(&item) {
                send_delivery(echo, &self.items);
                self.items.clear();
            }
        }
        if let Some(item) = self.create_chain_values(catalog)
            && self.items.try_push(&item)
        {
            self.chain_signers = 0;
        }
        send_delivery(echo, &self.items);
        self.items.clear();
    }

    fn advance_deadline(&mut self, now: MonotonicTime, urgency: Urgency) {
        let deadline = match urgency {
            Urgency::Immediate => now,
            Urgency::Spaced => now.max(self.last_send_time + self.spacing),
            Urgency::Held => now + HOLD_DURATION_MAX,
        };
        self.item_deadline = Some(
            self.item_deadline
                .map_or(deadline, |other| other.min(deadline)),
        );
    }

    fn create_chain_values(&self, catalog: &Catalog) -> Option<DeliveryItem> {
        if self.chain_signers == 0 {
            return None;
        }
        let offer = catalog.find_offer_of_version(self.site_version)?;
        let links = offer
            .iter_links()
            .filter(|(replica, _)| self.chain_signers >> replica.0 & 1 == 1);
        let links = Vec::from_iter(links);
        (!links.is_empty()).then_some(DeliveryItem::ChainValues {
            site_version: self.site_version,
            links,
        })
    }
}
