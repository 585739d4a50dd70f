//! A real local cluster with enrolled robots.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qlease_client::{Client, ClientOptions};
use qlease_cluster::{ClusterSpec, LocalCluster, Node};
use qlease_config::{AttestationConfig, UdpConfig};
use qlease_core::chain::CHAIN_LENGTH_MAX;
use qlease_core::radio::{AttestationTag, LeaseQuery};
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{Digest, GrantIndex, RobotId, SignatureSuite, SiteId, WallTime, ZoneId};
use qlease_fixtures::{create_enrol_action, create_site};
use qlease_registry::{Command, Outcome, RobotChange};
use qlease_robot::udp::fetch_lease;
use qlease_robot::{RobotConfig, RobotKey};
use rayon::prelude::*;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::session::RobotSession;
use crate::traffic::{Contacts, Server, Target};

/// The first robots of each site run the full robot core. They and the next one are not generated.
pub const SAMPLE_ROBOT_COUNT: u32 = 32;

/// The timeout of each unmeasured set-up step.
const SETUP_TIMEOUT: Duration = Duration::from_secs(120);

/// The interval between versions of a changing site: several in each renewal interval.
const CHANGE_INTERVAL: Duration = Duration::from_millis(500);

/// Leases fetched to learn the attestations that a robot accumulates under one header.
const TEMPLATE_FETCH_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// Robots hold the certificate and get hash chain values in one datagram
    Unchanged,
    /// Like unchanged, but one renewal in three downloads a whole lease, as in the reference workload
    Mixed,
    /// Every site changes twice a second, and every renewal downloads a whole lease
    Changing,
}

#[derive(clap::Args)]
pub struct DeploymentArguments {
    #[arg(long, value_enum)]
    pub workload: Workload,
    #[arg(long, default_value_t = SignatureSuite::CLUSTER_DEFAULT)]
    suite: SignatureSuite,
    /// Also send the key proofs and contact reports of the reference workload
    #[arg(long, value_enum, value_name = "CONTACTS", num_args = 0..=1, default_missing_value = "announced")]
    pub key_proofs: Option<Contacts>,
    /// The qlease executable [default: the one next to this program]
    #[arg(long)]
    program: Option<PathBuf>,
}

pub struct Deployment {
    pub site_count: usize,
    workload: Workload,
    contacts: Option<Contacts>,
    /// By site.
    servers: Vec<Vec<Server>>,
    _runtime: Runtime,
    pub cluster: LocalCluster,
    _directory: TempDir,
}

impl Deployment {
    /// Starts sites that each have `generated_robot_count` robots with a session, and the sample.
    pub fn start(
        arguments: &DeploymentArguments,
        site_count: usize,
        gateways_per_site: usize,
        generated_robot_count: u32,
        udp: UdpConfig,
    ) -> Result<Self> {
        let grant_count = SAMPLE_ROBOT_COUNT + 1 + generated_robot_count;
        let program = arguments
            .program
            .clone()
            .unwrap_or(std::env::current_exe()?.with_file_name("qlease"));
        let mut spec = ClusterSpec::new(program, (0..site_count).map(format_site_name).collect());
        // With the longest chain, few measurements of an unchanged site include the start of a new one.
        let mut attestation = AttestationConfig::default();
        attestation.chain_duration_ms =
            u32::from(attestation.interval_ms) * u32::from(CHAIN_LENGTH_MAX);
        (spec.gateways_per_site, spec.suite) = (gateways_per_site, arguments.suite);
        spec.gateway_overrides
            .insert("udp".to_owned(), toml::Value::try_from(udp)?);
        spec.replica_overrides.insert(
            "attestation".to_owned(),
            toml::Value::try_from(attestation)?,
        );
        let directory = tempfile::tempdir()?;
        let cluster = LocalCluster::open(directory.path(), spec)?;
        cluster.start_all()?;

        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()?;
        runtime.block_on(async {
            let client =
                Client::connect(ClientOptions::from_config(&cluster.get_operator_config())?)?
                    .with_timeout(SETUP_TIMEOUT);
            futures::future::try_join_all(
                (0..site_count).map(|site| populate_site(&client, site, grant_count)),
            )
            .await?;
            if arguments.workload == Workload::Changing {
                tokio::spawn(change_sites(client, site_count, grant_count));
            }
            anyhow::Ok(())
        })?;
        let open_sessions = |site, address| {
            // A new site gives out its grant indexes in the order of enrolment.
            let sessions = (SAMPLE_ROBOT_COUNT + 1..grant_count)
                .into_par_iter()
                .map(|index| {
                    RobotSession::open(address, create_robot_id(site, index), GrantIndex(index))
                })
                .collect::<Result<_>>()?;
            Ok(Server { address, sessions })
        };
        let list_servers = |site| {
            let addresses = cluster.get_gateway_addresses(site).into_iter();
            addresses
                .map(|address| open_sessions(site, address))
                .collect()
        };
        Ok(Self {
            site_count,
            workload: arguments.workload,
            contacts: arguments.key_proofs,
            servers: (0..site_count).map(list_servers).collect::<Result<_>>()?,
            _runtime: runtime,
            cluster,
            _directory: directory,
        })
    }

