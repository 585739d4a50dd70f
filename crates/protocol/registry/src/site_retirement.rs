//! Closes a site that has no robots.

use std::sync::Arc;

use qlease_core::SiteId;

use crate::records::StateRecord;
use crate::{EntryError, Registry};

impl Registry {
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
