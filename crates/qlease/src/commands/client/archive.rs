//! The archive file that `qlease audit` and `qlease backup` both write and verify.

use std::path::{Path, PathBuf};

use anyhow::Context;
use qlease_client::archive::{
    Archive, ArchiveError, ExportOptions, ExportedPart, PartError, VerifiedArchive, verify_archive,
};
use qlease_client::format_time;
use qlease_config::{CellName, read_trust_bundle};
use qlease_core::TrustBundle;
use serde_json::{Value, json};

use super::fleet_session::{FleetSession, Section};
use super::session::{OperatorSession, SessionArguments};
use crate::exit_code::CommandError;
use crate::terminal::{OutputFormat, create_progress_bar, format_count};

/// Stands for the name of a cell in a path.
const CELL_PLACEHOLDER: &str = "{cell}";

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The file to write; {cell} stands for the name of each cell
    #[arg(long = "out", value_name = "FILE")]
    output_file: PathBuf,
    /// Write only the decisions that follow those of this earlier file, or of the last of several
    #[arg(long = "after", value_name = "PREVIOUS", num_args = 1..)]
    previous_files: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct ArchiveArguments {
    /// The file from `qlease audit export` or `qlease backup create`, then each one made with --after
    #[arg(value_name = "FILE", required = true)]
    pub files: Vec<PathBuf>,
    /// A trust bundle of the cluster that wrote the files [default: that of --config]
    #[arg(long = "trust-bundle", value_name = "FILE")]
    trust_bundle_file: Option<PathBuf>,
}

/// The archives from which a command reads in place of the cluster.
#[derive(clap::Args)]
pub struct SourceArguments {
    /// Read these verified files, oldest first; {cell} stands for the name of each cell
    #[arg(long = "archive", value_name = "FILE", num_args = 1..)]
    pub archive_files: Vec<PathBuf>,
    /// A trust bundle of the cluster that wrote the files [default: that of --config]
    #[arg(long = "trust-bundle", value_name = "FILE", requires = "archive_files")]
    pub trust_bundle_file: Option<PathBuf>,
}

impl SourceArguments {
    /// Lists the archive of each selected cell. It needs neither the operator's key nor a connection.
    pub fn list_archives(&self, session: &SessionArguments) -> anyhow::Result<Vec<Archive>> {
        let create_archive = |cell: Option<&CellName>, trust_bundle| Archive {
            cell: cell.cloned(),
            files: list_cell_files(&self.archive_files, cell),
            trust_bundle,
        };
        if let Some(path) = &self.trust_bundle_file {
            return Ok(vec![create_archive(None, read_trust_bundle(path)?)]);
        }
        let config = session.load_selected_cells()?;
        check_placeholders(&self.archive_files, config.cells.len() > 1)?;
        let archives = config.list_cells().map(|(name, cell)| {
            let name = config.has_cell_tables.then_some(name);
            Ok(create_archive(name, cell.read_trust_bundle()?))
        });
        archives.collect()
    }
}

impl ExportArguments {
    pub fn into_options(self, keeps_signatures: bool) -> ExportOptions {
        ExportOptions {
            output_file: self.output_file,
            previous_files: self.previous_files,
            keeps_signatures,
        }
    }
}

impl ArchiveArguments {
    pub fn load_bundle(&self, session: &SessionArguments) -> anyhow::Result<TrustBundle> {
        load_trust_bundle(self.trust_bundle_file.as_deref(), session)
    }

    pub fn read_archive(&self, session: &SessionArguments) -> anyhow::Result<VerifiedArchive> {
        verify_archive(&self.files, &self.load_bundle(session)?)
            .map_err(|error| name_part_file(&self.files, error))
    }
}

