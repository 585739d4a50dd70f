//! Decides when one vehicle needs a `startPause`.
//!
//! A vehicle keeps each instant action in its state until the fleet manager clears it, so every repeat
//! is bounded. A retransmission has the same `actionId`; only a pause after a resume has a new one.
//! There is no `stopPause`, which could also clear a pause that a person has set.

use std::time::Duration;

use qlease_core::{Backoff, MonotonicTime};
use serde_json::{Map, Value};

use crate::action::create_action_id;
use crate::{InstantAction, MessageError, VehicleName};

/// Instant actions use QoS 0, so they are repeated.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
/// The transmissions to a silent vehicle, until its next state shows that it is connected.
const UNANSWERED_COUNT_MAX: u32 = 5;
/// The transmissions after which a state arrived that does not list the action.
const IGNORED_COUNT_MAX: u32 = 5;
/// The consecutive actions that a vehicle may report as finished without being paused.
const ACTION_COUNT_MAX: u32 = 3;
/// A vehicle that has not confirmed its pause after this time is reported, whatever the cause.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
/// VDA 5050 requires a state at least every 30 s. After twice that, a confirmation is out of date.
const STATE_TIMEOUT: Duration = Duration::from_secs(60);

/// The part of a state of version 2 or 3 that concerns a pause.
#[derive(Clone, Copy, Debug)]
pub struct PauseState<'a> {
    /// `paused` is optional and `driving` is not.
    paused: Option<bool>,
    is_driving: bool,
    fields: &'a Map<String, Value>,
}

impl<'a> PauseState<'a> {
    /// Checks that `fields` say whether the vehicle can move.
    pub fn new(fields: &'a Map<String, Value>) -> Result<Self, MessageError> {
        let get_field = |name| fields.get(name).filter(|value| !value.is_null());
        let paused = get_field("paused")
            .map(|value| value.as_bool().ok_or(MessageError::InvalidField("paused")))
            .transpose()?;
        if paused.is_none() && get_field("driving").is_none() {
            return Err(MessageError::NoMotionState);
        }
        Ok(Self {
            paused,
            is_driving: get_field("driving").is_some_and(|value| *value != false && *value != 0),
            fields,
        })
    }

