//! Sends the distorted frames of a replica process.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use qlease_byzantine::Behaviours;
use qlease_core::SiteId;
use qlease_replica::{LinkId, Router};

use super::distortion::{FLOOD_INTERVAL, FrameDistorter};
use super::faults::Faults;

pub(super) struct Transport {
    router: Router,
    delayed_frames: mpsc::Sender<(Instant, LinkId, Bytes)>,
    distorter: Mutex<FrameDistorter>,
}

impl Transport {
    pub(super) fn start(router: Router, faults: Arc<Faults>) -> Arc<Self> {
        let (delayed_frames, queue) = mpsc::channel::<(Instant, _, _)>();
        let transport = Arc::new(Self {
            router: router.clone(),
            delayed_frames,
            distorter: Mutex::default(),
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
                thread::sleep(FLOOD_INTERVAL);
                let batch = flooder
                    .distorter
                    .lock()
                    .create_flood_batch(|site| faults.select_behaviours(site), &mut rand::rng());
                for (link, frame) in batch {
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
        for frame in frames {
            let distorted = self.distorter.lock().distort_frame(
                (link, site),
                frame,
                behaviours,
                &mut rand::rng(),
            );
            for (delay, frame) in distorted {
                if delay.is_zero() {
                    self.router.send_frame(link, frame);
                } else {
                    self.delayed_frames
                        .send((Instant::now() + delay, link, frame))
                        .expect("the delay thread runs as long as its sender exists");
                }
            }
        }
    }
}
