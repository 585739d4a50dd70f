//! The name or address of a machine.

use std::net::{IpAddr, SocketAddr};

use qlease_config::HostAddress;
use qlease_registry::limits::NAME_SIZE_MAX;
use serde::{Deserialize, Serialize};

/// A lowercase host name or an IP address. It is also a valid file name and gateway name.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Host(pub String);

impl TryFrom<String> for Host {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let name = text.strip_suffix('.').unwrap_or(&text).to_ascii_lowercase();
        let is_label = |label: &str| {
            label.starts_with(|character: char| character.is_ascii_alphanumeric())
                && label
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte))
                && label != "localhost"
        };
        let is_reachable = match text.parse::<IpAddr>().map(|ip| ip.to_canonical()) {
            Ok(IpAddr::V4(ip)) if ip.is_broadcast() => false,
            Ok(IpAddr::V6(ip)) if ip.is_unicast_link_local() => false,
            Ok(ip) => !(ip.is_unspecified() || ip.is_loopback() || ip.is_multicast()),
            // A name that ends in a number is a mistyped IPv4 address.
            Err(_) => {
                name.split('.').all(is_label)
                    && name
                        .rsplit('.')
                        .take(1)
                        .all(|label| label.parse::<u64>().is_err())
            }
        };
        let is_valid = is_reachable
            && text.starts_with(|character: char| character.is_ascii_alphanumeric())
            && text.len() <= NAME_SIZE_MAX;
        if !is_valid {
            return Err(format!(
                "host is {text:?}, expected a name or IP address that other machines can reach, without a port and of at most {NAME_SIZE_MAX} bytes"
            ));
        }
        Ok(Self(text.to_ascii_lowercase()))
    }
}

impl Host {
    pub fn get_address(&self, port: u16) -> HostAddress {
        match self.0.parse() {
            Ok(ip_address) => SocketAddr::new(ip_address, port).into(),
            Err(_) => format!("{}:{port}", self.0)
                .parse()
                .expect("host and port are validated"),
        }
    }
}
