//! The agent's state, and how datagrams, time and settings change it.

mod checks;
mod status;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use qlease_core::radio::GatewayMessage;
use qlease_core::{ClockReading, MonotonicTime, RobotId};
use qlease_robot::{DatagramError, Event, Robot, Transmit};
use tokio::sync::watch;

use super::contacts::ContactTracker;
use super::epoch_preview::PreviewCache;
use super::latest_check::LatestCheck;
use super::motion::MotionReporter;
use super::scans::ScanState;
use super::site_map::SiteMapCache;
use super::zone_names::{RobotState, ZoneNames};
use crate::AgentConfig;
use crate::protocol::{SetupStatus, Update};
use crate::store::generate_integer;

pub(super) struct Agent {
    pub(super) robot: Robot,
    /// The whole state, from which each subscriber derives its own updates.
    pub(super) state: watch::Sender<Arc<Update>>,
    pub(super) storage_error: Option<String>,
    /// Why the last write of the site and its gateways failed.
    pub(super) site_storage_error: Option<String>,
    pub(super) setup: SetupStatus,
    /// The speed in force under the site's policy.
    pub(super) conservative_speed_m_s: f64,
    /// The conservative speed in the robot's file, and the most to which a policy may raise it.
    configured_speeds_m_s: [f64; 2],
    /// The conservative speed in the last policy. It outlasts a restart and the robot core.
    pub(super) policy_speed_mm_s: Option<u16>,
    /// Whether a policy has ended observe-only mode. It outlasts a restart, and no policy undoes it.
    pub(super) is_enforced: bool,
    /// As in the robot's file.
    allows_observe_only: bool,
    robot_id: RobotId,
    latest_check: LatestCheck,
    pub(super) scans: ScanState,
    pub(super) tracker: ContactTracker,
    pub(super) zone_names: ZoneNames,
    pub(super) site_map: SiteMapCache,
    pub(super) epoch_preview: PreviewCache,
    reporter: MotionReporter,
    /// The last offset that the robot core was given.
    slew_offset_us: i64,
}

/// The I/O that one call of [`Agent::advance_time`] asks for.
pub(super) struct Outputs {
    pub(super) transmits: Vec<Transmit>,
    pub(super) has_new_epoch: bool,
    pub(super) has_new_policy: bool,
    pub(super) timeout: MonotonicTime,
}

impl Agent {
    pub(super) fn new(now: MonotonicTime, mut robot: Robot, config: &AgentConfig) -> Self {
        robot.enable_challenges();
        let reporter = MotionReporter::new(config.observe_only);
        let motion = reporter.convert_mode(now, robot.get_motion_mode(now));
        let state = watch::Sender::new(Arc::new(Update {
            motion,
            peers: BTreeMap::new(),
            zones: None,
            detections: None,
            conservative_speed_m_s: config.robot.conservative_speed_m_s,
            slew_offset_us: qlease_clock::read_slew_offset_us(),
        }));
        Self {
            storage_error: None,
            site_storage_error: None,
            setup: SetupStatus::default(),
            conservative_speed_m_s: config.robot.conservative_speed_m_s,
            robot,
            state,
            tracker: ContactTracker::default(),
            zone_names: ZoneNames::new(generate_integer()),
            epoch_preview: PreviewCache::new(&config.robot_id, generate_integer()),
            site_map: SiteMapCache::new(generate_integer()),
            reporter,
            scans: ScanState::default(),
            policy_speed_mm_s: None,
            is_enforced: false,
            allows_observe_only: config.observe_only,
            robot_id: config.robot_id.clone(),
            latest_check: LatestCheck::default(),
            configured_speeds_m_s: [config.robot.conservative_speed_m_s; 2],
            slew_offset_us: qlease_clock::read_slew_offset_us(),
        }
    }

    /// Continues the pair keys, the contacts and their reports with `robot`, which has the same key.
    pub(super) fn replace_robot(&mut self, mut robot: Robot) {
        robot.enable_challenges();
        robot.enable_grant_table(self.robot.get_grant_table().cloned().unwrap_or_default());
        robot.import_gateway_pins(self.robot.export_gateway_pins());
        for record in self.robot.export_pair_keys() {
            robot.import_pair_key(&record);
        }
        self.tracker
            .restart_contacts(&mut robot, qlease_clock::read_monotonic_time());
        let previous = std::mem::replace(&mut self.robot, robot);
        self.robot.inherit_contact_log(previous);
    }

    /// Reports the clock's slew to the robot core, which shortens its deadlines by any loss.
    pub(super) fn update_slew_offset(&mut self) {
        self.slew_offset_us = qlease_clock::read_slew_offset_us();
        self.robot.handle_clock_slew(self.slew_offset_us);
    }

