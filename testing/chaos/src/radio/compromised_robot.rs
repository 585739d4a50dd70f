//! A robot in an attacker's hands. It holds its real keys, so its forged answers authenticate.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use qlease_byzantine::RecentItems;
use qlease_core::radio::{DATAGRAM_SIZE_MAX, GatewayMessage, Membership, RefusalReason};
use qlease_core::{ClockReading, Digest, Lease, MonotonicTime, WallTime, ZoneId, codec};
use qlease_fixtures::mutate_bytes;
use qlease_robot::Robot;
use qlease_robot::peer::is_peer_datagram;
use qlease_robot::peer::message::{Challenge, PeerMessage, SessionMessage};
use qlease_sim::{HookActions, RobotHook, RobotIndex, RunTime, World};

use super::forgery::{recombine_leases, rewrite_holder};
use crate::evidence::FaultEvidence;
use crate::scenario::RobotBehaviour;

/// Evidence key: recombined leases that the product's verifier accepted. Each is a violation of P2.
pub(crate) const ACCEPTED_FORGERY_KEY: &str = "accepted_forgeries";

/// How often the attacker copies the robot's current lease, also before the fault starts.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct CompromisedRobot {
    behaviours: Vec<RobotBehaviour>,
    period: Range<RunTime>,
    evidence: FaultEvidence,
    key_hash: Digest,
    zone_count: u16,
    /// One lease for each site version that the robot has held.
    own_leases: RecentItems<Lease>,
    newest_lease: Option<Lease>,
    /// Grants and proofs that neighbours have presented.
    stolen_memberships: RecentItems<Membership>,
    /// Challenges that await forged answers, with their source and pair key ID.
    challenges: Vec<(SocketAddr, u32, Challenge)>,
    challenged_at: RunTime,
    next_collection_at: RunTime,
}

impl CompromisedRobot {
    pub(super) fn new(
        world: &World,
        robot: RobotIndex,
        behaviours: Vec<RobotBehaviour>,
        period: Range<RunTime>,
        evidence: FaultEvidence,
    ) -> Self {
        Self {
            behaviours,
            period,
            evidence,
            key_hash: world.derive_robot_key(robot).get_key_hash(),
            zone_count: world.get_scenario().sites[world.find_site(robot)].zone_count,
            own_leases: RecentItems::default(),
            newest_lease: None,
            stolen_memberships: RecentItems::default(),
            challenges: Vec::new(),
            challenged_at: RunTime::MAX,
            next_collection_at: RunTime::ZERO,
        }
    }

    /// Returns whether `behaviour` is active, and if so counts one action as evidence.
    fn begin_action(&self, now: RunTime, behaviour: RobotBehaviour) -> bool {
        let is_active = self.period.contains(&now) && self.behaviours.contains(&behaviour);
        if is_active {
            self.evidence.add_count(behaviour.into(), 1);
        }
        is_active
    }

    fn forge_membership(
        &self,
        behaviour: RobotBehaviour,
        challenge: &Challenge,
    ) -> Option<Membership> {
        let lease = self.own_leases.choose_item(&mut rand::rng())?;
        let mut membership = Membership {
            site_version: lease.certificate.header.version,
            grant: lease.grant.clone(),
            proof: lease.proof.clone(),
        };
        match behaviour {
            RobotBehaviour::ReplayLeases => {
                if let Some(range) = challenge.proof_request.filter(|_| rand::random()) {
                    membership.site_version = range.newest;
                }
            }
            RobotBehaviour::ClaimZones => membership
                .grant
                .zones
                .extend((0..self.zone_count).map(ZoneId)),
            RobotBehaviour::PresentOtherLease => {
                membership = self
                    .stolen_memberships
                    .choose_item(&mut rand::rng())?
                    .clone();
                rewrite_holder(&mut membership.grant, &lease.grant);
            }
            _ => return None,
        }
        Some(membership)
    }

