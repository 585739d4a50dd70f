//! The simulated robots of one process.
//!
//! Each robot runs the product's robot core with its own key, clocks, caches and UDP socket.
//! Robots share no verification result.

mod application;
mod availability;
mod contact;
mod context;
mod cpu;
mod detector;
mod directory;
mod frame_log;
mod group;
mod hook;
mod link;
mod multicast;
mod neighbours;
mod partition;
mod prefetch;
mod proxied;
mod robot;
mod sensors;
mod socket;
mod storage;
mod timers;
mod virtual_fleet;
mod worker;
mod workload_file;

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};

use qlease_checker::History;
use qlease_core::TrustBundle;

use directory::Directory;
pub(crate) use directory::{Placement, raise_open_file_limit};
use frame_log::FrameLog;
pub use hook::{HookActions, RobotHook};
use partition::split_robots;
pub(crate) use virtual_fleet::{Datagram, VirtualFleet};
use worker::Worker;

use crate::error::SimError;
use crate::metrics::{Measurements, Periods};
use crate::output::RunOutput;
use crate::time::RunClock;
use crate::world::{Eligibility, RobotIndex, World};

/// Fewer robots than this do not justify another thread's wake-ups.
const ROBOTS_PER_THREAD_MIN: usize = 400;

/// What a fleet needs besides its scenario.
pub(crate) struct FleetOptions {
    pub(crate) trust_bundle: Arc<TrustBundle>,
    /// What each robot has stored of the next key rotation.
    pub(crate) epoch_preview: Option<Arc<qlease_core::epoch_preview::EpochPreview>>,
    /// The gateway addresses of each site.
    pub(crate) gateways: Vec<Vec<SocketAddr>>,
    pub(crate) placement: Placement,
    pub(crate) periods: Periods,
    /// The robots whose trust intervals and leases the history keeps.
    pub(crate) watched_robots: Vec<RobotIndex>,
    /// Whether a robot counts as not admitted while its gateway says so. It is only for fleets whose
    /// decisions come from outside, because it hides a gateway's wrong refusal from the metrics.
    pub(crate) infers_admission: bool,
    pub(crate) thread_count: Option<NonZeroUsize>,
}

impl FleetOptions {
    /// Describes the whole fleet in this process.
    pub(crate) fn new(
        world: &World,
        trust_bundle: TrustBundle,
        gateways: Vec<Vec<SocketAddr>>,
    ) -> Self {
        Self {
            trust_bundle: trust_bundle.into(),
            epoch_preview: None,
            gateways,
            placement: Placement::in_one_process(world),
            periods: Periods::new(world.get_scenario()),
            watched_robots: world
                .get_decisions()
                .iter()
                .map(|decision| decision.robot)
                .collect(),
            infers_admission: false,
            thread_count: None,
        }
    }
}

/// Returns the number of threads for `robot_count` robots on this machine.
pub(crate) fn choose_thread_count(
    requested: Option<NonZeroUsize>,
    robot_count: usize,
) -> io::Result<usize> {
    Ok(match requested {
        Some(count) => count.get().min(robot_count),
        None => thread::available_parallelism()?
            .get()
            .min(robot_count.div_ceil(ROBOTS_PER_THREAD_MIN)),
    })
}

/// What all worker threads share.
struct FleetState {
    world: Arc<World>,
    options: FleetOptions,
    clock: RunClock,
    eligibility: Arc<Eligibility>,
    directory: Directory,
    frame_log: Option<FrameLog>,
    measurements: Mutex<Measurements>,
    is_stopping: AtomicBool,
}

impl FleetState {
    fn new(
        world: Arc<World>,
        options: FleetOptions,
        clock: RunClock,
        eligibility: Arc<Eligibility>,
        directory: Directory,
    ) -> io::Result<Arc<Self>> {
        if let Some(path) = &world.get_scenario().fleet.workload_file {
            workload_file::write_workload(path, &world)?;
        }
        let frame_log_file = world.get_scenario().fleet.frame_log_file.as_deref();
        Ok(Arc::new(Self {
            frame_log: frame_log_file.map(FrameLog::create).transpose()?,
            world,
            options,
            clock,
            eligibility,
            directory,
            measurements: Mutex::default(),
            is_stopping: false.into(),
        }))
    }

