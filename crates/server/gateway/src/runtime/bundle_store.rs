//! Stores the newest verified trust bundle, so that a restart trusts no replaced key again (R11).
//!
//! A slow, full, read-only or damaged state directory is reported, and never stops a lease.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::time::Duration;

use qlease_config::file::{check_write_access, create_directory, reserve_space};
use qlease_config::{ConfigError, GatewayConfig};
use qlease_core::{Epoch, TrustBundle};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Shared;

/// The interval between checks of the stored bundle and of write access.
const CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// The interval between attempts after a failure.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the later of the configured and the stored bundle, and the error if the stored one is
/// unreadable. Robots verify leases with their own bundles, so that error does not prevent a start.
pub(super) fn read_newest_bundle(
    config: &GatewayConfig,
) -> Result<(TrustBundle, Option<ConfigError>), ConfigError> {
    let configured = config.read_trust_bundle()?;
    Ok(match config.read_stored_bundle(configured.cluster) {
        Ok(Some(stored)) if stored.epoch > configured.epoch => (stored, None),
        result => (configured, result.err()),
    })
}

/// Runs until it is dropped. Sets `attempted_epoch` after each attempt, whatever its result.
pub(super) async fn persist_bundles(
    shared: Arc<Shared>,
    config: Arc<GatewayConfig>,
    attempted_epoch: watch::Sender<Epoch>,
) -> io::Result<()> {
    let mut epochs = shared.epoch.subscribe();
    loop {
        let (bundle, is_certified) = {
            let catalog = shared.catalog.read();
            let is_certified = catalog.first_certificate_time.is_some();
            (catalog.epochs.get_current_bundle(), is_certified)
        };
        let (config, epoch) = (config.clone(), bundle.epoch);
        let result = spawn_blocking(move || store_bundle(&config, &bundle, is_certified)).await?;
        attempted_epoch.send_replace(epoch);
        let had_failed = shared.storage_failures.lock().bundle;
        shared.update_storage_failures(|failures| failures.bundle = result.is_err());
        match &result {
            Err(error) if !had_failed => tracing::warn!(
                %error,
                "cannot use state_directory, so a restart can trust replaced replica keys again"
            ),
            Ok(()) if had_failed => tracing::info!("state_directory is usable again"),
            _ => {}
        }
        let interval = result.map_or(RETRY_INTERVAL, |()| CHECK_INTERVAL);
        timeout(interval, epochs.changed()).await.ok();
    }
}

fn store_bundle(
    config: &GatewayConfig,
    bundle: &TrustBundle,
    is_certified: bool,
) -> Result<(), ConfigError> {
    let directory = config.get_state_directory();
    let path = config.get_stored_bundle_file(bundle.cluster);
    let mut lock_options = File::options();
    lock_options.create(true).append(true).mode(0o600);
    // Several gateways can share the directory.
    let _lock = create_directory(directory, 0o755)
        .and_then(|()| lock_options.open(path.with_extension("lock")))
        .and_then(|file| file.lock().map(|()| file))
        .map_err(|cause| ConfigError::new(directory, cause))?;
    match config.read_stored_bundle(bundle.cluster) {
        Ok(Some(stored)) if stored.epoch >= bundle.epoch => {}
        // The file may be of a later epoch, so the error lasts until a quorum has certified the site.
        Err(error) if !is_certified => return Err(error),
        _ => config.write_stored_bundle(bundle)?,
    }
    reserve_space(&path)?;
    check_write_access(directory)
}
