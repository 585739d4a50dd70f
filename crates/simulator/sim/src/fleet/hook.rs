//! The seam through which an extension observes and alters one robot's traffic.

use std::net::SocketAddr;

use qlease_robot::Robot;

use crate::time::RunTime;

/// Sits between one robot's core and its radio while the robot runs.
///
/// A hook does not make its robot dishonest. For a compromised robot, also call
/// [`Eligibility::set_honest_since`](crate::Eligibility::set_honest_since).
pub trait RobotHook: Send {
    /// Sees a datagram from `source`, and returns whether the core receives it.
    fn intercept_inbound(
        &mut self,
        now: RunTime,
        source: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool;

    /// Sees a datagram from the core, and returns whether it is sent to `destination`.
    fn intercept_outbound(
        &mut self,
        now: RunTime,
        destination: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool;

    /// Returns when [`Self::handle_timeout`] is next due, or [`RunTime::MAX`].
    fn poll_timeout(&self) -> RunTime;

    /// Does the work that is due at `now`.
    fn handle_timeout(&mut self, now: RunTime, core: &mut Robot, actions: &mut HookActions);
}

/// Datagrams that a hook injects. They do not pass through the hook again.
#[derive(Debug, Default)]
pub struct HookActions {
    /// Sent over the radio, each to its address.
    pub sends: Vec<(SocketAddr, Vec<u8>)>,
    /// Given to the core, each as if from its address.
    pub deliveries: Vec<(SocketAddr, Vec<u8>)>,
}
