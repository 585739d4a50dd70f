//! All cells of an operator. A single cluster is a fleet of one cell, which has no name.
//!
//! Cells never contact each other, so everything that concerns several is decided here. A result
//! either covers every selected cell, or names each one that it does not cover.

mod change;
mod deferral;
mod deferred_removal;
mod duplicates;
mod import;
mod itinerary;
mod operator_removal;
mod plan;
mod proposal;
mod reader;
mod reads;
mod reconciliation;
mod registration;
mod site_move;
mod transfer;
mod transfer_plan;

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use qlease_config::{CellName, ConfigError, FleetConfig, OperatorConfig};
use qlease_core::ClusterId;
use qlease_registry::Person;
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

pub use self::change::FleetChange;
pub use self::deferral::DeferralError;
pub use self::deferred_removal::DeferredRemoval;
pub use self::duplicates::Duplicate;
pub use self::import::FleetImport;
pub use self::operator_removal::{OperatorRemoval, RemovalError};
pub use self::plan::FleetPlan;
pub use self::proposal::Proposal;
pub(crate) use self::reader::{FleetReader, RecordScope, Urgency};
pub use self::reads::RobotLocation;
pub(crate) use self::reads::merge_robots;
pub use self::reconciliation::{LostMove, LostMoveKind};
pub use self::registration::Registration;
pub use self::site_move::{SiteMove, SitePreparation};
pub use self::transfer::MoveScope;
use crate::{
    CellFailure, Client, ClientError, ClientOptions, InputError, MissingCell, TimeoutDetails,
};

/// How long the other cells have to answer, once one has answered the question. With it, a cut WAN
/// leaves a local revocation within 1.5 s.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(200);

/// The clients of an operator's cells. Clones share the connections.
#[derive(Clone, Debug)]
pub struct Fleet {
    /// The cells that operations apply to, in order of name. There is at least one.
    cells: Vec<Client>,
    /// The cells that are only asked whether they have an ID or a key.
    other_cells: Vec<Client>,
    /// The selected cells whose files cannot be read, with the cause. They fail every operation.
    unusable_cells: Vec<(CellName, String)>,
    /// Whether the operator has named `cells`, and so accepts that the others may not answer.
    has_chosen_cells: bool,
}

/// The results of one operation on each cell, in order of name.
#[derive(Debug)]
pub struct CellResults<T> {
    /// The cells that succeeded.
    pub values: Vec<(Client, T)>,
    /// The others.
    pub failures: Vec<CellFailure>,
}

/// A value that serializes with the name of its cell, if that has one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct InCell<T> {
    /// The cell.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cell: Option<CellName>,
    /// The value.
    #[serde(flatten)]
    pub value: T,
}

impl Fleet {
    /// Connects to the `chosen` cells of `config`, or to all if there are none. `create_options` reads
    /// the files of each cell, as [`ClientOptions::from_config`] does. Needs a tokio runtime.
    pub fn connect(
        config: &FleetConfig,
        chosen: &[CellName],
        create_options: impl Fn(&OperatorConfig) -> Result<ClientOptions, ConfigError>,
    ) -> Result<Self, ClientError> {
        let has_several_cells = config.cells.len() > 1;
        if has_several_cells {
            qlease_net::raise_file_limit();
        }
        if let Some(name) = chosen.iter().find(|name| !config.cells.contains_key(name)) {
            return Err(InputError::UnknownCell(name.clone()).into());
        }
        let is_chosen = |name: &CellName| chosen.is_empty() || chosen.contains(name);
        let (mut cells, mut errors) = (Vec::new(), Vec::new());
        for (name, cell) in config.list_cells() {
            match create_options(&cell) {
                Ok(options) => cells.push(Client::connect(ClientOptions {
                    cell_name: config.has_cell_tables.then(|| name.clone()),
                    connects_on_demand: has_several_cells,
                    ..options
                })?),
                Err(error) if is_chosen(name) => errors.push((name.clone(), error)),
                Err(_) => {}
            }
        }
        let is_selected = |cell: &Client| is_chosen(&cell.get_name_or_default());
        if !cells.iter().any(is_selected) {
            return Err(errors.swap_remove(0).1.into());
        }
        let errors = errors.into_iter();
        Ok(Self {
            unusable_cells: Vec::from_iter(errors.map(|(name, error)| (name, error.to_string()))),
            has_chosen_cells: !chosen.is_empty(),
            ..Self::new(cells)?.retain_cells(is_selected)
        })
    }

    /// Joins `cells`, of which there is at least one, each with another name and cluster ID.
    pub fn new(cells: Vec<Client>) -> Result<Self, InputError> {
        assert!(!cells.is_empty(), "cells is empty");
        let mut names = HashMap::new();
        for cell in &cells {
            if let Some(name) = names.insert(cell.get_cluster_id(), cell.get_name_or_default()) {
                return Err(InputError::RepeatedCluster(
                    name,
                    cell.get_name_or_default(),
                ));
            }
        }
        let all_cells = Arc::<[Client]>::from(cells);
        let link_cell = |cell: &Client| cell.with_fleet_cells(Arc::clone(&all_cells));
        Ok(Self::from_cells(all_cells.iter().map(link_cell).collect()))
    }

