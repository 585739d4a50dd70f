//! A robot that is in contact with every other robot and records each lease and verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use qlease_byzantine::gateway::{ByzantineGateway, GatewayFault, SessionKeys};
use qlease_checker::{History, HistoryRecorder, TrustObservation};
use qlease_core::pose::{MapTag, Pose, PoseValues};
use qlease_core::{GrantTable, MonotonicTime, TrustBundle, ZoneId};
use qlease_observer::RenewalContext;
use qlease_robot::{
    Event, MotionMode, PeerHandle, Proximity, Renewal, Robot, RobotConfig, RobotKey, RobotSettings,
    Transmit, Verdict,
};

use super::{Input, Process, StepContext};
use crate::Node;
use crate::node::{GATEWAY_SITES, ROBOT_COUNT, ROBOT_SITES, ZONE_COUNT, to_robot_id, to_site_id};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn create_robot_key(robot: u8) -> RobotKey {
    RobotKey::from_seed(&[robot; 32])
}

/// The optional parts of the robot core.
#[derive(Clone, Copy, Debug, Default)]
pub struct RobotFeatures {
    /// Keeps the site's grant table, also across restarts, as the agent does.
    pub has_grant_table: bool,
    /// Sends a pose, and so syncs more often and gets introductions.
    pub has_pose: bool,
}

pub(crate) struct RobotProcess {
    index: u8,
    /// The site for the next start.
    pub(crate) site: u8,
    /// The features for the next start.
    pub(crate) features: RobotFeatures,
    pub(crate) gateway_lie_count: u64,
    pub(crate) radio_overload_count: u64,
    /// By the index of the gateway.
    gateway_faults: BTreeMap<u8, GatewayFault>,
    bundle: Arc<TrustBundle>,
    session: Option<RunningRobot>,
    /// The history of earlier sessions.
    history: History,
}

/// The state from one start of the robot to the next.
struct RunningRobot {
    index: u8,
    site: u8,
    core: Robot,
    pose: Option<Pose>,
    has_radio_overload: bool,
    /// Each gateway of the site by its index, in case it becomes Byzantine.
    gateways: BTreeMap<u8, ByzantineGateway>,
    contacts: Vec<(u8, PeerHandle)>,
    recorder: HistoryRecorder,
    next_check_time: MonotonicTime,
}

impl RobotProcess {
    pub(crate) fn new(index: u8, bundle: &TrustBundle) -> Self {
        Self {
            index,
            site: ROBOT_SITES[usize::from(index)],
            features: RobotFeatures::default(),
            gateway_lie_count: 0,
            radio_overload_count: 0,
            gateway_faults: BTreeMap::new(),
            bundle: Arc::new(bundle.clone()),
            session: None,
            history: History::default(),
        }
    }

    pub(crate) fn set_gateway_fault(&mut self, index: u8, fault: GatewayFault) {
        let session = self.session.as_mut();
        if let Some(gateway) = session.and_then(|session| session.gateways.get_mut(&index)) {
            gateway.set_fault(fault.clone());
        }
        self.gateway_faults.insert(index, fault);
    }

    pub(crate) fn is_moving_normally(&self, now: MonotonicTime) -> bool {
        self.session.as_ref().is_some_and(|session| {
            matches!(session.core.get_motion_mode(now), MotionMode::Normal { .. })
        })
    }

    /// Returns each trusted robot with each zone in which it is trusted.
    pub(crate) fn list_trusted_peers(&self, now: MonotonicTime) -> BTreeSet<(u8, u16)> {
        let verdicts = self
            .session
            .iter()
            .flat_map(|session| session.check_peers(now));
        verdicts.map(|(target, zone, _)| (target, zone)).collect()
    }

    pub(crate) fn take_history(&mut self) -> History {
        let mut history = std::mem::take(&mut self.history);
        if let Some(session) = self.session.take() {
            history.merge(session.recorder.finish());
        }
        history
    }
}

