//! Private and public key files.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use qlease_core::{PublicKey, ReplicaKeys, SignatureSuite, SigningKey};
use serde::{Deserialize, Serialize};

use crate::file::{FormatVersion, check_absent};
use crate::{ConfigError, FileAccess, read_toml, write_toml};

/// The identity key in a replica's key directory.
pub const IDENTITY_KEY_FILE_NAME: &str = "identity.key";
/// The first attestation key in a replica's key directory.
pub const ATTESTATION_KEY_FILE_NAME: &str = "attestation.key";
/// Both public keys in a replica's key directory.
pub const REPLICA_PUBLIC_FILE_NAME: &str = "replica.pub";
/// The private key in an operator's key directory.
pub const OPERATOR_KEY_FILE_NAME: &str = "operator.key";
/// The public key in an operator's key directory.
pub const OPERATOR_PUBLIC_FILE_NAME: &str = "operator.pub";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PrivateKeyFile {
    format_version: FormatVersion,
    suite: SignatureSuite,
    #[serde(with = "hex")]
    secret_seed: [u8; 32],
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PublicKeyFile {
    format_version: FormatVersion,
    public_key: PublicKey,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReplicaPublicFile {
    format_version: FormatVersion,
    replica: ReplicaKeys,
}

/// Generates a replica's keys in `directory`. `suite` applies to the attestation key; the identity
/// key is ML-DSA-44. Existing keys are kept, and an erased attestation key stays absent (R11).
pub fn generate_replica_keys(
    directory: &Path,
    suite: SignatureSuite,
) -> Result<ReplicaKeys, ConfigError> {
    let identity_file = directory.join(IDENTITY_KEY_FILE_NAME);
    let attestation_file = directory.join(ATTESTATION_KEY_FILE_NAME);
    let public_file = directory.join(REPLICA_PUBLIC_FILE_NAME);
    if public_file.exists() {
        let keys = read_replica_keys(&public_file)?;
        if *read_signing_key(&identity_file)?.get_public_key() != keys.identity_key {
            let message = format!("key differs from the one in {REPLICA_PUBLIC_FILE_NAME}");
            return Err(ConfigError::from_message(&identity_file, message));
        }
        return Ok(keys);
    }
    // The identity key is written second, so that it proves that the attestation key has existed.
    let attestation_key = if identity_file.exists() {
        read_signing_key(&attestation_file)?
            .get_public_key()
            .clone()
    } else {
        read_or_generate_key(&attestation_file, suite)?
    };
    let replica = ReplicaKeys {
        identity_key: read_or_generate_key(&identity_file, SignatureSuite::MlDsa44)?,
        attestation_key,
    };
    let file = ReplicaPublicFile {
        format_version: FormatVersion,
        replica,
    };
    write_toml(&public_file, &file, FileAccess::Public)?;
    Ok(file.replica)
}

/// Generates an operator's key in `directory`. An existing key is kept.
pub fn generate_operator_key(directory: &Path) -> Result<PublicKey, ConfigError> {
    let public_key = read_or_generate_key(
        &directory.join(OPERATOR_KEY_FILE_NAME),
        SignatureSuite::MlDsa44,
    )?;
    let file = PublicKeyFile {
        format_version: FormatVersion,
        public_key,
    };
    write_toml(
        &directory.join(OPERATOR_PUBLIC_FILE_NAME),
        &file,
        FileAccess::Public,
    )?;
    Ok(file.public_key)
}

/// Reads a private key whose mode passes [`check_private_access`].
pub fn read_signing_key(path: &Path) -> Result<SigningKey, ConfigError> {
    let key = read_signing_key_with_any_mode(path)?;
    check_private_access(path)?;
    Ok(key)
}

/// Reads a private key that other users may be able to read too.
pub fn read_signing_key_with_any_mode(path: &Path) -> Result<SigningKey, ConfigError> {
    let file: PrivateKeyFile = read_toml(path)?;
    Ok(SigningKey::from_seed(file.suite, file.secret_seed))
}

/// Writes a private key with mode 0600. Fails if `path` exists.
pub fn write_signing_key(path: &Path, key: &SigningKey) -> Result<(), ConfigError> {
    check_absent(path)?;
    let file = PrivateKeyFile {
        format_version: FormatVersion,
        suite: key.get_public_key().get_suite(),
        secret_seed: *key.get_seed(),
    };
    write_toml(path, &file, FileAccess::Private)
}

/// Reads an operator's public key file.
pub fn read_public_key(path: &Path) -> Result<PublicKey, ConfigError> {
    Ok(read_toml::<PublicKeyFile>(path)?.public_key)
}

/// Reads a replica's public key file.
pub fn read_replica_keys(path: &Path) -> Result<ReplicaKeys, ConfigError> {
    Ok(read_toml::<ReplicaPublicFile>(path)?.replica)
}

/// Fails if other users have any access to `path`, or its group more than read access. Secret mounts
/// give a service its files through the group, with mode 0440 or 0640.
pub fn check_private_access(path: &Path) -> Result<(), ConfigError> {
    let mode = path
        .metadata()
        .map_err(|cause| ConfigError::new(path, cause))?
        .permissions()
        .mode()
        & 0o777;
    if mode & 0o037 != 0 {
        return Err(ConfigError::from_message(
            path,
            format!(
                "private key file has mode {mode:o} and is accessible to other users; run chmod 600 on it, or chmod 440 if its group must read it"
            ),
        ));
    }
    Ok(())
}

pub(crate) fn read_or_generate_key(
    path: &Path,
    suite: SignatureSuite,
) -> Result<PublicKey, ConfigError> {
    if path.exists() {
        return Ok(read_signing_key(path)?.get_public_key().clone());
    }
    let key = SigningKey::generate(suite);
    write_signing_key(path, &key)?;
    Ok(key.get_public_key().clone())
}