    /// Returns the selected cells, in order of name.
    pub fn get_cells(&self) -> &[Client] {
        &self.cells
    }

    /// Iterates over the selected cells, and then over the others.
    pub fn iter_all_cells(&self) -> impl Iterator<Item = &Client> {
        self.cells.iter().chain(&self.other_cells)
    }

    /// Returns whether results name their cells.
    pub fn has_cell_names(&self) -> bool {
        self.cells[0].get_cell_name().is_some()
    }

    /// Returns the selected cell, for an operation that concerns one cluster.
    pub fn get_only_cell(&self) -> Result<&Client, InputError> {
        match &self.cells[..] {
            [cell] if self.unusable_cells.is_empty() => Ok(cell),
            cells => {
                let unusable = self.unusable_cells.iter().map(|(name, _)| name.clone());
                let names = cells.iter().map(Client::get_name_or_default);
                Err(InputError::SeveralCells(names.chain(unusable).collect()))
            }
        }
    }

    /// Finds the cell with `cluster_id`, whether it is selected or not.
    pub fn find_cluster(&self, cluster_id: ClusterId) -> Option<&Client> {
        (self.iter_all_cells()).find(|cell| cell.get_cluster_id() == cluster_id)
    }

    /// Selects only the cells that the operator has named. Without `names`, nothing changes.
    pub fn choose_cells(&self, names: &[CellName]) -> Result<Self, InputError> {
        let has_cell = |name: &&CellName| (self.cells.iter()).any(|cell| cell.has_name(name));
        match names.iter().find(|name| !has_cell(name)) {
            Some(name) => Err(InputError::UnknownCell(name.clone())),
            None if names.is_empty() => Ok(self.clone()),
            None => Ok(Self {
                has_chosen_cells: true,
                ..self.retain_cells(|cell| names.iter().any(|name| cell.has_name(name)))
            }),
        }
    }

    /// Does [`Client::with_timeout`] for each cell.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        self.map_cells(|cell| cell.with_timeout(timeout))
    }

    /// Does [`Client::with_person`] for each cell.
    #[must_use]
    pub fn with_person(&self, person: Option<Person>) -> Self {
        self.map_cells(|cell| cell.with_person(person.clone()))
    }

    /// Runs `operation` on all selected cells at once, and waits for each.
    pub async fn ask_cells<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        operation: impl Fn(&'a Client) -> F,
    ) -> CellResults<T> {
        let mut results = collect_results(&self.cells, operation, |_, _| None).await;
        results.failures.extend(self.list_unusable_cells());
        results
    }

    /// Does [`Self::ask_cells`] for something that one cell has. After the first `Some`, the other
    /// cells get only a short time. Without one, every cell must answer.
    pub async fn find_in_cells<'a, T, F: Future<Output = Result<Option<T>, ClientError>>>(
        &'a self,
        operation: impl Fn(&'a Client) -> F,
    ) -> Result<CellResults<T>, ClientError> {
        let get_timeout = |_: &_, value: &Option<T>| value.as_ref().map(|_| STRAGGLER_TIMEOUT);
        let mut results = collect_results(&self.cells, operation, get_timeout).await;
        results.failures.extend(self.list_unusable_cells());
        let values = results.values.into_iter();
        let values = Vec::from_iter(values.filter_map(|(cell, value)| Some((cell, value?))));
        if values.is_empty() && !results.failures.is_empty() {
            return Err(ClientError::from_failures(results.failures));
        }
        let failures = results.failures;
        Ok(CellResults { values, failures })
    }

    /// Lists the selected cells that have no client, because their files cannot be read.
    pub fn list_unusable_cells(&self) -> Vec<CellFailure> {
        Vec::from_iter(self.unusable_cells.iter().map(|(name, cause)| CellFailure {
            cell: Some(name.clone()),
            error: ClientError::UnusableCell(cause.clone()),
        }))
    }

    fn from_cells(cells: Vec<Client>) -> Self {
        Self {
            cells,
            other_cells: Vec::new(),
            unusable_cells: Vec::new(),
            has_chosen_cells: false,
        }
    }

    /// Returns the fleet without its narrowing.
    fn select_all_cells(&self) -> Self {
        Self {
            unusable_cells: self.unusable_cells.clone(),
            ..Self::from_cells(self.iter_all_cells().cloned().collect())
        }
    }

    /// Returns whether no other cell exists, selected or not.
    fn has_one_cell(&self) -> bool {
        self.other_cells.is_empty() && self.get_only_cell().is_ok()
    }

    /// Selects the cells for which `is_selected` holds, of which there must be one.
    fn retain_cells(&self, is_selected: impl Fn(&Client) -> bool) -> Self {
        let (cells, mut other_cells): (Vec<_>, Vec<_>) =
            self.cells.iter().cloned().partition(is_selected);
        other_cells.extend_from_slice(&self.other_cells);
        Self {
            other_cells,
            has_chosen_cells: self.has_chosen_cells,
            ..Self::from_cells(cells)
        }
    }

    /// Replaces each client with one of the same cell, such as that of [`Client::with_timeout`].
    #[must_use]
    pub fn map_cells(&self, map_cell: impl Fn(&Client) -> Client) -> Self {
        Self {
            cells: self.cells.iter().map(&map_cell).collect(),
            other_cells: self.other_cells.iter().map(&map_cell).collect(),
            unusable_cells: self.unusable_cells.clone(),
            has_chosen_cells: self.has_chosen_cells,
        }
    }
}