/// Adds the name of the invalid one of `paths` to `error`. A failed request concerns none of them.
pub fn name_part_file(paths: &[PathBuf], error: PartError) -> anyhow::Error {
    match error.cause {
        ArchiveError::Client(cause) => cause.into(),
        cause => anyhow::Error::new(cause).context(paths[error.index].display().to_string()),
    }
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

/// Runs `export` for each selected cell, with the cell's name in the paths of `options`.
pub async fn export_cells(
    options: &ExportOptions,
    session: &FleetSession,
    export: impl AsyncFn(&ExportOptions, &OperatorSession) -> anyhow::Result<Section>,
) -> anyhow::Result<()> {
    check_placeholders(
        options.previous_files.iter().chain([&options.output_file]),
        session.fleet.get_only_cell().is_err(),
    )?;
    let export_cell = async |cell: &OperatorSession| {
        let options = ExportOptions {
            output_file: insert_cell_name(&options.output_file, cell.client.get_cell_name()),
            previous_files: list_cell_files(&options.previous_files, cell.client.get_cell_name()),
            ..*options
        };
        export(&options, cell).await
    };
    session.print_outcome(session.create_sections(export_cell).await)
}

/// Fails if several cells are selected, and one of `paths` is the same for all.
pub fn check_placeholders<'a>(
    paths: impl IntoIterator<Item = &'a PathBuf>,
    has_several_cells: bool,
) -> Result<(), CommandError> {
    let has_placeholder = |path: &PathBuf| path.to_string_lossy().contains(CELL_PLACEHOLDER);
    if has_several_cells && !paths.into_iter().all(has_placeholder) {
        let message =
            "each cell needs its own file; put {cell} into the file names, or pass --cell";
        return Err(CommandError::Usage(message.into()));
    }
    Ok(())
}

pub fn list_cell_files(paths: &[PathBuf], cell: Option<&CellName>) -> Vec<PathBuf> {
    Vec::from_iter(paths.iter().map(|path| insert_cell_name(path, cell)))
}

fn insert_cell_name(path: &Path, cell: Option<&CellName>) -> PathBuf {
    match (path.to_str(), cell) {
        (Some(text), Some(name)) => text.replace(CELL_PLACEHOLDER, name.as_str()).into(),
        _ => path.into(),
    }
}

pub async fn export_archive(
    options: &ExportOptions,
    session: &OperatorSession,
) -> anyhow::Result<Section> {
    let progress_bar = create_progress_bar(0, "decisions");
    let show_progress = |written_count, total_count| {
        progress_bar.set_length(total_count);
        progress_bar.set_position(written_count);
    };
    let part = session
        .client
        .export_archive(options, show_progress)
        .await
        .with_context(|| format!("cannot export to {}", options.output_file.display()))?;
    Ok(create_part_section(&part))
}

pub fn create_part_section(part: &ExportedPart) -> Section {
    let (summary, text) = describe_part(part);
    Section::new(summary, text)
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
    let start_sequence =
        (part.archive.as_ref()).map_or(0, |archive| archive.registry.get_origin_sequence());
    if earlier_count > start_sequence {
        let written_count = format_count(part.decision_count as usize, "decision");
        text = format!(
            "Wrote and verified {written_count}. Keep the earlier parts, which hold the first {earlier_count}.\n{text}"
        );
    }
    (summary, text)
}

fn describe_archive(archive: &VerifiedArchive) -> (Value, String) {
    let VerifiedArchive { registry, summary } = archive;
    let (head, start_sequence) = (registry.log_head(), registry.get_origin_sequence());
    let last_decision_at = summary.last_decision_time.map(format_time);
    let ends_at = summary.get_end_time().map(format_time);
    let values = json!({
        "cluster_id": registry.get_trust_bundle().cluster,
        "decision_count": head.sequence,
        "omitted_decision_count": start_sequence,
        "unsigned_decision_count": summary.unsigned_decision_count,
        "log_hash": head.log_hash,
        "last_decision_at": last_decision_at,
        "exported_at": summary.export_time.map(format_time),
        "ends_at": ends_at,
        "replica_fingerprints": summary.identity_keys,
        "site_count": registry.iter_sites().len(),
        "robot_count": registry.iter_robots().len(),
    });
    let signers = match summary.unsigned_decision_count + start_sequence {
        0 => "a quorum of replicas, and each decision's operators",
        _ => "a quorum of replicas; only `qlease audit export` keeps all those of operators",
    };
    let [ends_at, last_decision_at] =
        [&ends_at, &last_decision_at].map(|time| time.as_deref().unwrap_or("not recorded"));
    let mut text = format!(
        "Verified {} of cluster {}, with {} and {}.\nEnds at:       {ends_at}\nLast decision: {last_decision_at}\nLog hash:      {}\nSignatures:    {signers}",
        format_count(head.sequence as usize, "decision"),
        registry.get_trust_bundle().cluster,
        format_count(registry.iter_sites().len(), "site"),
        format_count(registry.iter_robots().len(), "robot"),
        head.log_hash
    );
    if start_sequence > 0 {
        text += &format!(
            "\nThe file has the state after decision {start_sequence}, and not the log up to it."
        );
    }
    (values, text)
}
