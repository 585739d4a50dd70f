//! One vehicle on the broker: its subscriptions, its message rate, its actions and its pause.

use std::time::Duration;

use qlease_core::rate_limit::TokenBucket;
use qlease_core::{ClockReading, MonotonicTime, RobotId};
use qlease_vehicle::{
    InstantAction, MessageError, PauseState, PauseTracker, VdaVersion, VehicleName, decode_object,
};

use super::Vouching;
use super::proxied::ProxiedVehicle;
use super::standing::Standing;
use crate::broker::{Client, Message};
use crate::generate_bytes;
use crate::metrics::MessageOutcome;
use crate::topics::{Interface, Protocol, Subtopic, VehicleTopic};

/// A vehicle may send 200 messages or 1 MB a second, and five times that at once after a roaming gap.
const MESSAGE_COST: Duration = Duration::from_millis(5);
const BYTE_COST: Duration = Duration::from_micros(1);
const BURST_CAPACITY: Duration = Duration::from_secs(5);
/// How long the proxy unsubscribes from a vehicle that has exceeded its rate.
const FLOOD_PENALTY: Duration = Duration::from_secs(10);
/// The least time between two log lines about one vehicle's malformed messages.
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(60);

/// The session and the topics with which vehicles send.
#[derive(Clone, Copy)]
pub struct Sender<'a> {
    pub client: &'a Client,
    pub interfaces: &'a [Interface],
    pub now: ClockReading,
}

pub struct Vehicle {
    pub name: VehicleName,
    join_id: RobotId,
    pub standing: Standing,
    /// When a scan last found it, if only by a retained message.
    pub discovered_at: MonotonicTime,
    /// The interface of VDA 5050 on which it last published. Until then, each gets its actions.
    interface_index: Option<usize>,
    speaks_massrobotics: bool,
    reported_version: Option<VdaVersion>,
    header_id: u32,
    is_subscribed: bool,
    budget: TokenBucket,
    flood_deadline: MonotonicTime,
    error_log_time: MonotonicTime,
    pause: Option<Box<PauseTracker>>,
    /// Absent in a proxy that only pauses.
    pub proxied: Option<Box<ProxiedVehicle>>,
}

impl Vehicle {
    pub fn new(name: VehicleName, vouching: Option<&Vouching>) -> Self {
        Self {
            join_id: name.derive_robot_id(),
            standing: Standing::Unknown,
            discovered_at: MonotonicTime::ZERO,
            interface_index: None,
            speaks_massrobotics: false,
            reported_version: None,
            header_id: 0,
            is_subscribed: false,
            budget: TokenBucket::default(),
            flood_deadline: MonotonicTime::ZERO,
            error_log_time: MonotonicTime::ZERO,
            pause: None,
            proxied: vouching.map(|vouching| ProxiedVehicle::new(&name, vouching).into()),
            name,
        }
    }

    pub fn get_join_id(&self) -> &RobotId {
        &self.join_id
    }

    pub fn set_standing(&mut self, standing: &Standing, vouching: Option<&Vouching>) {
        if self.standing == *standing {
            return;
        }
        self.standing = standing.clone();
        if !standing.needs_pause() {
            self.pause = None;
        } else if self.pause.is_none() {
            let seed = u128::from_le_bytes(generate_bytes());
            self.pause = Some(PauseTracker::new(self.name.clone(), seed).into());
        }
        if let Some((proxied, vouching)) = self.proxied.as_mut().zip(vouching) {
            proxied.set_standing(standing, vouching);
        }
    }

    /// Begins a new session, before which the vehicle may have resumed unnoticed.
    pub fn reset_session(&mut self) {
        self.is_subscribed = false;
        if let Some(pause) = &mut self.pause {
            pause.reset_action();
        }
    }

    pub fn set_subscribed(&mut self, sender: Sender, is_subscribed: bool) {
        if self.is_subscribed == is_subscribed {
            return;
        }
        let mut filters = (sender.interfaces.iter())
            .flat_map(|interface| interface.iter_filters(&self.name, self.proxied.is_some()));
        if filters.all(|filter| sender.client.set_subscription(filter, is_subscribed)) {
            drop(filters);
            self.is_subscribed = is_subscribed;
        }
    }

    /// Logs a pause that has failed, which needs no session.
    pub fn report_failure(&mut self, now: MonotonicTime) {
        if let Some(failure) = self
            .pause
            .as_mut()
            .and_then(|pause| pause.poll_failure(now))
        {
            let failure = match self.interface_index {
                None if self.speaks_massrobotics => "MassRobotics has no commands",
                _ => failure,
            };
            tracing::error!(
                "{} is not paused: {failure}; stop it by other means",
                self.name
            );
        }
    }

