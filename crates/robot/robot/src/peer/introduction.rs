//! Peers that a gateway introduces, because their poses approach the robot's.
//!
//! An introduction gives no trust. It only makes the robot exchange key proofs with the peer, as for an
//! approaching contact, so a lying gateway can at most waste or withhold some of them.

use core::time::Duration;

use qlease_core::pose::PeerPose;
use qlease_core::{GrantIndex, RobotId};

use super::neighbour::{Introduction, Neighbour};
use super::{PeerContext, PeerHandle, PeerSet};

/// Outlasts one missed reply at the longest period.
const INTRODUCTION_LIFETIME: Duration = Duration::from_millis(1500);
/// What remains of it once the primary gateway has omitted the peer. It ends before the next sync.
const OMITTED_LIFETIME: Duration = Duration::from_millis(100);
/// Scheduled syncs deliver the first proof within this time, unless a gateway withholds it.
const FIRST_PROOF_TIMEOUT: Duration = Duration::from_millis(1200);
/// Robots of 0.7 m fill half of the floor within 5 m at this count.
const INTRODUCTION_COUNT_MAX: usize = 128;

/// A gateway may introduce 40 new peers a second, and 64 at once. A dense grid at 4 m/s needs about 5.
const NEW_INTRODUCTION_COST: Duration = Duration::from_millis(25);
const NEW_INTRODUCTION_BURST: Duration = Duration::from_millis(1600);

impl PeerSet {
    pub(crate) fn iter_located_peers(
        &self,
    ) -> impl Iterator<Item = (PeerHandle, &RobotId, &PeerPose)> {
        self.neighbours.iter().filter_map(|neighbour| {
            Some((
                neighbour.introduction?.handle,
                &neighbour.robot_id,
                neighbour
                    .pose
                    .as_ref()
                    .filter(|pose| self.pose_clock.has_dated(pose))?,
            ))
        })
    }

    pub(super) fn handle_introductions(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        indexes: &[GrantIndex],
    ) {
        let now = context.now;
        if !self.pose_clock.has_pose(now) {
            return;
        }
        let introduced = self
            .neighbours
            .iter()
            .filter(|neighbour| neighbour.introduction.is_some());
        let mut count = introduced.count();
        // Another gateway has a true list, so none of these peers is worth a key exchange.
        let cost = NEW_INTRODUCTION_COST * indexes.len().saturating_sub(count) as u32;
        let mut limit = self.extra_syncs[gateway].introduction_limit;
        if !limit.try_charge_cost(now, cost, NEW_INTRODUCTION_BURST) {
            context.traffic.record_introduction_fault(gateway);
            if gateway != context.traffic.get_primary() {
                return;
            }
        }
        if gateway == context.traffic.get_primary() {
            for introduction in self
                .neighbours
                .iter_mut()
                .filter_map(|neighbour| neighbour.introduction.as_mut())
            {
                introduction.expiry = introduction.expiry.min(now + OMITTED_LIFETIME);
            }
        }
        for &index in indexes.iter().take(INTRODUCTION_COUNT_MAX) {
            let robot_id = self.find_granted_robot(context, index);
            let known = robot_id
                .as_ref()
                .and_then(|robot_id| self.neighbours.find_neighbour(robot_id));
            let is_new = known.is_none_or(|neighbour| neighbour.introduction.is_none());
            let limit = &mut self.extra_syncs[gateway].introduction_limit;
            if is_new && !limit.try_charge_cost(now, NEW_INTRODUCTION_COST, NEW_INTRODUCTION_BURST)
            {
                return context.traffic.record_introduction_fault(gateway);
            }
            let Some(robot_id) = robot_id else {
                self.extra_syncs[gateway].push_lookup(index, Some(now));
                continue;
            };
            if is_new && (count == INTRODUCTION_COUNT_MAX || robot_id == self.identity.robot_id) {
                continue;
            }
            count += usize::from(is_new);
            let (cache, gateway_count) = (&mut self.cache, self.extra_syncs.len());
            let (neighbour, handle) = self.neighbours.find_or_insert(&robot_id, || {
                Neighbour::new(&robot_id, cache, gateway_count)
            });
            if is_new {
                neighbour.begin_need(now + FIRST_PROOF_TIMEOUT);
            }
            neighbour.introduction = Some(Introduction {
                handle: neighbour.introduction.map_or(handle, |held| held.handle),
                expiry: now + INTRODUCTION_LIFETIME,
            });
            neighbour.schedule_syncs(context, cache, &mut self.extra_syncs);
        }
    }
}
