//! Plans the first step of a move between cells. [`transfer`](super::transfer) takes the others.

use std::collections::BTreeSet;
use std::mem;

use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{Admission, Digest, RobotId, SiteId};
use qlease_registry::limits::RECORDED_REVOCATION_COUNT_MAX;
use qlease_registry::{
    Arrival, Enrolment, Labels, RobotAction, RobotChange, RobotDetails, RobotStatus, Transfer,
};

use super::{Fleet, FleetPlan, Urgency, add_cell_prefix};
use crate::robot_details::DetailScope;
use crate::{
    ChangePlan, Client, ClientError, PlanOptions, RobotOperation, Selector, UnappliedCause,
};

/// Where robots move to.
pub(super) struct Destination<'a> {
    pub(super) cell: Client,
    pub(super) site_id: SiteId,
    /// Returns the zones and the terms there of a robot that has this enrolment now.
    pub(super) create_admission: &'a (dyn Fn(&Enrolment) -> Admission + Sync),
}

impl Fleet {
    /// Returns the only cell with `site`, if there are several cells.
    pub(super) async fn find_transfer_target(
        &self,
        site: &str,
    ) -> Result<Option<Client>, ClientError> {
        if self.has_one_cell() {
            return Ok(None);
        }
        let cells = self.select_all_cells().select_site(site).await?;
        Ok(cells.get_only_cell().ok().cloned())
    }

    /// Plans a move to `site` of `target`, from whichever cell each robot is in.
    pub(super) async fn plan_transfer(
        &self,
        selector: &Selector,
        target: Client,
        site: &str,
        zones: &[String],
    ) -> Result<FleetPlan, ClientError> {
        let sites = target.get_site_directory().await?;
        let site_id = sites.find_site(site)?.id;
        let zones = sites.find_zones(site_id, zones)?;
        let mut plan = self.select_movable_robots(selector).await?;
        let local_parts =
            (plan.parts.iter_mut()).filter(|(cell, _)| cell.cell_name == target.cell_name);
        for change in local_parts.flat_map(|(_, part)| &mut part.changes) {
            change.action = RobotAction::Move {
                expected_version: change.action.get_expected_version().unwrap_or(0),
                site_id,
                zones: zones.clone(),
            };
        }
        let create_admission = &|enrolment: &Enrolment| Admission {
            zones: zones.clone(),
            terms: enrolment.terms.clone().retain_zone_ends(|_| false),
        };
        let destination = Destination {
            cell: target,
            site_id,
            create_admission,
        };
        destination.plan_arrivals(plan).await
    }

    /// Selects the robots that the role can change. Each has an entry that only names its version.
    pub(super) async fn select_movable_robots(
        &self,
        selector: &Selector,
    ) -> Result<FleetPlan, ClientError> {
        let selection = RobotOperation::UpdateLabels {
            labels: Labels::default(),
            remove: Vec::new(),
        };
        let options = PlanOptions::default();
        let mut plan =
            (self.plan_in_answering_cells(selector, &selection, options, Urgency::Normal)).await?;
        plan.preview.unchanged_ids.clear();
        (plan.parts.iter_mut()).for_each(|(_, part)| part.unchanged_ids.clear());
        Ok(plan)
    }
}

impl Destination<'_> {
    /// Replaces the entries that `plan` has for other cells with the arrivals of their robots.
    pub(super) async fn plan_arrivals(self, mut plan: FleetPlan) -> Result<FleetPlan, ClientError> {
        let mut arrivals = ChangePlan {
            is_verified: true,
            ..ChangePlan::default()
        };
        for (source, part) in &mut plan.parts {
            if source.cell_name != self.cell.cell_name && !part.changes.is_empty() {
                let robots = mem::take(&mut part.changes).into_iter();
                let robots =
                    robots.map(|change| (change.robot_id, change.action.get_expected_version()));
                self.add_arrivals(source, robots.collect(), &mut arrivals)
                    .await?;
            }
        }
        let omitted_ids =
            BTreeSet::from_iter(arrivals.not_applied.iter().map(|note| note.id.as_str()));
        (plan.preview.robots).retain(|robot| !omitted_ids.contains(robot.id.as_str()));
        (plan.preview.not_applied).extend_from_slice(&arrivals.not_applied);
        if !(arrivals.changes.is_empty() && arrivals.not_applied.is_empty()) {
            plan.parts.push((self.cell, arrivals));
        }
        Ok(plan)
    }

    /// Adds to `arrivals` the `robots` of `source`, each with its version in the preview.
    async fn add_arrivals(
        &self,
        source: &Client,
        robots: Vec<(RobotId, Option<u64>)>,
        arrivals: &mut ChangePlan,
    ) -> Result<(), ClientError> {
        let (ids, versions): (Vec<_>, Vec<_>) = robots.into_iter().unzip();
        let (mut robots, records, role, entry, ()) = tokio::try_join!(
            source.read_stored_details(ids.clone()),
            self.cell.get_robots(&ids),
            self.cell.get_role(),
            source.find_peer_cell(&self.cell),
            source.require_reconciliation()
        )?;
        if entry.is_none() && !source.can_register_cells().await? {
            for robot_id in &ids {
                let message = source.describe_missing_registration(&self.cell);
                arrivals.add_unapplied_id(robot_id, UnappliedCause::Ineligible, message);
            }
            return Ok(());
        }
        (source.add_omitted_changes(&mut robots, DetailScope::Revocations)).await?;
        for (((robot_id, details), version), record) in
            robots.into_iter().zip(versions).zip(records)
        {
            let record = record.unwrap_or_default();
            let action = self.create_arrival(source, details, version, record.version);
            let action = action.and_then(|action| {
                (action.check_entry(&role, &record).map(|()| action))
                    .map_err(|error| add_cell_prefix(self.cell.get_cell_name(), error))
            });
            match action {
                Ok(action) => arrivals.changes.push(RobotChange { robot_id, action }),
                Err(message) => {
                    arrivals.add_unapplied_id(&robot_id, UnappliedCause::Ineligible, message)
                }
            }
        }
        Ok(())
    }

    /// Creates the `Receive` of the robot that `source` has with `details`, and had at `previewed_version`.
    fn create_arrival(
        &self,
        source: &Client,
        details: RobotDetails,
        previewed_version: Option<u64>,
        expected_version: u64,
    ) -> Result<RobotAction, String> {
        let (record, revocations) = (details.record, details.revocations.recorded);
        let enrolment = (record.enrolment).filter(|_| Some(record.version) == previewed_version);
        let enrolment = enrolment.ok_or("robot has changed during the preview")?;
        if revocations.len() > RECORDED_REVOCATION_COUNT_MAX
            || revocations.is_empty() != (record.status == RobotStatus::Active)
        {
            return Err(format!(
                "robot has over {RECORDED_REVOCATION_COUNT_MAX} revocations, or unknown ones"
            ));
        }
        let Admission { zones, terms } = (self.create_admission)(&enrolment);
        Ok(RobotAction::Receive(Box::new(Arrival {
            expected_version,
            transfer: Transfer {
                id: Digest(generate_random_bytes()),
                peer: source.get_cluster_id(),
                source_version: record.version,
                target_version: expected_version,
                origin: (details.facts.transfer).map_or(enrolment.key_hash, |last| last.origin),
                key_hash: enrolment.key_hash,
            },
            site_id: self.site_id,
            zones,
            terms,
            labels: enrolment.labels,
            revocations: Vec::from_iter(revocations.iter().map(|revocation| revocation.digest)),
        })))
    }
}
