//! Saturates one gateway and the bare server alternately, on the same cores.

use std::slice;
use std::time::Duration;

use anyhow::{Result, ensure};
use qlease_cluster::Node;
use qlease_config::UdpConfig;

use crate::bare_server::run_bare_server;
use crate::cores::{pin_process, read_cpu_time, reserve_cores};
use crate::deployment::{Deployment, DeploymentArguments, Workload};
use crate::generator::{Pacing, create_generators, run_generators};
use crate::sample::RobotSample;
use crate::traffic::Target;

/// Robots for each gateway thread, each with one session and one address: enough that none reaches
/// its rate limit.
const GRANT_COUNT_PER_THREAD: u32 = 50_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArguments,
    /// Threads and cores of the gateway and of the bare server
    #[arg(long, default_value_t = 1)]
    thread_count: usize,
    /// The gateway's udp.batch_size. The bare server always uses the default
    #[arg(long, default_value_t = UdpConfig::default().batch_size)]
    batch_size: usize,
    /// Turn the gateway's udp.segmentation_offload off. The bare server always uses it
    #[arg(long)]
    no_offload: bool,
    /// Threads that generate requests
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..=256))]
    generator_count: u32,
    /// Measured time of each server in each round
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=3600))]
    duration_s: u64,
    #[arg(long, default_value_t = 3)]
    round_count: u32,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    ensure!(
        arguments.deployment.workload != Workload::Mixed,
        "workload is mixed, expected unchanged or changing: the bare server has only one reply"
    );
    let cores = reserve_cores(arguments.thread_count)?;
    let udp = UdpConfig {
        thread_count: Some(arguments.thread_count),
        batch_size: arguments.batch_size,
        segmentation_offload: !arguments.no_offload,
        ..UdpConfig::default()
    };
    let grant_count =
        (GRANT_COUNT_PER_THREAD * cores.len() as u32).next_multiple_of(arguments.generator_count);
    let deployment = Deployment::start(&arguments.deployment, 1, 1, grant_count, udp)?;
    let sample = RobotSample::start(&deployment)?;
    let pid = deployment.get_pid(Node::Gateway { site: 0, index: 0 })?;
    pin_process(pid, &cores)?;
    let duration = Duration::from_secs(arguments.duration_s);
    for _ in 0..arguments.round_count {
        let target = deployment.fetch_target(0, grant_count as usize)?;
        let mut generators =
            create_generators(arguments.generator_count as usize, slice::from_ref(&target))?;
        let mut saturate_server = |target: &Target| {
            run_generators(
                &mut generators,
                slice::from_ref(target),
                |generator, target| generator.generate_load(target, Pacing::ClosedLoop, duration),
            )
        };
        sample.take_measurement()?;
        let initial_cpu_time = read_cpu_time(&[pid])?;
        let gateway = saturate_server(&target)?;
        let (cpu_time, verified) = (
            read_cpu_time(&[pid])? - initial_cpu_time,
            sample.take_measurement()?,
        );
        // After a new hash chain, the reply to `target` would be a whole certificate.
        let bare = run_bare_server(
            &deployment.fetch_target(0, grant_count as usize)?,
            &cores,
            saturate_server,
        )?;

        let [gateway_count, bare_count, verified_count] =
            [&gateway, &bare, &verified].map(|part| part.get_completed_count());
        println!(
            "gateway_per_s={} bare_per_s={} ratio={:.2} datagrams={:.1} cpu_us={:.1} failed={} verified={verified_count} verified_p99_ms={:.0}",
            gateway_count / arguments.duration_s,
            bare_count / arguments.duration_s,
            gateway_count as f64 / bare_count as f64,
            gateway.datagram_count as f64 / gateway_count as f64,
            cpu_time.as_micros() as f64 / gateway_count as f64,
            gateway.due_count.saturating_sub(gateway_count),
            verified.compute_p99_ms(),
        );
        ensure!(
            gateway_count.min(bare_count).min(verified_count) > 0,
            "a server completed no renewal"
        );
    }
    Ok(())
}
