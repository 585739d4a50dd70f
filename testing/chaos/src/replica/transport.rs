//! Byzantine behaviours that apply to any frame: delay, replay, flood and malformation.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use qlease_byzantine::{Behaviour, Behaviours, RecentItems};
use qlease_core::{Height, SiteId, codec};
use qlease_fixtures::mutate_bytes;
use qlease_replica::message::PeerMessage;
use qlease_replica::{LinkId, Router};

use super::faults::Faults;

const FLOOD_BATCHES_PER_S: u32 = 100;

/// Larger frames are not kept for replay, which bounds the memory of a link.
const STORED_FRAME_SIZE_MAX: usize = 16 << 10;

/// In a vote, attestation or receipt, the byte at this distance from the end is in the signature.
const SIGNATURE_BYTE_DISTANCE: usize = 500;

/// A link, and its site if it leads to a gateway.
type Destination = (LinkId, Option<SiteId>);

pub(super) struct Transport {
    router: Router,
    delayed_frames: mpsc::Sender<(Instant, LinkId, Bytes)>,
    sent_frames: Mutex<HashMap<Destination, RecentItems<Bytes>>>,
}

impl Transport {
    pub(super) fn start(router: Router, faults: Arc<Faults>) -> Arc<Self> {
        let (delayed_frames, queue) = mpsc::channel::<(Instant, _, _)>();
        let transport = Arc::new(Self {
            router: router.clone(),
            delayed_frames,
            sent_frames: Mutex::default(),
        });
        thread::spawn(move || {
            for (due_at, link, frame) in queue {
                thread::sleep(due_at.saturating_duration_since(Instant::now()));
                router.send_frame(link, frame);
            }
        });
        let flooder = Arc::clone(&transport);
        thread::spawn(move || {
            loop {
                thread::sleep(Duration::from_secs(1) / FLOOD_BATCHES_PER_S);
                for (link, frame) in flooder.create_flood_batch(&faults) {
                    flooder.router.send_frame(link, frame);
                }
            }
        });
        transport
    }

    /// Sends `frames` on `link`, which belongs to `site` if it is a gateway's.
    pub(super) fn send_frames(
        &self,
        link: LinkId,
        site: Option<SiteId>,
        frames: Vec<Bytes>,
        behaviours: &Behaviours<'_>,
    ) {
        // The frames of a closed link are never released, so keep none without a use for them.
        let needs_history = [Behaviour::ReplayMessages, Behaviour::FloodMessages]
            .into_iter()
            .any(|behaviour| behaviours.find_settings(behaviour).is_some());
        for frame in frames {
            let mut sent_frames = self.sent_frames.lock();
            let history = sent_frames.entry((link, site)).or_default();
            let replayed = history
                .choose_item(&mut rand::rng())
                .filter(|_| behaviours.begin_action(Behaviour::ReplayMessages))
                .cloned();
            if needs_history && frame.len() <= STORED_FRAME_SIZE_MAX {
                history.insert_items([frame.clone()], &mut rand::rng());
            }
            drop(sent_frames);
            // Most frames stay intact, so that receivers also see faults in established sessions.
            let is_malformed =
                rand::random_ratio(1, 4) && behaviours.begin_action(Behaviour::MalformMessages);
            let frame = if is_malformed {
                mutate_bytes(&frame, &mut rand::rng()).into()
            } else {
                frame
            };
            for frame in [frame].into_iter().chain(replayed) {
                self.send_or_delay_frame(link, frame, behaviours);
            }
        }
    }

    fn send_or_delay_frame(&self, link: LinkId, frame: Bytes, behaviours: &Behaviours<'_>) {
        match behaviours.find_settings(Behaviour::DelayMessages) {
            Some(settings) if behaviours.begin_action(Behaviour::DelayMessages) => {
                let due_at = Instant::now() + Duration::from_millis(settings.delay_ms.into());
                self.delayed_frames
                    .send((due_at, link, frame))
                    .expect("the delay thread runs as long as its sender exists");
            }
            _ => self.router.send_frame(link, frame),
        }
    }

    fn create_flood_batch(&self, faults: &Faults) -> Vec<(LinkId, Bytes)> {
        let mut batch = Vec::new();
        for (&(link, site), history) in self.sent_frames.lock().iter() {
            let behaviours = faults.select_behaviours(site);
            let rate_per_s = behaviours
                .find_settings(Behaviour::FloodMessages)
                .map_or(0, |settings| settings.flood_rate_per_s);
            for frame in (0..rate_per_s.div_ceil(FLOOD_BATCHES_PER_S))
                .filter_map(|_| history.choose_item(&mut rand::rng()))
            {
                behaviours.begin_action(Behaviour::FloodMessages);
                batch.push((link, create_expensive_frame(link, frame)));
            }
        }
        batch
    }
}

/// Returns a request for the whole log, or `frame` with a signature that no cache has seen.
fn create_expensive_frame(link: LinkId, frame: &Bytes) -> Bytes {
    if matches!(link, LinkId::Replica(_)) && rand::random_ratio(1, 10) {
        return codec::encode(&PeerMessage::GetBlocks {
            first_height: Height(1),
        })
        .into();
    }
    let mut bytes = frame.to_vec();
    if let Some(offset) = bytes.len().checked_sub(SIGNATURE_BYTE_DISTANCE) {
        rand::fill(&mut bytes[offset..offset + 2]);
    }
    bytes.into()
}
