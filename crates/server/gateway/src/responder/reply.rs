//! Writes the datagrams that answer one request.

use borsh::BorshSerialize;
use qlease_core::WallTime;
use qlease_core::codec::encode_into;
use qlease_core::radio::{
    FragmentMask, FragmentSize, GatewayMessage, INLINE_FRAGMENT_SIZE_MAX, ObjectId, Refusal,
    RefusalReason, Selection, Summary, encode_fragments,
};

use super::sources::SourceKey;
use crate::{AddressPair, Outbox};

/// The parts of a request that address its reply.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reply {
    pub(super) destination: AddressPair,
    /// Whose rate limit the reply counts against.
    pub(super) source: SourceKey,
    pub(super) request_id: u32,
    pub(super) selection: Selection,
    pub(super) fragment_size: FragmentSize,
}

impl Reply {
    /// Sends the selected fragments and the summary of an object that is not a lease update.
    pub(super) fn send_object(
        self,
        object_id: ObjectId,
        object: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), RefusalReason> {
        let summary = self.send_fragments(object_id, object, outbox)?;
        self.send_message(&GatewayMessage::Summary(summary), outbox);
        Ok(())
    }

    /// Does [`Self::send_object`] with [`Self::send_inline_fragments`].
    pub(super) fn send_inline_object(
        self,
        object_id: ObjectId,
        object: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), RefusalReason> {
        let summary = self.send_inline_fragments(object_id, object, outbox)?;
        self.send_message(&GatewayMessage::Summary(summary), outbox);
        Ok(())
    }

    /// Does [`Self::send_fragments`]. In a session or with large fragments, a short last one is in the
    /// summary instead.
    pub(super) fn send_inline_fragments(
        self,
        object_id: ObjectId,
        object: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Summary, RefusalReason> {
        let payload_size = self.fragment_size.get_payload_size();
        let last_index = object.len() / payload_size;
        let last_fragment = &object[last_index * payload_size..];
        let last_bit = FragmentMask::unbounded_shl(1, last_index as u32);
        let mask = self.selection.get_mask(object_id);
        let is_plain = !matches!(self.source, SourceKey::Session(..));
        if is_plain && self.fragment_size == FragmentSize::Small
            || !(1..=INLINE_FRAGMENT_SIZE_MAX).contains(&last_fragment.len())
            || mask & last_bit == 0
        {
            return self.send_fragments(object_id, object, outbox);
        }
        let mask = mask & !last_bit;
        let selection = Selection::Missing { object_id, mask };
        Ok(Summary {
            last_fragment: last_fragment.to_vec(),
            is_selected: true,
            ..Self { selection, ..self }.send_fragments(object_id, object, outbox)?
        })
    }

    /// Sends the selected fragments of `object`, and returns a summary without expiry and links.
    fn send_fragments(
        self,
        object_id: ObjectId,
        object: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Summary, RefusalReason> {
        let Self {
            destination,
            request_id,
            selection,
            fragment_size,
            ..
        } = self;
        let fragment_count = outbox
            .write_sized_burst(destination, fragment_size, |output| {
                encode_fragments(
                    request_id,
                    (selection, fragment_size),
                    object_id,
                    object,
                    output,
                )
            })
            .map_err(|_| RefusalReason::NotReady)?;
        Ok(Summary {
            request_id,
            object_id,
            fragment_count,
            is_selected: selection.get_mask(object_id) != 0,
            expiry: WallTime::ZERO,
            links: Vec::new(),
            last_fragment: Vec::new(),
        })
    }

    pub(super) fn send_refusal(self, reason: RefusalReason, outbox: &mut Outbox) {
        self.send_message(
            &GatewayMessage::Refusal(Refusal {
                request_id: self.request_id,
                reason,
            }),
            outbox,
        );
    }

    pub(super) fn send_message(self, message: &impl BorshSerialize, outbox: &mut Outbox) {
        outbox.write_burst(self.destination, |output| encode_into(message, output));
    }
}
