//! `qlease site move`, which gives a site and its robots to another cell.

use anyhow::ensure;
use futures::future::join_all;
use qlease_client::{ChangeState, Client, MoveScope, SiteMove, SitePreparation};
use qlease_config::CellName;
use qlease_core::ZoneSet;
use qlease_registry::{Command, ConfigurationChange};
use serde_json::json;

use super::fleet_session::FleetSession;
use super::report::{check_report, check_results};
use super::session::DecisionArguments;
use crate::commands::doctor::gateway::check_gateway_address;
use crate::exit_code::CommandError;
use crate::terminal::{escape_text, format_count, format_table, print_note};

/// A robot that is changed during its move stays, and moves in the next attempt.
const ATTEMPT_COUNT_MAX: usize = 4;

#[derive(clap::Args)]
pub struct MoveArguments {
    /// The site
    name: String,
    /// The cell that gets the site
    #[arg(long = "to-cell", value_name = "NAME")]
    target: CellName,
    /// Only copy the zones, settings, gateways and operators, which slows no robot
    #[arg(long = "prepare")]
    only_prepares: bool,
    /// Do not require that a gateway of the site already serves that cell, as when only robots can reach it
    #[arg(long)]
    skip_check: bool,
    #[command(flatten)]
    decision: DecisionArguments,
}

pub async fn move_site(arguments: &MoveArguments, session: &FleetSession) -> anyhow::Result<()> {
    let MoveArguments {
        name,
        target,
        decision,
        ..
    } = arguments;
    let (mut moved_count, reason) = (0, decision.get_reason());
    let site_move = session.fleet.find_site_move(name, target).await?;
    let is_moved = site_move.is_none() || !arguments.only_prepares;
    if let Some(mut site_move) = site_move {
        let preparation = check_approvals(site_move.plan_preparation().await?, target)?;
        let description = describe_move(&site_move, &preparation, arguments).await?;
        decision.confirmation.require_confirmation(|| description)?;
        prepare_target(&site_move, preparation, reason).await?;
        if !arguments.only_prepares {
            if !arguments.skip_check {
                check_gateways(&site_move, target).await?;
            }
            moved_count = move_robots(&mut site_move, reason, session).await?;
            let retirement = Command::RetireSite(site_move.site.id);
            submit_commands(&site_move.source, vec![retirement], reason).await?;
        }
    }
    let value =
        json!({ "site": name, "cell": target, "is_moved": is_moved, "robot_count": moved_count });
    session.output.print_outcome(&value, || match is_moved {
        true => format!(
            "Only cell {target} has site {name}; this command moved {}. Switch any remaining gateways to that cell.",
            format_count(moved_count, "robot")
        ),
        false => format!("Cell {target} is prepared. Switch half of the gateways of site {name} to it, and repeat this without --prepare."),
    });
    Ok(())
}

/// Removes what one administrator cannot add to `target`. Fails if robots would depend on it.
fn check_approvals(
    mut preparation: SitePreparation,
    target: &CellName,
) -> anyhow::Result<SitePreparation> {
    let threshold = preparation.configuration.approval_threshold;
    if threshold > 1 {
        ensure!(
            preparation.settings.is_empty(),
            CommandError::Usage(format!(
                "the site's policy and map need {threshold} approvals in cell {target}; create the site and set them there first, or lower that cell's threshold until the site has moved"
            ))
        );
        for operator in preparation.operators.drain(..) {
            print_note(escape_text(&format!(
                "warning: operator {} cannot revoke in cell {target} until `qlease operator add --cell {target} --propose`",
                operator.name
            )));
        }
    }
    Ok(preparation)
}