impl Process for RobotProcess {
    fn restart(&mut self, context: &mut StepContext, seed: [u8; 32]) -> Result<()> {
        let gateways = (0..)
            .zip(GATEWAY_SITES)
            .filter(|(_, site)| *site == self.site)
            .map(|(index, _)| (index, Node::Gateway(index).to_address()));
        let addresses = Vec::from_iter(gateways.clone().map(|(_, address)| address));
        let robot_key = create_robot_key(self.index);
        let gateways = BTreeMap::from_iter(gateways.map(|(index, address)| {
            let sessions = SessionKeys::new(robot_key.clone(), GrantTable::default());
            let mut gateway =
                ByzantineGateway::new(address, &addresses, to_robot_id(self.index), sessions, seed);
            gateway.set_fault(self.gateway_faults.get(&index).cloned().unwrap_or_default());
            (index, gateway)
        }));
        let config = RobotConfig {
            robot_id: to_robot_id(self.index),
            site: to_site_id(self.site),
            trust_bundle: Arc::clone(&self.bundle),
            gateways: addresses,
            settings: RobotSettings::default(),
        };
        let now = context.clocks.monotonic;
        let mut core = Robot::new(config, robot_key, seed, context.clocks)?;
        if self.features.has_grant_table {
            let table = (self.session.as_ref()).and_then(|session| session.core.get_grant_table());
            core.enable_grant_table(table.cloned().unwrap_or_default());
        }
        // Half of the restarts also lose the persisted pair keys.
        if let Some(session) = self.session.as_ref().filter(|_| seed[0].is_multiple_of(2)) {
            session
                .core
                .export_pair_keys()
                .for_each(|record| core.import_pair_key(&record));
        }
        let contacts = (0..ROBOT_COUNT)
            .filter(|peer| *peer != self.index)
            .map(|peer| {
                Ok((
                    peer,
                    core.open_contact(now, &to_robot_id(peer), Proximity::Near)?,
                ))
            })
            .collect::<Result<_>>()?;
        self.history = self.take_history();
        let recorder = HistoryRecorder::new(0..u32::from(ROBOT_COUNT));
        self.session = Some(RunningRobot {
            index: self.index,
            site: self.site,
            core,
            pose: self.features.has_pose.then(|| create_pose(self.index)),
            has_radio_overload: false,
            gateways,
            contacts,
            recorder,
            next_check_time: now,
        });
        Ok(())
    }

    fn handle_input(&mut self, context: &mut StepContext, input: Input) -> Result<()> {
        let session = self.session.as_mut().context("the robot has not started")?;
        let now = context.clocks.monotonic;
        if let Some(pose) = session.pose {
            session.core.set_pose(now, now, pose);
        }
        if let Input::Datagram(sender, datagram) = input {
            let (source, mut gateways) = (sender.to_address(), session.gateways.values_mut());
            if gateways.all(|gateway| gateway.intercept_inbound(now, source, &datagram)) {
                session.handle_datagram(context, source, &datagram);
            }
        } else {
            let site_version = session.core.get_site_version().unwrap_or_default();
            for gateway in session.gateways.values_mut() {
                gateway.handle_timeout(now, site_version);
            }
            session.core.handle_timeout(context.clocks);
        }
        self.gateway_lie_count += session.exchange_datagrams(context);
        let has_radio_overload = session.core.has_radio_overload(now);
        self.radio_overload_count += u64::from(has_radio_overload && !session.has_radio_overload);
        session.has_radio_overload = has_radio_overload;
        while let Some(event) = session.core.poll_event() {
            tracing::debug!(?event);
            match event {
                Event::Renewed(renewal) => session.record_lease(context, &renewal),
                Event::EpochChanged(bundle) => self.bundle = bundle,
                _ => {}
            }
        }
        // Checking after every input also catches trust that lasts less than one check interval.
        session.record_verdicts(context);
        Ok(())
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.session.as_ref().map(|session| {
            let timeouts = session
                .gateways
                .values()
                .map(ByzantineGateway::poll_timeout);
            timeouts.fold(
                session.core.poll_timeout().min(session.next_check_time),
                Ord::min,
            )
        })
    }
}

