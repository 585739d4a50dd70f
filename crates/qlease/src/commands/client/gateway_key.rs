//! `qlease gateway-key`: the keys with which gateways read their site's feed.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use qlease_client::{Client, ClientError, FeedAccess, GatewayKeyView};
use qlease_config::gateway_key::read_gateway_public_file;
use qlease_core::Digest;
use qlease_registry::{Command, GatewayKey, GatewayKeyChange};

use super::fleet_session::{FleetSession, Section};
use super::session::{DecisionArguments, OperatorSession};
use crate::exit_code::CommandError;
use crate::terminal::{format_count, format_table, print_notes};

/// The fewest hexadecimal digits that select a key.
const PREFIX_LENGTH_MIN: usize = 8;

#[derive(clap::Subcommand)]
pub enum GatewayKeyCommand {
    /// List the keys, and whether a gateway is connected with each
    List,
    /// Let keys read the feed of the site that their file names
    Add {
        /// The gateway.pub files that `qlease keygen gateway` wrote
        #[arg(value_name = "FILE", required = true)]
        public_files: Vec<PathBuf>,
        #[command(flatten)]
        decision: DecisionArguments,
    },
    /// End the feeds of keys permanently
    Withdraw {
        /// The fingerprints, or their first 8 or more digits
        #[arg(value_name = "FINGERPRINT", required_unless_present = "is_superseded")]
        prefixes: Vec<String>,
        /// Select every unused key whose gateway is connected with a newer one
        #[arg(long = "superseded", conflicts_with = "prefixes")]
        is_superseded: bool,
        #[command(flatten)]
        decision: DecisionArguments,
    },
    /// Permanently close the open feeds of an upgraded cluster to gateways without a key
    Require {
        /// Do so even if that cuts off a connected gateway or a site with active robots
        #[arg(long = "force")]
        is_forced: bool,
        #[command(flatten)]
        decision: DecisionArguments,
    },
}

/// The change for each cell, and the question before them.
type Plan = (Vec<(Client, GatewayKeyChange)>, String);

pub async fn run_command(command: GatewayKeyCommand, session: &FleetSession) -> anyhow::Result<()> {
    let ((changes, question), decision) = match command {
        GatewayKeyCommand::List => {
            let list_keys = async |cell: &OperatorSession| {
                let access = cell.client.get_feed_access().await?;
                cell.print_warnings(&access.list_warnings());
                Ok(Section::new(&access, format_keys(&access.keys)))
            };
            return session.print_result(session.create_sections(list_keys).await);
        }
        GatewayKeyCommand::Add {
            public_files,
            decision,
        } => (plan_addition(session, &public_files).await?, decision),
        GatewayKeyCommand::Withdraw {
            prefixes, decision, ..
        } => (plan_withdrawal(session, &prefixes).await?, decision),
        GatewayKeyCommand::Require {
            is_forced,
            decision,
        } => {
            if !is_forced {
                let accesses = session.fleet.ask_cells(Client::get_feed_access).await;
                for (_, access) in accesses.require_all()? {
                    check_gateways_have_keys(&access)?;
                }
            }
            ClientError::check_failures(session.fleet.list_unusable_cells())?;
            let question = "Refuse every gateway without a registered key? This cannot be undone.";
            let cells = session.fleet.get_cells().iter();
            let changes = cells.map(|cell| (cell.clone(), GatewayKeyChange::Require));
            ((changes.collect(), question.into()), decision)
        }
    };
    decision.confirmation.require_confirmation(|| question)?;
    let decisions = changes.into_iter().map(|(cell, change)| {
        let signed = cell.sign_decision(Command::ChangeGatewayKeys(change), decision.get_reason());
        (cell, signed)
    });
    session.submit_decisions(&Vec::from_iter(decisions)).await
}

