//! `qlease lease`: fetches a robot's self-contained lease, and verifies one offline.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use qlease_agent::{GatewayResolver, bind_udp_socket};
use qlease_client::{ClientError, Fleet, InputError, format_time};
use qlease_clock::read_clocks;
use qlease_config::{
    CellConfig, CellName, HostAddress, OutputKind, read_file, read_trust_bundle, write_output_file,
};
use qlease_core::lease::LEASE_SIZE_MAX;
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{
    Digest, Epoch, Lease, ReplicaId, RobotId, SiteId, SiteVersion, TrustBundle, ZoneId,
};
use qlease_registry::RobotStatus;
use qlease_robot::udp::{FetchError, fetch_lease};
use qlease_robot::{ConservativeReason, RobotConfig, RobotSettings};
use serde::Serialize;

use super::session::SessionArguments;
use crate::exit_code::{CommandError, name_cell};

#[derive(clap::Subcommand)]
pub enum LeaseCommand {
    /// Fetch a robot's current lease from the gateways of its site
    Fetch(FetchArguments),
    /// Check offline whether a robot would accept a lease now
    Verify(VerifyArguments),
}

#[derive(clap::Args)]
pub struct FetchArguments {
    /// The robot
    #[arg(value_name = "ID")]
    robot_id: RobotId,
    /// The file to write
    #[arg(long = "out", value_name = "FILE")]
    output_file: PathBuf,
    /// The robot's site; without it the replicas are asked
    #[arg(long = "site", value_name = "NAME")]
    site_name: Option<String>,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// The lease
    #[arg(value_name = "FILE")]
    lease_file: PathBuf,
    /// The trust bundle to use instead of the one in the operator's configuration
    #[arg(long = "trust-bundle", value_name = "FILE")]
    trust_bundle_file: Option<PathBuf>,
    /// Fail unless the lease is for this site
    #[arg(long = "site", value_name = "NAME")]
    site_name: Option<String>,
}

#[derive(Serialize)]
struct LeaseReport {
    #[serde(skip_serializing_if = "Option::is_none")]
    cell: Option<CellName>,
    robot_id: RobotId,
    site_id: SiteId,
    zone_ids: Vec<ZoneId>,
    key_hash: Digest,
    site_version: SiteVersion,
    epoch: Epoch,
    signers: Vec<ReplicaId>,
    issued_at: String,
    expires_at: String,
    /// The time for which a robot would still accept the lease.
    remaining_ms: u128,
}

pub async fn run_command(command: LeaseCommand, session: &SessionArguments) -> anyhow::Result<()> {
    let report = match command {
        LeaseCommand::Fetch(arguments) => fetch_lease_file(arguments, session).await?,
        LeaseCommand::Verify(arguments) => verify_lease_file(&arguments, session)?,
    };
    session.output.print_outcome(&report, || {
        let cell = report.cell.as_ref().map(|name| format!(" in cell {name}"));
        format!(
            "Lease of {}{} is valid for {} ms: site version {}, epoch {}, {} signatures, expiry {}",
            report.robot_id,
            cell.unwrap_or_default(),
            report.remaining_ms,
            report.site_version,
            report.epoch,
            report.signers.len(),
            report.expires_at
        )
    });
    Ok(())
}

async fn fetch_lease_file(
    arguments: FetchArguments,
    session: &SessionArguments,
) -> anyhow::Result<LeaseReport> {
    let robot_id = &arguments.robot_id;
    let mut fleet_config = session.load_selected_cells()?;
    let (cell, site_name) = match arguments.site_name {
        Some(site_name) => (None, site_name),
        None => find_site_name(&session.connect_fleet()?.fleet, robot_id).await?,
    };
    if !(fleet_config.cells.values()).any(|cell| cell.gateways.contains_key(&site_name)) {
        add_published_gateways(&mut fleet_config, &site_name, session)
            .await
            .with_context(|| {
                format!("the operator configuration has no gateways for site {site_name:?}")
            })?;
    }
    let (names, configs): (Vec<_>, Vec<_>) = (fleet_config.list_cells())
        .filter(|(name, _)| cell.as_ref().is_none_or(|cell| cell == *name))
        .filter(|(_, config)| config.gateways.contains_key(&site_name))
        .unzip();
    let operator_config = match &configs[..] {
        [] => bail!("the operator configuration has no gateways for site {site_name:?}"),
        [config] => config,
        _ => bail!(ClientError::from(InputError::SeveralCells(
            names.into_iter().cloned().collect()
        ))),
    };
    let addresses = &operator_config.gateways[&site_name];
    let (socket, gateways) = open_socket(addresses).await?;
    let config = RobotConfig {
        robot_id: robot_id.clone(),
        site: SiteId::from_name(&site_name),
        trust_bundle: operator_config.read_newest_trust_bundle()?.into(),
        gateways,
        settings: RobotSettings::default(),
    };
    let (lease, bundle) = match fetch_lease(
        &config,
        &socket,
        generate_random_bytes(),
        session.get_timeout(),
    ) {
        Ok(fetched) => fetched,
        Err(error) => {
            let message = format!("no lease for robot {robot_id}: {error}");
            ensure!(
                matches!(error, FetchError::Unavailable(ConservativeReason::NoQuorum)),
                message
            );
            bail!(CommandError::NoQuorum(message));
        }
    };
    if bundle.epoch > config.trust_bundle.epoch {
        let bundle_file = operator_config.get_newest_bundle_file(bundle.cluster);
        let files = qlease_config::OperatorFiles::new(&operator_config.key_file);
        if let Err(error) = files.write_newest_bundle(&bundle_file, &bundle) {
            crate::terminal::print_note(format_args!(
                "warning: cannot persist the newest trust bundle: {error}"
            ));
        }
    }
    let mut report = verify_lease(&lease, &bundle)?;
    report.cell = fleet_config.has_cell_tables.then(|| names[0].clone());
    write_output_file(
        &arguments.output_file,
        &lease.encode(),
        OutputKind::Binary(|bytes| Lease::decode(bytes).is_ok()),
    )?;
    Ok(report)
}

