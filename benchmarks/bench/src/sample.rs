//! Full robots that verify their leases while the generators load the gateways.

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qlease_checker::{CheckParameters, HistoryRecorder, check_history};
use qlease_clock::{read_clocks, read_monotonic_time, read_wall_time};
use qlease_core::signing_key::generate_random_bytes;
use qlease_observer::RenewalContext;
use qlease_robot::udp::wait_for_event;
use qlease_robot::{Event, Renewal, Robot};

use crate::deployment::{Deployment, SAMPLE_ROBOT_COUNT, derive_robot_key};
use crate::measurement::Measurement;

/// The longest wait for a robot's first lease.
const BOOT_TIMEOUT: Duration = Duration::from_secs(30);

/// Robots on their own threads. They stop after this value is dropped.
pub struct RobotSample(Arc<Mutex<Observations>>);

#[derive(Default)]
struct Observations {
    measurement: Measurement,
    recorder: HistoryRecorder,
}

/// A robot with its indexes in the history.
struct SampleRobot {
    core: Robot,
    robot_index: u32,
    site_index: u32,
}

impl RobotSample {
    /// Starts the sample robots of every site, and waits until each has a lease.
    pub fn start(deployment: &Deployment) -> Result<Self> {
        let sample = Self(Arc::default());
        let mut first_leases = Vec::new();
        for site in 0..deployment.site_count {
            for index in 0..SAMPLE_ROBOT_COUNT {
                let config = deployment.create_robot_config(site, index);
                let key = derive_robot_key(&config.robot_id);
                let robot = SampleRobot {
                    core: Robot::new(config, key, generate_random_bytes(), read_clocks())?,
                    robot_index: first_leases.len() as u32,
                    site_index: site as u32,
                };
                let (socket, observations) = (
                    UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?,
                    Arc::downgrade(&sample.0),
                );
                let (sender, receiver) = std::sync::mpsc::channel();
                first_leases.push(receiver);
                std::thread::spawn(move || run_robot(robot, &socket, &observations, &sender));
            }
        }
        first_leases
            .iter()
            .try_for_each(|lease| lease.recv_timeout(BOOT_TIMEOUT))
            .context("a sample robot got no lease")?;
        Ok(sample)
    }

    /// Returns the scheduled renewals that finished or were missed since the last call. Fails if the
    /// checker finds a violation in the leases that were accepted meanwhile.
    pub fn take_measurement(&self) -> Result<Measurement> {
        let observations =
            std::mem::take(&mut *self.0.lock().expect("no holder of the lock panics"));
        let report = check_history(&observations.recorder.finish(), &CheckParameters::default());
        ensure!(
            report.violation_count == 0,
            "the checker found violations: {:?}",
            report.violations
        );
        Ok(observations.measurement)
    }
}

fn run_robot(
    mut robot: SampleRobot,
    socket: &UdpSocket,
    shared: &Weak<Mutex<Observations>>,
    leases: &std::sync::mpsc::Sender<()>,
) -> Option<()> {
    loop {
        let event = wait_for_event(
            &mut robot.core,
            socket,
            read_monotonic_time() + BOOT_TIMEOUT,
        )
        .expect("a loopback socket stays usable");
        let (now, shared) = (read_clocks(), shared.upgrade()?);
        let Observations {
            measurement,
            recorder,
        } = &mut *shared.lock().ok()?;
        match event {
            Some(Event::Renewed(renewal)) => {
                // The receiver is dropped after the first lease.
                let _ = leases.send(());
                record_lease(recorder, &robot, &renewal);
                if let Some(due_time) = renewal.scheduled_at {
                    let age = now.wall.saturating_duration_since(renewal.issue_time);
                    measurement
                        .record_latency(age.max(now.monotonic.saturating_duration_since(due_time)));
                    measurement.due_count += 1;
                }
            }
            Some(Event::RenewalMissed { .. }) => measurement.due_count += 1,
            _ => {}
        }
    }
}

fn record_lease(recorder: &mut HistoryRecorder, robot: &SampleRobot, renewal: &Renewal) {
    // The wall clock is read first, so that a pause here is not attributed to the robot.
    let offset_us = read_wall_time().0 - read_monotonic_time().0;
    let renewal_context = RenewalContext {
        robot: robot.robot_index,
        site: robot.site_index,
        accepted_at_us: renewal.verified_at.0 + offset_us,
        robot_clock_us: renewal.verified_at.0 + offset_us,
        valid_until_us: renewal.valid_until.0 + offset_us,
    };
    qlease_observer::record_lease(recorder, &robot.core, renewal, renewal_context);
}
