//! The private attestation keys of a replica (R11).
//!
//! They are kept apart from the database, whose freed pages and backups would outlive an erasure,
//! and so that a replica that loses its data directory can still attest.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use qlease_config::{ConfigError, read_signing_key, write_signing_key};
use qlease_core::{Digest, PublicKey, SignatureSuite, SigningKey};

/// Durable storage for the attestation keys of the current and the next epoch.
pub trait KeyStore: Send {
    /// Returns all stored keys, in an order that is the same after a restart.
    fn list_keys(&self) -> Vec<SigningKey>;
    /// Generates and durably stores a key.
    fn generate_key(&mut self, suite: SignatureSuite) -> Result<SigningKey, ConfigError>;
    /// Durably erases the private key of `public_key`, if it is stored.
    fn erase_key(&mut self, public_key: &PublicKey) -> Result<(), ConfigError>;
}

/// Keeps the first key in a configured file, and later keys beside it as `FILE.FINGERPRINT`.
#[derive(Debug)]
pub struct FileKeyStore {
    first_key_path: PathBuf,
    keys: Vec<(PathBuf, SigningKey)>,
}

/// The number of hexadecimal digits of a key's fingerprint in its file name.
const FINGERPRINT_LENGTH: usize = 16;

impl FileKeyStore {
    /// Reads `first_key_path`, unless it has been erased, and the keys beside it.
    pub fn open(first_key_path: &Path) -> Result<Self, ConfigError> {
        let attach_path = |cause| ConfigError::new(first_key_path, cause);
        let first_key_path = std::path::absolute(first_key_path).map_err(attach_path)?;
        let mut store = Self {
            first_key_path,
            keys: Vec::new(),
        };
        store.finish_erasure().map_err(attach_path)?;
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

    /// Returns whether the store holds a key other than the configured first one.
    pub(crate) fn has_generated_key(&self) -> bool {
        self.keys
            .iter()
            .any(|(path, _)| *path != self.first_key_path)
    }

    fn get_directory(&self) -> &Path {
        self.first_key_path.parent().unwrap_or(Path::new("/"))
    }

    /// A key is renamed to this path before it is overwritten, so that a crash never leaves a
    /// damaged file under the name of a key.
    fn get_erasure_path(&self) -> PathBuf {
        self.first_key_path.with_added_extension("erasing")
    }

    fn finish_erasure(&self) -> io::Result<()> {
        let path = self.get_erasure_path();
        if !path.try_exists()? {
            return Ok(());
        }
        File::open(self.get_directory())?.sync_all()?;
        let mut file = OpenOptions::new().write(true).open(&path)?;
        file.write_all(&vec![0; file.metadata()?.len() as usize])?;
        file.sync_all()?;
        fs::remove_file(path)
    }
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
        let (path, _) = self.keys.remove(index);
        fs::rename(&path, self.get_erasure_path())
            .and_then(|()| self.finish_erasure())
            .map_err(|cause| ConfigError::new(&path, cause))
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
}

impl MemoryKeyStore {
    /// Creates a store that holds `first_key`.
    pub fn new(first_key: SigningKey) -> Self {
        Self(Arc::new(Mutex::new(MemoryKeys {
            last_seed: *first_key.get_seed(),
            keys: vec![first_key],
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
