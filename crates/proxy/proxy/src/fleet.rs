//! The table of vehicles, which joins the broker's messages with the replicas' list of robots.
//!
//! Every proxy pauses vehicles, whatever its role, so a pause depends on no election.

mod leadership;
mod proxied;
mod standing;
mod vehicle;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use qlease_client::UntrustedRobots;
use qlease_clock::{read_clocks, read_monotonic_time};
use qlease_core::MonotonicTime;
use qlease_vehicle::{HEARTBEAT_INTERVAL, VehicleName, VehicleTypes};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{MissedTickBehavior, interval};

use self::leadership::Leadership;
use self::standing::{Standing, StandingIndex};
use self::vehicle::{Sender, Vehicle};
use crate::broker::{Client, Event, Message};
use crate::join::JoinClaims;
use crate::keys::ProxyKey;
use crate::metrics::{FleetSummary, Metrics};
use crate::site::SharedSite;
use crate::topics::{Interface, parse_topic};

const TICK_INTERVAL: Duration = HEARTBEAT_INTERVAL;
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// More requests at once would queue at the broker, which loosens the bounds that they give.
const CLOCK_REQUESTS_PER_TICK: usize = 40;
/// The most vehicles without a robot. Those with one are never displaced.
const UNKNOWN_VEHICLE_COUNT_MAX: usize = 10_000;
/// A vehicle without a robot is forgotten this long after a scan last found it.
const UNKNOWN_VEHICLE_LIFETIME: Duration = Duration::from_secs(60);

/// What a proxy needs to vouch for vehicles.
pub struct Vouching {
    pub key: ProxyKey,
    pub vehicle_types: VehicleTypes,
    pub allows_anonymous_broker: bool,
    pub site: Arc<SharedSite>,
    pub core_runtime: Handle,
    pub join_claims: watch::Sender<JoinClaims>,
    /// Thousands of advisory limits a second must delay no pause and no heartbeat.
    pub advisory_client: watch::Receiver<Option<Client>>,
}

pub struct Fleet {
    site_name: String,
    interfaces: Vec<Interface>,
    vouching: Option<Vouching>,
    standings: StandingIndex,
    vehicles: HashMap<VehicleName, Vehicle>,
    unknown_count: usize,
    client: Option<Client>,
    leadership: Option<Leadership>,
    metrics: Arc<Metrics>,
}

