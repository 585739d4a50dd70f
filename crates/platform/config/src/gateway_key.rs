//! The key files of a gateway.

use std::path::Path;

use qlease_core::{PublicKey, SignatureSuite};
use serde::{Deserialize, Serialize};

use crate::file::FormatVersion;
use crate::keys::read_or_generate_key;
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

/// Generates the key of the gateway `name` of `site` in `directory`. An existing key is kept; one of
/// another gateway is an error.
pub fn generate_gateway_key(
    directory: &Path,
    site: &str,
    name: &str,
) -> Result<GatewayPublicFile, ConfigError> {
    let key_file = directory.join(GATEWAY_KEY_FILE_NAME);
    let public_file = directory.join(GATEWAY_PUBLIC_FILE_NAME);
    if key_file.exists() && public_file.exists() {
        let existing = read_gateway_public_file(&public_file)?;
        if existing.site != site || existing.name != name {
            let message = format!(
                "key belongs to gateway {} of site {} and is not overwritten",
                existing.name, existing.site
            );
            return Err(ConfigError::from_message(&key_file, message));
        }
    }
    let file = GatewayPublicFile {
        format_version: FormatVersion,
        site: site.to_owned(),
        name: name.to_owned(),
        public_key: read_or_generate_key(&key_file, SignatureSuite::MlDsa44)?,
    };
    write_toml(&public_file, &file, FileAccess::Public)?;
    Ok(file)
}

/// Reads a gateway's public key file.
pub fn read_gateway_public_file(path: &Path) -> Result<GatewayPublicFile, ConfigError> {
    read_toml(path)
}
