//! The join token file: everything that a new robot needs besides its ID.

use std::path::Path;

use qlease_core::join::JoinSecret;
use qlease_core::{Digest, TrustBundle, WallTime};
use serde::{Deserialize, Serialize};

use crate::file::{FormatVersion, TOML_SIZE_MAX};
use crate::{ConfigError, HostAddress, read_file};

/// The content of a join token file. The cluster holds the zones, the labels and the count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JoinTokenFile {
    /// The name of the site.
    pub site: String,
    /// The site's gateways.
    pub gateways: Vec<HostAddress>,
    /// A copy of the registered expiry, for an early error on the robot.
    #[serde(rename = "expiry_us")]
    pub expiry: WallTime,
    /// Authenticates join requests.
    pub secret: JoinSecret,
    /// The robot's root of trust.
    pub bundle: TrustBundle,
}

/// The text is not an intact join token. The cause never quotes the text, which holds a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("join token is damaged or invalid: {0}; copy the file again")]
pub struct JoinTokenError(&'static str);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Envelope {
    format_version: FormatVersion,
    /// Detects damage, not forgery.
    checksum: Digest,
    token: JoinTokenFile,
}

impl JoinTokenFile {
    /// Reads and checks the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::decode(&read_file(path, TOML_SIZE_MAX)?)
            .map_err(|error| ConfigError::from_message(path, error))
    }

    /// Parses and checks the content of a file.
    pub fn decode(bytes: &[u8]) -> Result<Self, JoinTokenError> {
        let Envelope {
            checksum, token, ..
        } = toml::from_slice(bytes)
            .map_err(|_| JoinTokenError("content is not a complete token of format_version 1"))?;
        if checksum != token.compute_checksum() {
            return Err(JoinTokenError("checksum does not match the content"));
        }
        token
            .bundle
            .validate()
            .map_err(|_| JoinTokenError("trust bundle is invalid"))?;
        Ok(token)
    }

    /// Returns the content of the file.
    pub fn encode(&self) -> String {
        let envelope = Envelope {
            format_version: FormatVersion,
            checksum: self.compute_checksum(),
            token: self.clone(),
        };
        toml::to_string(&envelope).expect("TOML represents every field")
    }

    fn compute_checksum(&self) -> Digest {
        let gateways = Vec::from_iter(self.gateways.iter().map(HostAddress::as_str));
        Digest::compute(
            "qlease/join-token-file",
            &(
                &self.site,
                gateways,
                self.expiry,
                &self.secret,
                &self.bundle,
            ),
        )
    }
}
