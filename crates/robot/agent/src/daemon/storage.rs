//! Stores the newest epoch, the preview of the next, the pair keys, the gateways' pins, and the site's grant table, zone table, map and conservative speed.
//!
//! After a change of a replica or of the suite, the agent reads no datagram until the new bundle is stored, so
//! that no restart returns to one that it has stopped trusting (R11). Otherwise a faulty disk delays no renewal.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_config::ConfigError;
use qlease_config::file::check_write_access;
use qlease_core::epoch_preview::{EpochPreview, PreviewTag};
use qlease_core::site_map::SiteMap;
use qlease_core::zone_names::ZoneTable;
use qlease_core::{Digest, GrantTable, MonotonicTime, TrustBundle};
use qlease_robot::{GatewayPin, PairKeyRecord};

use super::shared_agent::SharedAgent;
use crate::StateDirectory;

/// How often changes are written. A crash costs one key exchange for each newer pair key, and a shorter
/// interval wears flash storage.
pub const STATE_WRITE_INTERVAL: Duration = Duration::from_secs(30);

/// A larger file is written less often, which bounds the average write rate at about 2.5 kB/s.
const PAIR_KEYS_PER_INTERVAL: usize = 1024;

/// The least time between the writes of a changed grant table before the shutdown, for each of its grants.
/// That bounds their rate at 0.9 kB/s. After a crash the robot downloads the later changes.
const TABLE_WRITE_INTERVAL_PER_GRANT: Duration = Duration::from_millis(60);

/// The interval between attempts while writes fail.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct StateWriter {
    directory: StateDirectory,
    stored: Snapshot,
    /// Whether the bundle may be only in `trust_bundle_file`, which an older one can replace (R11).
    /// On a full disk, each later write also needs the space of the file that it replaces.
    needs_bundle_copy: bool,
    table_timer: TableWriteTimer,
}

/// Spaces the writes of a changed grant table. The default is due at once.
#[derive(Default)]
pub struct TableWriteTimer(MonotonicTime);

impl TableWriteTimer {
    /// Returns whether a changed table is written at `now`.
    pub fn is_due(&self, now: MonotonicTime) -> bool {
        now >= self.0
    }

    /// Starts the interval after a write of `table`.
    pub fn record_write(&mut self, now: MonotonicTime, table: &GrantTable) {
        self.0 = now + TABLE_WRITE_INTERVAL_PER_GRANT * table.get_index_limit();
    }
}