async fn describe_move(
    site_move: &SiteMove,
    preparation: &SitePreparation,
    arguments: &MoveArguments,
) -> anyhow::Result<String> {
    let operators = preparation.operators.iter().cloned();
    let changes = (preparation.settings.iter().cloned())
        .chain(operators.map(ConfigurationChange::AddOperator));
    let changes = changes.map(|change| Command::Configure {
        expected_version: 0,
        change,
    });
    let sites = site_move.source.get_full_site_directory().await?;
    let commands = preparation.commands.iter().cloned().chain(changes);
    let entries = commands.flat_map(|command| sites.describe_command(&command));
    let rows = entries.map(|entry| [entry.action.into(), entry.target, entry.details]);
    let rows = rows.chain((preparation.zone_retirements.iter()).map(|(_, name)| {
        [
            "retire_zones".into(),
            site_move.site.name.clone(),
            name.clone(),
        ]
    }));
    let (table, site, target) = (
        format_table(["ACTION", "TARGET", "DETAILS"], rows),
        &site_move.site,
        &arguments.target,
    );
    let robots = format_count((site.active_count + site.revoked_count) as usize, "robot");
    Ok(match arguments.only_prepares {
        true => format!("{table}\nMake these changes in cell {target}?"),
        false => format!(
            "{table}\nMake these changes in cell {target}, move {robots} there, and retire site {} with its join tokens in its present cell? The robots slow down for a few seconds.",
            site.name
        ),
    })
}

async fn prepare_target(
    site_move: &SiteMove,
    preparation: SitePreparation,
    reason: &str,
) -> anyhow::Result<()> {
    let target = &site_move.target;
    let mut expected_version = preparation.configuration.version;
    for command in preparation.commands {
        submit_commands(target, vec![command], reason).await?;
    }
    for change in preparation.settings {
        submit_commands(
            target,
            vec![Command::Configure {
                expected_version,
                change,
            }],
            reason,
        )
        .await?;
        expected_version += 1;
    }
    for (zone_id, name) in preparation.zone_retirements {
        let command = Command::RetireZones {
            site_id: site_move.site.id,
            zones: ZoneSet::from_iter([zone_id]),
        };
        // The target may have a use of its own for the zone, which must not block the move.
        if let Err(error) = check_results(&target.submit_commands(vec![command], reason).await?) {
            print_note(escape_text(&format!(
                "warning: zone {name} stays open: {error}"
            )));
        }
    }
    // Additions commute, so they share one version.
    let additions = preparation
        .operators
        .into_iter()
        .map(|operator| Command::Configure {
            expected_version,
            change: ConfigurationChange::AddOperator(operator),
        });
    submit_commands(target, additions.collect(), reason).await
}

async fn submit_commands(
    cell: &Client,
    commands: Vec<Command>,
    reason: &str,
) -> anyhow::Result<()> {
    Ok(check_results(
        &cell.submit_commands(commands, reason).await?,
    )?)
}

/// Fails unless a gateway serves the site for the target, because the robots would stay slow.
async fn check_gateways(site_move: &SiteMove, target: &CellName) -> anyhow::Result<()> {
    let (site, bundle) = (&site_move.site.name, site_move.target.get_trust_bundle());
    let gateways = site_move.list_target_gateways().await?;
    let checks = gateways
        .iter()
        .map(|gateway| check_gateway_address(site, gateway, &bundle));
    ensure!(
        join_all(checks).await.iter().any(Result::is_ok),
        CommandError::Rejected(format!(
            "cell {target} is prepared, but no published gateway serves site {site} for it, so no robot was moved; switch one, and repeat this"
        ))
    );
    Ok(())
}

/// Returns the number of robots that this call has moved, once the source has none.
async fn move_robots(
    site_move: &mut SiteMove,
    reason: &str,
    session: &FleetSession,
) -> anyhow::Result<usize> {
    let session = FleetSession {
        fleet: site_move.select_target(),
        output: session.output,
    };
    let mut moved_count = 0;
    for (_, report) in (session.fleet.resume_transfers(MoveScope::Decided).await).require_all()? {
        moved_count += report.map_or(0, |report| report.applied_count);
    }
    for attempt in 1..=ATTEMPT_COUNT_MAX {
        let Some(plan) = site_move.plan_robots().await? else {
            break;
        };
        let is_futile = plan.iter_changes().next().is_none();
        let report = session.apply_plan(plan, reason).await;
        moved_count += report.applied_count;
        if report.state != ChangeState::Rejected || is_futile || attempt == ATTEMPT_COUNT_MAX {
            check_report(&report)?;
        }
    }
    Ok(moved_count)
}
