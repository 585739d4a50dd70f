//! Byzantine behaviours that apply to any frame: delay, replay, flood and malformation.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use qlease_byzantine::{Behaviour, Behaviours, RecentItems};
use qlease_core::{Height, SiteId, codec};
use qlease_fixtures::mutate_bytes;
use qlease_replica::LinkId;
use qlease_replica::message::PeerMessage;
use rand::{Rng, RngExt};

const FLOOD_BATCHES_PER_S: u32 = 100;
/// The time between two calls of [`FrameDistorter::create_flood_batch`].
pub(crate) const FLOOD_INTERVAL: Duration =
    Duration::from_millis(1000 / FLOOD_BATCHES_PER_S as u64);

/// Larger frames are not kept for replay, which bounds the memory of a link.
const STORED_FRAME_SIZE_MAX: usize = 16 << 10;

/// In a vote, attestation or receipt, the byte at this distance from the end is in the signature.
const SIGNATURE_BYTE_DISTANCE: usize = 500;

/// A link, and its site if it leads to a gateway.
pub(crate) type Destination = (LinkId, Option<SiteId>);

#[derive(Default)]
pub(crate) struct FrameDistorter {
    sent_frames: BTreeMap<Destination, RecentItems<Bytes>>,
}

impl FrameDistorter {
    /// Returns what is sent in place of `frame`, each with its delay.
    pub(crate) fn distort_frame(
        &mut self,
        destination: Destination,
        mut frame: Bytes,
        behaviours: &Behaviours<'_>,
        rng: &mut impl Rng,
    ) -> Vec<(Duration, Bytes)> {
        let history = self.sent_frames.entry(destination).or_default();
        let replayed = history
            .choose_item(rng)
            .filter(|_| behaviours.begin_action(Behaviour::ReplayMessages))
            .cloned();
        // The frames of a closed link are never released, so keep none without a use for them.
        let needs_history = [Behaviour::ReplayMessages, Behaviour::FloodMessages]
            .into_iter()
            .any(|behaviour| behaviours.find_settings(behaviour).is_some());
        if needs_history && frame.len() <= STORED_FRAME_SIZE_MAX {
            history.insert_items([frame.clone()], rng);
        }
        // Most frames stay intact, so that receivers also see faults in established sessions.
        if rng.random_ratio(1, 4) && behaviours.begin_action(Behaviour::MalformMessages) {
            frame = mutate_bytes(&frame, rng).into();
        }
        let delay_ms = behaviours
            .find_settings(Behaviour::DelayMessages)
            .filter(|_| behaviours.begin_action(Behaviour::DelayMessages))
            .map_or(0, |settings| settings.delay_ms);
        let delay = Duration::from_millis(delay_ms.into());
        [frame]
            .into_iter()
            .chain(replayed)
            .map(|frame| (delay, frame))
            .collect()
    }

    pub(crate) fn create_flood_batch<'a>(
        &self,
        mut select_behaviours: impl FnMut(Option<SiteId>) -> Behaviours<'a>,
        rng: &mut impl Rng,
    ) -> Vec<(LinkId, Bytes)> {
        let mut batch = Vec::new();
        for (&(link, site), history) in &self.sent_frames {
            let behaviours = select_behaviours(site);
            let rate_per_s = behaviours
                .find_settings(Behaviour::FloodMessages)
                .map_or(0, |settings| settings.flood_rate_per_s);
            for _ in 0..rate_per_s.div_ceil(FLOOD_BATCHES_PER_S) {
                if let Some(frame) = history.choose_item(rng) {
                    behaviours.begin_action(Behaviour::FloodMessages);
                    batch.push((link, create_expensive_frame(link, frame, rng)));
                }
            }
        }
        batch
    }
}

/// Returns a request for the whole log, or `frame` with a signature that no cache has seen.
fn create_expensive_frame(link: LinkId, frame: &Bytes, rng: &mut impl Rng) -> Bytes {
    if matches!(link, LinkId::Replica(_)) && rng.random_ratio(1, 10) {
        return codec::encode(&PeerMessage::GetBlocks {
            first_height: Height(1),
        })
        .into();
    }
    let mut bytes = frame.to_vec();
    if let Some(offset) = bytes.len().checked_sub(SIGNATURE_BYTE_DISTANCE) {
        rng.fill(&mut bytes[offset..offset + 2]);
    }
    bytes.into()
}
