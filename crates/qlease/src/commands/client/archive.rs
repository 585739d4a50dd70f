//! The archive file that `qlease audit` and `qlease backup` both write and verify.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Context;
use qlease_client::archive::{VerifiedArchive, verify_archive};
use qlease_client::format_time;
use qlease_config::read_trust_bundle;
use qlease_core::TrustBundle;
use serde_json::json;

use super::session::{OperatorSession, SessionArguments};
use crate::terminal::{OutputFormat, create_progress_bar, format_count};

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The file to write
    #[arg(long = "out", value_name = "FILE")]
    output_file: PathBuf,
}

#[derive(clap::Args)]
pub struct ArchiveArguments {
    /// The file from `qlease audit export` or `qlease backup create`
    file: PathBuf,
    /// A trust bundle of the cluster that wrote the file [default: that of --config]
    #[arg(long = "trust-bundle", value_name = "FILE")]
    trust_bundle_file: Option<PathBuf>,
}

impl ArchiveArguments {
    pub fn read_archive(&self, session: &SessionArguments) -> anyhow::Result<VerifiedArchive> {
        let bundle = match &self.trust_bundle_file {
            Some(path) => read_trust_bundle(path)?,
            None => session.load_config()?.read_trust_bundle()?,
        };
        read_archive(&self.file, &bundle)
    }
}

/// Exports the log, then reads the file back and verifies it.
pub async fn export_archive(
    arguments: &ExportArguments,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let path = &arguments.output_file;
    let progress_bar = create_progress_bar(0, "decisions");
    let show_progress = |written_count, total_count| {
        progress_bar.set_length(total_count);
        progress_bar.set_position(written_count);
    };
    session
        .client
        .export_archive(path, show_progress)
        .await
        .with_context(|| format!("cannot export to {}", path.display()))?;
    drop(progress_bar);
    let genesis = session.client.get_genesis().await?;
    print_archive(&read_archive(path, &genesis.trust_bundle)?, session.output)
}

pub fn print_archive(archive: &VerifiedArchive, output: OutputFormat) -> anyhow::Result<()> {
    let registry = &archive.registry;
    let head = registry.log_head();
    let last_decision_at = format_time(archive.last_entry.signed.decision.created_at);
    let summary = json!({
        "cluster_id": registry.get_trust_bundle().cluster,
        "decision_count": head.sequence,
        "log_hash": head.log_hash,
        "last_decision_at": last_decision_at,
        "site_count": registry.iter_sites().len(),
        "robot_count": registry.iter_robots().len(),
    });
    output.print_outcome(&summary, || {
        format!(
            "Verified {} of cluster {}, with {} and {}.\nLast decision: {last_decision_at}\nLog hash:      {}",
            format_count(head.sequence as usize, "decision"),
            registry.get_trust_bundle().cluster,
            format_count(registry.iter_sites().len(), "site"),
            format_count(registry.iter_robots().len(), "robot"),
            head.log_hash
        )
    });
    Ok(())
}

fn read_archive(path: &Path, bundle: &TrustBundle) -> anyhow::Result<VerifiedArchive> {
    let result = File::open(path)
        .map_err(Into::into)
        .and_then(|file| verify_archive(file, bundle));
    result.with_context(|| path.display().to_string())
}