    fn find_status(&self, action_id: &str) -> Option<ActionStatus> {
        let lists = ["actionStates", "instantActionStates"].into_iter();
        let mut actions = lists
            .filter_map(|key| self.fields.get(key)?.as_array())
            .flatten();
        let action = actions.find(|action| action["actionId"] == action_id)?;
        Some(match action["actionStatus"].as_str()? {
            "FINISHED" => ActionStatus::Finished,
            "FAILED" => ActionStatus::Failed,
            _ => ActionStatus::Pending,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ActionStatus {
    Pending,
    Finished,
    Failed,
}

/// What is known of the delivery of one `actionId`.
#[derive(Debug, Default)]
struct Delivery {
    status: Option<ActionStatus>,
    sent_at: Option<MonotonicTime>,
    unanswered_count: u32,
    ignored_count: u32,
}

/// Follows the states of one vehicle that must be paused.
#[derive(Debug)]
pub struct PauseTracker {
    vehicle: VehicleName,
    seed: u128,
    action_index: u64,
    delivery: Delivery,
    /// The actions since the last pause or change of the operating mode.
    action_count: u32,
    /// Selects the message form, so a new action starts with the form that was last answered.
    retransmission_count: usize,
    is_paused: bool,
    operating_mode: Option<Value>,
    state_time: MonotonicTime,
    has_decoding_error: bool,
    unconfirmed_since: Option<MonotonicTime>,
    reported_failure: Option<&'static str>,
}

impl PauseTracker {
    /// Creates the tracker of an unpaused vehicle. `seed` must be random.
    pub fn new(vehicle: VehicleName, seed: u128) -> Self {
        Self {
            vehicle,
            seed,
            action_index: 0,
            delivery: Delivery::default(),
            action_count: 1,
            retransmission_count: 0,
            is_paused: false,
            operating_mode: None,
            state_time: MonotonicTime::ZERO,
            has_decoding_error: false,
            unconfirmed_since: None,
            reported_failure: None,
        }
    }

    /// Returns whether the vehicle's last state confirms the pause.
    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// Returns whether the last [`Self::poll_failure`] found a cause.
    pub fn has_failed(&self) -> bool {
        self.reported_failure.is_some()
    }

    /// Discards the vehicle's last state. A running confirmation timeout continues.
    pub fn reset_action(&mut self) {
        self.start_action(1);
        (self.is_paused, self.operating_mode) = (false, None);
    }

    /// Returns the action to send at `now`, if one is due.
    pub fn poll_action(&mut self, now: MonotonicTime) -> Option<InstantAction> {
        if self.is_paused && now >= self.state_time + STATE_TIMEOUT {
            tracing::warn!("{} has sent no state for {STATE_TIMEOUT:?}", self.vehicle);
            self.reset_action();
        }
        let delivery = &mut self.delivery;
        let interval = RETRY_BACKOFF.compute_delay(delivery.unanswered_count.saturating_sub(1));
        if self.is_paused
            || delivery.status.is_some()
            || delivery.unanswered_count >= UNANSWERED_COUNT_MAX
            || delivery.ignored_count >= IGNORED_COUNT_MAX
            || delivery.sent_at.is_some_and(|time| now < time + interval)
        {
            return None;
        }
        self.retransmission_count += usize::from(delivery.sent_at.replace(now).is_some());
        delivery.unanswered_count += 1;
        Some(InstantAction {
            action_type: "startPause",
            action_id: create_action_id(self.seed, self.action_index),
            retransmission_count: self.retransmission_count,
        })
    }

    /// Returns why the vehicle is not paused, once for each change of that cause.
    pub fn poll_failure(&mut self, now: MonotonicTime) -> Option<&'static str> {
        self.unconfirmed_since = (!self.is_paused).then(|| self.unconfirmed_since.unwrap_or(now));
        let failure = self.describe_failure(now);
        let previous = std::mem::replace(&mut self.reported_failure, failure);
        failure.filter(|_| failure != previous)
    }

    /// Ends the confirmation, because the state may say that the vehicle has resumed.
    pub fn handle_undecodable_state(&mut self, error: &MessageError) {
        if !std::mem::replace(&mut self.has_decoding_error, true) {
            tracing::warn!("cannot decode a state of {}: {error}", self.vehicle);
            // The vehicle is connected, and may obey the transmissions that it missed while silent.
            self.delivery.unanswered_count = 0;
        }
        if self.is_paused {
            self.reset_action();
        }
    }

    /// Restarts the transmissions, which a vehicle that has just connected may have missed.
    pub fn handle_reconnection(&mut self) {
        self.delivery.unanswered_count = 0;
    }

    /// Handles a state that is not retained.
    pub fn handle_state(&mut self, now: MonotonicTime, state: PauseState) {
        (self.has_decoding_error, self.state_time) = (false, now);
        let delivery = &mut self.delivery;
        // A final status still holds after the fleet manager has cleared it from the state.
        if matches!(delivery.status, None | Some(ActionStatus::Pending)) {
            delivery.status = state.find_status(&create_action_id(self.seed, self.action_index));
        }
        let was_awaited = std::mem::take(&mut delivery.unanswered_count) > 0;
        delivery.ignored_count += u32::from(delivery.status.is_none() && was_awaited);

        let is_finished = delivery.status == Some(ActionStatus::Finished);
        let is_paused = state.paused.unwrap_or(is_finished && !state.is_driving);
        let was_paused = std::mem::replace(&mut self.is_paused, is_paused);
        if is_paused != was_paused {
            tracing::info!("{} reports paused={is_paused}", self.vehicle);
        }
        let mode = state.fields.get("operatingMode");
        let mode = mode.filter(|mode| mode.is_string()).cloned();
        let previous_mode = std::mem::replace(&mut self.operating_mode, mode);
        if is_paused {
            self.action_count = 0;
        } else if previous_mode.is_some() && previous_mode != self.operating_mode {
            // A vehicle that refused in manual mode may accept in automatic mode.
            self.start_action(1);
        } else if (was_paused || is_finished) && self.action_count < ACTION_COUNT_MAX {
            self.start_action(self.action_count + 1);
        }
    }

    fn start_action(&mut self, action_count: u32) {
        self.action_index += 1;
        (self.delivery, self.action_count) = (Delivery::default(), action_count);
    }

    fn describe_failure(&self, now: MonotonicTime) -> Option<&'static str> {
        let is_overdue = now >= self.unconfirmed_since? + CONFIRMATION_TIMEOUT;
        Some(match self.delivery.status {
            Some(ActionStatus::Finished) => "startPause has actionStatus FINISHED",
            Some(ActionStatus::Failed) => "startPause has actionStatus FAILED",
            None if self.delivery.ignored_count >= IGNORED_COUNT_MAX => {
                "it ignored every startPause message"
            }
            _ if !is_overdue => return None,
            _ if self.has_decoding_error => {
                "its states cannot be decoded, so none confirms startPause"
            }
            Some(ActionStatus::Pending) => "startPause has not finished in time",
            None => {
                "no state confirmed startPause in time (the vehicle or the broker is offline, or the broker denies the proxy its topics)"
            }
        })
    }
}
