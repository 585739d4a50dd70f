//! The arguments that select robots.

use std::path::PathBuf;

use anyhow::Context;
use qlease_client::inventory::{CSV_SIZE_MAX, decode_text};
use qlease_client::{EndTime, InputError, Selector, parse_labels};
use qlease_config::read_file;
use qlease_registry::{DecisionDigest, LabelError, Labels, RobotStatus};

/// A robot must meet every given condition. An empty value, as from an unset shell variable, is an
/// error, because ignoring it would widen the selection.
#[derive(clap::Args, Default)]
#[command(next_help_heading = "Selection")]
pub struct SelectorArguments {
    /// Only these robots
    #[arg(value_name = "ID")]
    pub ids: Vec<String>,
    /// Only the robots in FILE: a list of IDs, a table with --column, or the output of `robot list` or `robot export`
    #[arg(long = "ids-from", value_name = "FILE")]
    pub id_file: Option<PathBuf>,
    /// The header of the column, or the JSON field, that holds the IDs in FILE
    #[arg(long, value_name = "NAME", requires = "id_file")]
    pub column: Option<String>,
    /// Only robots of this site
    #[arg(long, value_name = "NAME")]
    pub site: Option<String>,
    /// Only robots with at least one of these zones of --site
    #[arg(
        long = "zone",
        value_name = "NAME",
        value_delimiter = ',',
        requires = "site"
    )]
    pub zones: Vec<String>,
    /// Only robots with this label; repeat to require several
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    pub labels: Vec<Labels>,
    /// Only robots that are active, expired, revoked, retired, unenrolled, incoming or departed
    #[arg(long)]
    pub status: Option<RobotStatus>,
    /// Only robots whose ID contains TEXT
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub search: Option<String>,
    /// Only robots that this revocation covers; `reinstate` then lifts no other. Repeat for several
    #[arg(long, value_name = "DIGEST", value_delimiter = ',')]
    pub revoked_by: Vec<DecisionDigest>,
    /// Only robots with a grant or an admission that ends by TIME, such as 7d
    #[arg(long, value_name = "TIME")]
    pub ends_by: Option<EndTime>,
}

impl SelectorArguments {
    pub fn into_selector(self) -> anyhow::Result<Selector> {
        // The shell has split a pasted list into arguments. A quoted one is text, like a file.
        let mut ids = Vec::from_iter((!self.ids.is_empty()).then(|| self.ids.join(" ")));
        let is_word = |argument: &String| !argument.contains(char::is_whitespace);
        let has_arguments = !ids.is_empty() && self.ids.iter().all(is_word);
        if let Some(path) = &self.id_file {
            let text = decode_text(&read_file(path, CSV_SIZE_MAX)?)
                .with_context(|| path.display().to_string())?;
            anyhow::ensure!(
                text.contains(char::is_alphanumeric),
                "{}: file has no robot ID",
                path.display()
            );
            // Without a line break, one word would count as an argument.
            ids.push(text + "\n");
        }
        Ok(Selector {
            ids,
            column: self.column,
            has_literal_ids: false,
            has_arguments,
            site: self.site,
            zones: self.zones,
            labels: merge_labels(&self.labels)?,
            status: self.status,
            search: self.search.unwrap_or_default(),
            revoked_by: self.revoked_by,
            ends_by: self.ends_by,
        })
    }
}

pub fn parse_label(text: &str) -> Result<Labels, InputError> {
    let labels = parse_labels(text)?;
    if labels.is_empty() {
        return Err(LabelError::MissingValue(text.into()).into());
    }
    Ok(labels)
}

pub fn merge_labels(labels: &[Labels]) -> Result<Labels, LabelError> {
    Labels::from_pairs(labels.iter().flat_map(Labels::iter))
}
