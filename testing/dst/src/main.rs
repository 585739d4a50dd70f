//! Runs a range of simulation seeds on all cores, and prints each seed that fails.

use std::panic::catch_unwind;
use std::process::ExitCode;

use anyhow::anyhow;
use clap::Parser;
use qlease_dst::{RunReport, run_moves, run_seed};
use rayon::prelude::*;
use tracing::Level;

/// Runs seeded simulations of a whole qlease cluster. `RAYON_NUM_THREADS` limits the threads.
#[derive(Parser)]
#[command(name = "qlease-dst")]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// Runs two cells, and moves robots between them.
    #[arg(long = "cells")]
    has_cells: bool,
    /// Prints faults, decisions and the cores' logs: info, debug or trace.
    #[arg(long, value_name = "LEVEL", conflicts_with = "count")]
    log: Option<Level>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(level) = arguments.log {
        tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time()
            .with_target(false)
            .with_ansi(false)
            .init();
    }
    let run_seed = |seed| match arguments.has_cells {
        true => run_moves(seed, qlease_core::Timing::default().get_revocation_bound()),
        false => run_seed(seed),
    };
    let seeds = (0..arguments.count)
        .into_par_iter()
        .map(|offset| arguments.seed.wrapping_add(offset.into()));
    let reports: Vec<_> = seeds
        .filter_map(|seed| {
            let result =
                catch_unwind(|| run_seed(seed)).unwrap_or_else(|_| Err(anyhow!("panicked")));
            result
                .inspect_err(|error| println!("seed {seed} failed: {error:#}"))
                .ok()
        })
        .collect();
    println!("{} of {} seeds passed", reports.len(), arguments.count);
    print_totals(&reports);
    if reports.len() == arguments.count as usize {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn print_totals(reports: &[RunReport]) {
    let print_sum = |name: &str, get_value: fn(&RunReport) -> u64| {
        println!("{name}: {}", reports.iter().map(get_value).sum::<u64>())
    };
    let print_maximum = |name: &str, get_value: fn(&RunReport) -> f64| {
        println!(
            "{name}: {:.0}",
            reports.iter().map(get_value).fold(0.0, f64::max)
        )
    };
    print_sum("simulated_s", |report| report.duration.as_secs());
    print_sum("step_count", |report| report.step_count);
    print_sum("decision_count", |report| report.decision_count);
    print_sum("revocation_count", |report| report.revocation_count);
    print_sum("pruned_replay_count", |report| report.pruned_replay_count);
    print_sum("move_count", |report| report.move_count);
    print_sum("epoch_change_count", |report| report.epoch_change_count);
    print_sum("suspension_count", |report| report.suspension_count);
    print_sum("gateway_lie_count", |report| report.gateway_lie_count);
    print_sum("radio_overload_count", |report| report.radio_overload_count);
    print_sum("lease_count", |report| report.lease_count);
    print_maximum("trust_after_ack_max_ms", |report| {
        report.trust_after_ack_max_ms
    });
    print_maximum("assembled_expiry_after_ack_max_ms", |report| {
        report.assembled_expiry_after_ack_max_ms
    });
}
