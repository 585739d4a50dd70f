//! The private attestation keys of a replica, and its newest trust bundle (R11).
//!
//! They are kept apart from the database, whose freed pages and backups would outlive an erasure,
//! and so that a replica that loses its data directory can still attest and still knows its peers.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use qlease_config::{
    ConfigError, FileAccess, read_signing_key, read_trust_bundle, write_file, write_signing_key,
    write_trust_bundle,
};
use qlease_core::{Digest, PublicKey, ReplicaId, SignatureSuite, SigningKey, TrustBundle};

/// Durable storage for the attestation keys of the current and the next epoch, and for the newest
/// certified trust bundle. An operation that fails can be repeated.
pub trait KeyStore: Send {
    /// Returns all stored keys, in an order that is the same after a restart.
    fn list_keys(&self) -> Vec<SigningKey>;
    /// Generates and durably stores a key.
    fn generate_key(&mut self, suite: SignatureSuite) -> Result<SigningKey, ConfigError>;
    /// Durably erases the private key of `public_key`, if it is stored.
    fn erase_key(&mut self, public_key: &PublicKey) -> Result<(), ConfigError>;
    /// Returns the stored trust bundle.
    fn get_bundle(&self) -> Option<TrustBundle>;
    /// Durably replaces the stored trust bundle.
    fn store_bundle(&mut self, bundle: &TrustBundle) -> Result<(), ConfigError>;

    /// Returns the stored bundle if it is of a later epoch of the same cluster, or else `installed`.
    fn select_newest_bundle(&self, installed: &TrustBundle) -> TrustBundle {
        self.get_bundle()
            .filter(|stored| stored.cluster == installed.cluster && stored.epoch > installed.epoch)
            .unwrap_or_else(|| installed.clone())
    }

    /// Returns the attestation key of `replica` in `bundle`, if it is stored.
    fn find_key(&self, bundle: &TrustBundle, replica: ReplicaId) -> Option<SigningKey> {
        let public_key = &bundle.get_replica_keys(replica).ok()?.attestation_key;
        self.list_keys()
            .iter()
            .find_map(|key| key.convert_to(public_key))
    }
}

/// Keeps the first key in a configured file, and later keys beside it as `FILE.FINGERPRINT`. The
/// bundle's file has the extension `newest-bundle.toml` in place of the first key's.
#[derive(Debug)]
pub struct FileKeyStore {
    first_key_path: PathBuf,
    keys: Vec<(PathBuf, SigningKey)>,
    bundle: Option<TrustBundle>,
}

/// The number of hexadecimal digits of a key's fingerprint in its file name.
const FINGERPRINT_LENGTH: usize = 16;

impl FileKeyStore {
    /// Reads `first_key_path`, unless it has been erased, and the files beside it. It writes nothing.
    pub fn open(first_key_path: &Path) -> Result<Self, ConfigError> {
        let attach_path = |cause| ConfigError::new(first_key_path, cause);
        let first_key_path = std::path::absolute(first_key_path).map_err(attach_path)?;
        let mut store = Self {
            first_key_path,
            keys: Vec::new(),
            bundle: None,
        };
        store.bundle = match read_trust_bundle(&store.get_bundle_path()) {
            Err(error) if error.cause.kind() == ErrorKind::NotFound => None,
            // Ignoring an unreadable file would trust replaced replicas again.
            result => Some(result?),
        };
        for entry in fs::read_dir(store.get_directory()).map_err(attach_path)? {
            let path = entry.map_err(attach_path)?.path();
            let is_later_key = path.with_extension("") == store.first_key_path
                && path
                    .extension()
                    .is_some_and(|suffix| suffix.len() == FINGERPRINT_LENGTH);
            if is_later_key || path == store.first_key_path {
                let key = read_signing_key(&path)?;
                store.keys.push((path, key));
            }
        }
        store.keys.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(store)
    }

    /// Returns whether the store holds the configured first key and no other.
    pub(crate) fn has_only_first_key(&self) -> bool {
        matches!(&self.keys[..], [(path, _)] if *path == self.first_key_path)
    }

    /// Returns whether a data directory was completed for these keys, or a replica has run with them.
    ///
    /// Version 0.1 wrote no marker, but a replica generates its next key as soon as it is active (R11).
    pub fn has_been_initialized(&self) -> Result<bool, ConfigError> {
        let path = self.get_marker_path();
        let has_marker = path
            .try_exists()
            .map_err(|cause| ConfigError::new(&path, cause))?;
        Ok(has_marker || !self.has_only_first_key() || self.bundle.is_some())
    }

    /// R6: records that a data directory exists, which must be durable before the replica signs.
    pub fn mark_initialized(&self) -> Result<(), ConfigError> {
        if self.has_been_initialized()? {
            return Ok(());
        }
        let marker = "# Prevents `qlease init replica` from resetting this replica's votes.\nformat_version = 1\n";
        write_file(
            &self.get_marker_path(),
            marker.as_bytes(),
            FileAccess::Public,
        )
    }

    fn get_marker_path(&self) -> PathBuf {
        self.first_key_path.with_extension("initialized")
    }

    pub(crate) fn get_directory(&self) -> &Path {
        self.first_key_path.parent().unwrap_or(Path::new("/"))
    }

    /// A key is renamed to this path before it is overwritten, so that a crash never leaves a
    /// damaged file under the name of a key.
    fn get_erasure_path(&self) -> PathBuf {
        self.first_key_path.with_added_extension("erasing")
    }

