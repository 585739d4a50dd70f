//! The trust bundle file.

use std::io::ErrorKind;
use std::path::Path;

use qlease_core::{Epoch, TrustBundle};
use serde::{Deserialize, Serialize};

use crate::file::{FormatVersion, encode_toml};
use crate::{
    ConfigError, FileAccess, HostAddress, OutputKind, read_toml, write_file, write_output_file,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BundleFile {
    format_version: FormatVersion,
    bundle: TrustBundle,
}

/// Reads and validates a trust bundle.
pub fn read_trust_bundle(path: &Path) -> Result<TrustBundle, ConfigError> {
    let BundleFile { bundle, .. } = read_toml(path)?;
    bundle
        .validate()
        .map_err(|error| ConfigError::from_message(path, error))?;
    Ok(bundle)
}

/// Returns the bundle at `path` if it exists and is of a later epoch of the same cluster, and
/// otherwise `installed` (R11). An unreadable file is an error: falling back to an older epoch
/// would trust replaced replicas again.
pub fn select_newest_bundle(
    path: &Path,
    installed: TrustBundle,
) -> Result<TrustBundle, ConfigError> {
    match read_trust_bundle(path) {
        Ok(stored) if stored.cluster == installed.cluster && stored.epoch > installed.epoch => {
            Ok(stored)
        }
        Err(error) if error.cause.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(installed),
    }
}

/// Creates or replaces a trust bundle file.
pub fn write_trust_bundle(path: &Path, bundle: &TrustBundle) -> Result<(), ConfigError> {
    write_file(path, &encode_bundle(path, bundle)?, FileAccess::Public)
}

fn encode_bundle(path: &Path, bundle: &TrustBundle) -> Result<Vec<u8>, ConfigError> {
    let file = BundleFile {
        format_version: FormatVersion,
        bundle: bundle.clone(),
    };
    Ok(encode_toml(path, &file)?.as_bytes().into())
}

/// Writes `bundle` unless `path` holds a later epoch of its cluster (R11), and returns the epoch that
/// the file then holds. A damaged file is replaced.
pub fn write_newest_bundle(path: &Path, bundle: &TrustBundle) -> Result<Epoch, ConfigError> {
    write_bundle_unless_older(path, bundle, |bytes| {
        write_file(path, bytes, FileAccess::Public)
    })
}

/// Does [`write_newest_bundle`] for a command's output.
pub fn export_trust_bundle(path: &Path, bundle: &TrustBundle) -> Result<Epoch, ConfigError> {
    // The check also keeps the comparison of epochs from reading a device.
    let target = crate::resolve_output_file(path, OutputKind::TrustBundle)?;
    write_bundle_unless_older(&target, bundle, |bytes| {
        write_output_file(path, bytes, OutputKind::TrustBundle)
    })
}

pub(crate) fn write_bundle_unless_older(
    path: &Path,
    bundle: &TrustBundle,
    write_bytes: impl FnOnce(&[u8]) -> Result<(), ConfigError>,
) -> Result<Epoch, ConfigError> {
    match select_newest_bundle(path, bundle.clone()) {
        Ok(stored) if stored.epoch > bundle.epoch => Ok(stored.epoch),
        _ => write_bytes(&encode_bundle(path, bundle)?).map(|()| bundle.epoch),
    }
}

/// Reads a trust bundle and checks that `addresses` has one entry for each of its replicas.
pub(crate) fn read_bundle_for_addresses(
    path: &Path,
    addresses: &[HostAddress],
) -> Result<TrustBundle, ConfigError> {
    let bundle = read_trust_bundle(path)?;
    let (replica_count, address_count) = (bundle.replicas.len(), addresses.len());
    if replica_count != address_count {
        let message = format!(
            "trust bundle has {replica_count} replicas, but replica_addresses has {address_count} entries"
        );
        return Err(ConfigError::from_message(path, message));
    }
    Ok(bundle)
}
