//! The key files of a gateway.

use std::path::Path;

use qlease_core::{PublicKey, SignatureSuite, SigningKey};
use serde::{Deserialize, Serialize};

use crate::file::FormatVersion;
use crate::keys::write_signing_key;
use crate::{ConfigError, FileAccess, read_toml, write_toml};

/// The private key in a gateway's key directory.
pub const GATEWAY_KEY_FILE_NAME: &str = "gateway.key";
/// The public key in a gateway's key directory.
pub const GATEWAY_PUBLIC_FILE_NAME: &str = "gateway.pub";

/// What an administrator registers. It names its site, so one command takes the files of many sites.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayPublicFile {
    format_version: FormatVersion,
    /// The name of the gateway's site.
    pub site: String,
    /// The name of the gateway within its site.
    pub name: String,
    /// The key with which the gateway authenticates its connections.
    pub public_key: PublicKey,
}

/// Generates the key of the gateway `name` of `site` in `directory`. An existing key is never
/// overwritten.
pub fn generate_gateway_key(
    directory: &Path,
    site: &str,
    name: &str,
) -> Result<GatewayPublicFile, ConfigError> {
    let key = SigningKey::generate(SignatureSuite::MlDsa44);
    write_signing_key(&directory.join(GATEWAY_KEY_FILE_NAME), &key)?;
    let file = GatewayPublicFile {
        format_version: FormatVersion,
        site: site.to_owned(),
        name: name.to_owned(),
        public_key: key.get_public_key().clone(),
    };
    let path = directory.join(GATEWAY_PUBLIC_FILE_NAME);
    write_toml(&path, &file, FileAccess::Public)?;
    Ok(file)
}

/// Reads a gateway's public key file.
pub fn read_gateway_public_file(path: &Path) -> Result<GatewayPublicFile, ConfigError> {
    read_toml(path)
}
