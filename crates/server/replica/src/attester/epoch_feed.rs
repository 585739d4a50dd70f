//! Tells gateways of epoch changes (R11), which hold only public keys and so need no access.

use std::ops::{Range, RangeBounds};

use qlease_core::Epoch;
use qlease_core::feed::{EPOCH_WINDOW, FeedMessage, NO_EPOCH_CHANGES};

use super::Attester;
use crate::LinkId;

#[derive(Debug, Default)]
pub(super) struct EpochSubscription {
    receives_changes: bool,
    receives_announcements: bool,
    /// The closed epochs whose changes have been sent, from the gateway's epoch on.
    sent_epochs: Range<Epoch>,
    announced_epoch: Option<Epoch>,
}

impl EpochSubscription {
    pub(super) fn set_known_epoch(&mut self, epoch: Epoch) {
        self.receives_changes = epoch != NO_EPOCH_CHANGES;
        if !self.receives_changes {
            self.receives_announcements = true;
        } else if self.sent_epochs.contains(&epoch) {
            self.sent_epochs.start = epoch;
        } else {
            self.sent_epochs = epoch..epoch;
        }
    }
}

impl Attester {
    /// Sends the subscriptions of `links` the changes and the announcement that they lack.
    pub(super) fn send_epochs(&mut self, links: impl RangeBounds<LinkId>) {
        // A replica that catches up can hold later changes than the epoch in which it attests.
        let current_epoch = self.bundle.epoch;
        for (&link, subscription) in self.subscriptions.range_mut(links) {
            let epochs = &mut subscription.epochs;
            if epochs.receives_announcements
                && epochs.announced_epoch.replace(current_epoch) != Some(current_epoch)
            {
                self.outbox
                    .send_message(link, &FeedMessage::CurrentEpoch(current_epoch));
            }
            if epochs.receives_changes {
                let sent = &mut epochs.sent_epochs;
                let window_end = Epoch(sent.start.0.saturating_add(EPOCH_WINDOW));
                for (closed_epoch, frame) in self.epoch_changes.range(sent.end..window_end) {
                    sent.end = closed_epoch.next();
                    self.outbox.send_frame([link], frame);
                }
            }
        }
    }
}
