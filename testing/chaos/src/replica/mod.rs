//! A replica process: the product's replica in an environment that can fail and falsify frames.
//!
//! The core always runs the correct protocol. A Byzantine replica rewrites the core's frames and
//! signs the results with the replica's real keys.

mod disk;
pub(crate) mod distortion;
mod faults;
mod rewriter;
mod transport;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use bytes::Bytes;
use qlease_byzantine::{Behaviour, Signer};
use qlease_config::{ConfigFile, ReplicaConfig, read_signing_key};
use qlease_core::{ClockReading, MonotonicTime, WallTime};
use qlease_replica::storage::StorageFile;
use qlease_replica::{Environment, LinkId, Router, SystemEnvironment};

use self::disk::FaultyDisk;
use self::faults::Faults;
pub(crate) use self::rewriter::FrameRewriter;
use self::transport::Transport;
use crate::control::Effect;

#[derive(clap::Args)]
pub(crate) struct ReplicaArguments {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Byzantine behaviours. Without any, the replica takes its faults from `qlease-chaos run`
    #[arg(long, value_delimiter = ',')]
    behaviours: Vec<Behaviour>,
    /// The Unix time until which the replica is correct
    #[arg(long, value_name = "SECONDS", requires = "behaviours")]
    start_at: Option<f64>,
}

/// Runs a replica until it is stopped.
pub(crate) fn run_replica(arguments: ReplicaArguments) -> anyhow::Result<()> {
    let config = &ReplicaConfig::load(&arguments.config)?;
    let bundle = config.read_trust_bundle()?;
    let identity_key = read_signing_key(&config.identity_key_file)?;
    // R11 erases the file at the first epoch change. From then on, forged attestations are invalid.
    let attestation_key =
        read_signing_key(&config.attestation_key_file).unwrap_or_else(|_| identity_key.clone());
    let faults = if arguments.behaviours.is_empty() {
        Faults::connect(bundle.cluster, config.id)
            .context("no `qlease-chaos run` controls this cluster; pass --behaviours")?
    } else {
        let start_at = WallTime((arguments.start_at.unwrap_or(0.0) * 1e6) as u64);
        Faults::schedule_behaviours(arguments.behaviours, start_at)
    };
    let signer = Signer::new(config.id, bundle, identity_key, attestation_key);
    let reporter = Arc::clone(&faults);
    let environment = FaultyEnvironment {
        rewriter: FrameRewriter::new(signer, move |report| reporter.send_report(&report)),
        disk: FaultyDisk::new(Arc::clone(&faults)),
        faults,
        transport: OnceLock::new(),
    };
    Ok(qlease_replica::run_with(config, Arc::new(environment))?)
}

struct FaultyEnvironment {
    rewriter: FrameRewriter,
    faults: Arc<Faults>,
    disk: Arc<FaultyDisk>,
    transport: OnceLock<Arc<Transport>>,
}

impl Environment for FaultyEnvironment {
    fn read_clocks(&self) -> ClockReading {
        let reading = SystemEnvironment.read_clocks();
        let (mut drift_us, mut total_step_us) = (0, 0);
        self.faults.visit_faults(|fault| {
            if let Effect::ClockError {
                step_us,
                rate_ppm,
                since,
            } = fault.effect
            {
                drift_us += (reading.wall.saturating_duration_since(since).as_secs_f64()
                    * f64::from(rate_ppm)) as i64;
                total_step_us += step_us;
                self.faults
                    .add_evidence(fault.index, "false_clock_readings", 1);
            }
        });
        ClockReading {
            monotonic: MonotonicTime(reading.monotonic.0.saturating_add_signed(drift_us)),
            wall: WallTime(
                reading
                    .wall
                    .0
                    .saturating_add_signed(drift_us + total_step_us),
            ),
        }
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn StorageFile>> {
        self.disk.open_file(path)
    }

    fn attach_router(&self, router: Router) {
        self.transport
            .get_or_init(|| Transport::start(router, Arc::clone(&self.faults)));
    }

    fn filter_inbound(&self, link: LinkId, frame: Bytes) -> Option<Bytes> {
        let behaviours = self.faults.select_behaviours(None);
        if let Some(frames) = self.rewriter.observe_inbound(link, &frame, &behaviours) {
            self.transport
                .get()?
                .send_frames(link, None, frames, &behaviours);
        }
        Some(frame)
    }

    fn filter_outbound(&self, link: LinkId, frame: Bytes) -> Option<Bytes> {
        let site = self.rewriter.find_site(link);
        let (behaviours, now) = (
            self.faults.select_behaviours(site),
            qlease_clock::read_wall_time(),
        );
        let Some(frames) = self
            .rewriter
            .rewrite_outbound(now, link, &frame, &behaviours)
        else {
            return Some(frame);
        };
        self.transport
            .get()?
            .send_frames(link, site, frames, &behaviours);
        None
    }
}