    /// Returns the label of its pause in the metrics, if it needs one.
    pub fn get_pause_label(&self) -> Option<&'static str> {
        self.pause.as_ref().map(|pause| match pause.is_paused() {
            true => "confirmed",
            false if pause.has_failed() => "failed",
            false => "pending",
        })
    }

    /// Sends the subscriptions and the pause that are due.
    pub fn send_requests(&mut self, sender: Sender) {
        let now = sender.now.monotonic;
        // A robot with an agent vouches for itself.
        let is_relevant = !matches!(self.standing, Standing::Unproxied(_));
        self.set_subscribed(sender, is_relevant && self.flood_deadline <= now);
        if let Some(action) = self.pause.as_mut().and_then(|pause| pause.poll_action(now)) {
            self.send_action(sender, &action);
        }
    }

    pub fn send_action(&mut self, sender: Sender, action: &InstantAction) {
        for (index, interface) in sender.interfaces.iter().enumerate() {
            if let Protocol::Vda5050(default_version) = interface.protocol
                && self.interface_index.is_none_or(|other| other == index)
            {
                let version = self.reported_version.unwrap_or(default_version);
                let payload = action.encode(&self.name, version, self.header_id, sender.now.wall);
                let topic = interface.format_topic(&self.name, "instantActions");
                sender.client.publish_message(topic, payload);
            }
        }
        self.header_id = self.header_id.wrapping_add(1);
    }

    pub fn handle_message(
        &mut self,
        sender: Sender,
        topic: &VehicleTopic,
        message: &Message,
    ) -> MessageOutcome {
        let (now, subtopic) = (sender.now.monotonic, topic.subtopic);
        if now < self.flood_deadline {
            return MessageOutcome::RateLimited;
        }
        let cost = MESSAGE_COST.max(BYTE_COST * message.payload.len() as u32);
        if !self.budget.try_charge_cost(now, cost, BURST_CAPACITY) {
            self.handle_flood(sender);
            return MessageOutcome::RateLimited;
        }
        // An empty message only clears a retained one.
        if (message.is_retained && subtopic != Subtopic::Connection) || message.payload.is_empty() {
            return MessageOutcome::Ignored;
        }
        let fields = decode_object(&message.payload);
        let is_reconnection = !message.is_retained
            && subtopic == Subtopic::Connection
            && (fields.as_ref()).is_ok_and(|fields| {
                fields
                    .get("connectionState")
                    .is_some_and(|state| state == "ONLINE")
            });
        if let Some(pause) = self.pause.as_mut().filter(|_| is_reconnection) {
            pause.handle_reconnection();
        }
        self.speaks_massrobotics |= subtopic == Subtopic::StatusReport;
        if is_reconnection || matches!(subtopic, Subtopic::State | Subtopic::Visualization) {
            self.interface_index = Some(topic.interface_index);
            let version = fields
                .as_ref()
                .ok()
                .and_then(|fields| fields.get("version")?.as_str());
            self.reported_version = version
                .and_then(|text| text.parse().ok())
                .or(self.reported_version);
        }
        let mut outcome = MessageOutcome::Accepted;
        if let Some(pause) = self.pause.as_mut().filter(|_| subtopic == Subtopic::State) {
            match fields
                .as_ref()
                .map_err(Clone::clone)
                .and_then(PauseState::new)
            {
                Ok(state) => pause.handle_state(now, state),
                Err(error) => {
                    pause.handle_undecodable_state(&error);
                    outcome = MessageOutcome::Malformed;
                }
            }
        }
        if let Some(proxied) = &mut self.proxied
            && let Err(error) = fields
                .and_then(|fields| proxied.handle_message(sender.now, topic, message, &fields))
        {
            outcome = MessageOutcome::Malformed;
            if self.error_log_time <= now {
                self.error_log_time = now + ERROR_LOG_INTERVAL;
                tracing::warn!("ignoring a message on {}: {error}", message.topic);
            }
        }
        outcome
    }

    fn handle_flood(&mut self, sender: Sender) {
        let now = sender.now.monotonic;
        tracing::warn!(
            "{} exceeds its message rate, and is ignored for {FLOOD_PENALTY:?}",
            self.name
        );
        self.flood_deadline = now + FLOOD_PENALTY;
        self.set_subscribed(sender, false);
        if let Some(pause) = &mut self.pause {
            pause.handle_undecodable_state(&MessageError::Flood);
        }
        if let Some(proxied) = &mut self.proxied {
            proxied.handle_flood(now);
        }
    }
}
