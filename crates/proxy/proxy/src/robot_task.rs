//! Runs the robot core of one vehicle on its own UDP port.
//!
//! The core runs only while the proxy is active and has a current position. Otherwise it is suspended like
//! a robot that sleeps: it sends no key proof, so neighbours stop trusting it by ID as well as by position.

use std::net::{Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qlease_agent::protocol::LimitReason;
use qlease_agent::{SourcePort, locate_zones, open_socket};
use qlease_clock::{read_clocks, read_monotonic_time, read_slew_offset_us};
use qlease_core::pose::GATE_SIGMA_COUNT;
use qlease_core::radio::DATAGRAM_SIZE_MAX;
use qlease_core::{MonotonicTime, RobotId, TrustBundle};
use qlease_robot::{
    ConservativeReason, Event, MotionMode, Robot, RobotConfig, RobotKey, RobotSettings,
    SurroundingsReason,
};
use qlease_vehicle::DatedPose;
use tokio::net::UdpSocket;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::advisory::LimitCause;
use crate::generate_bytes;
use crate::site::SharedSite;

const LISTEN_ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V6(Ipv6Addr::UNSPECIFIED), 0);
const SOCKET_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Timers stop during a suspend of the host.
const SLEEP_DURATION_MAX: Duration = Duration::from_millis(500);

/// What the core knew when it last ran.
#[derive(Clone, Copy, Debug)]
pub struct LeaseStatus {
    /// The end of the lease, or why the vehicle should be slow.
    pub valid_until: Result<MonotonicTime, LimitCause>,
    pub policy_speed_mm_s: Option<u16>,
}

/// The handle of a core. Dropping it ends the core.
pub struct RobotTask {
    shared: Arc<SharedState>,
    _task: AbortOnDropHandle<()>,
}

struct SharedState {
    values: Mutex<SharedValues>,
    resumed: Notify,
}

struct SharedValues {
    pose: Option<DatedPose>,
    is_suspended: bool,
    status: LeaseStatus,
}

struct Driver {
    site: Arc<SharedSite>,
    shared: Arc<SharedState>,
    robot_id: RobotId,
    key: RobotKey,
}

impl RobotTask {
    pub fn spawn(
        runtime: &Handle,
        site: Arc<SharedSite>,
        robot_id: RobotId,
        key: RobotKey,
    ) -> Self {
        let shared = Arc::new(SharedState {
            values: Mutex::new(SharedValues {
                pose: None,
                is_suspended: false,
                status: LeaseStatus {
                    valid_until: Err(LimitCause::Lease(ConservativeReason::Starting)),
                    policy_speed_mm_s: None,
                },
            }),
            resumed: Notify::new(),
        });
        let driver = Driver {
            site,
            shared: shared.clone(),
            robot_id,
            key,
        };
        Self {
            shared,
            _task: AbortOnDropHandle::new(runtime.spawn(driver.run_cores())),
        }
    }

    /// Sets the position for the next sync, and resumes the core if `is_active`.
    pub fn set_pose(&self, pose: Option<&DatedPose>, is_active: bool) {
        let mut values = self.shared.values.lock();
        if values.pose.as_ref() != pose {
            values.pose = pose.cloned();
        }
        if is_active && pose.is_some() && std::mem::take(&mut values.is_suspended) {
            self.shared.resumed.notify_one();
        }
    }

    pub fn get_status(&self) -> LeaseStatus {
        self.shared.values.lock().status
    }
}

impl Driver {
    /// Runs one core for each cluster and generation in turn. A recovery starts a new cluster.
    async fn run_cores(self) {
        let mut bundles = self.site.bundle.subscribe();
        loop {
            while self.get_pose_or_suspend(read_monotonic_time()).is_none() {
                self.shared.resumed.notified().await;
            }
            let bundle = bundles
                .wait_for(Option::is_some)
                .await
                .map(|bundle| bundle.clone());
            let Ok(Some(bundle)) = bundle else { return };
            match open_socket(LISTEN_ADDRESS).await {
                Ok(socket) => self.drive_core(&mut self.create_core(bundle), socket).await,
                Err(error) => {
                    tracing::error!("cannot open a socket for robot {}: {error}", self.robot_id);
                    sleep(SOCKET_RETRY_INTERVAL).await;
                }
            }
        }
    }

    fn create_core(&self, trust_bundle: Arc<TrustBundle>) -> Box<Robot> {
        let config = RobotConfig {
            robot_id: self.robot_id.clone(),
            site: self.site.id,
            trust_bundle,
            gateways: self.site.gateways.borrow().clone(),
            settings: RobotSettings::default(),
        };
        let now = read_clocks();
        let mut robot =
            Robot::with_pending_gateways(config, self.key.clone(), generate_bytes(), now)
                .expect("the trust bundle and the gateway count were validated");
        robot.start_at_once(now.monotonic);
        robot.into()
    }

