//! Every way in which the cached grant of a peer changes (R10).

use qlease_core::radio::Membership;
use qlease_core::{GrantIndex, RobotId};

use super::cache::{GrantState, KeyState};
use super::neighbour::RequestState;
use super::{PeerContext, PeerEventKind, PeerSet};
use crate::view::CertifiedChange;

impl PeerSet {
    /// Drops the cached grants that do not carry over to the newly certified version.
    pub(crate) fn handle_site_change(
        &mut self,
        context: &mut PeerContext<'_>,
        change: &CertifiedChange,
    ) {
        self.cache.certified_version = change.membership.site_version;
        let is_dropped = |grant: &GrantState| {
            grant.get_index().is_some_and(|index| {
                let mut headers = change.headers.iter();
                change.has_gap || headers.any(|header| header.removals.contains(index))
            })
        };
        for neighbour in self.neighbours.iter_mut() {
            if is_dropped(neighbour.get_grant(&self.cache)) {
                neighbour.push_event(context, PeerEventKind::GrantRemoved);
            } else if !neighbour.needs_grant(&self.cache) {
                continue;
            }
            // The new version may have a grant for the peer.
            if !neighbour.expire_request(&self.cache) {
                neighbour.request = RequestState::READY;
            }
        }
        if change.has_gap {
            for entry in self.cache.iter_mut() {
                entry.grant = GrantState::Unknown;
            }
        } else if change
            .headers
            .iter()
            .any(|header| !header.removals.is_empty())
        {
            for entry in self
                .cache
                .iter_mut()
                .filter(|entry| is_dropped(&entry.grant))
            {
                entry.grant = GrantState::Removed;
            }
        }
    }

    /// Finds the robot whose verified grant has `index`.
    pub(super) fn find_granted_robot(&self, index: GrantIndex) -> Option<RobotId> {
        let mut neighbours = self.neighbours.iter();
        let neighbour = neighbours
            .find(|neighbour| neighbour.get_grant(&self.cache).get_index() == Some(index));
        let robot_id = neighbour.map(|neighbour| &neighbour.robot_id);
        robot_id
            .or_else(|| Some(self.cache.find_granted_entry(index)?.get_robot_id()))
            .cloned()
    }

    /// Caches `membership` if it holds under the robot's certificate. It comes with a lease, or in a
    /// delivery from `gateway`.
    pub(crate) fn handle_grant(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: Option<usize>,
        membership: Membership,
    ) {
        let cache = &mut self.cache;
        let entry = cache.find_entry(&membership.grant.robot);
        let proven_in = entry.and_then(|entry| cache[entry].grant.get_proven_version());
        if proven_in >= Some(membership.site_version)
            || context.view.check_membership(&membership).is_err()
        {
            return;
        }
        let mut neighbour = self.neighbours.find_neighbour_mut(&membership.grant.robot);
        let grant = membership.grant;
        let unpaired = || KeyState::Unpaired(grant.key_hash);
        let Some(entry) = entry.or_else(|| cache.insert_entry(&grant.robot, unpaired())) else {
            return;
        };
        if *cache[entry].key.get_key_hash() != grant.key_hash {
            cache[entry].key = unpaired();
            if let Some(neighbour) = &mut neighbour {
                neighbour.discard_proofs();
                neighbour.request = RequestState::READY;
            }
        }
        cache.set_grant(
            entry,
            GrantState::Verified {
                index: grant.index,
                version_byte: grant.version as u8,
                zones: grant.zones,
                proven_in: membership.site_version,
            },
        );
        self.statistics.verified_grant_count += 1;
        let Some(neighbour) = neighbour else {
            return;
        };
        neighbour.entry = cache.pin_entry(&grant.robot);
        // R12: a notice applies only under a grant of an earlier version.
        for mailbox in &mut neighbour.mailboxes {
            mailbox
                .notice
                .take_if(|notice| notice.site_version < membership.site_version);
        }
        if let Some(gateway) = gateway {
            neighbour.finish_request(context, cache, gateway);
        }
        neighbour.schedule_syncs(context, cache, &mut self.extra_syncs);
        if neighbour.get_zones(cache, context.now).is_ok() {
            neighbour.push_event(context, PeerEventKind::Authenticated);
        }
    }
}
