//! What a Byzantine gateway can do.

use std::ops::Range;
use std::time::Duration;

use qlease_core::MonotonicTime;
use serde::Deserialize;

/// The behaviours of one Byzantine gateway. The default is to follow the protocol.
#[derive(Clone, Debug, Default)]
pub struct GatewayFault {
    /// Each request meets one of these, and each delivery all of them.
    pub behaviours: Vec<GatewayBehaviour>,
    /// The delay of [`GatewayBehaviour::DelayReplies`] and [`GatewayBehaviour::DelayDeliveries`].
    pub reply_delay: Duration,
    /// When the behaviours apply. It must be empty if `behaviours` is.
    pub period: Range<MonotonicTime>,
}

/// One way in which a gateway deviates from the protocol.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Deserialize, strum::IntoStaticStr, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum GatewayBehaviour {
    /// Delays replies by the fault's `reply_delay`.
    DelayReplies,
    /// Sends earlier replies under the new request ID.
    ReplayReplies,
    /// Damages replies.
    MalformReplies,
    /// Drops the first fragment of each object.
    WithholdFragments,
    /// Serves leases, but no grants and no delivery with an item from a fixed quarter of the peers.
    WithholdRelayed,
    /// Refuses with a random reason, or demands a new cookie.
    FalseRefusals,
    /// Claims a later expiry and later chain indexes than the replicas gave.
    FalseExpiry,
    /// Sends false removal notices about a robot and its peers five times a second.
    FalseNotices,
    /// The same with notices of a pending revocation.
    FalsePendingNotices,
    /// Puts random echoes into deliveries.
    FalseEchoes,
    /// Delays deliveries, with echoes that hide the delay.
    DelayDeliveries,
    /// Drops only the items from a fixed quarter of the peers.
    WithholdPairs,
    /// Sends no removal notice.
    WithholdNotices,
    /// Forwards no sync to the other gateways.
    WithholdForwarding,
    /// Also forwards earlier and damaged syncs to the other gateways.
    FalseForwarding,
    /// Puts a random shift and a random outage into each reply.
    FalseSchedules,
    /// Replaces the introductions in each reply by random ones.
    FalseIntroductions,
    /// Replaces the poses and the clock echoes of delivered proofs by those of other proofs.
    FalsePoses,
}
