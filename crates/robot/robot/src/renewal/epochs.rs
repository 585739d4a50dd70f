//! Follows epoch changes (R11), with the robot's [`EpochPreview`] if that predicts them.

use alloc::sync::Arc;

use qlease_core::epoch_preview::{EpochPreview, MissingParts};
use qlease_core::radio::{OBJECT_SIZE_MAX, Query};
use qlease_core::{EpochChange, MonotonicTime, codec};

use super::RenewalClient;
use crate::event::Outbox;
use crate::{Event, ObjectError};

pub(super) fn is_epoch_query(query: &Query) -> bool {
    matches!(query, Query::EpochChange | Query::ChangeOutline(_))
}

impl RenewalClient {
    pub(crate) fn set_epoch_preview(&mut self, preview: Arc<EpochPreview>) {
        self.epoch_preview = Some(preview);
    }

    /// Asks for the change that closes the robot's epoch. The preview gets one attempt for each
    /// lease, so that a useless one delays the download only once, and a false claim does not discard it.
    pub(super) fn request_epoch_change(&mut self, now: MonotonicTime) {
        if self.has_transfer(is_epoch_query) {
            return;
        }
        let next_epoch = self.channel.epoch.next();
        let preview = self.epoch_preview.as_ref();
        let has_preview = preview.is_some_and(|preview| preview.next_bundle.epoch == next_epoch);
        let query = if has_preview && !core::mem::replace(&mut self.has_tried_preview, true) {
            Query::ChangeOutline(MissingParts::default())
        } else {
            Query::EpochChange
        };
        self.start_transfer(now, query);
    }

    /// Continues with the whole change, because a gateway has no outline for the preview.
    pub(super) fn abandon_outline(&mut self, now: MonotonicTime) {
        self.transfers
            .retain(|transfer| !is_epoch_query(transfer.get_query()));
        self.start_transfer(now, Query::EpochChange);
    }

    pub(super) fn handle_outline(
        &mut self,
        now: MonotonicTime,
        outbox: &mut Outbox,
        requested: MissingParts,
        object: &[u8],
    ) {
        let (outline, bundle) = (
            codec::decode(object, OBJECT_SIZE_MAX).ok(),
            self.verifier.get_bundle(),
        );
        let result = outline.zip(self.epoch_preview.as_ref());
        match result.map(|(outline, preview)| preview.complete_change(bundle, outline)) {
            Some(Err(missing)) if requested == MissingParts::default() => {
                self.start_transfer(now, Query::ChangeOutline(missing));
            }
            Some(Ok(change)) => {
                if self.enter_next_epoch(now, outbox, change).is_err() {
                    self.abandon_outline(now);
                }
            }
            Some(Err(_)) | None => self.abandon_outline(now),
        }
    }

    pub(super) fn enter_next_epoch(
        &mut self,
        now: MonotonicTime,
        outbox: &mut Outbox,
        change: EpochChange,
    ) -> Result<(), ObjectError> {
        self.verifier.apply_epoch_change(change)?;
        let bundle = self.verifier.get_bundle();
        self.channel.epoch = bundle.epoch;
        outbox.push_event(Event::EpochChanged(Arc::clone(bundle)));
        // Their queries describe the closed epoch. Both are still due, so they start again.
        self.transfers.clear();
        // After two changes in a row more probably follow, so the robot awaits no refusal.
        if core::mem::replace(&mut self.is_following_epochs, true) {
            self.start_transfer(now, Query::EpochChange);
        }
        Ok(())
    }
}
