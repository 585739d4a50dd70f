//! What the peer protocol borrows from the rest of the robot.

use qlease_core::MonotonicTime;

use crate::event::Outbox;
use crate::renewal::TimeBounds;
use crate::traffic::TrafficControl;
use crate::view::SiteView;

/// The parts of the robot that the peer protocol reads and writes during one call.
pub(crate) struct PeerContext<'a> {
    pub(crate) now: MonotonicTime,
    /// Without them the robot sends and accepts no proof (R9).
    pub(crate) time_bounds: Option<TimeBounds>,
    /// False before the first lease, and once a revoked robot's lease has ended.
    pub(crate) has_grant: bool,
    pub(crate) view: &'a mut SiteView,
    pub(crate) outbox: &'a mut Outbox,
    pub(crate) traffic: &'a mut TrafficControl,
}
