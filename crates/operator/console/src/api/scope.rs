//! The cells that a request concerns: those of its parameter `cell`, or else all.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use qlease_client::{CellResults, Client, ClientError, Fleet, InputError};
use qlease_config::CellName;
use qlease_registry::SiteSummary;
use serde::Deserialize;

use super::{ApiState, Query};
use crate::cell::{Cell, OUTAGE_READ_TIMEOUT};
use crate::error::ApiError;
use crate::monitor::Snapshot;

pub(super) struct Scope {
    pub(super) fleet: Fleet,
    /// In the order of [`Fleet::get_cells`].
    pub(super) cells: Vec<Arc<Cell>>,
}

/// A site, with the poll in which it was found.
pub(super) struct SiteLocation {
    pub(super) cell: Arc<Cell>,
    pub(super) snapshot: Arc<Snapshot>,
    pub(super) site: SiteSummary,
}

#[derive(Deserialize)]
struct ScopeQuery {
    /// Names, separated by commas.
    cell: Option<String>,
}

impl FromRequestParts<Arc<ApiState>> for Scope {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        state: &Arc<ApiState>,
    ) -> Result<Self, ApiError> {
        let Query(ScopeQuery { cell }) = Query::from_request_parts(parts, state).await?;
        let names = cell.iter().flat_map(|list| list.split(',')).map(str::parse);
        let names: Result<Vec<_>, _> = names.collect();
        Self::new(state, &names.map_err(ApiError::InvalidRequest)?)
    }
}

impl Scope {
    /// Selects the cells called `names`, or all if there are none.
    pub(super) fn new(state: &ApiState, names: &[CellName]) -> Result<Self, ApiError> {
        let mut unusable_cells = state.fleet.list_unusable_cells();
        unusable_cells
            .retain(|failure| names.iter().any(|name| failure.cell.as_ref() == Some(name)));
        ClientError::check_failures(unusable_cells)?;
        let fleet = state.fleet.choose_cells(names)?;
        let cells = (fleet.get_cells().iter()).map(|client| state.get_cell(client.get_cell_name()));
        Ok(Self {
            cells: cells.cloned().collect(),
            fleet,
        })
    }

    /// Returns the cell of `client`, which is one of [`Self::fleet`].
    pub(super) fn get_cell(&self, client: &Client) -> &Arc<Cell> {
        find_cell(&self.cells, client.get_cell_name())
    }

    /// Returns the fleet for a read with `timeout`, which fails sooner in a cell with a known outage.
    pub(super) fn get_read_fleet(&self, timeout: Duration) -> Fleet {
        self.fleet.map_cells(|client| {
            let mut cells = self.cells.iter();
            match cells.any(|cell| cell.get_name() == client.get_cell_name() && cell.has_outage()) {
                true => client.with_timeout(OUTAGE_READ_TIMEOUT),
                false => client.with_timeout(timeout),
            }
        })
    }

    /// Runs a page's periodic read in each cell. One of several fails as soon as its outage is known.
    pub(super) async fn read_cells<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        read_cell: impl Fn(Client) -> F,
    ) -> CellResults<T> {
        let read_or_fail = |client: &Client| {
            let cell = self.get_cell(client);
            let read = read_cell(cell.get_read_client());
            async move {
                tokio::select! {
                    biased;
                    error = cell.wait_for_read_error(), if self.cells.len() > 1 => Err(error),
                    result = read => result,
                }
            }
        };
        self.fleet.ask_cells(read_or_fail).await
    }

    /// Finds the site `name` in the latest polls, so it needs no quorum.
    pub(super) fn find_site(&self, name: &str) -> Result<SiteLocation, ApiError> {
        let mut has_unknown_sites = !self.fleet.list_unusable_cells().is_empty();
        let mut locations = Vec::new();
        for cell in &self.cells {
            let snapshot = cell.get_snapshot();
            has_unknown_sites |= snapshot.registry.time_ms.is_none();
            if let Ok(site) = snapshot.registry.site_directory.find_site(name).cloned() {
                let cell = cell.clone();
                locations.push(SiteLocation {
                    cell,
                    snapshot,
                    site,
                });
            }
        }
        if locations.len() > 1 {
            let names = (locations.iter()).filter_map(|location| location.cell.get_name().cloned());
            return Err(InputError::SeveralCells(names.collect()).into());
        }
        locations.pop().ok_or_else(|| match has_unknown_sites {
            true => ApiError::UnknownSites,
            false => ApiError::NotFound(format!("site {name:?}")),
        })
    }
}

/// Finds the cell called `name`, which must be one of `cells`.
pub(super) fn find_cell<'a>(cells: &'a [Arc<Cell>], name: Option<&CellName>) -> &'a Arc<Cell> {
    let cell = cells.iter().find(|cell| cell.get_name() == name);
    cell.expect("every client of the fleet has a cell")
}