    /// Applies the settings that need no new robot core.
    pub(super) fn apply_config(&mut self, config: &AgentConfig) {
        self.allows_observe_only = config.observe_only;
        self.configured_speeds_m_s = [
            config.robot.conservative_speed_m_s,
            config.get_conservative_speed_max_m_s(),
        ];
        self.scans.settings.clone_from(&config.detections);
        self.apply_policy();
        self.setup.site.clone_from(&config.site);
        self.setup.gateways.clone_from(&config.gateways);
    }

    /// Applies the policy of the newest lease within the bounds of the robot's file. Before the first
    /// lease, the last policy may be outdated or another site's, so it can only lower the speed.
    fn apply_policy(&mut self) {
        let policy = self.robot.get_site_policy().copied();
        if self.allows_observe_only
            && !self.is_enforced
            && policy.is_some_and(|policy| policy.is_enforced)
        {
            tracing::warn!("the site's policy has ended observe-only mode");
            self.is_enforced = true;
        }
        self.reporter.is_observe_only = self.allows_observe_only && !self.is_enforced;
        self.robot.set_observe_only(self.reporter.is_observe_only);
        let [speed_m_s, mut speed_max_m_s] = self.configured_speeds_m_s;
        match policy {
            Some(policy) => self.policy_speed_mm_s = policy.conservative_speed_mm_s,
            None => speed_max_m_s = speed_m_s,
        }
        let policy_speed_m_s = self
            .policy_speed_mm_s
            .map(|speed| f64::from(speed) / 1000.0);
        self.conservative_speed_m_s =
            policy_speed_m_s.map_or(speed_m_s, |speed| speed.min(speed_max_m_s));
        self.scans
            .apply_policy(&policy.unwrap_or_default(), self.site_map.get_map());
    }

    pub(super) fn handle_datagram(
        &mut self,
        now: ClockReading,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        match GatewayMessage::decode(datagram) {
            Ok(message)
                if self
                    .zone_names
                    .downloader
                    .has_request(message.get_request_id()) =>
            {
                let robot = RobotState::new(&self.robot, now.monotonic);
                self.zone_names.handle_reply(now.monotonic, &robot, message);
            }
            Ok(message)
                if self
                    .site_map
                    .downloader
                    .has_request(message.get_request_id()) =>
            {
                self.site_map.handle_reply(now.monotonic, message)
            }
            Ok(message) if self.epoch_preview.has_request(message.get_request_id()) => self
                .epoch_preview
                .handle_reply(now.monotonic, &mut self.robot, message),
            _ => return self.robot.handle_datagram(now, source, datagram),
        }
        Ok(())
    }

    pub(super) fn load_epoch_preview(&mut self, directory: &crate::StateDirectory) {
        match directory.read_epoch_preview() {
            Ok(Some(preview)) => self
                .epoch_preview
                .insert_preview(&mut self.robot, preview.into()),
            Ok(None) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot read the epoch preview, so it will be downloaded")
            }
        }
    }

    /// Does the work that is due, and publishes the resulting state.
    pub(super) fn advance_time(&mut self, clocks: ClockReading) -> Outputs {
        let now = clocks.monotonic;
        self.tracker.advance_time(&mut self.robot, now);
        self.tracker.exclude_idle_contacts(&mut self.robot, now);
        self.robot.handle_timeout(clocks);
        let mut has_new_epoch = false;
        while let Some(event) = self.robot.poll_event() {
            has_new_epoch |= matches!(event, Event::EpochChanged(_));
        }
        let zone_request = self
            .zone_names
            .poll_request(now, &RobotState::new(&self.robot, now));
        let map_request = self.site_map.poll_request(now, &self.robot);
        for request in zone_request.into_iter().chain(map_request) {
            request.send(&mut self.robot);
        }
        self.epoch_preview.send_due_request(now, &mut self.robot);
        let previous_policy = (self.policy_speed_mm_s, self.is_enforced);
        self.apply_policy();
        self.reporter
            .record_mode(now, self.robot.get_motion_mode(now));
        let mut state = self.build_state(now);
        self.count_limited_time(now, &state);
        // An expiry is a change too, and has a more precise reason than a client can infer.
        let deadlines = state.peers.values().map(|peer| peer.valid_until_us).chain([
            state.motion.valid_until_us,
            self.zone_names.poll_timeout(),
            self.site_map.downloader.poll_timeout(),
            self.epoch_preview.poll_timeout(),
        ]);
        let timeout = deadlines
            .filter(|&deadline| deadline > now)
            .fold(self.robot.poll_timeout(), Ord::min);
        // The offset differs in most readings, which alone is no reason for an update.
        state.slew_offset_us = self.state.borrow().slew_offset_us;
        if **self.state.borrow() != state {
            state.slew_offset_us = self.slew_offset_us;
            self.state.send_replace(Arc::new(state));
        }
        Outputs {
            transmits: std::iter::from_fn(|| self.robot.poll_transmit()).collect(),
            has_new_epoch,
            has_new_policy: (self.policy_speed_mm_s, self.is_enforced) != previous_policy,
            timeout,
        }
    }
}
