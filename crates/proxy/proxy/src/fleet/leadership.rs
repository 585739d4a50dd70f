//! Decides whether this proxy runs the cores: it needs a broker without anonymous clients, and the claim.

use std::sync::Arc;
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_vehicle::Election;

use super::Vouching;
use crate::broker::{Client, Message};
use crate::generate_bytes;
use crate::site::SharedSite;

/// A state without the claim is logged only once it has lasted for this long.
const LOG_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Active,
    Standby,
    WithoutEcho,
    Unchecked,
}

/// The state of one session.
pub struct Leadership {
    pub topic: String,
    site: Arc<SharedSite>,
    election: Election,
    /// `None` until the check has a result.
    is_broker_trusted: Option<bool>,
    role: (Role, MonotonicTime),
    logged_role: Option<Role>,
    has_gateway: bool,
}

impl Leadership {
    pub fn new(topic: String, vouching: &Vouching, client: &Client, now: MonotonicTime) -> Self {
        vouching.site.advance_generation();
        client.set_subscription(topic.clone(), true);
        Self {
            topic,
            site: vouching.site.clone(),
            election: Election::new(u64::from_le_bytes(generate_bytes())),
            is_broker_trusted: vouching.allows_anonymous_broker.then_some(true),
            role: (Role::Unchecked, now),
            logged_role: None,
            has_gateway: false,
        }
    }

    pub fn is_broker_trusted(&self) -> bool {
        self.is_broker_trusted == Some(true)
    }

    /// Fails unless this proxy is active or could take over.
    pub fn check_readiness(&self) -> Result<(), &'static str> {
        match self.role.0 {
            Role::Active | Role::Standby if self.has_gateway => Ok(()),
            Role::Active | Role::Standby => Err("no gateway answers the proxy"),
            Role::WithoutEcho => Err("the broker does not return the proxy's heartbeats in time"),
            Role::Unchecked if self.is_broker_trusted() => Err("the site has no known gateway"),
            Role::Unchecked => Err("the broker may accept anonymous clients"),
        }
    }

    pub fn set_anonymous_access(&mut self, is_accepted: bool) {
        if self.is_broker_trusted.replace(!is_accepted) != Some(false) && is_accepted {
            tracing::error!(
                "the broker accepts anonymous clients, which could report any position, so the proxy vouches for no vehicle; require credentials there, or pass --allow-anonymous-broker"
            );
        }
    }

    pub fn handle_message(&mut self, now: MonotonicTime, message: &Message) {
        if let Ok(heartbeat) = serde_json::from_slice(&message.payload)
            && !message.is_retained
        {
            if self.election.handle_heartbeat(now, heartbeat) {
                self.site.advance_generation();
            }
            self.publish_deadline(now);
        }
    }

    /// Sends a heartbeat. A proxy that is not ready leaves the claim to another.
    pub fn advance_time(&mut self, client: &Client, now: MonotonicTime, is_ready: bool) {
        let is_ready = is_ready && self.is_broker_trusted();
        self.has_gateway = self.site.has_gateway_contact(now);
        if is_ready {
            let heartbeat =
                serde_json::to_vec(&self.election.create_heartbeat(now, self.has_gateway));
            client.publish_message(
                self.topic.clone(),
                heartbeat.expect("JSON represents every field"),
            );
        }
        self.publish_deadline(now);
        let role = match self.election.has_echo(now) {
            _ if self.site.is_active(now) => Role::Active,
            _ if !is_ready => Role::Unchecked,
            true => Role::Standby,
            false => Role::WithoutEcho,
        };
        if self.role.0 != role {
            self.role = (role, now);
        }
        let is_settled = role == Role::Active || self.role.1 + LOG_DELAY <= now;
        if is_settled && self.logged_role.replace(role) != Some(role) {
            match role {
                Role::Active => tracing::info!("this proxy is active"),
                Role::Standby => tracing::info!("this proxy is the standby of another"),
                Role::WithoutEcho => tracing::error!(
                    "the broker does not return messages on {} in time, so the proxy vouches for no vehicle; check its access rules and its load",
                    self.topic
                ),
                Role::Unchecked => {}
            }
        }
    }

    fn publish_deadline(&self, now: MonotonicTime) {
        let deadline = self
            .election
            .get_active_deadline(now)
            .filter(|_| self.is_broker_trusted());
        self.site.set_active_deadline(deadline.unwrap_or_default());
    }
}

impl Drop for Leadership {
    fn drop(&mut self) {
        self.site.set_active_deadline(MonotonicTime::ZERO);
    }
}