struct Snapshot {
    trust_bundle: Arc<TrustBundle>,
    has_grant: bool,
    pair_keys: Vec<PairKeyRecord>,
    gateway_pins: Vec<GatewayPin>,
    grant_table: Option<GrantTable>,
    zone_table: Option<ZoneTable>,
    site_map: Option<(Digest, Arc<SiteMap>)>,
    epoch_preview: Option<(PreviewTag, Arc<EpochPreview>)>,
    policy_speed_mm_s: Option<u16>,
    is_enforced: bool,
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
            needs_bundle_copy: true,
            table_timer: TableWriteTimer::default(),
            stored,
        }
    }

    /// Writes changes after each change of epoch or policy, periodically, and when `shutdown` completes.
    /// Sets `is_epoch_stored` once the robot's bundle is durable.
    pub(super) async fn persist_state(
        mut self,
        agent: &SharedAgent,
        shutdown: impl Future<Output = ()>,
    ) {
        let mut shutdown = pin!(shutdown);
        let mut is_running = true;
        // `write_changes` repeats this, and reports a failure.
        (_, self) = self
            .run_blocking(|writer| writer.directory.reserve_bundle_space())
            .await;
        while is_running {
            let has_failed = agent.lock().storage_error.is_some();
            let interval = if has_failed {
                RETRY_INTERVAL
            } else {
                STATE_WRITE_INTERVAL
                    * (1 + self.stored.pair_keys.len() / PAIR_KEYS_PER_INTERVAL) as u32
            };
            tokio::select! {
                () = &mut shutdown => is_running = false,
                () = agent.storage_due.notified() => {}
                () = tokio::time::sleep(interval) => {}
            }
            if !is_running {
                self.table_timer = TableWriteTimer::default();
            }
            let current = create_snapshot(agent);
            let (bundle, has_grant) = (current.trust_bundle.clone(), current.has_grant);
            let mut result;
            (result, self) = self
                .run_blocking(move |writer| writer.write_bundle(bundle, has_grant))
                .await;
            if result.is_ok() {
                if *agent.lock().robot.get_trust_bundle() == current.trust_bundle {
                    agent.is_epoch_stored.send_replace(true);
                }
                (result, self) = self
                    .run_blocking(|writer| writer.write_changes(current))
                    .await;
            } else if !*agent.is_epoch_stored.borrow() {
                tracing::error!(
                    "cannot store the new trust bundle, so the robot renews no lease; repair state_directory"
                );
            }
            record_error(agent, result.err());
        }
    }

    async fn run_blocking<T: Send + 'static>(
        mut self,
        write: impl FnOnce(&mut Self) -> T + Send + 'static,
    ) -> (T, Self) {
        let task = tokio::task::spawn_blocking(move || (write(&mut self), self));
        task.await.expect("writing a file does not panic")
    }

    fn write_bundle(
        &mut self,
        bundle: Arc<TrustBundle>,
        has_grant: bool,
    ) -> Result<(), ConfigError> {
        // A bundle of the wrong cluster must not erase the newest epoch of the right one (R11).
        let is_confirmed = has_grant || bundle.cluster == self.stored.trust_bundle.cluster;
        if (is_confirmed && bundle != self.stored.trust_bundle)
            || (has_grant && self.needs_bundle_copy)
        {
            self.directory.write_trust_bundle(&bundle)?;
            self.needs_bundle_copy = false;
            tracing::info!(epoch = %bundle.epoch, "stored a new epoch");
            self.stored.trust_bundle = bundle;
        }
        Ok(())
    }

    fn write_changes(&mut self, current: Snapshot) -> Result<(), ConfigError> {
        if current.is_enforced && !self.stored.is_enforced {
            self.directory.write_pilot_end()?;
            self.stored.is_enforced = true;
        }
        if current.policy_speed_mm_s != self.stored.policy_speed_mm_s {
            self.directory
                .write_policy_speed(current.policy_speed_mm_s)?;
            self.stored.policy_speed_mm_s = current.policy_speed_mm_s;
        }
        if current.gateway_pins != self.stored.gateway_pins {
            self.directory.write_gateway_pins(&current.gateway_pins)?;
            self.stored.gateway_pins = current.gateway_pins;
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
        if let Some(table) = &current.zone_table
            && current.zone_table != self.stored.zone_table
        {
            self.directory.write_zone_table(table)?;
            self.stored.zone_table = current.zone_table;
        }
        if let Some((tag, preview)) = &current.epoch_preview
            && self.stored.epoch_preview.as_ref().map(|(tag, _)| tag) != Some(tag)
        {
            self.directory.write_epoch_preview(preview)?;
            self.stored.epoch_preview = current.epoch_preview;
        }
        if let Some(table) = current.grant_table
            && self.stored.grant_table.as_ref().map(GrantTable::get_root) != Some(table.get_root())
            && self.table_timer.is_due(read_monotonic_time())
        {
            self.directory.write_grant_table(&table)?;
            self.table_timer.record_write(read_monotonic_time(), &table);
            self.stored.grant_table = Some(table);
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
        zone_table: agent.zone_names.get_signed_table().cloned(),
        site_map: agent.site_map.held.clone(),
        epoch_preview: agent.epoch_preview.held.clone(),
        policy_speed_mm_s: agent.policy_speed_mm_s,
        is_enforced: agent.is_enforced,
        trust_bundle: Arc::clone(robot.get_trust_bundle()),
        has_grant: robot.get_grant().is_some(),
        grant_table: robot.get_grant_table().cloned(),
        gateway_pins: robot.export_gateway_pins(),
        pair_keys: robot.export_pair_keys().collect(),
    }
}

/// Publishes `error` in the status, and logs the start and the end of a failure.
fn record_error(agent: &SharedAgent, error: Option<ConfigError>) {
    let storage_error = &mut agent.lock().storage_error;
    match (&storage_error, &error) {
        (None, Some(error)) => tracing::warn!(
            %error,
            "cannot write to state_directory, so a restart loses gateways and pair keys, and leases end at the next change of a replica or of the suite"
        ),
        (Some(_), None) => tracing::info!("state_directory is writable again"),
        _ => {}
    }
    *storage_error = error.map(|error| error.to_string());
}