fn verify_lease_file(
    arguments: &VerifyArguments,
    session: &SessionArguments,
) -> anyhow::Result<LeaseReport> {
    let bundles = match &arguments.trust_bundle_file {
        Some(path) => vec![(None, read_trust_bundle(path)?)],
        None => read_cell_bundles(arguments.site_name.as_deref(), session)?,
    };
    let path = &arguments.lease_file;
    let lease = Lease::decode(&read_file(path, LEASE_SIZE_MAX as u64)?)
        .with_context(|| format!("{} is not a lease", path.display()))?;
    let results = bundles.into_iter().map(|(cell, bundle)| {
        let report =
            verify_lease(&lease, &bundle).map_err(|error| name_cell(error, cell.as_ref()))?;
        anyhow::Ok(LeaseReport { cell, ..report })
    });
    let (reports, errors): (Vec<_>, Vec<_>) = results.partition(Result::is_ok);
    let Some(Ok(report)) = reports.into_iter().next() else {
        let errors = errors.into_iter().filter_map(Result::err);
        let causes = Vec::from_iter(errors.map(|error| format!("{error:#}")));
        bail!("{} is not valid: {}", path.display(), causes.join("\n"));
    };
    if let Some(site_name) = &arguments.site_name {
        ensure!(
            report.site_id == SiteId::from_name(site_name),
            "{} is not for site {site_name:?}",
            path.display()
        );
    }
    Ok(report)
}

async fn add_published_gateways(
    config: &mut qlease_config::FleetConfig,
    site_name: &str,
    session: &SessionArguments,
) -> anyhow::Result<()> {
    let client = session
        .connect_fleet()?
        .fleet
        .find_site_cell(site_name)
        .await?;
    let addresses = HostAddress::list_published(&client.get_gateway_directory().await?, site_name);
    ensure!(!addresses.is_empty(), "none are published");
    let mut cells = config.cells.iter_mut();
    let (_, cell) = (cells.find(|(name, _)| {
        client
            .get_cell_name()
            .is_none_or(|expected| expected == *name)
    }))
    .expect("the client is of a configured cell");
    cell.gateways.insert(site_name.into(), addresses);
    Ok(())
}

/// Reads the bundles of the cells that list gateways of `site`, or of all cells if none does.
fn read_cell_bundles(
    site: Option<&str>,
    session: &SessionArguments,
) -> anyhow::Result<Vec<(Option<CellName>, TrustBundle)>> {
    let mut config = session.load_selected_cells()?;
    let has_site = |cell: &CellConfig| site.is_some_and(|site| cell.gateways.contains_key(site));
    if config.cells.values().any(has_site) {
        config.cells.retain(|_, cell| has_site(cell));
    }
    let bundles = config.list_cells().map(|(name, cell)| {
        let name = config.has_cell_tables.then(|| name.clone());
        Ok((name, cell.read_newest_trust_bundle()?))
    });
    bundles.collect()
}

fn verify_lease(lease: &Lease, bundle: &TrustBundle) -> anyhow::Result<LeaseReport> {
    let now = read_clocks();
    let verified = lease.verify(bundle, now)?;
    let expiry = verified.certificate.get_expiry();
    let expiry = verified
        .grant
        .terms
        .get_end()
        .map_or(expiry, |end| end.min(expiry));
    Ok(LeaseReport {
        cell: None,
        site_id: verified.site,
        zone_ids: verified.grant.zones.iter().collect(),
        key_hash: verified.grant.key_hash,
        robot_id: verified.grant.robot,
        site_version: verified.site_version,
        epoch: bundle.epoch,
        signers: lease
            .certificate
            .entries
            .iter()
            .map(|entry| entry.attestation.replica)
            .collect(),
        issued_at: format_time(verified.certificate.get_issue_time()),
        expires_at: format_time(expiry),
        remaining_ms: verified
            .valid_until
            .saturating_duration_since(now.monotonic)
            .as_millis(),
    })
}

async fn find_site_name(
    fleet: &Fleet,
    robot_id: &RobotId,
) -> anyhow::Result<(Option<CellName>, String)> {
    let (client, _) = fleet.locate_robot(robot_id).await?;
    let (sites, record) =
        tokio::try_join!(client.get_site_directory(), client.get_robot(robot_id))?;
    let site_name = sites
        .describe_robot(robot_id, &record)
        .site
        .filter(|_| record.status == RobotStatus::Active);
    let site_name = site_name
        .with_context(|| format!("no lease for robot {robot_id}: it is {}", record.status))?;
    Ok((client.get_cell_name().cloned(), site_name))
}

/// Opens a socket for every IP version of the host, and resolves `addresses` for it.
async fn open_socket(addresses: &[HostAddress]) -> anyhow::Result<(UdpSocket, Vec<SocketAddr>)> {
    let socket = bind_udp_socket((Ipv6Addr::UNSPECIFIED, 0).into())
        .or_else(|_| bind_udp_socket((Ipv4Addr::UNSPECIFIED, 0).into()))
        .context("cannot open a UDP socket")?;
    let resolver = GatewayResolver::new(addresses, socket.local_addr()?);
    Ok((socket, resolver.resolve_addresses().await?))
}
