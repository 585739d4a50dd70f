//! The largest fleet that all replicas and gateways serve together on a fixed set of cores.

use std::num::NonZeroUsize;
use std::time::Instant;

use anyhow::Result;
use qlease_cluster::Node;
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
    /// Sites [default: one for each core]
    #[arg(long)]
    site_count: Option<NonZeroUsize>,
    /// Gateways of each site
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=8))]
    gateway_count: u8,
    /// Each gateway's udp.thread_count [default: its share of the cores]
    #[arg(long)]
    thread_count: Option<usize>,
    /// Threads that generate the requests of one site
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=256))]
    generator_count: u32,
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
        arguments.gateway_count.into(),
        robot_count_max
            .div_ceil(site_count as u32)
            .next_multiple_of(arguments.generator_count),
        UdpConfig {
            thread_count: arguments.thread_count.or(Some(
                cores
                    .len()
                    .div_ceil(site_count * usize::from(arguments.gateway_count)),
            )),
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
    let gateway_pids = (0..site_count)
        .flat_map(|site| {
            (0..arguments.gateway_count.into()).map(move |index| Node::Gateway { site, index })
        })
        .map(|node| deployment.get_pid(node))
        .collect::<Result<Vec<_>>>()?;
    pids.iter().try_for_each(|&pid| pin_process(pid, &cores))?;

    arguments.search.find_capacity(|robot_count, duration| {
        let site_robot_count = robot_count.div_ceil(site_count as u32).next_multiple_of(arguments.generator_count);
        let targets = (0..site_count)
            .map(|site| deployment.fetch_target(site, site_robot_count as usize))
            .collect::<Result<Vec<_>>>()?;
        let mut generators = create_generators(arguments.generator_count as usize, &targets)?;
        sample.take_measurement()?;
        let (initial_cpu_time, initial_gateway_time) = (read_cpu_time(&pids)?, read_cpu_time(&gateway_pids)?);
        let start = Instant::now();
        let generated = run_generators(&mut generators, &targets, |generator, target| {
            generator.generate_load(target, Pacing::OpenLoop, duration)
        })?;
        let cores = (read_cpu_time(&pids)? - initial_cpu_time).div_duration_f64(start.elapsed());
        let gateway_time = read_cpu_time(&gateway_pids)? - initial_gateway_time;
        let verified = sample.take_measurement()?;
        let proofs: Measurement = generators.into_iter().map(|generator| generator.proof_measurement).sum();
        let proof_p99_ms = arguments.deployment.key_proofs.map_or(0.0, |_| proofs.compute_p99_ms());
        println!(
            "robots={robot_count} p99_ms={:.0} timely={:.3} proof_p99_ms={proof_p99_ms:.0} timely_proofs={:.3} \
             verified_p99_ms={:.0} datagrams={:.1} cores={cores:.2} gateway_us_per_robot_s={:.1}",
            generated.compute_p99_ms(),
            generated.compute_timely_share(),
            proofs.compute_timely_share(),
            verified.compute_p99_ms(),
            generated.datagram_count as f64 / generated.get_completed_count() as f64,
            gateway_time.div_duration_f64(duration) * 1e6 / f64::from(robot_count),
        );
        Ok(generated.compute_p99_ms().max(verified.compute_p99_ms()).max(proof_p99_ms))
    })
}
