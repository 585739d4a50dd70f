//! What a robot's past changes mean for its present, so that clients need not search the log.
//!
//! [`RobotFacts::add_change`] is the only definition of the facts. Replicas run it for each change
//! under rules version 5. Applying a block never reads the audit log, which a replica may lack, so
//! the stored facts omit earlier changes and say so. A reader that needs those passes them to
//! [`RobotDetails::replay_change`], which runs the same function.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{GrantIndex, GrantTerms, RobotId, SiteId};

use crate::{
    Enrolment, Labels, Registry, Revocation, Revocations, RobotAction, RobotRecord, RobotStatus,
    Transfer,
};

/// The facts of one robot ID. A sequence is 0 if there is no such change.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RobotFacts {
    /// The last change before rules version 5. The other fields omit it and all earlier ones.
    pub omitted_sequence: u64,
    /// Whether the robot has been active since `omitted_sequence`.
    pub has_been_active: bool,
    /// The enrolment, if that was the ID's first change.
    pub enrolment_sequence: u64,
    /// The last change that added trust, other than that enrolment.
    pub trust_added_sequence: u64,
    /// The last of those that can answer a revocation: a reinstatement, a release or a new key.
    pub trust_restored_sequence: u64,
    /// Each site that the ID has left by a move or a retirement, the latest last.
    pub former_sites: Vec<FormerSite>,
    /// The labels at the robot's retirement, until the ID is enrolled again.
    pub former_labels: Option<Labels>,
    /// The last move between cells, until the ID is released.
    pub transfer: Option<Box<Transfer>>,
    /// The end and the proxied mark at the robot's last departure, for a target that loses the move.
    pub departure_terms: GrantTerms,
}

/// A site that a robot has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FormerSite {
    /// The site.
    pub site_id: SiteId,
    /// The change by which the robot last left it.
    pub sequence: u64,
    /// How the robot stands towards it.
    pub relation: SiteRelation,
}

/// How a robot stands towards a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SiteRelation {
    /// The robot belongs to the site.
    Member,
    /// It was active when it left, or has been reinstated since.
    LeftTrusted,
    /// It left by its retirement or while revoked, and has not been active since.
    LeftUntrusted,
    /// It has not been in the site since its ID was last enrolled.
    Unrelated,
}

/// All that the state has about one robot ID, from one height.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RobotDetails {
    /// The record.
    pub record: RobotRecord,
    /// The revocations that cover the robot.
    pub revocations: Revocations,
    /// The facts.
    pub facts: RobotFacts,
}

impl RobotFacts {
    /// Returns the facts of a robot for which none are stored. Its first change needs none.
    pub fn from_record(record: &RobotRecord) -> Self {
        let get_sequence = |condition| if condition { record.last_sequence } else { 0 };
        Self {
            omitted_sequence: get_sequence(record.version > 1),
            enrolment_sequence: get_sequence(record.version == 1 && record.enrolment.is_some()),
            ..Self::default()
        }
    }

    /// Returns the last change that added any trust.
    pub fn get_last_trust_sequence(&self) -> u64 {
        self.trust_added_sequence.max(self.enrolment_sequence)
    }

