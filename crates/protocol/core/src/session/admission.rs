//! What a robot reports about its radio, and what a gateway advises it to omit when that radio is full.
//!
//! Advice only delays leases and proofs (P4). `docs/protocol/airtime.md` describes both sides.

use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;

/// Identifies the robots that share a channel. The default stands for a site's unidentified channels,
/// such as a cellular network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AccessPointId(u16);

impl AccessPointId {
    /// Derives the ID from the bytes of a name, such as a BSSID. Two names can have one ID, which only
    /// mixes their samples.
    pub fn from_name(name: &[u8]) -> Self {
        let digest = Digest::compute("qlease/access-point", &name);
        Self(u16::from_le_bytes(digest.get_prefix()).max(1))
    }

    /// Returns an index below `count`, for a table in which access points may share an entry.
    pub fn compute_index(self, count: usize) -> usize {
        usize::from(self.0) % count
    }
}

/// The part of a round trip that frames spend in queues, in units of 4 ms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueueDelay(u8);

impl QueueDelay {
    /// The resolution.
    pub const UNIT: Duration = Duration::from_millis(4);

    /// Rounds `delay` down, to at most 1,020 ms.
    pub fn new(delay: Duration) -> Self {
        let unit_count = delay.as_micros() / Self::UNIT.as_micros();
        Self(unit_count.try_into().unwrap_or(u8::MAX))
    }

    /// Returns the delay.
    pub fn to_duration(self) -> Duration {
        Self::UNIT * self.0.into()
    }
}

/// The robot's view of its radio, in every [`Sync`](super::Sync).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RadioReport {
    /// The access point with which the robot is associated.
    pub access_point: AccessPointId,
    /// The excess of the latest round trip to this gateway over the lowest. It is reported once, and
    /// rounded up to the unit, so that 0 means no new sample.
    pub queue_delay: QueueDelay,
}

/// The traffic that a robot and its gateway omit. Each level includes the earlier ones.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum Shedding {
    /// The channel has room.
    #[default]
    Nothing,
    /// What is only sent early, in case of a roaming gap or for a robot that is still far.
    Precautions,
    /// Extra syncs and pushes of proofs. A new contact waits for the scheduled syncs.
    ExtraSyncs,
    /// Proofs for robots that are not near, and syncs at the period of poses.
    FarProofs,
    /// All proofs, and the syncs between renewals.
    Proofs,
    /// The certificate of this renewal. The robot pauses before it asks again.
    Certificates,
}

/// A gateway's view of the robot's radio.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RadioAdvice {
    /// What to omit until the next advice.
    pub shedding: Shedding,
    /// The recent peak at the robot's access point. A reply that is this late is probably not lost.
    pub queue_delay: QueueDelay,
}
