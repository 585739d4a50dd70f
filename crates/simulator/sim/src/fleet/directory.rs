//! Robots' sockets, and how a robot identifies and addresses a neighbour that it senses.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::OnceLock;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use qlease_core::{Digest, RobotId};
use rayon::prelude::*;

use super::partition::split_robots;
use crate::error::SimError;
use crate::scenario::PairKeys;
use crate::world::{RobotIndex, World};

/// In a single process each robot has its own loopback address, counted from this one.
const FIRST_LOOPBACK_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);
/// The port of every robot in virtual time.
const VIRTUAL_PORT: u16 = 7000;

/// Where the robots of a fleet run, and which of them run in this process.
#[derive(Clone, Debug)]
pub(crate) struct Placement {
    pub(crate) local_robots: Range<RobotIndex>,
    /// Each shard's robots, and the first of their consecutive ports. Empty in a single process.
    shards: Vec<(Range<RobotIndex>, SocketAddr)>,
}

impl Placement {
    /// Runs the whole fleet in this process, on free loopback ports.
    pub(crate) fn in_one_process(world: &World) -> Self {
        Self {
            local_robots: 0..world.count_robots(),
            shards: Vec::new(),
        }
    }

    /// Gives each robot an address of its own, to which no socket is bound.
    pub(super) fn in_memory(world: &World) -> Self {
        let placement = Self::in_one_process(world);
        let shards = placement.local_robots.clone().map(|robot| {
            (
                robot..robot + 1,
                SocketAddr::new(placement.find_address(robot).ip(), VIRTUAL_PORT),
            )
        });
        Self {
            shards: shards.collect(),
            ..placement
        }
    }

    /// Runs the part `shard` of a fleet that is divided evenly among `addresses`.
    pub(crate) fn in_shards(
        world: &World,
        addresses: &[SocketAddr],
        shard: usize,
    ) -> Result<Self, SimError> {
        let ranges = split_robots(world, 0..world.count_robots(), addresses.len());
        let local_robots = ranges
            .get(shard)
            .ok_or(SimError::ShardIndex {
                shard,
                shard_count: addresses.len(),
            })?
            .clone();
        let shards: Vec<_> = ranges.into_iter().zip(addresses.iter().copied()).collect();
        for (robots, address) in &shards {
            if address.port() == 0 || usize::from(address.port()) + robots.len() > 1 << 16 {
                return Err(SimError::PortRange {
                    address: *address,
                    robot_count: robots.len(),
                });
            }
        }
        Ok(Self {
            local_robots,
            shards,
        })
    }

    pub(super) fn bind_sockets(&self) -> Result<Vec<UdpSocket>, SimError> {
        let file_count_max = raise_open_file_limit()?;
        let bind_socket = |robot| {
            let address = self.find_address(robot);
            UdpSocket::bind(address).map_err(|cause| SimError::Bind {
                address,
                file_count_max,
                cause,
            })
        };
        self.local_robots.clone().map(bind_socket).collect()
    }

    fn find_address(&self, robot: RobotIndex) -> SocketAddr {
        match self.shards.get(
            self.shards
                .partition_point(|(robots, _)| robots.end <= robot),
        ) {
            Some((robots, first)) => {
                SocketAddr::new(first.ip(), first.port() + (robot - robots.start) as u16)
            }
            None => (
                Ipv4Addr::from_bits(FIRST_LOOPBACK_ADDRESS.to_bits() + robot),
                0,
            )
                .into(),
        }
    }
}

/// Raises the soft limit on open files to the hard limit, and returns it.
pub(crate) fn raise_open_file_limit() -> std::io::Result<u64> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    Ok(hard_limit)
}

pub(super) struct DirectoryEntry {
    pub(super) robot_id: RobotId,
    /// Derived at first use for a robot of another shard, because few of those are ever met.
    key_hash: OnceLock<Digest>,
    pub(super) address: SocketAddr,
}

/// The public identities of all robots in the sites of the local robots.
pub(super) struct Directory {
    first_robot: RobotIndex,
    entries: Vec<DirectoryEntry>,
}

impl Directory {
    pub(super) fn new(
        world: &World,
        placement: &Placement,
        sockets: &[UdpSocket],
    ) -> std::io::Result<Self> {
        let local = &placement.local_robots;
        let sites = world.find_sites(local);
        let robots = if sites.is_empty() {
            0..0
        } else {
            world.get_site_robots(sites.start).start..world.get_site_robots(sites.end - 1).end
        };
        if world.get_scenario().neighbours.pair_keys == PairKeys::Cached {
            // A worker that computed one at a robot's boot would run late.
            sites
                .clone()
                .into_par_iter()
                .for_each(|site| _ = world.get_initial_table(site));
        }
        let create_entry = |robot: RobotIndex| {
            let socket = sockets.get(robot.wrapping_sub(local.start) as usize);
            Ok(DirectoryEntry {
                robot_id: world.get_robot_id(robot),
                key_hash: socket.map_or_else(OnceLock::new, |_| {
                    world.derive_robot_key(robot).get_key_hash().into()
                }),
                address: socket.map_or(Ok(placement.find_address(robot)), UdpSocket::local_addr)?,
            })
        };
        Ok(Self {
            first_robot: robots.start,
            entries: robots
                .into_par_iter()
                .map(create_entry)
                .collect::<std::io::Result<_>>()?,
        })
    }

    /// Returns the key hash with which a cached pair key for `robot` is restored.
    pub(super) fn get_key_hash(&self, world: &World, robot: RobotIndex) -> Digest {
        let key_hash = &self.get_entry(robot).key_hash;
        *key_hash.get_or_init(|| world.derive_robot_key(robot).get_key_hash())
    }

    pub(super) fn get_entry(&self, robot: RobotIndex) -> &DirectoryEntry {
        &self.entries[(robot - self.first_robot) as usize]
    }
}
