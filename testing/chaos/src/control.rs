//! The connection between the runner and each replica process.
//!
//! The runner sends the list of active faults on connection and at every change, so a fault
//! survives a restart of its replica. The replica reports what it signs *before* it sends it, and
//! the kernel keeps those reports even if the process is killed.

use std::io::{self, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_byzantine::{ByzantineSettings, FeedReport};
use qlease_core::{ClusterId, WallTime};

/// Longer than the renewal budget and the proposal timeout.
pub(crate) const DEFAULT_DELAY_MS: u32 = 500;

/// Frames per link: 25 times the rate of attestations.
pub(crate) const DEFAULT_FLOOD_RATE_PER_S: u32 = 500;

/// A fault that a replica process applies to itself.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ActiveFault {
    /// The fault's index in the scenario.
    pub(crate) index: usize,
    pub(crate) effect: Effect,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Effect {
    Byzantine(ByzantineSettings),
    /// Adds `step_us` to the wall clock, and `rate_ppm` to the rate of both clocks from `since`.
    ClockError {
        step_us: i64,
        rate_ppm: i32,
        since: WallTime,
    },
    /// Delays every sync by `delay_ms`, or until the fault ends.
    SlowSync {
        delay_ms: u32,
    },
    /// Fails every write with `ENOSPC`.
    FullDisk,
    /// Completes `sync_count` more syncs. At the next one, drops a random part of the unsynced
    /// writes and ends the process.
    PowerLoss {
        sync_count: u32,
        seed: u64,
    },
}

/// A message from a replica process to the runner. The replica's ID precedes the first one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum ReplicaReport {
    /// A message of the core to a gateway.
    Feed(FeedReport),
    /// A proposal or vote of the replica's core.
    Statement(qlease_consensus::Statement),
    /// The fault with `fault_index` acted `count` more times in the way that `key` names.
    Evidence {
        fault_index: usize,
        key: String,
        count: u64,
    },
}

/// Returns the abstract socket address of the runner that created `cluster`.
pub(crate) fn get_control_address(cluster: ClusterId) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("qlease-chaos-{cluster}"))
}

/// Writes `message` in one call. Borsh values delimit themselves, so there is no framing.
pub(crate) fn write_message(
    mut stream: &UnixStream,
    message: &impl BorshSerialize,
) -> io::Result<()> {
    stream.write_all(&borsh::to_vec(message)?)
}