    pub fn get_pid(&self, node: Node) -> Result<u32> {
        self.cluster
            .get_pid(node)
            .with_context(|| format!("{node} is not running"))
    }

    pub fn create_robot_config(&self, site: usize, index: u32) -> RobotConfig {
        RobotConfig {
            robot_id: create_robot_id(site, index),
            site: SiteId::from_name(&format_site_name(site)),
            trust_bundle: Arc::new(self.cluster.get_trust_bundle().clone()),
            gateways: self.cluster.get_gateway_addresses(site),
            settings: Default::default(),
        }
    }

    /// Describes the current requests of the first `robot_count` generated robots of `site`, from verified leases.
    pub fn fetch_target(&self, site: usize, robot_count: usize) -> Result<Target> {
        let config = self.create_robot_config(site, SAMPLE_ROBOT_COUNT);
        let socket = UdpSocket::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)))?;
        let mut query = LeaseQuery {
            robot: config.robot_id.clone(),
            site_version: None,
            expiry: WallTime::ZERO,
            attestations: Vec::new(),
        };
        let mut table_version = Default::default();
        for _ in 0..TEMPLATE_FETCH_COUNT {
            let certificate =
                fetch_lease(&config, &socket, generate_random_bytes(), SETUP_TIMEOUT)?
                    .0
                    .certificate;
            table_version = certificate.header.version;
            if self.workload == Workload::Changing {
                break;
            }
            query.site_version = Some(certificate.header.version);
            for attestation in certificate.entries.iter().map(|entry| &entry.attestation) {
                let statement = *attestation
                    .verify(&config.trust_bundle, certificate.header.compute_hash())?
                    .get_statement();
                query.attestations.push(AttestationTag::compute(&statement));
            }
            std::thread::sleep(Duration::from_millis(
                AttestationConfig::default().interval_ms.into(),
            ));
        }
        query.attestations.sort_by_key(|tag| tag.0);
        query.attestations.dedup();
        Ok(Target {
            servers: self.servers[site].clone(),
            robot_count,
            query,
            table_version,
            is_mixed: self.workload == Workload::Mixed,
            contacts: self.contacts,
        })
    }
}

pub fn derive_robot_key(robot_id: &RobotId) -> RobotKey {
    RobotKey::from_seed(&Digest::compute("qlease/benchmark-key", robot_id).0)
}

fn format_site_name(site: usize) -> String {
    format!("site-{site}")
}

fn create_robot_id(site: usize, index: u32) -> RobotId {
    RobotId::new(&format!("robot-{site}-{index}")).expect("the ID is valid")
}

async fn populate_site(client: &Client, site: usize, grant_count: u32) -> Result<()> {
    let definition = create_site(&format_site_name(site), ["floor"]);
    client
        .submit_command(Command::CreateSite(definition), "benchmark")
        .await?;
    enrol_robots(
        client,
        (0..grant_count)
            .map(|index| create_enrolment(site, index))
            .collect(),
    )
    .await
}

/// Enrols one more robot in every site at each interval.
async fn change_sites(client: Client, site_count: usize, first_index: u32) {
    let mut interval = tokio::time::interval(CHANGE_INTERVAL);
    for index in first_index.. {
        interval.tick().await;
        let (client, changes) = (
            client.clone(),
            (0..site_count)
                .map(|site| create_enrolment(site, index))
                .collect(),
        );
        tokio::spawn(async move {
            if let Err(error) = enrol_robots(&client, changes).await {
                eprintln!("warning: a site change failed: {error:#}");
            }
        });
    }
}

fn create_enrolment(site: usize, index: u32) -> RobotChange {
    let robot_id = create_robot_id(site, index);
    let key_hash = derive_robot_key(&robot_id).get_key_hash();
    let site_id = SiteId::from_name(&format_site_name(site));
    let action = create_enrol_action(key_hash, site_id, [ZoneId(0)].into_iter().collect());
    RobotChange { robot_id, action }
}

async fn enrol_robots(client: &Client, changes: Vec<RobotChange>) -> Result<()> {
    for acknowledgement in client.change_robots(changes, "benchmark").await? {
        for outcome in &acknowledgement.record.outcomes {
            ensure!(
                matches!(outcome, Outcome::Applied { .. }),
                "an enrolment was not applied: {outcome:?}"
            );
        }
    }
    Ok(())
}
