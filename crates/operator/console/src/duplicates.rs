//! Finds the IDs and keys that are active in one cell, and active or revoked in another.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use qlease_client::{Duplicate, SiteDirectory};
use qlease_registry::{RobotRecord, RobotStatus};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::cell::Cell;
use crate::registry_cache::RegistryCache;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// Compares the copies of the registries after each change, until the future is dropped. The last
/// copy of an unreachable cell takes part.
pub(crate) async fn watch_duplicates(
    cells: Vec<Arc<Cell>>,
    sender: watch::Sender<Arc<[Duplicate]>>,
) {
    let mut scanned_sequences = Vec::new();
    loop {
        let caches = Vec::from_iter(cells.iter().map(|cell| cell.registry.borrow().clone()));
        let sequences = Vec::from_iter(caches.iter().map(|cache| cache.sequence));
        if sequences != scanned_sequences {
            let duplicates = spawn_blocking(move || find_duplicates(&caches)).await;
            sender.send_replace(duplicates.expect("the scan does not panic").into());
            scanned_sequences = sequences;
        }
        tokio::time::sleep(SCAN_INTERVAL).await;
    }
}

fn find_duplicates(caches: &[RegistryCache]) -> Vec<Duplicate> {
    let robots = caches.iter().flat_map(|cache| {
        let sites: &SiteDirectory = &cache.site_directory;
        (cache.iter_robots())
            .filter(|(_, record)| {
                matches!(record.status, RobotStatus::Active | RobotStatus::Revoked)
            })
            .map(move |(id, record)| (sites, id, record))
    });
    let robots = Vec::from_iter(robots);
    let get_key = |record: &RobotRecord| Some(record.enrolment.as_ref()?.key_hash);
    // Describing a robot copies its names, so only those with a repeated ID or key are described.
    let (mut id_counts, mut key_counts) = (HashMap::<_, u32>::new(), HashMap::<_, u32>::new());
    for (_, id, record) in &robots {
        *id_counts.entry(*id).or_default() += 1;
        if let Some(key) = get_key(record) {
            *key_counts.entry(key).or_default() += 1;
        }
    }
    let candidates = robots.iter().filter(|(_, id, record)| {
        id_counts[id] > 1 || get_key(record).is_some_and(|key| key_counts[&key] > 1)
    });
    let views = candidates.map(|(sites, id, record)| sites.describe_robot(id, record));
    Duplicate::find_all(&Vec::from_iter(views), [])
}
