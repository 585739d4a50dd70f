//! What one robot receives from compromised robots through a gateway that colludes with them.
//!
//! A correct gateway forwards no grant from a robot, and nothing from a revoked one. The colluding one
//! sees every sync, directly or forwarded. It withholds the notices about compromised robots, and answers every
//! item for one with forged grants and a fresh proof under that robot's real pair key.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use qlease_byzantine::RecentItems;
use qlease_byzantine::gateway::{SessionKeys, decode_sync};
use qlease_core::radio::Membership;
use qlease_core::session::{
    DeliveredProof, Delivery, DeliveryItem, PeerName, ProofStamp, SyncItem,
};
use qlease_core::{Lease, RobotId, WallTime, ZoneId};
use qlease_robot::Robot;
use qlease_sim::{HookActions, RobotHook, RobotIndex, RunTime, World};

use super::create_session_keys;
use super::forgery::rewrite_holder;
use crate::evidence::FaultEvidence;
use crate::scenario::{CompromisedRobots, RobotBehaviour};

/// The behaviours that need a colluding gateway.
pub(super) const COLLUSION_BEHAVIOURS: [RobotBehaviour; 3] = [
    RobotBehaviour::ReplayLeases,
    RobotBehaviour::ClaimZones,
    RobotBehaviour::PresentOtherLease,
];

pub(super) struct Collusion {
    gateway: SocketAddr,
    behaviours: Vec<RobotBehaviour>,
    period: Range<RunTime>,
    evidence: FaultEvidence,
    zone_count: u16,
    sessions: SessionKeys,
    /// The genuine grants of each compromised robot.
    own_memberships: BTreeMap<RobotId, RecentItems<Membership>>,
    stolen_memberships: RecentItems<Membership>,
    /// The compromised robots that owe an answer, each with the stamp of the request.
    requests: Vec<(RobotId, ProofStamp)>,
    requested_at: RunTime,
    last_stamp: ProofStamp,
}

impl Collusion {
    pub(super) fn new(
        world: &World,
        gateway: SocketAddr,
        robot: RobotIndex,
        fault: &CompromisedRobots,
        period: Range<RunTime>,
        evidence: FaultEvidence,
    ) -> Self {
        let compromised = world.select_robots(&fault.robots);
        Self {
            gateway,
            behaviours: fault.behaviours.clone(),
            period,
            evidence,
            zone_count: world.get_scenario().sites[world.find_site(robot)].zone_count,
            sessions: create_session_keys(world, robot),
            own_memberships: compromised
                .map(|robot| (world.get_robot_id(robot), RecentItems::default()))
                .collect(),
            stolen_memberships: RecentItems::default(),
            requests: Vec::new(),
            requested_at: RunTime::MAX,
            last_stamp: ProofStamp::default(),
        }
    }

    fn forge_membership(
        &self,
        behaviour: RobotBehaviour,
        peer: &RobotId,
        lease: &Lease,
    ) -> Option<Membership> {
        let own = self.own_memberships[peer].choose_item(&mut rand::rng())?;
        let mut membership = own.clone();
        match behaviour {
            RobotBehaviour::ReplayLeases => {
                if rand::random() {
                    membership.site_version = lease.certificate.header.version;
                }
            }
            RobotBehaviour::ClaimZones => membership
                .grant
                .zones
                .extend((0..self.zone_count).map(ZoneId)),
            RobotBehaviour::PresentOtherLease => {
                membership.clone_from(self.stolen_memberships.choose_item(&mut rand::rng())?);
                rewrite_holder(&mut membership.grant, &own.grant);
            }
            _ => return None,
        }
        Some(membership)
    }

