//! The faults that a simulation can inject.

use std::time::Duration;

use qlease_byzantine::gateway::GatewayBehaviour;

use crate::{Behaviour, Conditions, Node, RobotFeatures};

/// A fault, or the end of one. A fault that does not apply to its node has no effect.
#[derive(Clone, Debug)]
pub enum Fault {
    /// Stops the process and discards its memory.
    Kill(Node),
    /// Reboots the machine, whether or not its process is running.
    Restart(Node),
    /// Freezes the process. Its clocks keep running and its inputs queue up.
    Pause(Node, Duration),
    /// Changes the CPU time that each replica needs to verify one signature.
    SetVerificationTime(Duration),
    /// Separates these nodes from all others, replacing the previous partition.
    Partition(Vec<Node>),
    /// Separates two nodes from each other only.
    CutLink(Node, Node),
    /// Lets a replica vote but hides every commit and closing from it, so it attests old state.
    HideCommits(Node),
    /// Ends the three faults above.
    HealNetwork,
    /// Changes delay and loss.
    SetConditions(Conditions),
    /// Gives every message this delay in ms, until the conditions are set again.
    FixDelay(u64),
    /// The operator of [`Operation::AddSiteOperator`](crate::Operation::AddSiteOperator) submits
    /// this many revocations for which it has no permission.
    FloodDecisions(u64),
    /// Changes what the Byzantine replicas do.
    SetBehaviour(Behaviour),
    /// Changes what a gateway does to its robots.
    SetGatewayBehaviours {
        /// The index of the gateway.
        gateway: u8,
        /// Empty for a gateway that follows the protocol.
        behaviours: Vec<GatewayBehaviour>,
        /// How long the delaying behaviours hold a reply.
        reply_delay: Duration,
    },
    /// Changes how long each datagram of a robot occupies the radio channel that all robots share.
    SetAirtime(Duration),
    /// Restarts the robot with this index with other features.
    SetRobotFeatures(u8, RobotFeatures),
    /// Steps the wall clock to this many milliseconds from true time.
    SetClockOffset(Node, i64),
    /// Cuts a replica's power during its next disk write. It reboots at once.
    InterruptWrite {
        /// The replica.
        node: Node,
        /// The number of file operations that still succeed.
        operation_count: usize,
        /// Selects the unsynced sectors that reach the disk.
        seed: u64,
    },
    /// Restarts a replica with an empty disk.
    EraseDisk(Node),
    /// Copies a replica's disk for [`Self::RestoreDisk`].
    BackUpDisk(Node),
    /// Restarts a replica with the copy of its disk, by default that of the new cluster.
    RestoreDisk(Node),
}