    /// Adds the `action` that was applied to the record `previous` at `sequence`.
    pub(crate) fn add_change(
        &mut self,
        previous: &RobotRecord,
        action: &RobotAction,
        sequence: u64,
    ) {
        self.has_been_active |= previous.status == RobotStatus::Active;
        let is_first = action.get_expected_version() == Some(0);
        match action {
            RobotAction::Admit { .. }
            | RobotAction::Move { .. }
            | RobotAction::SetAdmission { .. } => self.trust_added_sequence = sequence,
            RobotAction::Enrol { .. } if is_first => self.enrolment_sequence = sequence,
            _ if action.adds_trust() => {
                (self.trust_added_sequence, self.trust_restored_sequence) = (sequence, sequence);
            }
            _ => {}
        }
        match (action, &previous.enrolment) {
            (RobotAction::Receive(arrival), _) => {
                self.transfer = Some(Box::new(arrival.transfer.clone()))
            }
            (RobotAction::Depart(transfer), Some(Enrolment { key_hash, .. })) => {
                let key_hash = *key_hash;
                self.transfer = Some(Box::new(Transfer {
                    key_hash,
                    ..**transfer
                }));
            }
            (RobotAction::Release { .. }, _) => self.transfer = None,
            _ => {}
        }
        let relation = match previous.status {
            RobotStatus::Active => SiteRelation::LeftTrusted,
            _ => SiteRelation::LeftUntrusted,
        };
        match (action, &previous.enrolment) {
            (RobotAction::Depart(_), Some(enrolment)) => {
                self.departure_terms = enrolment.terms.clone().retain_zone_ends(|_| false);
                self.former_labels = Some(enrolment.labels.clone());
                self.add_former_site(enrolment.site_id, sequence, relation);
            }
            (
                RobotAction::Enrol { .. }
                | RobotAction::EnrolRevoked { .. }
                | RobotAction::Activate { .. },
                _,
            ) => {
                self.former_labels = None;
                for site in &mut self.former_sites {
                    site.relation = SiteRelation::Unrelated;
                }
            }
            (RobotAction::Reinstate { .. }, Some(_)) => {
                for site in &mut self.former_sites {
                    if site.relation == SiteRelation::LeftUntrusted {
                        site.relation = SiteRelation::LeftTrusted;
                    }
                }
            }
            (RobotAction::Move { site_id, .. }, Some(enrolment))
                if *site_id != enrolment.site_id =>
            {
                self.add_former_site(enrolment.site_id, sequence, relation);
            }
            (RobotAction::Retire | RobotAction::RetireInactive { .. }, Some(enrolment)) => {
                self.former_labels = Some(enrolment.labels.clone());
                self.add_former_site(enrolment.site_id, sequence, SiteRelation::LeftUntrusted);
            }
            _ => {}
        }
    }

    fn add_former_site(&mut self, site_id: SiteId, sequence: u64, relation: SiteRelation) {
        self.former_sites.retain(|site| site.site_id != site_id);
        self.former_sites.push(FormerSite {
            site_id,
            sequence,
            relation,
        });
    }
}

impl RobotDetails {
    /// Applies an `action` of the audit log again. `decision` names the decision that applied it.
    pub fn replay_change(&mut self, action: &RobotAction, decision: Revocation) {
        self.facts
            .add_change(&self.record, action, decision.sequence);
        let has_revocations = || !self.revocations.recorded.is_empty();
        (self.record).apply_action(action, GrantIndex(0), has_revocations);
        match action {
            _ if !matches!(
                self.record.status,
                RobotStatus::Revoked | RobotStatus::Incoming
            ) =>
            {
                self.revocations.recorded.clear()
            }
            RobotAction::Receive(arrival) => {
                self.revocations = arrival.create_revocations(decision.sequence)
            }
            _ if action.is_revocation() => self.revocations.add_revocation(decision, usize::MAX),
            RobotAction::LiftRevocation { digest, .. } => {
                self.revocations
                    .recorded
                    .retain(|revocation| revocation.digest != *digest);
            }
            _ => {}
        }
    }

    /// Returns how the robot stands towards `site_id`.
    pub fn get_site_relation(&self, site_id: SiteId) -> SiteRelation {
        if self.record.get_site_id() == Some(site_id) {
            return SiteRelation::Member;
        }
        let mut sites = self.facts.former_sites.iter();
        let site = sites.find(|site| site.site_id == site_id);
        site.map_or(SiteRelation::Unrelated, |site| site.relation)
    }

    /// Returns the robot's labels, or those that it had at its retirement.
    pub fn get_last_labels(&self) -> Option<&Labels> {
        let labels = self
            .record
            .enrolment
            .as_ref()
            .map(|enrolment| &enrolment.labels);
        labels.or(self.facts.former_labels.as_ref())
    }
}

impl Registry {
    /// Returns the details of `robot_id`, which are the default value for an unknown ID.
    pub fn get_robot_details(&self, robot_id: &RobotId) -> RobotDetails {
        let record = self.get_robot(robot_id).cloned().unwrap_or_default();
        RobotDetails {
            revocations: self.get_revocations(robot_id),
            facts: self.get_robot_facts(robot_id, &record),
            record,
        }
    }

    pub(crate) fn get_robot_facts(&self, robot_id: &RobotId, record: &RobotRecord) -> RobotFacts {
        let stored = self.robot_facts.get(robot_id).cloned();
        stored.unwrap_or_else(|| RobotFacts::from_record(record))
    }
}
