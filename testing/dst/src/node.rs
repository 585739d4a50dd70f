//! The fixed topology: two sites, seven replicas, three gateways, five robots and one operator.

use std::net::SocketAddr;

use qlease_core::{Digest, RobotId, SiteId};

pub(crate) const REPLICA_COUNT: u8 = 7;
pub(crate) const SITE_NAMES: [&str; 2] = ["north", "south"];
pub(crate) const ZONE_COUNT: u16 = 2;
/// The site of each gateway.
pub(crate) const GATEWAY_SITES: [u8; 3] = [0, 0, 1];
/// The site in which each robot is enrolled.
pub(crate) const ROBOT_SITES: [u8; 5] = [0, 0, 0, 1, 1];
pub(crate) const GATEWAY_COUNT: u8 = GATEWAY_SITES.len() as u8;
pub(crate) const ROBOT_COUNT: u8 = ROBOT_SITES.len() as u8;

/// A simulated machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    /// The first holder of this replica ID, or [`Node::REPLACEMENT`].
    Replica(u8),
    /// Gateways 0 and 1 serve site 0, and gateway 2 serves site 1.
    Gateway(u8),
    /// Robots 0 to 2 start in site 0, and robots 3 and 4 in site 1.
    Robot(u8),
    /// The operator client.
    Operator,
    /// An eavesdropper that every replica's feed for this site reaches, whatever the network does.
    Observer(u8),
    /// A gateway or operator connection that a test of a [`ReplicaCluster`](crate::ReplicaCluster) scripts.
    Client(u8),
}

impl Node {
    /// Computes the fingerprint by which the simulated transport authenticates a gateway.
    pub(crate) fn compute_key_hash(self) -> Digest {
        Digest::compute("qlease/simulated-key", &format!("{self:?}"))
    }

    /// The machine that takes over a replica ID in a replacement (R11).
    pub const REPLACEMENT: Self = Self::Replica(REPLICA_COUNT);

    pub(crate) fn list_replicas() -> impl Iterator<Item = Self> {
        (0..=REPLICA_COUNT).map(Self::Replica)
    }

    /// Returns the clock offset within which the protocol promises liveness.
    pub(crate) fn get_clock_tolerance_ms(self) -> i64 {
        if matches!(self, Self::Replica(_)) {
            50
        } else {
            250
        }
    }

    /// Returns the virtual UDP address of a gateway or robot. No socket is ever opened.
    pub(crate) fn to_address(self) -> SocketAddr {
        match self {
            Self::Gateway(index) => SocketAddr::from(([127, 0, 1, index], 7000)),
            Self::Robot(index) => SocketAddr::from(([127, 0, 2, index], 7000)),
            _ => unreachable!("{self:?} has no UDP address"),
        }
    }

    pub(crate) fn from_address(address: SocketAddr) -> Option<Self> {
        let mut nodes = (0..GATEWAY_COUNT)
            .map(Self::Gateway)
            .chain((0..ROBOT_COUNT).map(Self::Robot));
        nodes.find(|node| node.to_address() == address)
    }
}

pub(crate) fn to_site_id(site: u8) -> SiteId {
    SiteId::from_name(SITE_NAMES[usize::from(site)])
}

pub(crate) fn to_site_index(site_id: SiteId) -> u8 {
    u8::from(site_id != to_site_id(0))
}

pub(crate) fn to_robot_id(robot: u8) -> RobotId {
    RobotId::new(&robot.to_string()).expect("digits are a valid robot ID")
}

pub(crate) fn to_robot_index(robot_id: &RobotId) -> u8 {
    robot_id
        .as_str()
        .parse()
        .expect("only simulated robots are enrolled")
}
