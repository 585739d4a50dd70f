//! The command line.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};
use qlease_config::{CellName, MonitoringTlsConfig};
use qlease_monitoring::LogArguments;
use qlease_vehicle::{VdaVersion, is_topic_level};

use crate::broker::{BrokerOptions, PACKET_SIZE_MAX};
use crate::tls::create_tls_config;
use crate::topics::{Interface, Protocol};

const MQTT_PORT: u16 = 1883;
const MQTT_TLS_PORT: u16 = 8883;
const LOOPBACK_HOSTS: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

/// Pause the revoked and retired vehicles of one site, and vouch for the positions of the others.
///
/// MQTT_USERNAME and MQTT_PASSWORD hold the broker credentials, if it needs any, and MQTT_KEY_PASSWORD
/// that of an encrypted --key-file.
#[derive(Parser)]
#[command(name = "qlease-vda5050", version)]
pub struct Arguments {
    /// The site of the vehicles
    #[arg(long)]
    pub site: String,
    /// An operator's configuration file; the viewer role is sufficient
    #[arg(long = "config", value_name = "FILE", env = "QLEASE_CONFIG")]
    pub config_file: PathBuf,
    /// Only these cells of the configuration, separated by commas [default: all]
    #[arg(
        long = "cell",
        value_name = "NAME",
        env = "QLEASE_CELL",
        value_delimiter = ','
    )]
    pub cells: Vec<CellName>,
    /// 2.x.y or 3.x.y, such as 2.1.0; repeat it for both major versions
    #[arg(
        long = "vda-version",
        value_name = "VERSION",
        required_unless_present = "massrobotics_prefix"
    )]
    vda_versions: Vec<VdaVersion>,
    /// The topic levels before the manufacturer [default: uagv/v2 or vda5050/v3]
    #[arg(long, value_name = "PREFIX", value_parser = parse_prefix)]
    topic_prefix: Option<String>,
    /// Read MassRobotics status reports from PREFIX/MANUFACTURER/UUID/statusReport
    #[arg(long, value_name = "PREFIX", value_parser = parse_prefix, requires = "state_directory")]
    pub massrobotics_prefix: Option<String>,
    /// Accept those reports over WebSocket, at USER:PASSWORD@IP:PORT/MANUFACTURER with the broker's credentials
    #[arg(
        long = "massrobotics-listen",
        value_name = "IP:PORT",
        requires = "massrobotics_prefix"
    )]
    pub massrobotics_address: Option<SocketAddr>,
    /// Use TLS there, with the certificate and the key in this file (PEM)
    #[arg(long, value_name = "FILE", requires = "massrobotics_address")]
    pub massrobotics_certificate_file: Option<PathBuf>,
    /// Vouch for vehicles with the key in this directory [default: only pause them]
    #[arg(long = "state-dir", value_name = "DIR")]
    pub state_directory: Option<PathBuf>,
    /// Let new vehicles wait for approval, with a file from `qlease robot join-token create --proxied`
    #[arg(long, value_name = "FILE", requires = "state_directory")]
    pub token_file: Option<PathBuf>,
    /// The error bounds and the geometry of each type of vehicle (TOML)
    #[arg(long, value_name = "FILE", requires = "state_directory")]
    pub vehicle_file: Option<PathBuf>,
    /// Vouch even if any host can publish a vehicle's position
    // It is off because such a host could make an impostor trusted. It suits a broker that only the
    // vehicles can reach, and trials. See `journal/vehicle-proxy.md`.
    #[arg(long, requires = "state_directory")]
    pub allow_anonymous_broker: bool,
    /// Has no effect, because the proxy needs no other program
    #[arg(long = "qlease", hide = true)]
    _program: Option<PathBuf>,
    #[command(flatten)]
    pub broker: BrokerArguments,
    #[command(flatten)]
    pub monitoring: MonitoringArguments,
    #[command(flatten)]
    pub logging: LogArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Broker")]
