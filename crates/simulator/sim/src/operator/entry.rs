//! A decision on one robot, in the forms that the cluster and the checker need.

use qlease_checker::{Action, DecisionRecord, Outcome};
use qlease_core::{SiteId, ZoneId};
use qlease_registry::{Command, RobotAction, RobotChange, SignedDecision};

use crate::world::{RobotIndex, World};

/// A signed decision with one entry. Submitting it again is a retry.
#[derive(Clone)]
pub struct SignedEntry {
    pub(crate) decision: SignedDecision,
    /// The history record, without the time and outcome of an attempt.
    pub(super) record: DecisionRecord,
}

impl SignedEntry {
    pub(crate) fn new(
        sign_command: impl FnOnce(Command, &str) -> SignedDecision,
        world: &World,
        robot: RobotIndex,
        action: Action,
        expected_version: u64,
    ) -> Self {
        let get_site_id =
            |site: u32| SiteId::from_name(&world.get_scenario().sites[site as usize].name);
        let convert_zones = |zones: &[u16]| {
            zones
                .iter()
                .copied()
                .map(ZoneId)
                .collect::<qlease_core::ZoneSet>()
        };
        let site = world.find_site(robot) as u32;
        let site_id = get_site_id(site);
        let robot_action = match &action {
            Action::Admit { zones } => RobotAction::Admit {
                expected_version,
                site_id,
                admission: convert_zones(zones).into(),
            },
            Action::RemoveZones { zones } => RobotAction::RemoveZones {
                site_id,
                zones: convert_zones(zones),
            },
            Action::Move { site, zones } => RobotAction::Move {
                expected_version,
                site_id: get_site_id(*site),
                zones: convert_zones(zones),
            },
            Action::Reinstate => RobotAction::Reinstate { expected_version },
            Action::Revoke => RobotAction::Revoke,
            Action::Retire => RobotAction::Retire,
        };
        let expected_version = robot_action.get_expected_version();
        let change = RobotChange {
            robot_id: world.get_robot_id(robot),
            action: robot_action,
        };
        let decision = sign_command(Command::ChangeRobots(vec![change]), "simulated decision");
        let record = DecisionRecord {
            decision_id: u64::from_be_bytes(decision.compute_digest().get_prefix()),
            robot,
            site,
            action,
            expected_version,
            submitted_at_us: 0,
            outcome: Outcome::Unknown,
        };
        Self { decision, record }
    }
}
