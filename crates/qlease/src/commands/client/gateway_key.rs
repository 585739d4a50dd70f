//! `qlease gateway-key`: the keys with which gateways read their site's feed.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use qlease_client::{FeedAccess, GatewayKeyView};
use qlease_config::gateway_key::read_gateway_public_file;
use qlease_registry::{Command, GatewayKey, GatewayKeyChange};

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

pub async fn run_command(
    command: GatewayKeyCommand,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let ((change, question), decision) = match command {
        GatewayKeyCommand::List => {
            let access = session.client.get_feed_access().await?;
            print_notes("warning", &access.list_warnings());
            return session
                .output
                .print_result(&access, || format_keys(&access.keys));
        }
        GatewayKeyCommand::Add {
            public_files,
            decision,
        } => (plan_addition(session, &public_files).await?, decision),
        GatewayKeyCommand::Withdraw {
            prefixes,
            is_superseded,
            decision,
        } => {
            let access = session.client.get_feed_access().await?;
            (
                plan_withdrawal(&access, &prefixes, is_superseded)?,
                decision,
            )
        }
        GatewayKeyCommand::Require {
            is_forced,
            decision,
        } => {
            if !is_forced {
                check_gateways_have_keys(&session.client.get_feed_access().await?)?;
            }
            let question = "Refuse every gateway without a registered key? This cannot be undone.";
            ((GatewayKeyChange::Require, question.into()), decision)
        }
    };
    decision.confirmation.require_confirmation(|| question)?;
    let command = Command::ChangeGatewayKeys(change);
    session
        .submit_decision(&session.client.sign_decision(command, decision.get_reason()))
        .await
}

/// Returns the change and the question that confirms it. The question lists every key, because a
/// file chooses the site that it may read.
async fn plan_addition(
    session: &OperatorSession,
    public_files: &[PathBuf],
) -> anyhow::Result<(GatewayKeyChange, String)> {
    let sites = session.client.get_site_directory().await?;
    let (mut keys, mut rows) = (Vec::new(), Vec::new());
    for path in public_files {
        let (file, file_name) = (read_gateway_public_file(path)?, path.display().to_string());
        sites
            .find_site(&file.site)
            .with_context(|| file_name.clone())?;
        let key = GatewayKey::new(&file.site, &file.name, &file.public_key);
        rows.push([file_name, file.site, file.name, key.fingerprint.to_string()]);
        keys.push(key);
    }
    let question = format!(
        "{}\nAdd {}?",
        format_table(["FILE", "SITE", "GATEWAY", "FINGERPRINT"], rows),
        format_count(keys.len(), "gateway key")
    );
    Ok((GatewayKeyChange::Add(keys), question))
}

fn plan_withdrawal(
    access: &FeedAccess,
    prefixes: &[String],
    is_superseded: bool,
) -> anyhow::Result<(GatewayKeyChange, String)> {
    let keys = if is_superseded {
        access.find_superseded_keys()
    } else {
        prefixes
            .iter()
            .map(|prefix| find_key(access, prefix))
            .collect::<Result<_, _>>()?
    };
    ensure!(
        !keys.is_empty(),
        "no key is superseded; restart each gateway with its new key first"
    );
    let fingerprints = BTreeSet::from_iter(keys.iter().map(|key| key.fingerprint));
    print_notes(
        "warning: robots will slow down, because no other gateway is connected for site",
        &access.find_dependent_sites(&fingerprints),
    );
    let question = format!(
        "{}\nWithdraw {} permanently?",
        format_keys(keys),
        format_count(fingerprints.len(), "gateway key")
    );
    Ok((
        GatewayKeyChange::Withdraw(Vec::from_iter(fingerprints)),
        question,
    ))
}

fn find_key<'a>(access: &'a FeedAccess, prefix: &str) -> Result<&'a GatewayKeyView, CommandError> {
    if prefix.len() < PREFIX_LENGTH_MIN {
        return Err(CommandError::Usage(format!(
            "fingerprint is {prefix:?}, expected at least {PREFIX_LENGTH_MIN} digits"
        )));
    }
    let digits = prefix.to_ascii_lowercase();
    let matches = Vec::from_iter(
        access
            .keys
            .iter()
            .filter(|key| key.fingerprint.to_string().starts_with(&digits)),
    );
    match matches[..] {
        [key] => Ok(key),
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
