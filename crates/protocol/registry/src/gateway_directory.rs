//! The published gateway addresses. They tell robots where to ask, and no promise depends on them.

use qlease_core::SiteId;
use qlease_core::directory::{DIRECTORY_SIZE_MAX, GatewayDirectory, SITE_ADDRESS_COUNT_MAX};

use crate::records::{StateRecord, compute_encoded_size};
use crate::validation::check_range;
use crate::{EntryError, Registry, ValidationError};

/// The longest DNS name, a colon and a port.
const ADDRESS_SIZE_MAX: usize = 253 + 6;

impl Registry {
    /// Returns the published gateway addresses.
    pub fn get_gateway_directory(&self) -> &GatewayDirectory {
        &self.gateway_directory
    }

    pub(crate) fn set_gateways(
        &mut self,
        site_id: SiteId,
        addresses: &[String],
    ) -> Result<StateRecord, EntryError> {
        let site = self
            .get_site(site_id)
            .ok_or(EntryError::UnknownSite { site_id })?;
        let mut directory = self.gateway_directory.clone();
        directory.version = self.log_head.sequence + 1;
        directory
            .sites
            .insert(site.get_definition().name.clone(), addresses.to_vec());
        if compute_encoded_size(&directory) > DIRECTORY_SIZE_MAX {
            return Err(EntryError::GatewayDirectoryFull);
        }
        self.gateway_directory = directory.clone();
        Ok(StateRecord::GatewayDirectory(directory))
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
