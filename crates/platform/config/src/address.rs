//! Addresses of other nodes.

use std::fmt;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::str::FromStr;

use qlease_core::directory::GatewayDirectory;
use serde::{Deserialize, Serialize};

/// `HOST:PORT`, where the host is a name or an IP address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct HostAddress(String);

/// The text is not `HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("address {0:?} is not HOST:PORT with a port from 1 to 65535")]
pub struct AddressError(String);

impl HostAddress {
    /// Returns the text, which `qlease-resolver` resolves.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the well-formed addresses that `directory` has for `site`.
    pub fn list_published(directory: &GatewayDirectory, site: &str) -> Vec<Self> {
        let addresses = directory.sites.get(site).into_iter().flatten();
        addresses.filter_map(|text| text.parse().ok()).collect()
    }
}

impl TryFrom<String> for HostAddress {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        match text.rsplit_once(':') {
            Some((host, port))
                if !host.is_empty()
                    && !host.contains(['/', ' '])
                    && port.parse::<NonZeroU16>().is_ok() =>
            {
                Ok(Self(text))
            }
            _ => Err(AddressError(text)),
        }
    }
}

impl FromStr for HostAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        text.to_owned().try_into()
    }
}

impl From<SocketAddr> for HostAddress {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl fmt::Display for HostAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}