    /// Returns the gateways nearest to `robot`. Those on its host come first, and the others are
    /// taken to be spread evenly over the site's robots.
    fn select_gateways(&self, robot: RobotIndex) -> Vec<SocketAddr> {
        let site = self.world.find_site(robot);
        let (gateways, robots) = (
            &self.options.gateways[site],
            self.world.get_site_robots(site),
        );
        let nearest = (robot - robots.start) as usize * gateways.len() / robots.len();
        let own_host = self.directory.get_entry(robot).address.ip();
        let mut selected = [&gateways[nearest..], &gateways[..nearest]].concat();
        selected.sort_by_key(|address| address.ip() != own_host);
        selected.truncate(self.world.get_scenario().fleet.gateways_per_robot.into());
        selected
    }

    fn take_measurements(&self) -> Measurements {
        std::mem::take(
            &mut self
                .measurements
                .lock()
                .unwrap_or_else(PoisonError::into_inner),
        )
    }

    fn add_measurements(&self, addition: Measurements) {
        self.measurements
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .merge(addition);
    }
}

/// A fleet whose slow set-up is done, so that it can start punctually.
pub(crate) struct PreparedFleet {
    world: Arc<World>,
    options: FleetOptions,
    directory: Directory,
    sockets: Vec<std::net::UdpSocket>,
}

impl PreparedFleet {
    /// Binds the sockets and derives the identities.
    pub(crate) fn new(world: Arc<World>, options: FleetOptions) -> Result<Self, SimError> {
        let sockets = options.placement.bind_sockets()?;
        let directory = Directory::new(&world, &options.placement, &sockets)?;
        Ok(Self {
            world,
            options,
            directory,
            sockets,
        })
    }

    /// Starts the worker threads. Each robot boots at its own time on `clock`.
    pub(crate) fn start_workers(
        self,
        clock: RunClock,
        eligibility: Arc<Eligibility>,
        create_hook: impl Fn(RobotIndex) -> Option<Box<dyn RobotHook>>,
    ) -> io::Result<Fleet> {
        let Self {
            world,
            options,
            directory,
            sockets,
        } = self;
        let robots = options.placement.local_robots.clone();
        let thread_count = choose_thread_count(options.thread_count, robots.len())?;
        let mut fleet = Fleet {
            state: FleetState::new(world, options, clock, eligibility, directory)?,
            workers: Vec::new(),
        };
        let mut sockets = sockets.into_iter();
        for indexes in split_robots(&fleet.state.world, robots, thread_count) {
            let worker = Worker::new(fleet.state.clone(), indexes, &mut sockets, &create_hook)?;
            fleet.workers.push(
                thread::Builder::new()
                    .name("fleet".into())
                    .spawn(move || worker.run_robots())?,
            );
        }
        Ok(fleet)
    }
}

/// Running robots. Dropping the fleet stops them.
pub(crate) struct Fleet {
    state: Arc<FleetState>,
    workers: Vec<JoinHandle<io::Result<History>>>,
}

impl Fleet {
    /// Returns what the workers have published since the last call. They do so every whole second.
    pub(crate) fn take_measurements(&self) -> Measurements {
        self.state.take_measurements()
    }

    /// Stops the robots and returns their history and measurements.
    pub(crate) fn collect_output(mut self) -> io::Result<RunOutput> {
        self.state.is_stopping.store(true, Ordering::Relaxed);
        let mut output = RunOutput {
            robot_count: self.state.options.placement.local_robots.len() as u32,
            ..RunOutput::default()
        };
        output.measurements.generator.thread_count = self.workers.len() as u64;
        for worker in self.workers.drain(..) {
            output.history.merge(
                worker
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?,
            );
        }
        output.measurements.merge(self.take_measurements());
        Ok(output)
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.state.is_stopping.store(true, Ordering::Relaxed);
    }
}
