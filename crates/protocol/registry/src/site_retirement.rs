//! Closes a site or zones that have no robots.

use std::sync::Arc;

use qlease_core::{SiteId, WallTime, ZoneId, ZoneSet};

use crate::records::StateRecord;
use crate::{EntryError, Registry, Site};

impl Site {
    pub(crate) fn find_retired_zone(&self, name: &str) -> Option<ZoneId> {
        let names = &self.get_definition().zone_names;
        (self.retired_zones.iter()).find(|zone_id| {
            names
                .get(usize::from(zone_id.0))
                .is_some_and(|other| other == name)
        })
    }

    /// Adds the new zones among `names`, and opens the retired ones. Returns the record for those.
    pub(crate) fn open_zones(
        &mut self,
        names: &[String],
    ) -> Result<Option<StateRecord>, EntryError> {
        let reopened =
            ZoneSet::from_iter(names.iter().filter_map(|name| self.find_retired_zone(name)));
        let new_names = names
            .iter()
            .filter(|name| self.find_retired_zone(name).is_none());
        self.add_zones(&Vec::from_iter(new_names.cloned()))?;
        for zone_id in reopened.iter() {
            self.retired_zones.remove(zone_id);
        }
        Ok((!reopened.is_empty())
            .then(|| StateRecord::RetiredZones(self.get_id(), self.retired_zones.clone())))
    }
}

impl Registry {
    /// Returns the record to persist.
    pub(crate) fn retire_zones(
        &mut self,
        site_id: SiteId,
        zones: &ZoneSet,
        time: WallTime,
    ) -> Result<StateRecord, EntryError> {
        let site = self.get_site_mut(site_id)?;
        site.check_zones(zones)?;
        let mut used_zones = ZoneSet::from_iter(
            site.settings
                .map
                .iter_polygons()
                .map(|polygon| polygon.zone),
        );
        let tokens = (self.iter_join_tokens(site_id))
            .filter(|(_, record)| record.check_approval(time, 1).is_ok());
        used_zones.extend(tokens.flat_map(|(_, record)| record.token.admission.zones.iter()));
        // A revoked robot counts too, because it gets its zones back when it is reinstated.
        let enrolments = self
            .robots
            .values()
            .filter_map(|record| record.enrolment.as_ref());
        used_zones.extend(
            (enrolments.filter(|enrolment| enrolment.site_id == site_id))
                .flat_map(|enrolment| enrolment.zones.iter()),
        );
        if let Some(zone_id) = zones.iter().find(|zone_id| used_zones.contains(*zone_id)) {
            return Err(EntryError::ZoneInUse { zone_id });
        }
        let site = self.get_site_mut(site_id)?;
        site.retired_zones.extend(zones.iter());
        Ok(StateRecord::RetiredZones(
            site_id,
            site.retired_zones.clone(),
        ))
    }

    pub(crate) fn list_retired_zones(&self) -> Vec<(SiteId, ZoneSet)> {
        let sites = self
            .sites
            .values()
            .filter(|site| !site.retired_zones.is_empty());
        sites
            .map(|site| (site.get_id(), site.retired_zones.clone()))
            .collect()
    }

    /// Returns the records to persist.
    pub(crate) fn retire_site(&mut self, site_id: SiteId) -> Result<Vec<StateRecord>, EntryError> {
        let summary = self.get_site_mut(site_id)?.create_summary();
        let robot_count = summary.active_count + summary.revoked_count;
        if robot_count > 0 {
            return Err(EntryError::SiteNotEmpty { robot_count });
        }
        let mut records = self.set_gateways(site_id, &[], Some(self.gateway_directory.version))?;
        let site = self.get_site_mut(site_id)?;
        site.status.is_retired = true;
        records.retain(|record| !matches!(record, StateRecord::SiteStatus(..)));
        records.push(StateRecord::SiteStatus(site_id, site.status));
        let tokens = self.iter_join_tokens(site_id);
        for key in Vec::from_iter(tokens.map(|(_, record)| record.token.get_key())) {
            records.push(self.update_join_token(key, |record| record.is_revoked = true)?);
        }
        for fingerprint in self.gateway_keys.list_keys(site_id) {
            Arc::make_mut(&mut self.gateway_keys).set_record(fingerprint, None);
            records.push(StateRecord::GatewayKey(fingerprint, None));
        }
        Ok(records)
    }
}
