//! The proxy's one secret, from which each vehicle's key derives.
//!
//! Nothing else about a vehicle is stored, so a standby needs only a copy of this file.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;

use qlease_config::file::{FormatVersion, create_directory};
use qlease_config::keys::check_private_access;
use qlease_config::{ConfigError, FileAccess, read_toml, write_toml};
use qlease_core::{Digest, RobotId};
use qlease_robot::RobotKey;
use serde::{Deserialize, Serialize};

use crate::generate_bytes;
use crate::topics::Interface;

const FILE_NAME: &str = "proxy.key";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProxyKey {
    format_version: FormatVersion,
    proxy_secret_seed: Digest,
}

impl ProxyKey {
    /// Reads the key in `directory`. A new key is of use only to a proxy that can enrol vehicles, and
    /// would otherwise hide that `directory` is wrong or not mounted.
    pub fn load_or_generate(directory: &Path, can_generate: bool) -> Result<Self, ConfigError> {
        let path = directory.join(FILE_NAME);
        let convert_error = |cause| ConfigError::new(directory, cause);
        if can_generate && !path.try_exists().map_err(convert_error)? {
            create_directory(directory, 0o700).map_err(convert_error)?;
            // A standby on the same host may start at the same time.
            let lock = std::fs::File::open(directory).map_err(convert_error)?;
            lock.lock().map_err(convert_error)?;
            if !path.try_exists().map_err(convert_error)? {
                let key = Self {
                    format_version: FormatVersion,
                    proxy_secret_seed: Digest(generate_bytes()),
                };
                write_toml(&path, &key, FileAccess::Private)?;
                tracing::info!("generated {}; copy it to any standby", path.display());
            }
        }
        let key = read_toml(&path).map_err(|error| match error.cause.kind() {
            ErrorKind::NotFound => ConfigError::from_message(
                &path,
                "--state-dir has no key; copy the other proxy's here, or pass --token-file to generate one",
            ),
            _ => error,
        })?;
        check_private_access(&path)?;
        Ok(key)
    }

    pub fn derive_robot_key(&self, robot_id: &RobotId) -> RobotKey {
        let seed = Digest::compute(
            "qlease/proxied-robot-seed",
            &(self.proxy_secret_seed, robot_id),
        );
        RobotKey::from_seed(&seed.0)
    }

    /// Returns a public name that proxies share if they have the same key and read the same topics.
    pub fn compute_tag(&self, interfaces: &[Interface]) -> String {
        let prefixes = BTreeSet::from_iter(interfaces.iter().map(|interface| &interface.prefix));
        let digest = Digest::compute("qlease/proxy-tag", &(self.proxy_secret_seed, prefixes));
        format!("{:.16}", digest.to_string())
    }
}
