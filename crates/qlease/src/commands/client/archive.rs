//! The archive file that `qlease audit` and `qlease backup` both write and verify.

use std::path::{Path, PathBuf};

use anyhow::Context;
use qlease_client::archive::{ExportOptions, ExportedPart, VerifiedArchive, verify_archive};
use qlease_client::format_time;
use qlease_config::read_trust_bundle;
use qlease_core::TrustBundle;
use serde_json::{Value, json};

use super::session::{OperatorSession, SessionArguments};
use crate::terminal::{OutputFormat, create_progress_bar, format_count};

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The file to write
    #[arg(long = "out", value_name = "FILE")]
    output_file: PathBuf,
    /// Write only the decisions that follow those of this earlier file
    #[arg(long = "after", value_name = "PREVIOUS")]
    previous_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ArchiveArguments {
    /// The file from `qlease audit export` or `qlease backup create`, then each one made with --after
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// A trust bundle of the cluster that wrote the files [default: that of --config]
    #[arg(long = "trust-bundle", value_name = "FILE")]
    trust_bundle_file: Option<PathBuf>,
}

impl ExportArguments {
    pub fn into_options(self, keeps_signatures: bool) -> ExportOptions {
        ExportOptions {
            output_file: self.output_file,
            previous_file: self.previous_file,
            keeps_signatures,
        }
    }
}

impl ArchiveArguments {
    pub fn read_archive(&self, session: &SessionArguments) -> anyhow::Result<VerifiedArchive> {
        let bundle = load_trust_bundle(self.trust_bundle_file.as_deref(), session)?;
        verify_files(&self.files, &bundle)
    }
}

pub fn verify_files(paths: &[PathBuf], bundle: &TrustBundle) -> anyhow::Result<VerifiedArchive> {
    verify_archive(paths, bundle).map_err(|error| {
        anyhow::Error::new(error.cause).context(paths[error.index].display().to_string())
    })
}

pub fn load_trust_bundle(
    path: Option<&Path>,
    session: &SessionArguments,
) -> anyhow::Result<TrustBundle> {
    Ok(match path {
        Some(path) => read_trust_bundle(path)?,
        None => session.load_config()?.read_trust_bundle()?,
    })
}

pub async fn export_archive(
    options: ExportOptions,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let progress_bar = create_progress_bar(0, "decisions");
    let show_progress = |written_count, total_count| {
        progress_bar.set_length(total_count);
        progress_bar.set_position(written_count);
    };
    let part = session
        .client
        .export_archive(&options, show_progress)
        .await
        .with_context(|| format!("cannot export to {}", options.output_file.display()))?;
    drop(progress_bar);
    let (summary, text) = describe_part(&part);
    session.output.print_outcome(&summary, || text);
    Ok(())
}

pub fn print_archive(archive: &VerifiedArchive, output: OutputFormat) -> anyhow::Result<()> {
    let (summary, text) = describe_archive(archive);
    output.print_outcome(&summary, || text);
    Ok(())
}

/// Returns the JSON and the text output.
pub fn describe_part(part: &ExportedPart) -> (Value, String) {
    let (mut summary, mut text) = match &part.archive {
        Some(archive) => describe_archive(archive),
        None => (
            json!({ "decision_count": part.head.sequence, "log_hash": part.head.log_hash }),
            format!("Log hash: {}", part.head.log_hash),
        ),
    };
    summary["written_decision_count"] = part.decision_count.into();
    let earlier_count = part.head.sequence - part.decision_count;
    if earlier_count > 0 {
        let written_count = format_count(part.decision_count as usize, "decision");
        text = format!(
            "Wrote and verified {written_count}. Keep the earlier parts, which hold the first {earlier_count}.\n{text}"
        );
    }
    (summary, text)
}

fn describe_archive(archive: &VerifiedArchive) -> (Value, String) {
    let registry = &archive.registry;
    let head = registry.log_head();
    let last_decision_at = format_time(archive.last_decision_time);
    let exported_at = archive.export_time.map(format_time);
    let summary = json!({
        "cluster_id": registry.get_trust_bundle().cluster,
        "decision_count": head.sequence,
        "unsigned_decision_count": archive.unsigned_decision_count,
        "log_hash": head.log_hash,
        "last_decision_at": last_decision_at,
        "exported_at": exported_at,
        "replica_fingerprints": archive.removals.get_replica_keys(),
        "site_count": registry.iter_sites().len(),
        "robot_count": registry.iter_robots().len(),
    });
    let signers = match archive.unsigned_decision_count {
        0 => "a quorum of replicas, and each decision's operators",
        _ => "a quorum of replicas; only `qlease audit export` keeps all those of operators",
    };
    let exported_at = exported_at.as_deref().unwrap_or("not recorded");
    let text = format!(
        "Verified {} of cluster {}, with {} and {}.\nExported:      {exported_at}\nLast decision: {last_decision_at}, by its author's clock\nLog hash:      {}\nSignatures:    {signers}",
        format_count(head.sequence as usize, "decision"),
        registry.get_trust_bundle().cluster,
        format_count(registry.iter_sites().len(), "site"),
        format_count(registry.iter_robots().len(), "robot"),
        head.log_hash
    );
    (summary, text)
}
