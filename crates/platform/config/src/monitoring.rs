//! The files with which a server offers its monitoring endpoints to other hosts.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// With these files, `monitoring_address` answers another host only over TLS and with the token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MonitoringTlsConfig {
    /// The server's certificate chain in PEM.
    pub certificate_file: PathBuf,
    /// The certificate's private key in PEM.
    pub key_file: PathBuf,
    /// The bearer token that a scraper presents.
    pub token_file: PathBuf,
}

impl MonitoringTlsConfig {
    /// Returns the three paths.
    pub fn get_paths_mut(&mut self) -> [&mut PathBuf; 3] {
        [
            &mut self.certificate_file,
            &mut self.key_file,
            &mut self.token_file,
        ]
    }
}
