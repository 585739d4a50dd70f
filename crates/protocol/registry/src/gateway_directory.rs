//! The published gateway addresses. They tell robots where to ask, and no promise depends on them.

use qlease_core::SiteId;
use qlease_core::directory::{DIRECTORY_SIZE_MAX, GatewayDirectory, SITE_ADDRESS_COUNT_MAX};

use crate::records::{StateRecord, compute_encoded_size};
use crate::validation::check_range;
use crate::{EntryError, Registry, RulesVersion, ValidationError};

/// The longest DNS name, a colon and a port.
const ADDRESS_SIZE_MAX: usize = 253 + 6;

impl Registry {
    /// Returns the published gateway addresses.
    pub fn get_gateway_directory(&self) -> &GatewayDirectory {
        &self.gateway_directory
    }

    /// Without `addresses`, this removes the site from the directory. Returns the records to persist.
    pub(crate) fn set_gateways(
        &mut self,
        site_id: SiteId,
        addresses: &[String],
        known_version: Option<u64>,
    ) -> Result<Vec<StateRecord>, EntryError> {
        if known_version.is_none() && self.rules_version >= RulesVersion::V3 {
            return Err(EntryError::MissingPrecondition);
        }
        let mut directory = self.gateway_directory.clone();
        directory.version = self.log_head.sequence + 1;
        let site = self.get_site_mut(site_id)?;
        directory
            .sites
            .insert(site.get_definition().name.clone(), addresses.to_vec());
        directory.sites.retain(|_, addresses| !addresses.is_empty());
        if compute_encoded_size(&directory) > DIRECTORY_SIZE_MAX {
            return Err(EntryError::GatewayDirectoryFull);
        }
        let mut records = vec![StateRecord::GatewayDirectory(directory.clone())];
        if let Some(expected) = known_version {
            let actual = site.status.gateway_version;
            if actual > expected || expected >= directory.version {
                return Err(EntryError::VersionConflict { expected, actual });
            }
            site.status.gateway_version = directory.version;
            records.push(StateRecord::SiteStatus(site_id, site.status));
        }
        self.gateway_directory = directory;
        Ok(records)
    }
}

pub(crate) fn validate_addresses(addresses: &[String]) -> Result<(), ValidationError> {
    check_range("gateway count", addresses.len(), 1, SITE_ADDRESS_COUNT_MAX)?;
    addresses.iter().try_for_each(|address| {
        check_range(
            "address length in bytes",
            address.len(),
            1,
            ADDRESS_SIZE_MAX,
        )
    })
}
