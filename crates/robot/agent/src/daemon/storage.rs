//! Stores the newest epoch, the pair keys and the site's map. A slow, full or read-only disk never delays a renewal.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use qlease_config::ConfigError;
use qlease_config::file::check_write_access;
use qlease_core::site_map::SiteMap;
use qlease_core::{Digest, Epoch, TrustBundle};
use qlease_robot::PairKeyRecord;

use super::agent::SharedAgent;
use crate::StateDirectory;

/// How often changed pair keys are written. A crash costs one key exchange for each newer key, and
/// a shorter interval wears flash storage.
const PAIR_KEY_WRITE_INTERVAL: Duration = Duration::from_secs(30);

/// A larger file is written less often, which bounds the average write rate at about 2.5 kB/s.
const PAIR_KEYS_PER_INTERVAL: usize = 1024;

/// The interval between attempts while writes fail.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct StateWriter {
    directory: StateDirectory,
    stored: Snapshot,
    /// Whether the bundle may be only in `trust_bundle_file`, which an older one can replace (R11).
    needs_bundle_copy: bool,
}

struct Snapshot {
    trust_bundle: Arc<TrustBundle>,
    has_grant: bool,
    pair_keys: Vec<PairKeyRecord>,
    site_map: Option<(Digest, Arc<SiteMap>)>,
}

impl StateWriter {
    /// Creates the writer for an `agent` whose state was just read from `directory`.
    pub(super) fn new(
        agent: &SharedAgent,
        directory: StateDirectory,
        error: Option<ConfigError>,
    ) -> Self {
        record_error(agent, error);
        let stored = create_snapshot(agent);
        Self {
            directory,
            needs_bundle_copy: stored.trust_bundle.epoch > Epoch(0),
            stored,
        }
    }

    /// Writes changes after each epoch change, periodically, and when `shutdown` completes.
    pub(super) async fn persist_state(
        mut self,
        agent: &SharedAgent,
        shutdown: impl Future<Output = ()>,
    ) {
        let mut shutdown = pin!(shutdown);
        let mut is_running = true;
        // `write_changes` repeats this, and reports a failure.
        let task = tokio::task::spawn_blocking(move || {
            self.directory.reserve_bundle_space().ok();
            self
        });
        self = task.await.expect("writing a file does not panic");
        while is_running {
            let has_failed = agent.lock().storage_error.is_some();
            let interval = if has_failed {
                RETRY_INTERVAL
            } else {
                PAIR_KEY_WRITE_INTERVAL
                    * (1 + self.stored.pair_keys.len() / PAIR_KEYS_PER_INTERVAL) as u32
            };
            tokio::select! {
                () = &mut shutdown => is_running = false,
                () = agent.epoch_changed.notified() => {}
                () = tokio::time::sleep(interval) => {}
            }
            let current = create_snapshot(agent);
            let task = tokio::task::spawn_blocking(move || (self.write_changes(current), self));
            let result;
            (result, self) = task.await.expect("writing a file does not panic");
            record_error(agent, result.err());
        }
    }

    fn write_changes(&mut self, current: Snapshot) -> Result<(), ConfigError> {
        // A bundle of the wrong cluster must not erase the newest epoch of the right one (R11).
        let is_confirmed =
            current.has_grant || current.trust_bundle.cluster == self.stored.trust_bundle.cluster;
        if (is_confirmed && current.trust_bundle != self.stored.trust_bundle)
            || (current.has_grant && self.needs_bundle_copy)
        {
            self.directory.write_trust_bundle(&current.trust_bundle)?;
            self.needs_bundle_copy = false;
            tracing::info!(epoch = %current.trust_bundle.epoch, "stored a new epoch");
            self.stored.trust_bundle = current.trust_bundle;
        }
        if current.pair_keys != self.stored.pair_keys {
            self.directory.write_pair_keys(&current.pair_keys)?;
            self.stored.pair_keys = current.pair_keys;
        }
        if let Some((hash, map)) = &current.site_map
            && self.stored.site_map.as_ref().map(|(hash, _)| hash) != Some(hash)
        {
            self.directory.write_site_map(map)?;
            self.stored.site_map = current.site_map;
        }
        self.directory.reserve_bundle_space()?;
        // Other files are written rarely, and an operator must know beforehand that they cannot be.
        check_write_access(self.directory.get_path())
    }
}

fn create_snapshot(agent: &SharedAgent) -> Snapshot {
    let agent = agent.lock();
    let robot = &agent.robot;
    Snapshot {
        site_map: agent.site_map.held.clone(),
        trust_bundle: Arc::clone(robot.get_trust_bundle()),
        has_grant: robot.get_grant().is_some(),
        pair_keys: robot.export_pair_keys().collect(),
    }
}

/// Publishes `error` in the status, and logs the start and the end of a failure.
fn record_error(agent: &SharedAgent, error: Option<ConfigError>) {
    let storage_error = &mut agent.lock().storage_error;
    match (&storage_error, &error) {
        (None, Some(error)) => tracing::warn!(
            %error,
            "cannot write to state_directory, so a restart loses new epochs, gateways and pair keys"
        ),
        (Some(_), None) => tracing::info!("state_directory is writable again"),
        _ => {}
    }
    *storage_error = error.map(|error| error.to_string());
}