impl Fleet {
    pub fn new(
        site_name: &str,
        interfaces: Vec<Interface>,
        vouching: Option<Vouching>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            site_name: site_name.into(),
            interfaces,
            vouching,
            standings: StandingIndex::default(),
            vehicles: HashMap::new(),
            unknown_count: 0,
            client: None,
            leadership: None,
            metrics,
        }
    }

    pub async fn handle_inputs(
        mut self,
        mut events: mpsc::Receiver<Event>,
        mut discoveries: mpsc::Receiver<VehicleName>,
        mut lists: watch::Receiver<UntrustedRobots>,
    ) -> Infallible {
        let (mut ticks, mut sweeps) = (interval(TICK_INTERVAL), interval(SWEEP_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut batch = Vec::new();
        loop {
            tokio::select! {
                biased;
                Ok(()) = lists.changed() => {
                    self.apply_list(&lists.borrow_and_update());
                    self.advance_time();
                }
                _ = ticks.tick() => self.advance_time(),
                _ = sweeps.tick() => {
                    self.sweep_vehicles();
                    self.publish_summary();
                }
                1.. = events.recv_many(&mut batch, usize::MAX) => {
                    batch.drain(..).for_each(|event| self.handle_event(event));
                }
                Some(name) = discoveries.recv() => self.handle_discovery(name),
            }
        }
    }

    fn apply_list(&mut self, list: &UntrustedRobots) {
        self.standings.apply_list(list);
        let vouching = self.vouching.as_ref();
        for name in self.standings.iter_paused_names() {
            if !self.vehicles.contains_key(name) {
                self.vehicles
                    .insert(name.clone(), Vehicle::new(name.clone(), vouching));
            }
        }
        for vehicle in self.vehicles.values_mut() {
            let standing = self
                .standings
                .find_standing(&vehicle.name, vehicle.get_join_id());
            vehicle.set_standing(standing, vouching);
        }
    }

    fn handle_discovery(&mut self, name: VehicleName) {
        let now = read_monotonic_time();
        if let Some(vehicle) = self.vehicles.get_mut(&name) {
            return vehicle.discovered_at = now;
        }
        let standing = self.standings.find_standing(&name, &name.derive_robot_id());
        if *standing == Standing::Unknown {
            self.unknown_count += 1;
            if self.unknown_count > UNKNOWN_VEHICLE_COUNT_MAX {
                return;
            }
        }
        let mut vehicle = Vehicle::new(name.clone(), self.vouching.as_ref());
        vehicle.discovered_at = now;
        vehicle.set_standing(standing, self.vouching.as_ref());
        self.vehicles.insert(name, vehicle);
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Message(message) => self.handle_message(&message),
            Event::Connected(client) => {
                let now = read_monotonic_time();
                self.leadership = (self.vouching.as_ref()).map(|vouching| {
                    let tag = vouching.key.compute_tag(&self.interfaces);
                    let topic = format!("qlease/{}/proxies/{tag}", self.site_name);
                    Leadership::new(topic, vouching, &client, now)
                });
                self.client = Some(client);
                self.vehicles.values_mut().for_each(Vehicle::reset_session);
                self.advance_time();
            }
            Event::Disconnected => (self.client, self.leadership) = (None, None),
            Event::AnonymousAccess(is_accepted) => {
                if let Some(leadership) = &mut self.leadership {
                    leadership.set_anonymous_access(is_accepted);
                }
            }
        }
    }

    fn handle_message(&mut self, message: &Message) {
        let (now, interfaces) = (read_clocks(), &self.interfaces[..]);
        if let Some(leadership) = self
            .leadership
            .as_mut()
            .filter(|state| state.topic == message.topic)
        {
            leadership.handle_message(now.monotonic, message);
        } else if let Some(topic) = parse_topic(interfaces, &message.topic)
            && let Some(vehicle) = self.vehicles.get_mut(topic.vehicle)
            && let Some(client) = &self.client
        {
            let outcome = vehicle.handle_message(
                Sender {
                    client,
                    interfaces,
                    now,
                },
                &topic,
                message,
            );
            self.metrics.count_message(outcome);
        }
    }

    fn advance_time(&mut self) {
        let (now, interfaces) = (read_clocks(), &self.interfaces[..]);
        let Some(client) = &self.client else {
            return;
        };
        let sender = Sender {
            client,
            interfaces,
            now,
        };
        for vehicle in self.vehicles.values_mut() {
            vehicle.send_requests(sender);
        }
        let Some((leadership, vouching)) = self.leadership.as_mut().zip(self.vouching.as_ref())
        else {
            return;
        };
        let is_ready = self.standings.is_complete && !vouching.site.gateways.borrow().is_empty();
        leadership.advance_time(client, now.monotonic, is_ready);
        // A standby measures the clocks too, so that it can vouch as soon as it takes over.
        if leadership.is_broker_trusted() {
            send_clock_requests(&mut self.vehicles, sender);
        }
        if !vouching.site.is_active(now.monotonic) {
            return;
        }
        let advisory_client = vouching.advisory_client.borrow();
        for vehicle in self.vehicles.values_mut() {
            let Some(proxied) = &mut vehicle.proxied else {
                continue;
            };
            proxied.update_core(now.monotonic);
            if let Some(client) = &*advisory_client
                && let Some(payload) = proxied.poll_advisory(now)
            {
                let topic = format!("qlease/{}/vehicles/{}/limit", self.site_name, vehicle.name);
                client.publish_message(topic, payload);
            }
        }
    }

    /// Reports failed pauses, forgets the vehicles that need nothing, and lists those that may join.
    fn sweep_vehicles(&mut self) {
        let (now, interfaces) = (read_clocks(), &self.interfaces[..]);
        let is_vouching = self.vouching.is_some();
        self.vehicles.retain(|_, vehicle| {
            vehicle.report_failure(now.monotonic);
            let is_recent = now.monotonic < vehicle.discovered_at + UNKNOWN_VEHICLE_LIFETIME;
            let is_needed = vehicle.standing.needs_pause()
                || is_vouching && (is_recent || vehicle.standing != Standing::Unknown);
            if let Some(client) = self.client.as_ref().filter(|_| !is_needed) {
                vehicle.set_subscribed(
                    Sender {
                        client,
                        interfaces,
                        now,
                    },
                    false,
                );
            }
            is_needed
        });
        let refused_count = self.unknown_count.saturating_sub(UNKNOWN_VEHICLE_COUNT_MAX);
        if refused_count > 0 {
            tracing::warn!(
                "ignoring {refused_count} new vehicles, because {UNKNOWN_VEHICLE_COUNT_MAX} have no robot"
            );
        }
        let is_unknown = |vehicle: &&Vehicle| vehicle.standing == Standing::Unknown;
        self.unknown_count = self.vehicles.values().filter(is_unknown).count();
        if let Some(vouching) = &self.vouching {
            let is_active = vouching.site.is_active(now.monotonic);
            let claims = is_active.then(|| self.list_join_claims(now.monotonic));
            vouching
                .join_claims
                .send_replace(claims.unwrap_or_default());
        }
    }

    fn publish_summary(&mut self) {
        let now = read_monotonic_time();
        let mut summary = FleetSummary {
            is_active: (self.vouching.as_ref())
                .is_some_and(|vouching| vouching.site.is_active(now)),
            readiness: self.check_readiness(),
            ..FleetSummary::default()
        };
        for vehicle in self.vehicles.values_mut() {
            if let Some(label) = vehicle.get_pause_label() {
                *summary.pause_counts.entry(label).or_default() += 1;
            }
            let proxied = vehicle.proxied.as_mut().filter(|_| summary.is_active);
            if let Some(verdict) = proxied.and_then(|proxied| proxied.get_verdict(now)) {
                summary.count_vehicle(verdict.err());
            }
        }
        self.metrics.set_summary(summary);
    }

    fn check_readiness(&self) -> Result<(), &'static str> {
        if self.client.is_none() {
            return Err("the proxy has no session at the broker");
        }
        if !self.standings.is_complete || self.standings.is_stale {
            return Err("the proxy cannot read revocations from a quorum of replicas");
        }
        (self.leadership.as_ref()).map_or(Ok(()), Leadership::check_readiness)
    }

    fn list_join_claims(&self, now: MonotonicTime) -> JoinClaims {
        let vehicles = self.vehicles.values();
        vehicles
            .filter(|vehicle| vehicle.standing <= Standing::Departed)
            .filter_map(|vehicle| vehicle.proxied.as_ref()?.get_join_claim(now))
            // A retired ID cannot be approved, and its request would count against the token.
            .filter(|(robot_id, _)| !self.standings.is_untrusted(robot_id))
            .cloned()
            .collect()
    }
}

fn send_clock_requests(vehicles: &mut HashMap<VehicleName, Vehicle>, sender: Sender) {
    let requests = vehicles.values_mut().filter_map(|vehicle| {
        let proxied = vehicle
            .proxied
            .as_mut()
            .filter(|proxied| proxied.has_core())?;
        let action = proxied.positions.poll_request(read_monotonic_time())?;
        Some((vehicle, action))
    });
    for (vehicle, action) in requests.take(CLOCK_REQUESTS_PER_TICK) {
        vehicle.send_action(sender, &action);
    }
}
