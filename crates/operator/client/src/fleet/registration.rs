//! Registers the cells with each other, so that robots can move between them (R14).

use qlease_core::directory::GatewayDirectory;
use qlease_registry::{
    Command, Configuration, ConfigurationChange, PeerCell, Query, QueryResult, Role,
};

use super::{CellFailure, CellResults, Fleet, collect_results};
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::read::read_result;
use crate::{Client, ClientError};

/// The change that gives one cell the current bundles and gateways of the others.
#[derive(Clone, Debug)]
pub struct Registration {
    /// The cell.
    pub cell: Client,
    /// Its configuration before the change.
    pub configuration: Configuration,
    /// The change.
    pub change: ConfigurationChange,
}

impl Registration {
    /// Submits the change with only this operator's approval. Returns whether it applied.
    pub async fn submit_change(self, reason: &str) -> Result<bool, ClientError> {
        let command = Command::Configure {
            expected_version: self.configuration.version,
            change: self.change,
        };
        let acknowledgement = self.cell.submit_command(command, reason).await?;
        Ok(acknowledgement.record.outcomes[0].is_applied())
    }
}

impl Fleet {
    /// Plans to make each selected cell's registered cells those of the fleet, unless they already are.
    /// A cell that does not answer keeps its entries, and is among the failures.
    pub async fn plan_registrations(&self) -> (Vec<Registration>, Vec<CellFailure>) {
        let all_cells = self.select_all_cells();
        let CellResults {
            values,
            mut failures,
        } = all_cells.ask_cells(Client::describe_as_peer).await;
        let answering = self
            .cells
            .iter()
            .filter(|cell| (values.iter()).any(|(other, _)| other.cell_name == cell.cell_name));
        // An entry may be that of a cell whose files cannot be read.
        let is_retained = |peer: &PeerCell| {
            self.find_cluster(peer.cluster_id).is_some() || !self.unusable_cells.is_empty()
        };
        let updates = Vec::from_iter(values.iter().map(|(_, peer)| peer.clone()));
        let answering = Vec::from_iter(answering.cloned());
        let plan_cell = |cell| Client::plan_registration(cell, &updates, is_retained);
        let mut results = collect_results(&answering, plan_cell, |_, _| None).await;
        failures.append(&mut results.failures);
        let registrations = results.values.into_iter().filter_map(|(_, value)| value);
        (registrations.collect(), failures)
    }
}

impl Client {
    /// Returns the cells to which this one's robots may move.
    pub async fn get_peer_cells(&self) -> Result<Vec<PeerCell>, ClientError> {
        read_result!(self, Query::PeerCells, QueryResult::PeerCells(cells) => cells)
    }

    /// Finds this cell's entry for `target`.
    pub(super) async fn find_peer_cell(
        &self,
        target: &Self,
    ) -> Result<Option<PeerCell>, ClientError> {
        let mut peers = self.get_peer_cells().await?.into_iter();
        Ok(peers.find(|peer| peer.cluster_id == target.get_cluster_id()))
    }

    /// Returns whether this operator's approval suffices for a registration.
    pub(super) async fn can_register_cells(&self) -> Result<bool, ClientError> {
        Ok(self.get_role().await? == Role::Administrator
            && self.get_configuration().await?.approval_threshold == 1)
    }

    /// Updates this cell's entry for `target` if it is outdated and this operator can, together with those
    /// of the other cells that answer soon. Returns the entry.
    pub(super) async fn register_target(
        &self,
        target: &Self,
        reason: &str,
    ) -> Result<Option<PeerCell>, ClientError> {
        let (entry, current) =
            tokio::try_join!(self.find_peer_cell(target), target.describe_as_peer())?;
        if entry.as_ref() == Some(&current) || !self.can_register_cells().await? {
            return Ok(entry);
        }
        let others = target.iter_other_cells();
        let others = Vec::from_iter(
            others.map(|cell| cell.with_timeout(cell.timeout.min(REVOCATION_READ_TIMEOUT))),
        );
        let others = collect_results(&others, Self::describe_as_peer, |_, _| None).await;
        let updates =
            Vec::from_iter((others.values.into_iter().map(|(_, peer)| peer)).chain([current]));
        if let Some(registration) = self.plan_registration(&updates, |_| true).await? {
            // A rejection is that of a concurrent change, which has probably registered the same.
            registration.submit_change(reason).await?;
        }
        self.find_peer_cell(target).await
    }

    /// Describes this cell as another would register it now.
    async fn describe_as_peer(&self) -> Result<PeerCell, ClientError> {
        let mut sites = self.get_gateway_directory().await?.sites;
        sites.retain(|key, _| GatewayDirectory::parse_peer_key(key).is_none());
        let bundle = self.get_trust_bundle();
        Ok(PeerCell {
            cluster_id: bundle.cluster,
            epoch: bundle.epoch,
            bundle_hash: bundle.compute_hash(),
            sites,
        })
    }

    /// Plans to register `updates`, and to drop the other entries for which `is_retained` does not hold.
    async fn plan_registration(
        &self,
        updates: &[PeerCell],
        is_retained: impl Fn(&PeerCell) -> bool,
    ) -> Result<Option<Registration>, ClientError> {
        // In the other order, the change could undo one that applies between the reads.
        let configuration = self.get_configuration().await?;
        let registered = self.get_peer_cells().await?;
        let retained = registered.iter().filter(|peer| is_retained(peer));
        let mut peers = Vec::from_iter(updates.iter().chain(retained).cloned());
        peers.retain(|peer| peer.cluster_id != self.get_cluster_id());
        peers.sort_by_key(|peer| peer.cluster_id);
        peers.dedup_by_key(|peer| peer.cluster_id);
        Ok((peers != registered).then(|| Registration {
            cell: self.clone(),
            configuration,
            change: ConfigurationChange::SetPeerCells(peers),
        }))
    }
}
