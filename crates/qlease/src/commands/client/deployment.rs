//! `qlease site apply`: adds what a deployment file has and the cluster lacks. It removes nothing.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use qlease_client::{ClientError, EntryResult};
use qlease_config::ConfigFile;
use qlease_config::gateway_key::{GATEWAY_PUBLIC_FILE_NAME, read_gateway_public_file};
use qlease_registry::{Acknowledgement, Command, GatewayKey, GatewayKeyChange};
use serde_json::json;

use super::report::check_results;
use super::session::{DecisionArguments, OperatorSession};
use crate::deployment::{Deployment, Site};
use crate::terminal::{print_note, print_notes};

#[derive(clap::Args)]
pub struct ApplyArguments {
    /// The description of the replicas, sites, zones and gateways
    deployment_file: PathBuf,
    /// The directory that has HOST/gateway.pub for each gateway
    #[arg(long = "hosts-dir", value_name = "DIR")]
    hosts_directory: PathBuf,
    #[command(flatten)]
    decision: DecisionArguments,
}

pub async fn apply_deployment(
    arguments: &ApplyArguments,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let deployment = Deployment::load(&arguments.deployment_file)?;
    let (client, decision) = (&session.client, &arguments.decision);
    let cluster = (deployment.find_cluster(client.get_replica_addresses())).with_context(|| {
        let file = arguments.deployment_file.display();
        format!("{file} has no cell with the replica_addresses of the operator's configuration")
    })?;
    // The file can still have the name that a zone had before `zone rename`.
    let client = &client.with_former_zone_names();
    let (sites, access) = tokio::try_join!(client.get_site_directory(), client.get_feed_access())?;
    let fingerprints = BTreeSet::from_iter(access.keys.iter().map(|key| key.fingerprint));
    let (mut commands, mut additions) = (Vec::new(), Vec::new());
    for site in cluster.sites {
        if let Some(command) = sites.plan_site(&site.get_definition()) {
            additions.push(match &command {
                Command::AddZones { zone_names, .. } => {
                    format!("zones {} of site {}", zone_names.join(", "), site.name)
                }
                _ => format!("site {}", site.name),
            });
            commands.push(command);
        }
        for key in read_site_keys(site, &arguments.hosts_directory)? {
            if !fingerprints.contains(&key.fingerprint) {
                additions.push(format!(
                    "key {} of gateway {} of site {}",
                    key.fingerprint, key.name, site.name
                ));
                commands.push(Command::ChangeGatewayKeys(GatewayKeyChange::Add(vec![key])));
            }
        }
    }
    if !commands.is_empty() {
        decision
            .confirmation
            .require_confirmation(|| format!("{}\nAdd these?", additions.join("\n")))?;
    }
    let sign_command = |command| client.sign_decision(command, decision.get_reason());
    let decisions = Vec::from_iter(commands.into_iter().map(sign_command));
    let acknowledgements = client.submit_decisions(&decisions, |_, _| ()).await;
    let (mut applied, mut errors) = (Vec::new(), Vec::new());
    for (addition, acknowledgement) in additions.into_iter().zip(acknowledgements) {
        match check_addition(acknowledgement) {
            Ok(()) => applied.push(addition),
            Err(error) => errors.push(error.context(format!("cannot add {addition}"))),
        }
    }
    session
        .output
        .print_outcome(&json!({ "additions": applied }), || {
            match (applied.is_empty(), errors.is_empty()) {
                (true, true) => "Nothing to add.".into(),
                (true, false) => "No addition is acknowledged.".into(),
                (false, _) => format!("Added:\n{}", applied.join("\n")),
            }
        });
    // An unknown outcome decides the exit code, because only it needs the command to be repeated.
    errors.sort_by_key(|error| {
        matches!(
            error.downcast_ref(),
            Some(ClientError::OutcomeUnknown { .. })
        )
    });
    let last_error = errors.pop();
    print_notes(
        "error",
        &Vec::from_iter(errors.iter().map(|error| format!("{error:#}"))),
    );
    last_error.map_or(Ok(()), Err)
}

fn check_addition(acknowledgement: Result<Acknowledgement, ClientError>) -> anyhow::Result<()> {
    let outcomes = acknowledgement?.record.outcomes;
    Ok(check_results(&Vec::from_iter(
        outcomes.iter().map(EntryResult::from),
    ))?)
}

/// A public key file comes from the gateway's host, which must not choose the site that it reads.
fn read_site_keys(site: &Site, hosts_directory: &Path) -> anyhow::Result<Vec<GatewayKey>> {
    let mut keys = Vec::new();
    for gateway in &site.gateways {
        let path = hosts_directory
            .join(&gateway.host.0)
            .join(GATEWAY_PUBLIC_FILE_NAME);
        if !path.try_exists()? {
            print_note(format_args!(
                "warning: {} does not exist, so that gateway's key is not added",
                path.display()
            ));
            continue;
        }
        let file = read_gateway_public_file(&path)?;
        ensure!(
            file.site == site.name,
            "{} has site {:?}, expected {:?}; raise key_generation to move a gateway",
            path.display(),
            file.site,
            site.name
        );
        keys.push(GatewayKey::new(
            &site.name,
            &gateway.host.0,
            &file.public_key,
        ));
    }
    Ok(keys)
}
