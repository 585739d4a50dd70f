//! A robot that is in contact with every other robot and records each lease and verdict.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use qlease_checker::{History, HistoryRecorder, TrustObservation};
use qlease_core::{MonotonicTime, TrustBundle, ZoneId};
use qlease_observer::RenewalContext;
use qlease_robot::{
    Event, MotionMode, PeerHandle, Proximity, Renewal, Robot, RobotConfig, RobotKey, RobotSettings,
    Verdict,
};

use super::{Input, Process, StepContext};
use crate::Node;
use crate::node::{GATEWAY_SITES, ROBOT_COUNT, ROBOT_SITES, ZONE_COUNT, to_robot_id, to_site_id};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn create_robot_key(robot: u8) -> RobotKey {
    RobotKey::from_seed(&[robot; 32])
}

pub(crate) struct RobotProcess {
    index: u8,
    /// The site for the next start.
    pub(crate) site: u8,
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
    contacts: Vec<(u8, PeerHandle)>,
    recorder: HistoryRecorder,
    next_check_time: MonotonicTime,
}

impl RobotProcess {
    pub(crate) fn new(index: u8, bundle: &TrustBundle) -> Self {
        Self {
            index,
            site: ROBOT_SITES[usize::from(index)],
            bundle: Arc::new(bundle.clone()),
            session: None,
            history: History::default(),
        }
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
            .filter(|(_, site)| *site == self.site);
        let config = RobotConfig {
            robot_id: to_robot_id(self.index),
            site: to_site_id(self.site),
            trust_bundle: Arc::clone(&self.bundle),
            gateways: gateways
                .map(|(index, _)| Node::Gateway(index).to_address())
                .collect(),
            settings: RobotSettings::default(),
        };
        let now = context.clocks.monotonic;
        let mut core = Robot::new(config, create_robot_key(self.index), seed, context.clocks)?;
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
            contacts,
            recorder,
            next_check_time: now,
        });
        Ok(())
    }

    fn handle_input(&mut self, context: &mut StepContext, input: Input) -> Result<()> {
        let session = self.session.as_mut().context("the robot has not started")?;
        if let Input::Datagram(sender, datagram) = input {
            if let Err(error) =
                session
                    .core
                    .handle_datagram(context.clocks, sender.to_address(), &datagram)
            {
                tracing::trace!(%error, ?sender, "datagram refused");
            }
        } else {
            session.core.handle_timeout(context.clocks);
        }
        while let Some(transmit) = session.core.poll_transmit() {
            context.messages.extend(
                Node::from_address(transmit.destination)
                    .map(|node| (node, transmit.payload.into())),
            );
        }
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
        self.session
            .as_ref()
            .map(|session| session.core.poll_timeout().min(session.next_check_time))
    }
}

impl RunningRobot {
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

fn to_true_time_us(context: &StepContext, time: MonotonicTime) -> u64 {
    time.0
        .saturating_add(context.true_time.0 - context.clocks.monotonic.0)
}
