//! `qlease robot list --at`.

use qlease_client::{Client, ClientError, PastTime, Selector, list_past_robots};

use super::inspect::format_robots;
use super::selector::SelectorArguments;
use crate::commands::client::archive::{SourceArguments, name_part_file};
use crate::commands::client::session::SessionArguments;
use crate::exit_code::name_cell;

#[derive(clap::Args)]
#[command(mut_arg("archive_files", |argument| argument.requires("time")))]
pub struct ListArguments {
    /// List the robots as they were at this time: 2027-01-31T15:00+01:00, a UTC date, or an age such as 8h
    #[arg(long = "at", value_name = "TIME", conflicts_with = "revoked_by")]
    pub time: Option<PastTime>,
    #[command(flatten)]
    pub source: SourceArguments,
    #[command(flatten)]
    pub selector: SelectorArguments,
}

pub async fn list_robots(
    time: &PastTime,
    selector: &Selector,
    source: &SourceArguments,
    session: &SessionArguments,
) -> anyhow::Result<()> {
    let (mut selections, mut result) = (Vec::new(), Ok(()));
    if source.archive_files.is_empty() {
        let fleet = session.connect_fleet()?.fleet;
        let cell_selections;
        (cell_selections, result) =
            (fleet.ask_cells(|cell| cell.read_past_robots(time)).await).into_partial()?;
        selections.extend(cell_selections.into_iter().map(|(_, selection)| selection));
    } else {
        for archive in source.list_archives(session)? {
            let connect_client = || {
                let fleet = session.connect_fleet().ok()?.fleet;
                let is_source =
                    |cell: &&Client| cell.get_cluster_id() == archive.trust_bundle.cluster;
                fleet.get_cells().iter().find(is_source).cloned()
            };
            let selection =
                (archive.read_past_robots(time, connect_client).await).map_err(|error| {
                    name_cell(name_part_file(&archive.files, error), archive.cell.as_ref())
                })?;
            selections.push(selection);
        }
    }
    let robots =
        list_past_robots(&Vec::from_iter(&selections), selector).map_err(ClientError::from)?;
    let has_cell_names = robots.iter().any(|robot| robot.cell.is_some());
    (session.output).print_result(&robots, || format_robots(&robots, has_cell_names))?;
    Ok(result?)
}
