//! The checks of a replica's settings and files that precede its start.

use std::path::Path;

use qlease_config::{ConfigError, ReplicaConfig, read_signing_key};
use qlease_core::TrustBundle;
use qlease_core::signing_key::generate_random_bytes;
use rustix::fs::{Access, access};

use crate::keys::{FileKeyStore, KeyStore};
use crate::storage::DiskStorage;
use crate::{AttestationSchedule, ReplicaError, ReplicaOptions};

/// What [`check_startup`] found out about a replica that can start.
#[derive(Clone, Debug)]
pub struct StartupReport {
    /// The newer of `trust_bundle_file` and the bundle in the key directory.
    pub trust_bundle: TrustBundle,
    /// Whether the replica holds its attestation key of `trust_bundle`. Without it the replica votes,
    /// but attests only after the next key rotation.
    pub has_attestation_key: bool,
}

/// Runs the checks with which a replica starts. It writes, locks and binds nothing, so it is safe
/// while the replica runs. It therefore does not verify the contents of the data directory.
pub fn check_startup(config: &ReplicaConfig) -> Result<StartupReport, ReplicaError> {
    let (options, key_store) = load_startup_files(config)?;
    let trust_bundle = key_store.select_newest_bundle(&options.trust_bundle);
    Ok(StartupReport {
        has_attestation_key: key_store.find_key(&trust_bundle, config.id).is_some(),
        trust_bundle,
    })
}

pub(super) fn load_startup_files(
    config: &ReplicaConfig,
) -> Result<(ReplicaOptions, FileKeyStore), ReplicaError> {
    let identity_key = read_signing_key(&config.identity_key_file)?;
    let options = ReplicaOptions {
        schedule: AttestationSchedule::new(
            config.attestation.interval_ms,
            config.attestation.chain_duration_ms,
        ),
        ..ReplicaOptions::new(
            config.id,
            identity_key,
            config.read_trust_bundle()?,
            generate_random_bytes(),
        )
    };
    options.check_identity()?;
    let key_store = FileKeyStore::open(&config.attestation_key_file)?;
    // R11: a replica that has lost its keys must run to register another. A wrong first key is a
    // configuration error, and may belong to another replica.
    if key_store.has_only_first_key()
        && key_store
            .find_key(&options.trust_bundle, config.id)
            .is_none()
    {
        return Err(ReplicaError::WrongAttestationKey(config.id));
    }
    check_directory_access(
        key_store.get_directory(),
        "the directory of attestation_key_file",
    )?;
    check_directory_access(&config.data_directory, "data_directory")?;
    for path in DiskStorage::list_files(&config.data_directory) {
        if path.exists() {
            check_write_access(&path, "each file in data_directory")?;
        }
    }
    Ok((options, key_store))
}

/// Checks `directory`, or the ancestor in which the replica would create it.
fn check_directory_access(directory: &Path, subject: &'static str) -> Result<(), ReplicaError> {
    let directory =
        std::path::absolute(directory).map_err(|cause| ConfigError::new(directory, cause))?;
    let existing = directory.ancestors().find(|path| path.exists());
    // Resolving the final dot requires a directory with search permission.
    check_write_access(&existing.unwrap_or(&directory).join("."), subject)
}

fn check_write_access(path: &Path, subject: &'static str) -> Result<(), ReplicaError> {
    access(path, Access::READ_OK | Access::WRITE_OK).map_err(|cause| ReplicaError::NotWritable {
        subject,
        path: path.components().collect(),
        cause: cause.into(),
    })
}