    /// Returns once the site belongs to another cluster, or another proxy may have run the vehicle.
    async fn drive_core(&self, robot: &mut Robot, mut socket: UdpSocket) {
        let (mut bundles, mut gateways) =
            (self.site.bundle.subscribe(), self.site.gateways.subscribe());
        let generation = self.site.get_generation();
        bundles.mark_changed();
        gateways.mark_changed();
        // The extra byte lets the decoder see that a truncated datagram was too large.
        let mut buffer = [0; DATAGRAM_SIZE_MAX + 1];
        let mut source_port = SourcePort::new(LISTEN_ADDRESS);
        let mut timer = std::pin::pin!(sleep(Duration::ZERO));
        loop {
            let received = tokio::select! {
                biased;
                Ok(received) = socket.recv_from(&mut buffer) => Some(received),
                () = &mut timer => None,
            };
            let now = read_clocks();
            let Some(pose) = self.get_pose_or_suspend(now.monotonic) else {
                self.shared.resumed.notified().await;
                while socket.try_recv_from(&mut buffer).is_ok() {}
                timer.as_mut().reset(Instant::now());
                continue;
            };
            if self.site.get_generation() != generation {
                return;
            }
            if bundles.has_changed().unwrap_or_default() {
                let cluster = bundles
                    .borrow_and_update()
                    .as_ref()
                    .map(|bundle| bundle.cluster);
                if cluster != Some(robot.get_trust_bundle().cluster) {
                    return;
                }
            }
            if gateways.has_changed().unwrap_or_default() {
                (robot.set_gateways(now.monotonic, &gateways.borrow_and_update()))
                    .expect("the gateway count was validated");
            }
            robot.handle_clock_slew(read_slew_offset_us());
            let interval = [pose.interval.earliest_time, pose.interval.latest_time];
            robot.set_pose_interval(now.monotonic, interval, pose.pose);
            if let Some((size, source)) = received {
                robot.handle_datagram(now, source, &buffer[..size]).ok();
            }
            robot.handle_timeout(now);
            while let Some(transmit) = robot.poll_transmit() {
                // The core retries.
                socket
                    .try_send_to(&transmit.payload, transmit.destination)
                    .ok();
            }
            self.publish_results(robot, now.monotonic, &pose);
            if let Some(address) = source_port.poll_address(robot, now.monotonic) {
                socket = open_socket(address).await.unwrap_or(socket);
            }
            let duration = robot
                .poll_timeout()
                .saturating_duration_since(read_monotonic_time());
            timer
                .as_mut()
                .reset(Instant::now() + duration.min(SLEEP_DURATION_MAX));
        }
    }

    /// Returns the position, or asks for a notification once the core may run.
    fn get_pose_or_suspend(&self, now: MonotonicTime) -> Option<DatedPose> {
        let mut values = self.shared.values.lock();
        let pose = values.pose.clone();
        let pose = pose.filter(|pose| now < pose.get_expiry() && self.site.is_active(now));
        values.is_suspended = pose.is_none();
        pose
    }

    fn publish_results(&self, robot: &mut Robot, now: MonotonicTime, pose: &DatedPose) {
        while let Some(event) = robot.poll_event() {
            match event {
                Event::EpochChanged(bundle) => self.site.advance_epoch(&bundle),
                Event::Renewed(_) => self.site.record_gateway_contact(now),
                Event::LeaseWithdrawn => self.site.revocation_hints.notify_one(),
                _ => {}
            }
        }
        let valid_until = match robot.get_motion_mode(now) {
            MotionMode::Normal { valid_until } => self
                .check_zones(robot, now, pose)
                .map(|deadline| deadline.min(valid_until))
                .map_err(LimitCause::Zone),
            MotionMode::Conservative { reason, .. } => Err(LimitCause::Lease(reason)),
        };
        let lacks_zone = matches!(
            valid_until,
            Err(LimitCause::Zone(
                LimitReason::ZoneNotAdmitted | LimitReason::OutsideZones
            ))
        );
        robot.set_surroundings_reason(
            now,
            lacks_zone.then_some(SurroundingsReason::ZoneNotAdmitted),
        );
        self.shared.values.lock().status = LeaseStatus {
            valid_until,
            policy_speed_mm_s: (robot.get_site_policy())
                .and_then(|policy| policy.conservative_speed_mm_s),
        };
    }

    /// Returns until when the vehicle holds the zones of its position on the site's map, if there is one.
    fn check_zones(
        &self,
        robot: &Robot,
        now: MonotonicTime,
        pose: &DatedPose,
    ) -> Result<MonotonicTime, LimitReason> {
        let Some(map_hash) = robot.get_site_policy().and_then(|policy| policy.map_hash) else {
            return Ok(MonotonicTime::MAX);
        };
        let locator = self
            .site
            .find_map(map_hash)
            .ok_or(LimitReason::MapUnavailable)?;
        let zones = locate_zones(
            &locator,
            &pose.values,
            GATE_SIGMA_COUNT * pose.values.sigma_m,
        )?;
        let mut zones = zones.iter();
        zones.try_fold(MonotonicTime::MAX, |deadline, zone| {
            let admission = robot
                .iter_admitted_zones(now)
                .find(|(other, _)| *other == zone);
            let (_, end) = admission.ok_or(LimitReason::ZoneNotAdmitted)?;
            Ok(end.map_or(deadline, |end| end.min(deadline)))
        })
    }
}
