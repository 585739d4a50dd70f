//! Stores each verified trust bundle. The gateway waits for that after a change of a replica or of the
//! suite, so that no restart returns to one that it has stopped trusting (R11).
//!
//! A slow, full, read-only or damaged state directory is reported. It stops leases only from the next such change on.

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

/// The side of [`persist_bundles`] that passes it bundles.
pub(super) struct BundleWriter {
    newest_bundle: watch::Sender<Arc<TrustBundle>>,
    stored_epoch: watch::Receiver<Epoch>,
}

impl BundleWriter {
    /// Returns the writer, and the task that serves it until it is dropped. `bundle` is from a file.
    pub(super) fn new(
        shared: Arc<Shared>,
        config: GatewayConfig,
        bundle: &TrustBundle,
    ) -> (Self, impl Future<Output = io::Result<()>> + use<>) {
        let (newest_bundle, bundles) = watch::channel(Arc::new(bundle.clone()));
        let (epoch_sender, stored_epoch) = watch::channel(bundle.epoch);
        let task = persist_bundles(
            shared,
            Arc::new(config),
            bundles,
            epoch_sender,
            newest_bundle.borrow().clone(),
        );
        (
            Self {
                newest_bundle,
                stored_epoch,
            },
            task,
        )
    }

    /// Returns once a bundle with the members of `bundle` is durable, which a faulty disk delays without limit.
    pub(super) async fn store_bundle(&mut self, bundle: &TrustBundle) -> io::Result<()> {
        if self.newest_bundle.borrow().epoch >= bundle.epoch {
            return Ok(());
        }
        let previous = self.newest_bundle.send_replace(Arc::new(bundle.clone()));
        if !previous.has_same_members(bundle) {
            let write = self.stored_epoch.wait_for(|epoch| *epoch >= bundle.epoch);
            write.await.map_err(io::Error::other)?;
        }
        Ok(())
    }
}

async fn persist_bundles(
    shared: Arc<Shared>,
    config: Arc<GatewayConfig>,
    mut bundles: watch::Receiver<Arc<TrustBundle>>,
    stored_epoch: watch::Sender<Epoch>,
    initial_bundle: Arc<TrustBundle>,
) -> io::Result<()> {
    let mut stored_bundle = initial_bundle;
    loop {
        let bundle = bundles.borrow_and_update().clone();
        let is_awaited = !stored_bundle.has_same_members(&bundle);
        let newest_bundle = bundle.clone();
        let (config, epoch) = (config.clone(), bundle.epoch);
        let is_new = epoch > *stored_epoch.borrow();
        let is_confirmed = is_new || shared.catalog.read().first_certificate_time.is_some();
        let epoch_sender = stored_epoch.clone();
        let result = spawn_blocking(move || {
            write_bundle(&config, &bundle, is_confirmed)?;
            epoch_sender.send_replace(epoch);
            reserve_space(&config.get_stored_bundle_file(bundle.cluster))?;
            check_write_access(config.get_state_directory())
        });
        let result = result.await?;
        if *stored_epoch.borrow() == epoch {
            stored_bundle = newest_bundle;
        }
        let had_failed = shared.storage_failures.lock().bundle;
        shared.update_storage_failures(|failures| failures.bundle = result.is_err());
        match &result {
            Err(error) if is_awaited => {
                tracing::error!(%error, %epoch, "cannot store the new trust bundle, so the gateway serves no lease; repair state_directory")
            }
            Err(error) if !had_failed => tracing::warn!(
                %error,
                "cannot use state_directory, so the gateway stops serving at the next change of a replica or of the suite"
            ),
            Ok(()) if had_failed => tracing::info!("state_directory is usable again"),
            _ => {}
        }
        let interval = result.map_or(RETRY_INTERVAL, |()| CHECK_INTERVAL);
        timeout(interval, bundles.changed()).await.ok();
    }
}

fn write_bundle(
    config: &GatewayConfig,
    bundle: &TrustBundle,
    is_confirmed: bool,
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
        // The file may be of a later epoch, so the error lasts until a quorum has confirmed `bundle`.
        Err(error) if !is_confirmed => return Err(error),
        _ => config.write_stored_bundle(bundle)?,
    }
    Ok(())
}
