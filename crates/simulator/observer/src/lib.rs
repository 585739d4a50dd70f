//! Records the events of a robot core in the checker's history.
//!
//! It is a separate crate so that the checker and the product do not depend on each other.

use qlease_checker::{HistoryRecorder, LeaseObservation};
use qlease_robot::{Renewal, Robot};

/// What only a test harness knows about a renewal. Times are microseconds since the Unix epoch.
#[derive(Clone, Copy, Debug)]
pub struct RenewalContext {
    /// The robot's index in the scenario.
    pub robot: u32,
    /// The index of the robot's site.
    pub site: u32,
    /// The true time at which the robot read its clock to accept the lease.
    pub accepted_at_us: u64,
    /// The robot's own wall clock at `accepted_at_us`.
    pub robot_clock_us: u64,
    /// [`Renewal::valid_until`] in true time.
    pub valid_until_us: u64,
}

/// Records `renewal`, which must be the latest one that `core` reported.
pub fn record_lease(
    recorder: &mut HistoryRecorder,
    core: &Robot,
    renewal: &Renewal,
    context: RenewalContext,
) {
    let zones = core
        .get_grant()
        .into_iter()
        .flat_map(|grant| grant.zones.iter());
    recorder.record_lease(&LeaseObservation {
        robot: context.robot,
        site: context.site,
        zones: &zones.map(|zone| zone.0).collect::<Vec<_>>(),
        grant_version: renewal.grant_version,
        site_version: renewal.site_version.0,
        header_hash: renewal.header_hash.0,
        signer_count: renewal.signers.count_ones() as usize,
        expiry_us: renewal.expiry.0,
        accepted_at_us: context.accepted_at_us,
        robot_clock_us: context.robot_clock_us,
        valid_until_us: context.valid_until_us,
    });
}
