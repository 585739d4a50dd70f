//! Continues the work that waits for one cell: deferred removals, and interrupted moves into it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use qlease_client::{Fleet, MoveScope, add_cell_prefix};
use qlease_core::RobotId;
use qlease_registry::RobotStatus;

use crate::cell::Cell;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// For a removal that its cell has refused. Each attempt can read all robots.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// Ends an attempt on a silent cell, so that the next starts within seconds of its return.
const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// For how long a move is left to its own client, which needs about 5 s.
const MOVE_DELAY: Duration = Duration::from_secs(10);

/// Resolves the deferred removals of `cell` until the future is dropped. The console then sends them as it
/// does any saved change.
pub(crate) async fn resolve_deferred_removals(fleet: Fleet, cell: Arc<Cell>) -> Infallible {
    let mut failures = BTreeMap::<_, (Instant, String)>::new();
    loop {
        failures.retain(|_, (time, _)| time.elapsed() < RETRY_INTERVAL);
        let loader = fleet.clone();
        let removals = tokio::task::spawn_blocking(move || loader.load_deferred_removals());
        let (mut alerts, mut is_silent) = (Vec::new(), false);
        for result in removals.await.expect("loading does not panic") {
            // The first cell's task reports what belongs to no cell.
            let cluster_id = result.as_ref().ok().map(|removal| removal.cluster_id);
            let owner = cluster_id.and_then(|id| fleet.find_cluster(id));
            if owner.unwrap_or(&fleet.get_cells()[0]).get_cell_name() != cell.get_name() {
                continue;
            }
            let removal = match result {
                Ok(removal) => removal,
                Err(error) => {
                    alerts.push(error.to_string());
                    continue;
                }
            };
            let digest = removal.compute_digest();
            let cause = match failures.get(&digest) {
                Some((_, cause)) => cause.clone(),
                None if is_silent || is_cell_silent(&cell).await => {
                    is_silent = true;
                    "the cell does not answer".into()
                }
                None => match fleet.resolve_deferred_removal(&removal).await {
                    Ok(_) => continue,
                    Err(error) if error.is_pending() => error.to_string(),
                    Err(error) => {
                        failures.insert(digest, (Instant::now(), error.to_string()));
                        error.to_string()
                    }
                },
            };
            alerts.push(add_cell_prefix(
                cell.get_name(),
                removal.describe_failure(cause),
            ));
        }
        cell.removal_alerts.send_replace(alerts);
        tokio::time::sleep(SCAN_INTERVAL).await;
    }
}

async fn is_cell_silent(cell: &Cell) -> bool {
    let result = cell.client.with_timeout(READ_TIMEOUT).get_log_head().await;
    result.is_err_and(|error| error.lacks_quorum())
}

/// Finishes the moves into `cell` that have stalled, until the future is dropped. It only reports them if
/// `is_shared`, or if its key may not.
pub(crate) async fn finish_moves(cell: Arc<Cell>, is_shared: bool) -> Infallible {
    let (mut checked_sequence, mut incoming_since) = (None, BTreeMap::<RobotId, Instant>::new());
    loop {
        tokio::time::sleep(SCAN_INTERVAL).await;
        {
            let registry = cell.registry.borrow();
            if mem::replace(&mut checked_sequence, registry.sequence) != registry.sequence {
                let robots = (registry.iter_robots())
                    .filter(|(_, record)| record.status == RobotStatus::Incoming);
                let get_start = |id| incoming_since.get(id).copied().unwrap_or_else(Instant::now);
                incoming_since = robots.map(|(id, _)| (id.clone(), get_start(id))).collect();
            }
        }
        let mut stalled = incoming_since
            .iter()
            .filter(|(_, start)| start.elapsed() >= MOVE_DELAY);
        let Some((id, _)) = stalled.next() else {
            cell.move_alert.send_replace(None);
            continue;
        };
        let mut cause = "`qlease decision resend --moves` finishes it".into();
        if !is_shared && (cell.client.get_known_role()).is_some_and(|role| role.can_add_trust()) {
            match cell.client.resume_transfers(MoveScope::Decided).await {
                Ok(Some(report)) if report.applied_count > 0 => continue,
                Ok(_) => {}
                Err(error) => cause = error.to_string(),
            }
        }
        let message = match stalled.count() {
            0 => format!("{id}: {cause}"),
            count => format!("{id} and {count} more: {cause}"),
        };
        (cell.move_alert).send_replace(Some(add_cell_prefix(cell.get_name(), message)));
        tokio::time::sleep(READ_TIMEOUT).await;
    }
}