    /// Sends one answer per behaviour, whether or not the challenge asked for a proof.
    fn answer_challenges(&mut self, now: RunTime, core: &Robot, actions: &mut HookActions) {
        for (source, key_id, challenge) in std::mem::take(&mut self.challenges) {
            let Some(pair_key) = core
                .export_pair_keys()
                .find(|record| record.compute_key_id() == key_id)
            else {
                continue;
            };
            for &behaviour in &self.behaviours {
                if let Some(membership) = self.forge_membership(behaviour, &challenge)
                    && self.begin_action(now, behaviour)
                {
                    let answer = SessionMessage {
                        grant_version_byte: membership.grant.version as u8,
                        echo: Some(challenge.timestamp),
                        membership: Some(membership),
                        ..SessionMessage::default()
                    };
                    actions.sends.push((
                        source,
                        pair_key.encode_session(&self.key_hash, answer, Some(&challenge.nonce)),
                    ));
                }
            }
        }
    }

    fn collect_lease(&mut self, core: &Robot) {
        let Some(lease) = core.export_lease() else {
            return;
        };
        if self
            .newest_lease
            .as_ref()
            .is_none_or(|newest| newest.certificate.header != lease.certificate.header)
        {
            self.own_leases
                .insert_items([lease.clone()], &mut rand::rng());
        }
        self.newest_lease = Some(lease);
    }

    /// Presents recombined leases to the offline verifier, as to a lift. Its clock is at zero, so
    /// that only the signatures and proofs can cause a rejection.
    fn present_recombined_leases(&self, now: RunTime, core: &Robot) {
        let (Some(older), Some(newest)) = (
            self.own_leases.choose_item(&mut rand::rng()),
            &self.newest_lease,
        ) else {
            return;
        };
        let verifier_time = ClockReading {
            monotonic: MonotonicTime::ZERO,
            wall: WallTime::ZERO,
        };
        for lease in recombine_leases(older, newest) {
            if self.begin_action(now, RobotBehaviour::RecombineSignatures) {
                self.evidence.add_count(
                    ACCEPTED_FORGERY_KEY,
                    lease
                        .verify(core.get_trust_bundle(), verifier_time)
                        .is_ok()
                        .into(),
                );
            }
        }
    }
}

impl RobotHook for CompromisedRobot {
    fn intercept_inbound(
        &mut self,
        now: RunTime,
        source: SocketAddr,
        datagram: &[u8],
        _: &mut HookActions,
    ) -> bool {
        if let Ok(PeerMessage::Session(message, _)) = codec::decode(datagram, DATAGRAM_SIZE_MAX) {
            self.stolen_memberships
                .insert_items(message.membership, &mut rand::rng());
            if let Some(challenge) = message.challenge.filter(|_| self.period.contains(&now)) {
                self.challenges.push((source, message.key_id, challenge));
                self.challenged_at = now;
            }
            return true;
        }
        // A core that never learns of its revocation keeps retrying, and keeps its old proofs.
        let is_revocation_notice = matches!(GatewayMessage::decode(datagram), Ok(GatewayMessage::Refusal(refusal)) if refusal.reason == RefusalReason::NoGrant);
        !(is_revocation_notice && self.begin_action(now, RobotBehaviour::KeepRenewing))
    }

    fn intercept_outbound(
        &mut self,
        now: RunTime,
        destination: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool {
        if self.begin_action(now, RobotBehaviour::MalformMessages) {
            actions
                .sends
                .push((destination, mutate_bytes(datagram, &mut rand::rng())));
            // A neighbour also gets each true datagram twice.
            actions
                .sends
                .extend(is_peer_datagram(datagram).then(|| (destination, datagram.to_vec())));
        }
        true
    }

    fn poll_timeout(&self) -> RunTime {
        self.challenged_at.min(self.next_collection_at)
    }

    fn handle_timeout(&mut self, now: RunTime, core: &mut Robot, actions: &mut HookActions) {
        if self.next_collection_at <= now {
            self.next_collection_at = now + COLLECTION_INTERVAL;
            self.collect_lease(core);
            self.present_recombined_leases(now, core);
        }
        self.challenged_at = RunTime::MAX;
        self.answer_challenges(now, core, actions);
    }
}
