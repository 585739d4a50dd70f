//! The largest fleet that all replicas and gateways serve together on a fixed set of cores.

use std::num::NonZeroUsize;
use std::time::Instant;

use anyhow::Result;
use qlease_config::UdpConfig;

use crate::cores::{pin_process, read_cpu_time, reserve_cores};
use crate::deployment::{Deployment, DeploymentArguments};
use crate::generator::{Pacing, create_generators, run_generators};
use crate::measurement::{CapacitySearch, Measurement};
use crate::sample::RobotSample;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    search: CapacitySearch,
    #[command(flatten)]
    deployment: DeploymentArguments,
    /// Sites, each with one gateway [default: one for each core]
    #[arg(long)]
    site_count: Option<NonZeroUsize>,
    /// Each gateway's udp.thread_count
    #[arg(long, default_value_t = UdpConfig::default().thread_count)]
    thread_count: usize,
    /// Threads that generate the requests of one site
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=256))]
    generator_count: u32,
    /// Also send the key proofs of the reference workload, whose p99 must meet the same limit
    #[arg(long)]
    key_proofs: bool,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let cores = reserve_cores(arguments.search.core_count)?;
    let site_count = arguments.site_count.map_or(cores.len(), usize::from);
    let robot_count_max = arguments
        .search
        .robot_counts
        .iter()
        .fold(0, |left, &right| right.max(left));
    let deployment = Deployment::start(
        &arguments.deployment,
        site_count,
        robot_count_max
            .div_ceil(site_count as u32)
            .next_multiple_of(arguments.generator_count),
        UdpConfig {
            thread_count: arguments.thread_count,
            ..UdpConfig::default()
        },
    )?;
    let sample = RobotSample::start(&deployment)?;
    let pids = deployment
        .cluster
        .get_nodes()
        .iter()
        .map(|&node| deployment.get_pid(node))
        .collect::<Result<Vec<_>>>()?;
    pids.iter().try_for_each(|&pid| pin_process(pid, &cores))?;

    arguments.search.find_capacity(|robot_count, duration| {
        let mut targets = (0..site_count)
            .map(|site| deployment.fetch_target(site))
            .collect::<Result<Vec<_>>>()?;
        targets
            .iter_mut()
            .for_each(|target| target.has_key_proofs = arguments.key_proofs);
        let mut generators = create_generators(
            arguments.generator_count * site_count as u32,
            robot_count,
            &targets,
        )?;
        sample.take_measurement()?;
        let (initial_cpu_time, start) = (read_cpu_time(&pids)?, Instant::now());
        let generated = run_generators(&mut generators, &targets, |generator, target| {
            generator.generate_load(target, Pacing::OpenLoop, duration)
        })?;
        let verified = sample.take_measurement()?;
        println!(
            "robots={robot_count} p99_ms={:.0} datagrams={:.1} cores={:.2} failed={} \
             verified={} verified_p99_ms={:.0}",
            generated.compute_p99_ms(),
            generated.datagram_count as f64 / generated.get_completed_count() as f64,
            (read_cpu_time(&pids)? - initial_cpu_time).div_duration_f64(start.elapsed()),
            generated
                .due_count
                .saturating_sub(generated.get_completed_count()),
            verified.get_completed_count(),
            verified.compute_p99_ms(),
        );
        let mut p99_ms = generated.compute_p99_ms().max(verified.compute_p99_ms());
        if arguments.key_proofs {
            let proofs: Measurement = generators
                .into_iter()
                .map(|generator| generator.proof_measurement)
                .sum();
            println!(
                "proofs={} proof_p99_ms={:.0}",
                proofs.get_completed_count(),
                proofs.compute_p99_ms()
            );
            p99_ms = p99_ms.max(proofs.compute_p99_ms());
        }
        Ok(p99_ms)
    })
}