impl RunningRobot {
    fn handle_datagram(&mut self, context: &StepContext, source: SocketAddr, datagram: &[u8]) {
        if let Err(error) = self.core.handle_datagram(context.clocks, source, datagram) {
            tracing::trace!(%error, %source, "datagram refused");
        }
    }

    /// Passes datagrams between the core and the Byzantine gateways until neither has one. Returns
    /// the number of lies.
    fn exchange_datagrams(&mut self, context: &mut StepContext) -> u64 {
        let (now, mut lie_count) = (context.clocks.monotonic, 0);
        loop {
            let (mut sends, mut deliveries) = (Vec::new(), Vec::new());
            while let Some(Transmit {
                destination,
                payload,
                ..
            }) = self.core.poll_transmit()
            {
                let mut gateways = self.gateways.values_mut();
                if gateways.all(|gateway| gateway.intercept_outbound(now, destination, &payload)) {
                    sends.push((destination, payload));
                }
            }
            for output in self
                .gateways
                .values_mut()
                .map(ByzantineGateway::take_output)
            {
                sends.extend(output.sends);
                deliveries.extend(output.deliveries);
                lie_count += output.effects.len() as u64;
            }
            context
                .messages
                .extend(sends.into_iter().filter_map(|(destination, payload)| {
                    Some((Node::from_address(destination)?, payload.into()))
                }));
            if deliveries.is_empty() {
                return lie_count;
            }
            for (source, datagram) in deliveries {
                self.handle_datagram(context, source, &datagram);
            }
        }
    }

    /// Returns the target, zone and `valid_until` of each trusting verdict.
    fn check_peers(&self, now: MonotonicTime) -> Vec<(u8, u16, MonotonicTime)> {
        let mut verdicts = Vec::new();
        for (target, handle) in &self.contacts {
            for zone in 0..ZONE_COUNT {
                if let Verdict::Trusted { valid_until } =
                    self.core.check_peer(now, *handle, ZoneId(zone))
                {
                    verdicts.push((*target, zone, valid_until));
                }
            }
        }
        verdicts
    }

    fn record_verdicts(&mut self, context: &StepContext) {
        self.next_check_time = context.clocks.monotonic + CHECK_INTERVAL;
        for (target, zone, valid_until) in self.check_peers(context.clocks.monotonic) {
            self.recorder.record_trust(&TrustObservation {
                observer: self.index.into(),
                target: target.into(),
                site: self.site.into(),
                zone,
                checked_at_us: context.true_time.0,
                valid_until_us: to_true_time_us(context, valid_until),
            });
        }
    }

    fn record_lease(&mut self, context: &StepContext, renewal: &Renewal) {
        let renewal_context = RenewalContext {
            robot: self.index.into(),
            site: self.site.into(),
            accepted_at_us: context.true_time.0,
            robot_clock_us: context.clocks.wall.0,
            valid_until_us: to_true_time_us(context, renewal.valid_until),
        };
        qlease_observer::record_lease(&mut self.recorder, &self.core, renewal, renewal_context);
    }
}

/// Places the robots in a row, 1 m apart.
fn create_pose(robot: u8) -> Pose {
    let values = PoseValues {
        map: MapTag::compute("floor"),
        position_m: [robot.into(), 0.0],
        velocity_m_s: [0.0; 2],
        position_sigma_m: 0.03,
        velocity_sigma_m_s: 0.02,
        acceleration_max_m_s2: 2.0,
        neighbour_radius_m: 5.0,
    };
    Pose::encode(&values).expect("each value is within its range")
}

fn to_true_time_us(context: &StepContext, time: MonotonicTime) -> u64 {
    time.0
        .saturating_add(context.true_time.0 - context.clocks.monotonic.0)
}
