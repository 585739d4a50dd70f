//! Byzantine replicas in virtual time.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use qlease_byzantine::{Behaviours, ByzantineSettings, Signer};
use qlease_core::{ClockReading, Digest, SiteId};
use qlease_replica::LinkId;
use qlease_sim::{ReplicaHook, ReplicaSecrets, RunTime, World};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::controller::Controller;
use crate::replica::FrameRewriter;
use crate::replica::distortion::{FLOOD_INTERVAL, FrameDistorter};
use crate::scenario::{ChaosFault, ChaosKind};

/// Every replica has one, because the checker needs all signatures.
pub(super) struct VirtualReplicaHook {
    rewriter: FrameRewriter,
    controller: Arc<Controller>,
    /// The index, period and settings of each fault that makes the replica Byzantine.
    faults: Vec<(usize, Range<RunTime>, ByzantineSettings)>,
    rng: StdRng,
    distorter: FrameDistorter,
    /// Each leaves with the first input after its time.
    queued_frames: Vec<(RunTime, LinkId, Bytes)>,
    next_flood_at: Option<RunTime>,
}

impl VirtualReplicaHook {
    pub(super) fn new(world: &World, secrets: ReplicaSecrets, controller: Arc<Controller>) -> Self {
        let ReplicaSecrets {
            id,
            bundle,
            identity_key,
            attestation_key,
        } = secrets;
        let mut faults = Vec::new();
        for fault in ChaosFault::list_faults(world) {
            if let ChaosKind::Byzantine(byzantine) = &fault.kind
                && fault.target.replicas.contains(&id.0)
            {
                controller.faulty_replicas.lock().insert(id.0);
                faults.push((
                    fault.index,
                    fault.schedule.get_period(),
                    byzantine.create_settings(&fault.target.replicas),
                ));
            }
        }
        let signer = Signer::new(id, bundle, identity_key, attestation_key);
        let reporter = Arc::clone(&controller);
        let seed = Digest::compute("simulated adversary", &(world.get_scenario().seed, id));
        Self {
            rewriter: FrameRewriter::new(signer, move |report| reporter.record_report(id, report)),
            rng: StdRng::from_seed(seed.0),
            distorter: FrameDistorter::default(),
            queued_frames: Vec::new(),
            next_flood_at: None,
            controller,
            faults,
        }
    }
}

impl ReplicaHook for VirtualReplicaHook {
    fn intercept_frames(
        &mut self,
        now: RunTime,
        clocks: ClockReading,
        inbound: Option<(LinkId, Bytes)>,
        outbound: &mut Vec<(LinkId, Bytes)>,
    ) {
        let evidence = &self.controller.evidence;
        let rng = &mut StdRng::from_rng(&mut self.rng);
        let mut select_behaviours = |site: Option<SiteId>| {
            let active = self
                .faults
                .iter()
                .filter(|(_, period, settings)| period.contains(&now) && settings.applies_to(site));
            let selected = active.map(|(index, _, settings)| (*index, settings.clone()));
            Behaviours::new(
                clocks.wall,
                selected.collect(),
                &mut self.rng,
                |index, behaviour| evidence.select_fault(index).add_count(behaviour.into(), 1),
            )
        };
        let core_frames = std::mem::take(outbound);
        if let Some((link, frame)) = inbound {
            let answers = self
                .rewriter
                .observe_inbound(link, &frame, &select_behaviours(None));
            outbound.extend(answers.into_iter().flatten().map(|answer| (link, answer)));
        }
        for (link, frame) in core_frames {
            let site = self.rewriter.find_site(link);
            let behaviours = select_behaviours(site);
            let Some(frames) =
                self.rewriter
                    .rewrite_outbound(clocks.wall, link, &frame, &behaviours)
            else {
                outbound.push((link, frame));
                continue;
            };
            for frame in frames {
                let distorted = self
                    .distorter
                    .distort_frame((link, site), frame, &behaviours, rng);
                self.queued_frames.extend(
                    distorted
                        .into_iter()
                        .map(|(delay, frame)| (now + delay, link, frame)),
                );
            }
        }
        let due_frames = self
            .queued_frames
            .extract_if(.., |(due_at, ..)| *due_at <= now);
        outbound.extend(due_frames.map(|(_, link, frame)| (link, frame)));
        let next_flood_at = self.next_flood_at.get_or_insert(now);
        while !self.faults.is_empty() && *next_flood_at <= now {
            *next_flood_at = *next_flood_at + FLOOD_INTERVAL;
            outbound.extend(
                self.distorter
                    .create_flood_batch(&mut select_behaviours, rng),
            );
        }
    }
}