impl From<Client> for Fleet {
    fn from(client: Client) -> Self {
        Self::from_cells(vec![client])
    }
}

/// Runs `operation` on `cells` at once. `get_timeout` sees each value, and can limit for how long
/// the remaining cells may all stay silent. They then fail as if they had no quorum.
async fn collect_results<'a, T, F: Future<Output = Result<T, ClientError>>>(
    cells: &'a [Client],
    operation: impl Fn(&'a Client) -> F,
    mut get_timeout: impl FnMut(&Client, &T) -> Option<Duration>,
) -> CellResults<T> {
    let start_time = Instant::now();
    let mut operations = FuturesUnordered::new();
    for (index, cell) in cells.iter().enumerate() {
        let future = operation(cell);
        operations.push(async move { (index, future.await) });
    }
    let mut outcomes = Vec::from_iter(cells.iter().map(|_| None));
    let mut timeout = None::<Duration>;
    while let Some((index, result)) = match timeout {
        Some(timeout) => (timeout_at(Instant::now() + timeout, operations.next()).await)
            .ok()
            .flatten(),
        None => operations.next().await,
    } {
        let limit = (result.as_ref().ok()).and_then(|value| get_timeout(&cells[index], value));
        timeout = limit.into_iter().chain(timeout).min();
        outcomes[index] = Some(result);
    }
    let details = TimeoutDetails {
        timeout: Duration::from_millis(start_time.elapsed().as_millis() as u64),
        replicas_by_state: Default::default(),
    };
    let (mut values, mut failures) = (Vec::new(), Vec::new());
    for (cell, outcome) in cells.iter().zip(outcomes) {
        match outcome.unwrap_or_else(|| Err(ClientError::NoQuorum(details.clone()))) {
            Ok(value) => values.push((cell.clone(), value)),
            Err(error) => failures.push(CellFailure::new(cell, error)),
        }
    }
    CellResults { values, failures }
}

impl<T> CellResults<T> {
    /// Returns the values if every cell succeeded.
    pub fn require_all(self) -> Result<Vec<(Client, T)>, ClientError> {
        let (values, result) = self.into_partial()?;
        result.map(|()| values)
    }

    /// Fails if no cell succeeded. Otherwise the inner result names those that did not.
    #[allow(clippy::type_complexity, reason = "callers destructure the pair")]
    pub fn into_partial(self) -> Result<(Vec<(Client, T)>, Result<(), ClientError>), ClientError> {
        if self.failures.is_empty() {
            return Ok((self.values, Ok(())));
        }
        match ClientError::from_failures(self.failures) {
            error @ ClientError::Input(_) => Err(error),
            error if self.values.is_empty() => Err(error),
            error => Ok((self.values, Err(error))),
        }
    }
}

impl CellFailure {
    /// Attributes `error` to `cell`.
    pub fn new(cell: &Client, error: ClientError) -> Self {
        let cell = cell.get_cell_name().cloned();
        Self { cell, error }
    }
}

impl fmt::Display for CellFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&add_cell_prefix(self.cell.as_ref(), &self.error))
    }
}

/// Starts `message` with the name of `cell`, if it has one.
pub fn add_cell_prefix(cell: Option<&CellName>, message: impl fmt::Display) -> String {
    match cell {
        Some(name) => format!("cell {name}: {message}"),
        None => message.to_string(),
    }
}

impl Client {
    /// Returns the name of the cell, unless the configuration has no cell tables.
    pub fn get_cell_name(&self) -> Option<&CellName> {
        self.cell_name.as_ref()
    }

    /// Returns the ID of the cluster.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.transport.trust_bundle.borrow().cluster
    }

    /// Pairs `value` with the name of the cell.
    pub fn label_value<T>(&self, value: T) -> InCell<T> {
        let cell = self.cell_name.clone();
        InCell { cell, value }
    }

    /// Iterates over the other cells of the fleet, selected or not.
    pub(crate) fn iter_other_cells(&self) -> impl Iterator<Item = &Self> {
        (self.fleet_cells.iter()).filter(|cell| cell.cell_name != self.cell_name)
    }

    fn get_name_or_default(&self) -> CellName {
        self.cell_name.clone().unwrap_or_default()
    }

    fn has_name(&self, name: &CellName) -> bool {
        self.get_name_or_default() == *name
    }
}
