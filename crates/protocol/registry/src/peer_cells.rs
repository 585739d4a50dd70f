//! The other cells to which robots may move (R14).
//!
//! Replicas certify a departure only to a registered cell, so a site operator cannot make a robot
//! trust a cluster that the administrators have not approved.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::directory::{DIRECTORY_SIZE_MAX, GatewayDirectory};
use qlease_core::itinerary::{Departure, DepartureStatement, Departures, HOP_COUNT_MAX};
use qlease_core::{ClusterId, Digest, Epoch};

use crate::gateway_directory::validate_addresses;
use crate::records::{StateRecord, compute_encoded_size};
use crate::validation::check_range;
use crate::{EntryError, Registry, RobotStatus, ValidationError, validate_name};

/// Another cell, as this one's administrators have registered it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerCell {
    /// The cell.
    pub cluster_id: ClusterId,
    /// The epoch of the registered bundle. A robot follows later epochs by their closings (R11).
    pub epoch: Epoch,
    /// The hash of that bundle.
    pub bundle_hash: Digest,
    /// The `HOST:PORT` addresses of its gateways by site name, at which robots search.
    pub sites: BTreeMap<String, Vec<String>>,
}

pub(crate) fn validate_peer_cells(cells: &[PeerCell]) -> Result<(), ValidationError> {
    check_range("cell count", cells.len(), 0, HOP_COUNT_MAX)?;
    let mut sites = cells.iter().flat_map(|cell| &cell.sites);
    sites.try_for_each(|(name, addresses)| validate_name(name).and(validate_addresses(addresses)))
}

impl Registry {
    /// Returns the registered cells.
    pub fn get_peer_cells(&self) -> &[PeerCell] {
        &self.peer_cells
    }

    /// Returns the statement about `departures` if they are in the state, and otherwise the cause.
    pub fn create_departure_statement(
        &self,
        departures: &Departures,
    ) -> Result<DepartureStatement, String> {
        let mut cells = self.peer_cells.iter();
        let target = cells.find(|cell| cell.bundle_hash == departures.target_bundle_hash);
        let target = target.ok_or("target_bundle_hash is not that of a registered cell")?;
        for Departure {
            robot_id,
            version,
            target_version,
        } in &departures.robots
        {
            let details = self.get_robot_details(robot_id);
            let peer =
                (details.facts.transfer).map(|transfer| (transfer.peer, transfer.target_version));
            if (details.record.status, details.record.version, peer)
                != (
                    RobotStatus::Departed,
                    *version,
                    Some((target.cluster_id, *target_version)),
                )
            {
                return Err(format!(
                    "robot {robot_id} has not departed to cluster {} at version {version}",
                    target.cluster_id
                ));
            }
        }
        Ok(DepartureStatement::new(
            self.get_trust_bundle().cluster,
            departures,
        ))
    }

    /// Replaces the registered cells, and their sites in the directory. Returns the records to persist.
    pub(crate) fn set_peer_cells(
        &mut self,
        cells: &[PeerCell],
    ) -> Result<Vec<StateRecord>, EntryError> {
        let mut directory = self.gateway_directory.clone();
        (directory.sites).retain(|key, _| GatewayDirectory::parse_peer_key(key).is_none());
        for (site, addresses) in cells.iter().flat_map(|cell| &cell.sites) {
            let key = GatewayDirectory::format_peer_key(site);
            (directory.sites.entry(key).or_default()).extend_from_slice(addresses);
        }
        if compute_encoded_size(&directory) > DIRECTORY_SIZE_MAX {
            return Err(EntryError::GatewayDirectoryFull);
        }
        self.peer_cells = cells.to_vec();
        let mut records = vec![StateRecord::PeerCells(cells.to_vec())];
        // Every robot downloads a new version.
        if directory != self.gateway_directory {
            directory.version = self.log_head.sequence + 1;
            records.push(StateRecord::GatewayDirectory(directory.clone()));
            self.gateway_directory = directory;
        }
        Ok(records)
    }
}
