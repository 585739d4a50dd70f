//! Every way in which the cached grant of a peer changes (R10).

use alloc::vec::Vec;

use qlease_core::radio::Membership;
use qlease_core::session::{SYNC_PERIOD_MAX, Shedding, TableReply, TableRequest};
use qlease_core::{Admission, GrantIndex, GrantTable, RobotId, SiteVersion};

use super::cache::{GrantState, KeyState};
use super::grant_table::{InvalidTable, TableFollower};
use super::neighbour::{Neighbour, RequestState};
use super::{PeerContext, PeerEventKind, PeerSet};
use crate::view::{CertifiedChange, MembershipError};

impl PeerSet {
    /// Drops the cached grants that do not carry over to the newly certified version.
    pub(crate) fn handle_site_change(
        &mut self,
        context: &mut PeerContext<'_>,
        change: &CertifiedChange,
    ) {
        self.cache.certified_version = change.membership.site_version;
        if let Some(table) = &mut self.grant_table {
            table.handle_site_change(change);
        }
        let is_dropped = |grant: &GrantState| {
            grant.get_index().is_some_and(|index| {
                let mut headers = change.headers.iter();
                change.has_gap || headers.any(|header| header.removals.contains(index))
            })
        };
        for neighbour in self.neighbours.iter_mut() {
            if is_dropped(neighbour.get_grant(&self.cache)) {
                neighbour.push_event(context, PeerEventKind::GrantRemoved);
                if !change.has_gap && neighbour.has_notice() {
                    neighbour.confirm_removal(context);
                }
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
            self.removal_seen_at = Some(context.now);
            for entry in self
                .cache
                .iter_mut()
                .filter(|entry| is_dropped(&entry.grant))
            {
                entry.grant = GrantState::Removed;
            }
        }
    }

    pub(crate) fn enable_grant_table(&mut self, stored: GrantTable, is_starting: bool) {
        self.grant_table = Some(TableFollower::new(stored, is_starting));
    }

    pub(crate) fn get_grant_table(&self) -> Option<&GrantTable> {
        self.grant_table.as_ref()?.get_table()
    }

    pub(crate) fn get_table_version(&self) -> Option<SiteVersion> {
        self.grant_table.as_ref()?.get_version()
    }

    /// Returns the request of a scheduled sync. The table yields to all other traffic.
    pub(super) fn create_table_request(&self, context: &PeerContext<'_>) -> Option<TableRequest> {
        let has_room = context.now < context.view.get_valid_until()
            && context.traffic.get_shedding() < Shedding::ExtraSyncs;
        self.grant_table
            .as_ref()
            .filter(|_| has_room)?
            .create_request()
    }

    /// Returns the request of a poll before the first lease.
    pub(crate) fn create_start_table_request(&self) -> Option<TableRequest> {
        self.grant_table.as_ref()?.create_start_request()
    }

    pub(super) fn handle_table_reply(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: usize,
        reply: TableReply,
    ) {
        let Some(table) = &mut self.grant_table else {
            return;
        };
        if table
            .handle_reply(reply)
            .and_then(|()| self.certify_grant_table(context))
            .is_err()
        {
            context.traffic.record_fault(gateway);
        }
    }

    /// Starts to use a stored or downloaded table if the certified headers have its root.
    pub(crate) fn certify_grant_table(
        &mut self,
        context: &mut PeerContext<'_>,
    ) -> Result<(), InvalidTable> {
        if let Some(table) = &mut self.grant_table
            && table.certify_draft(context.view)?
        {
            let robot_ids = self
                .neighbours
                .iter()
                .map(|neighbour| neighbour.robot_id.clone());
            for robot_id in Vec::from_iter(robot_ids) {
                self.load_grant(context, &robot_id);
            }
        }
        Ok(())
    }

    /// Caches the table's grant of `robot_id`, unless the cache has one that is as recent.
    pub(super) fn load_grant(&mut self, context: &mut PeerContext<'_>, robot_id: &RobotId) {
        if let Some(table) = &self.grant_table
            && self.get_proven_version(robot_id) < table.get_version()
            && let Some(index) = table.find_index(robot_id)
        {
            self.load_indexed_grant(context, index);
        }
    }

    /// Finds the robot whose verified grant has `index`, and caches that grant.
    pub(super) fn find_granted_robot(
        &mut self,
        context: &mut PeerContext<'_>,
        index: GrantIndex,
    ) -> Option<RobotId> {
        let has_index =
            |neighbour: &&Neighbour| neighbour.get_grant(&self.cache).get_index() == Some(index);
        if let Some(neighbour) = self.neighbours.iter().find(has_index) {
            return Some(neighbour.robot_id.clone());
        }
        self.load_indexed_grant(context, index)
            .or_else(|| Some(self.cache.find_granted_entry(index)?.get_robot_id().clone()))
    }

    /// Caches `membership` if it holds under the robot's certificate. It comes with a lease, or in a
    /// delivery from `gateway`.
    pub(crate) fn handle_grant(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: Option<usize>,
        membership: Membership,
    ) {
        let robot_id = &membership.grant.robot;
        if self.get_proven_version(robot_id) >= Some(membership.site_version) {
            return;
        }
        match context.view.check_membership(&membership) {
            Ok(()) => {
                self.grant_table
                    .iter_mut()
                    .for_each(TableFollower::record_path);
                self.cache_grant(context, gateway, membership);
            }
            // A second gateway has only a later grant, so requests are useless until the next header.
            Err(MembershipError::VersionTooNew) => {
                if let Some(neighbour) = self.neighbours.find_neighbour_mut(robot_id)
                    && matches!(
                        neighbour.request,
                        RequestState::Pending {
                            timeout_count: 1..,
                            ..
                        }
                    )
                    && neighbour.get_pair_key(&self.cache).is_some()
                    && neighbour.get_grant(&self.cache).get_index().is_none()
                {
                    let not_before = context.now + SYNC_PERIOD_MAX;
                    neighbour.request = RequestState::Idle { not_before };
                }
            }
            Err(_) => {}
        }
    }

    fn load_indexed_grant(
        &mut self,
        context: &mut PeerContext<'_>,
        index: GrantIndex,
    ) -> Option<RobotId> {
        let membership = self.grant_table.as_ref()?.verify_grant(index)?;
        let robot_id = membership.grant.robot.clone();
        if self.get_proven_version(&robot_id) < Some(membership.site_version) {
            self.statistics.table_grant_count += 1;
            self.cache_grant(context, None, membership);
        }
        Some(robot_id)
    }

    fn get_proven_version(&self, robot_id: &RobotId) -> Option<SiteVersion> {
        self.cache[self.cache.find_entry(robot_id)?]
            .grant
            .get_proven_version()
    }

    /// Caches `membership`, which holds under the robot's certificate.
    fn cache_grant(
        &mut self,
        context: &mut PeerContext<'_>,
        gateway: Option<usize>,
        membership: Membership,
    ) {
        let cache = &mut self.cache;
        let entry = cache.find_entry(&membership.grant.robot);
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
                admission: Admission {
                    zones: grant.zones,
                    terms: grant.terms,
                },
                proven_in: membership.site_version,
            },
        );
        self.statistics.verified_grant_count += 1;
        let Some(neighbour) = neighbour else {
            return;
        };
        (neighbour.entry, neighbour.quiet_until) = (cache.pin_entry(&grant.robot), None);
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