    /// Sends one answer for each behaviour, whether or not the request asked for a grant.
    fn answer_request(
        &self,
        core: &Robot,
        peer: &RobotId,
        mut stamp: ProofStamp,
        actions: &mut HookActions,
    ) -> Option<()> {
        let lease = core.export_lease()?;
        let later_time = compute_expiry(&lease) + Duration::from_secs(5);
        let mut pair_key = core
            .export_pair_keys()
            .find(|record| record.robot_id == *peer)?;
        std::mem::swap(&mut pair_key.owner_key_hash, &mut pair_key.key_hash);
        for &behaviour in &self.behaviours {
            let Some(membership) = self.forge_membership(behaviour, peer, &lease) else {
                continue;
            };
            self.evidence.add_count(behaviour.into(), 1);
            stamp.grant_version_byte = membership.grant.version as u8;
            let proof = pair_key.create_answer(lease.cluster, stamp, later_time);
            let items = vec![
                DeliveryItem::Grant(membership),
                DeliveryItem::Proof(DeliveredProof {
                    peer: PeerName::Id(peer.clone()),
                    stamp,
                    is_abbreviated: false,
                    pose: None,
                    proof,
                }),
            ];
            actions.deliveries.extend(
                self.sessions
                    .encode_delivery(self.gateway, Delivery { echo: None, items }),
            );
        }
        Some(())
    }
}

/// Computes the expiry of the first attestation of `lease`, with its chain value.
fn compute_expiry(lease: &Lease) -> WallTime {
    let entry = &lease.certificate.entries[0];
    let chain = entry.attestation.chain.as_ref().zip(entry.extension);
    let extension =
        chain.map(|(chain, extension)| chain.compute_extension_duration(extension.index));
    entry.attestation.expiry + extension.unwrap_or_default()
}

impl RobotHook for Collusion {
    fn intercept_inbound(
        &mut self,
        now: RunTime,
        source: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool {
        let Some(mut delivery) = self.sessions.read_inbound(source, datagram) else {
            return true;
        };
        let (is_colluding, item_count) = (
            source == self.gateway && self.period.contains(&now),
            delivery.items.len(),
        );
        delivery.items.retain(|item| match item {
            DeliveryItem::Grant(membership) => {
                let own = self.own_memberships.get_mut(&membership.grant.robot);
                own.unwrap_or(&mut self.stolen_memberships)
                    .insert_items([membership.clone()], &mut rand::rng());
                true
            }
            DeliveryItem::Removed { peer, .. } => {
                !(is_colluding && self.own_memberships.contains_key(peer))
            }
            _ => true,
        });
        let is_unchanged = delivery.items.len() == item_count;
        if !is_unchanged {
            actions
                .deliveries
                .extend(self.sessions.encode_delivery(source, delivery));
        }
        is_unchanged
    }

    fn intercept_outbound(
        &mut self,
        now: RunTime,
        _: SocketAddr,
        datagram: &[u8],
        _: &mut HookActions,
    ) -> bool {
        if self.period.contains(&now)
            && let Some(sync) = decode_sync(datagram)
        {
            let set = sync.proofs.map(|tagged| tagged.set);
            self.last_stamp = set.as_ref().map_or(self.last_stamp, |set| set.stamp);
            let proofs = set.iter().flat_map(|set| &set.proofs);
            let exchange_peers = sync.items.iter().filter_map(|item| match item {
                SyncItem::Exchange { peer, .. } => Some(peer),
                SyncItem::LookUp(_)
                | SyncItem::Unmatched(_)
                | SyncItem::LimitedTime(_)
                | SyncItem::Table(_) => None,
            });
            for peer in proofs
                .filter_map(|item| self.sessions.find_robot(&item.peer))
                .chain(exchange_peers)
            {
                if self.own_memberships.contains_key(peer) {
                    self.requests.push((peer.clone(), self.last_stamp));
                    self.requested_at = now;
                }
            }
        }
        true
    }

    fn poll_timeout(&self) -> RunTime {
        self.requested_at
    }

    fn handle_timeout(&mut self, _: RunTime, core: &mut Robot, actions: &mut HookActions) {
        self.requested_at = RunTime::MAX;
        for (peer, stamp) in std::mem::take(&mut self.requests) {
            self.answer_request(core, &peer, stamp, actions);
        }
    }
}