async fn plan_addition(session: &FleetSession, public_files: &[PathBuf]) -> anyhow::Result<Plan> {
    let (mut site_cells, mut changes, mut rows) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for path in public_files {
        let (file, file_name) = (read_gateway_public_file(path)?, path.display().to_string());
        if !site_cells.contains_key(&file.site) {
            let cell = (session.fleet.find_site_cell(&file.site).await)
                .with_context(|| file_name.clone())?;
            (cell.get_site_directory().await?.find_site(&file.site))
                .with_context(|| file_name.clone())?;
            site_cells.insert(file.site.clone(), cell);
        }
        let (cell, key) = (
            &site_cells[&file.site],
            GatewayKey::new(&file.site, &file.name, &file.public_key),
        );
        let name = cell.get_cell_name().cloned();
        rows.push((
            name.clone(),
            [file_name, file.site, file.name, key.fingerprint.to_string()],
        ));
        let (_, keys) = changes.entry(name).or_insert((cell.clone(), Vec::new()));
        keys.push(key);
    }
    let question = format!(
        "{}\nAdd {}?",
        session.format_table(["FILE", "SITE", "GATEWAY", "FINGERPRINT"], 1, rows),
        format_count(public_files.len(), "gateway key")
    );
    let changes = (changes.into_values()).map(|(cell, keys)| (cell, GatewayKeyChange::Add(keys)));
    Ok((changes.collect(), question))
}

/// Without `prefixes`, it withdraws the superseded keys.
async fn plan_withdrawal(session: &FleetSession, prefixes: &[String]) -> anyhow::Result<Plan> {
    let (accesses, result) =
        (session.fleet.ask_cells(Client::get_feed_access).await).into_partial()?;
    let all_keys = accesses.iter().flat_map(|(_, access)| &access.keys);
    let found = prefixes
        .iter()
        .map(|prefix| find_fingerprint(all_keys.clone(), prefix));
    let found: Result<BTreeSet<_>, _> = found.collect();
    // A key serves one site, so a cell that does not answer has none of those that were found.
    if prefixes.is_empty() || found.is_err() {
        result?;
    }
    let (found, mut changes, mut keys) = (found?, Vec::new(), Vec::new());
    for (cell, access) in &accesses {
        let cell_keys = match prefixes {
            [] => access.find_superseded_keys(),
            _ => Vec::from_iter(
                access
                    .keys
                    .iter()
                    .filter(|key| found.contains(&key.fingerprint)),
            ),
        };
        let fingerprints = BTreeSet::from_iter(cell_keys.iter().map(|key| key.fingerprint));
        if !fingerprints.is_empty() {
            print_notes(
                "warning: robots will slow down, because no other gateway is connected for site",
                &access.find_dependent_sites(&fingerprints),
            );
            changes.push((
                cell.clone(),
                GatewayKeyChange::Withdraw(Vec::from_iter(fingerprints)),
            ));
            keys.extend(cell_keys);
        }
    }
    ensure!(
        !keys.is_empty(),
        "no key is superseded; restart each gateway with its new key first"
    );
    let key_count = format_count(keys.len(), "gateway key");
    Ok((
        changes,
        format!("{}\nWithdraw {key_count} permanently?", format_keys(keys)),
    ))
}

fn find_fingerprint<'a>(
    keys: impl Iterator<Item = &'a GatewayKeyView>,
    prefix: &str,
) -> Result<Digest, CommandError> {
    if prefix.len() < PREFIX_LENGTH_MIN {
        return Err(CommandError::Usage(format!(
            "fingerprint is {prefix:?}, expected at least {PREFIX_LENGTH_MIN} digits"
        )));
    }
    let digits = prefix.to_ascii_lowercase();
    let mut matches = BTreeSet::from_iter(keys.map(|key| key.fingerprint));
    matches.retain(|fingerprint| fingerprint.to_string().starts_with(&digits));
    match matches.first() {
        Some(fingerprint) if matches.len() == 1 => Ok(*fingerprint),
        _ => Err(CommandError::Rejected(format!(
            "fingerprint {prefix:?} matches {} registered keys, expected 1; nothing was withdrawn",
            matches.len()
        ))),
    }
}

fn check_gateways_have_keys(access: &FeedAccess) -> anyhow::Result<()> {
    print_notes("site without a gateway key", &access.sites_without_key);
    print_notes(
        "site with a gateway that lacks a registered key",
        &access.sites_with_unregistered_gateway,
    );
    ensure!(
        access.is_key_required
            || access.sites_without_key.is_empty()
                && access.sites_with_unregistered_gateway.is_empty(),
        "closing the feeds would cut off gateways; add their keys and restart them with key_file, or pass --force"
    );
    Ok(())
}

fn format_keys<'a>(keys: impl IntoIterator<Item = &'a GatewayKeyView>) -> String {
    let rows = keys.into_iter().map(|key| {
        [
            key.site.clone(),
            key.name.clone(),
            if key.is_connected { "yes" } else { "no" }.into(),
            key.fingerprint.to_string(),
        ]
    });
    format_table(["SITE", "GATEWAY", "CONNECTED", "FINGERPRINT"], rows)
}