    fn get_bundle_path(&self) -> PathBuf {
        self.first_key_path.with_extension("newest-bundle.toml")
    }

    /// Completes an erasure that a crash or an error interrupted.
    pub(crate) fn finish_erasure(&self) -> Result<(), ConfigError> {
        let path = self.get_erasure_path();
        let erase_file = || {
            if !path.try_exists()? {
                return Ok(());
            }
            File::open(self.get_directory())?.sync_all()?;
            match overwrite_file(&path) {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
                    ) =>
                {
                    tracing::warn!(%error, "the retired attestation key is read-only and is only unlinked; delete the secret that supplied it");
                }
                result => result?,
            }
            fs::remove_file(&path)
        };
        erase_file().map_err(|cause| ConfigError::new(&path, cause))
    }
}

fn overwrite_file(path: &Path) -> io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(0o600))?;
    let mut file = OpenOptions::new().write(true).open(path)?;
    file.write_all(&vec![0; file.metadata()?.len() as usize])?;
    file.sync_all()
}

impl KeyStore for FileKeyStore {
    fn list_keys(&self) -> Vec<SigningKey> {
        self.keys.iter().map(|(_, key)| key.clone()).collect()
    }

    fn generate_key(&mut self, suite: SignatureSuite) -> Result<SigningKey, ConfigError> {
        let key = SigningKey::generate(suite);
        let fingerprint = key.get_public_key().compute_fingerprint();
        let path = self
            .first_key_path
            .with_added_extension(format!("{fingerprint:.FINGERPRINT_LENGTH$}"));
        write_signing_key(&path, &key)?;
        self.keys.push((path, key.clone()));
        Ok(key)
    }

    fn erase_key(&mut self, public_key: &PublicKey) -> Result<(), ConfigError> {
        let Some(index) = self
            .keys
            .iter()
            .position(|(_, key)| key.get_public_key() == public_key)
        else {
            return Ok(());
        };
        // The rename must not replace a key that an earlier failure left at the erasure path.
        self.finish_erasure()?;
        let (path, _) = &self.keys[index];
        match fs::rename(path, self.get_erasure_path()) {
            // Overwriting a mount point would leave a damaged file under the name of a key.
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                tracing::warn!(%error, path = %path.display(), "the retired attestation key is a mount point and is only dropped from memory; delete the secret that supplied it");
            }
            Err(cause) if cause.kind() != ErrorKind::NotFound => {
                return Err(ConfigError::new(path, cause));
            }
            _ => {}
        }
        self.finish_erasure()?;
        self.keys.remove(index);
        Ok(())
    }

    fn get_bundle(&self) -> Option<TrustBundle> {
        self.bundle.clone()
    }

    fn store_bundle(&mut self, bundle: &TrustBundle) -> Result<(), ConfigError> {
        write_trust_bundle(&self.get_bundle_path(), bundle)?;
        self.bundle = Some(bundle.clone());
        Ok(())
    }
}

/// Keys in memory, for simulation only: later keys follow deterministically from the first.
/// Clones share their contents, so a clone outlives a simulated crash.
#[derive(Clone, Debug)]
pub struct MemoryKeyStore(Arc<Mutex<MemoryKeys>>);

#[derive(Debug)]
struct MemoryKeys {
    keys: Vec<SigningKey>,
    last_seed: [u8; 32],
    bundle: Option<TrustBundle>,
}

impl MemoryKeyStore {
    /// Creates a store that holds `first_key`.
    pub fn new(first_key: SigningKey) -> Self {
        Self(Arc::new(Mutex::new(MemoryKeys {
            last_seed: *first_key.get_seed(),
            keys: vec![first_key],
            bundle: None,
        })))
    }

    fn lock_keys(&self) -> MutexGuard<'_, MemoryKeys> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl KeyStore for MemoryKeyStore {
    fn list_keys(&self) -> Vec<SigningKey> {
        self.lock_keys().keys.clone()
    }

    fn generate_key(&mut self, suite: SignatureSuite) -> Result<SigningKey, ConfigError> {
        let mut store = self.lock_keys();
        store.last_seed = Digest::compute("qlease/simulated-key", &store.last_seed).0;
        let key = SigningKey::from_seed(suite, store.last_seed);
        store.keys.push(key.clone());
        Ok(key)
    }

    fn erase_key(&mut self, public_key: &PublicKey) -> Result<(), ConfigError> {
        self.lock_keys()
            .keys
            .retain(|key| key.get_public_key() != public_key);
        Ok(())
    }

    fn get_bundle(&self) -> Option<TrustBundle> {
        self.lock_keys().bundle.clone()
    }

    fn store_bundle(&mut self, bundle: &TrustBundle) -> Result<(), ConfigError> {
        self.lock_keys().bundle = Some(bundle.clone());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn r11_erased_key_is_gone_and_generated_key_survives_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("attestation.key");
        let first_key = SigningKey::generate(SignatureSuite::default());
        write_signing_key(&path, &first_key).unwrap();
        let mut store = FileKeyStore::open(&path).unwrap();
        let next_key = store.generate_key(SignatureSuite::default()).unwrap();
        store.erase_key(first_key.get_public_key()).unwrap();

        let keys = FileKeyStore::open(&path).unwrap().list_keys();
        assert_eq!(keys.len(), 1);
        assert_eq!(keys[0].get_public_key(), next_key.get_public_key());
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
