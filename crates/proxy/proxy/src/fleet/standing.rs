//! What the registry says about each vehicle.
//!
//! A robot is a vehicle's if it has that vehicle's two labels, or the ID under which that vehicle joins.

use std::collections::{BTreeSet, HashMap, HashSet};

use qlease_client::UntrustedRobots;
use qlease_core::{Digest, RobotId};
use qlease_registry::Labels;
use qlease_vehicle::{LABEL_KEYS, VehicleName};

/// One robot of a vehicle. If it has several, the greatest decides.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// The vehicle has no robot in the site.
    Unknown,
    /// Its robot was retired, or moved while revoked.
    Departed,
    /// Its robot is active in another site.
    Moved,
    /// Its robot has this ID and key hash, and is marked as proxied.
    Proxied(RobotId, Digest),
    /// Its robot has an agent, or a placeholder for a key.
    Unproxied(RobotId),
    /// The grant of its robot has ended.
    Ended(RobotId),
    Revoked(RobotId),
}

impl Standing {
    pub fn needs_pause(&self) -> bool {
        matches!(self, Self::Departed | Self::Ended(_) | Self::Revoked(_))
    }
}

#[derive(Default)]
pub struct StandingIndex {
    /// Whether the replicas have once listed every robot. Before that, the proxy vouches for nobody.
    pub is_complete: bool,
    /// Whether the last list was incomplete, or could not be updated.
    pub is_stale: bool,
    by_name: HashMap<VehicleName, Standing>,
    by_id: HashMap<RobotId, Standing>,
    untrusted_ids: HashSet<RobotId>,
    /// The log lines about the last list.
    descriptions: BTreeSet<String>,
}

impl StandingIndex {
    /// Replaces the index with `list`. While a new list is incomplete, the previous one still applies.
    pub fn apply_list(&mut self, list: &UntrustedRobots) {
        if list.is_complete {
            (self.by_name, self.by_id, self.untrusted_ids) = Default::default();
        }
        self.is_complete |= list.is_complete;
        self.is_stale = list.is_stale || !list.is_complete;
        let previous_descriptions = std::mem::take(&mut self.descriptions);
        for robot in &list.robots {
            let id = &robot.id;
            let name = find_name(id, robot.labels.as_ref(), robot.is_proxied);
            let (standing, status) = match robot.has_left {
                true => (Standing::Departed, "retired, or moved while revoked"),
                false => (Standing::Revoked(id.clone()), "revoked"),
            };
            self.descriptions.insert(match (&robot.successor_id, &name) {
                (Some(successor_id), _) => format!("retired robot {id} is not paused: the active robot {successor_id} has its labels"),
                (None, Some(name)) => format!("robot {id} is {status}: {name}"),
                (None, None) => format!("robot {id} is {status}; without valid vda5050 labels, only a vehicle that joined under this ID is paused"),
            });
            self.untrusted_ids.insert(id.clone());
            self.add_robot(id, name, standing);
        }
        for robot in &list.active_robots {
            let id = &robot.id;
            let standing = match robot.proxied_key_hash {
                _ if robot.has_left => Standing::Moved,
                _ if robot.has_ended => {
                    self.descriptions
                        .insert(format!("the grant of robot {id} has ended"));
                    Standing::Ended(id.clone())
                }
                Some(key_hash) => Standing::Proxied(id.clone(), key_hash),
                None => Standing::Unproxied(id.clone()),
            };
            let name = find_name(id, robot.labels.as_ref(), robot.proxied_key_hash.is_some());
            self.add_robot(id, name, standing);
        }
        for description in self.descriptions.difference(&previous_descriptions) {
            tracing::warn!("{description}");
        }
    }

    /// Returns the standing of the vehicle with `name`, which joins under `join_id`.
    pub fn find_standing(&self, name: &VehicleName, join_id: &RobotId) -> &Standing {
        let standings = [self.by_name.get(name), self.by_id.get(join_id)];
        standings
            .into_iter()
            .flatten()
            .max()
            .unwrap_or(&Standing::Unknown)
    }

    pub fn is_untrusted(&self, robot_id: &RobotId) -> bool {
        self.untrusted_ids.contains(robot_id)
    }

    /// Iterates over the vehicles that the registry names, and that must be paused even if they are silent.
    pub fn iter_paused_names(&self) -> impl Iterator<Item = &VehicleName> {
        let names = self.by_name.iter();
        names.filter_map(|(name, standing)| standing.needs_pause().then_some(name))
    }

    fn add_robot(&mut self, id: &RobotId, name: Option<VehicleName>, standing: Standing) {
        // Labels take precedence over the ID, so that no robot belongs to two vehicles.
        let held = match name {
            Some(name) => self.by_name.entry(name).or_insert(Standing::Unknown),
            None => self.by_id.entry(id.clone()).or_insert(Standing::Unknown),
        };
        if *held < standing {
            *held = standing;
        }
    }
}

/// A proxied robot's ID names its vehicle too, so that a pause waits for no scan of the broker.
fn find_name(id: &RobotId, labels: Option<&Labels>, is_proxied: bool) -> Option<VehicleName> {
    (labels.and_then(parse_labels))
        .or_else(|| VehicleName::from_robot_id(id).filter(|_| is_proxied))
}

fn parse_labels(labels: &Labels) -> Option<VehicleName> {
    let [manufacturer, serial_number] = LABEL_KEYS.map(|key| {
        labels
            .iter()
            .find(|(other, _)| *other == key)
            .map(|(_, value)| value)
    });
    VehicleName::new(manufacturer?, serial_number?)
}