pub struct BrokerArguments {
    /// The name or address of the MQTT broker
    #[arg(long, value_name = "HOST")]
    broker_host: String,
    /// [default: 1883, or 8883 with --ca-file]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    broker_port: Option<u16>,
    /// Use TLS, and trust the certificates in this file
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Present this client certificate (PEM)
    #[arg(long, value_name = "FILE", requires = "ca_file")]
    certificate_file: Option<PathBuf>,
    /// Its private key, unless --certificate-file holds it
    #[arg(long, value_name = "FILE", requires = "certificate_file")]
    key_file: Option<PathBuf>,
    /// Exchange passwords with other hosts without TLS
    #[arg(long)]
    allow_plaintext_password: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Monitoring")]
pub struct MonitoringArguments {
    /// Serve /metrics, /livez and /readyz
    #[arg(long, value_name = "IP:PORT")]
    pub monitoring_address: Option<SocketAddr>,
    /// Require TLS and a bearer token of other hosts, and present this certificate (PEM)
    #[arg(long, value_name = "FILE", requires_all = ["monitoring_address", "monitoring_key_file", "monitoring_token_file"])]
    monitoring_certificate_file: Option<PathBuf>,
    /// Its private key
    #[arg(long, value_name = "FILE", requires = "monitoring_certificate_file")]
    monitoring_key_file: Option<PathBuf>,
    /// The bearer token
    #[arg(long, value_name = "FILE", requires = "monitoring_certificate_file")]
    monitoring_token_file: Option<PathBuf>,
}

impl MonitoringArguments {
    pub fn create_tls_config(&self) -> Option<MonitoringTlsConfig> {
        Some(MonitoringTlsConfig {
            certificate_file: self.monitoring_certificate_file.clone()?,
            key_file: self.monitoring_key_file.clone()?,
            token_file: self.monitoring_token_file.clone()?,
        })
    }
}

impl Arguments {
    /// Ends the process with a usage error if options contradict each other.
    pub fn exit_if_invalid(&self) {
        let interfaces = self.list_interfaces();
        let is_repeated = |(index, interface): (usize, &Interface)| {
            (interfaces[..index].iter()).any(|other| other.prefix == interface.prefix)
        };
        let message = if read_variable("MQTT_PASSWORD").is_some()
            && !self.broker.can_send_password()
        {
            "MQTT_PASSWORD requires --ca-file or --allow-plaintext-password"
        } else if interfaces.iter().enumerate().any(is_repeated) {
            "two protocols have the same topic prefix; pass one --vda-version for each major version, and --topic-prefix with only one"
        } else if self
            .massrobotics_address
            .is_some_and(|address| !address.ip().is_loopback())
            && self.massrobotics_certificate_file.is_none()
            && !self.broker.allow_plaintext_password
        {
            "--massrobotics-listen requires --massrobotics-certificate-file or --allow-plaintext-password"
        } else if self.massrobotics_prefix.as_deref() == Some("") {
            "--massrobotics-prefix is empty, expected one or more topic levels"
        } else if self.state_directory.is_some() && !is_topic_level(&self.site) {
            "--site is not valid as one level of an MQTT topic"
        } else {
            return;
        };
        Self::command()
            .error(ErrorKind::ArgumentConflict, message)
            .exit()
    }

    pub fn list_interfaces(&self) -> Vec<Interface> {
        let prefix = self.topic_prefix.as_deref().filter(|text| !text.is_empty());
        let vda_interfaces = self.vda_versions.iter().map(|&version| Interface {
            prefix: prefix.unwrap_or(version.get_topic_prefix()).into(),
            protocol: Protocol::Vda5050(version),
        });
        let massrobotics_interface = self.massrobotics_prefix.clone().map(|prefix| Interface {
            prefix,
            protocol: Protocol::MassRobotics,
        });
        vda_interfaces.chain(massrobotics_interface).collect()
    }
}

impl BrokerArguments {
    /// Reads the credentials and the certificates.
    pub fn create_options(&self) -> anyhow::Result<BrokerOptions> {
        let create_tls = |certificate_file: Option<&PathBuf>| {
            let identity = certificate_file
                .map(|path| (path.as_path(), self.key_file.as_deref().unwrap_or(path)));
            let password = read_variable("MQTT_KEY_PASSWORD").unwrap_or_default();
            (self.ca_file.as_deref())
                .map(|ca_file| create_tls_config(ca_file, identity, &password))
                .transpose()
        };
        Ok(BrokerOptions {
            host: self.broker_host.clone(),
            port: self.get_port(),
            packet_size_max: PACKET_SIZE_MAX,
            credentials: read_variable("MQTT_USERNAME")
                .map(|name| (name, read_variable("MQTT_PASSWORD").unwrap_or_default())),
            tls: create_tls(self.certificate_file.as_ref())?,
            anonymous_tls: create_tls(None)?,
        })
    }

    fn get_port(&self) -> u16 {
        let default_port = self.ca_file.as_ref().map_or(MQTT_PORT, |_| MQTT_TLS_PORT);
        self.broker_port.unwrap_or(default_port)
    }

    fn can_send_password(&self) -> bool {
        self.ca_file.is_some()
            || self.allow_plaintext_password
            || LOOPBACK_HOSTS.contains(&self.broker_host.as_str())
    }
}

fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

fn parse_prefix(text: &str) -> Result<String, &'static str> {
    if text.contains(['+', '#']) {
        return Err("it contains an MQTT wildcard");
    }
    Ok(text.trim_end_matches('/').into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn password_for_a_remote_broker_needs_tls_or_an_option() {
        for (options, can_send_password, port) in [
            ("--broker-host=broker.example", false, 1883),
            ("--broker-host=localhost", true, 1883),
            (
                "--broker-host=broker.example --allow-plaintext-password",
                true,
                1883,
            ),
            ("--broker-host=broker.example --ca-file=ca.pem", true, 8883),
        ] {
            let line = format!("proxy --site=north --config=a --vda-version=3.0.0 {options}");
            let broker = Arguments::parse_from(line.split(' ')).broker;
            assert_eq!(
                (broker.can_send_password(), broker.get_port()),
                (can_send_password, port)
            );
        }
    }
}
