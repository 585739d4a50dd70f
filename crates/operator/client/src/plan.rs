//! Plans a change of selected robots, for the command line, the console and the API.
//!
//! Every ID that the operator gives ends in [`ChangePlan::robots`], [`ChangePlan::still_revoked`] or
//! [`ChangePlan::not_applied`]. An ambiguous list of IDs is an error, and gives no plan.

mod reinstatement;

use std::collections::BTreeSet;

use qlease_core::RobotId;
use qlease_registry::{Labels, RobotAction, RobotChange, RobotRecord, RobotStatus, Role};

use crate::input::{resembles_id, scan_words};
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::selection::Lookup;
use crate::{
    Baseline, ChangePlan, Client, ClientError, InputError, PlanOptions, RobotOperation, Selection,
    Selector, SiteDirectory, UnappliedCause,
};

/// Most label keys that an error lists.
const LISTED_KEY_COUNT_MAX: usize = 20;

impl Client {
    /// Plans `operation` on the robots that `selector` matches. Only a revocation whose selector has
    /// nothing but IDs succeeds without a quorum.
    pub async fn plan_change(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        options: PlanOptions,
    ) -> Result<ChangePlan, ClientError> {
        if selector.is_unconditional() {
            return Err(InputError::EmptySelector.into());
        }
        if operation.is_empty() {
            return Err(InputError::EmptyChange.into());
        }
        if *operation != RobotOperation::Revoke || !selector.has_only_ids() {
            return self
                .plan_verified_change(selector, operation, options)
                .await;
        }
        let client = self.with_timeout(self.timeout.min(REVOCATION_READ_TIMEOUT));
        let (result, baseline) = tokio::join!(
            client.plan_verified_change(selector, operation, options),
            self.read_baseline()
        );
        match result {
            Err(ClientError::NoQuorum(_)) => {
                let mut plan = ChangePlan {
                    options,
                    baseline,
                    ..ChangePlan::default()
                };
                let robot_ids = match plan.baseline.is_current {
                    false => selector.list_unverified_ids(&mut plan)?,
                    true => client.list_ids_without_quorum(selector, &mut plan).await?,
                };
                for robot_id in robot_ids {
                    let action = RobotAction::Revoke;
                    plan.changes.push(RobotChange { robot_id, action });
                }
                Ok(plan)
            }
            result => result,
        }
    }

    /// Creates the plan of `changes` that the caller has checked, such as those of an import.
    pub async fn plan_entries(&self, changes: Vec<RobotChange>) -> ChangePlan {
        let mut plan = ChangePlan {
            changes,
            is_verified: true,
            ..ChangePlan::default()
        };
        if plan
            .changes
            .iter()
            .any(|change| change.action.only_removes_trust())
        {
            plan.baseline = self.read_baseline().await;
        }
        plan
    }

    /// Reads the end of the log from f + 1 replicas, if they answer soon.
    async fn read_baseline(&self) -> Baseline {
        let client = self
            .with_timeout(self.timeout.min(REVOCATION_READ_TIMEOUT))
            .with_stale_reads();
        let head = client.get_log_head().await;
        head.map_or_else(
            |_| Baseline::default(),
            |head| Baseline::from_sequence(head.sequence),
        )
    }

    /// Does [`Self::plan_change`], but always waits for a quorum.
    pub async fn plan_verified_change(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        options: PlanOptions,
    ) -> Result<ChangePlan, ClientError> {
        let mut plan = ChangePlan {
            is_verified: true,
            options,
            ..ChangePlan::default()
        };
        let (Selection { sites, mut robots }, role) = tokio::try_join!(
            self.select_targets(selector, operation, &mut plan),
            self.get_preview_role(operation)
        )?;
        plan.exclude_label_case_variants(&mut robots, &selector.labels);
        match operation {
            RobotOperation::Reinstate => {
                if selector.ids.is_empty() {
                    robots.retain(|(_, record)| record.status == RobotStatus::Revoked);
                }
                robots = self.plan_reinstatement(robots, selector, &mut plan).await?;
            }
            RobotOperation::Revoke if options.block_unknown_ids => {
                self.exclude_unblockable_ids(&mut robots, &mut plan).await?;
                self.exclude_compound_ids(&mut robots, &mut plan).await?
            }
            RobotOperation::Retire => check_retirement(&robots, selector)?,
            RobotOperation::UpdateLabels { remove, .. } if !robots.is_empty() => {
                check_label_keys(&robots, remove)?
            }
            _ => {}
        }
        if robots.is_empty() && plan.not_applied.is_empty() && plan.still_revoked.is_empty() {
            return Err(InputError::NoMatch.into());
        }
        plan.add_changes(&sites, &robots, operation, &role)?;
        let sequences = robots.iter().map(|(_, record)| record.last_sequence);
        plan.baseline = Baseline::from_sequence(sequences.max().unwrap_or(0));
        Ok(plan)
    }

    /// Selects the robots, and adds each given ID that selects none to `plan`.
    async fn select_targets(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        plan: &mut ChangePlan,
    ) -> Result<Selection, ClientError> {
        if selector.ids.is_empty() {
            return self.select_robots(selector).await;
        }
        let lookup = Lookup::new(operation, plan.options);
        let (sites, mut robots) = tokio::try_join!(
            self.get_site_directory(),
            self.identify_robots(selector, lookup, plan)
        )?;
        let given_robots = robots.clone();
        let filter = selector.create_filter(&sites)?;
        let is_match = filter.create_predicate();
        robots.retain(|(robot_id, record)| is_match(robot_id, record));
        let robots = self
            .filter_by_revocation(robots, &selector.revoked_by)
            .await?;
        for (robot_id, record) in given_robots {
            if robots
                .binary_search_by(|(id, _)| id.cmp(&robot_id))
                .is_err()
            {
                let location = record
                    .get_site_id()
                    .map(|site_id| format!(" in site {}", sites.get_site_name(site_id)));
                let message = format!(
                    "another condition excludes this robot, which is {}{}",
                    record.status,
                    location.unwrap_or_default()
                );
                plan.add_unapplied_id(&robot_id, UnappliedCause::Excluded, message);
            }
        }
        Ok(Selection { sites, robots })
    }

    /// Reports the `robots` without an enrolment if the role cannot block them. The cluster would
    /// refuse the whole decision for one such entry.
    async fn exclude_unblockable_ids(
        &self,
        robots: &mut Vec<(RobotId, RobotRecord)>,
        plan: &mut ChangePlan,
    ) -> Result<(), ClientError> {
        let is_unknown = |record: &RobotRecord| record.enrolment.is_none();
        if robots.iter().any(|(_, record)| is_unknown(record))
            && !self.get_role().await?.can_add_trust()
        {
            for (robot_id, _) in robots.extract_if(.., |(_, record)| is_unknown(record)) {
                let message = "robot is not enrolled, and the role of this key cannot block an ID";
                plan.add_unapplied_id(&robot_id, UnappliedCause::Unknown, message.into());
            }
        }
        Ok(())
    }

    /// Reports the unknown `robots` whose ID contains that of an active robot, as a host name or the
    /// range `a-1..a-4` does. Blocking one would be a success that leaves the robot trusted.
    async fn exclude_compound_ids(
        &self,
        robots: &mut Vec<(RobotId, RobotRecord)>,
        plan: &mut ChangePlan,
    ) -> Result<(), ClientError> {
        let list_parts = |(id, record): &(RobotId, RobotRecord)| {
            let parts = id.as_str().split(['.', ':']);
            let parts = parts.filter(|part| record.enrolment.is_none() && *part != id.as_str());
            Vec::from_iter(parts.flat_map(scan_words).filter(resembles_id))
        };
        let parts = BTreeSet::from_iter(robots.iter().flat_map(list_parts));
        if parts.is_empty() {
            return Ok(());
        }
        let mut records = self.get_robots_with_ids(Vec::from_iter(parts)).await?;
        records.retain(|(_, record)| record.status == RobotStatus::Active);
        let active_ids = BTreeSet::from_iter(records.into_iter().map(|(id, _)| id));
        robots.retain(|robot| {
            let part = list_parts(robot)
                .into_iter()
                .find(|id| active_ids.contains(id));
            if let Some(id) = &part {
                let message =
                    format!("robot is not enrolled, and this may mean {id}, so it is not blocked");
                plan.add_unapplied_id(&robot.0, UnappliedCause::Unknown, message);
            }
            part.is_none()
        });
        Ok(())
    }

    /// Returns the role against which entries are previewed. A revocation does not wait for this read
    /// of up to 2 MB, and leaves the check to the cluster unless the role is already known.
    async fn get_preview_role(&self, operation: &RobotOperation) -> Result<Role, ClientError> {
        if *operation == RobotOperation::Revoke && self.role.get().is_none() {
            return Ok(Role::Administrator);
        }
        self.get_role().await
    }
}

impl ChangePlan {
    /// Reports the `robots` that have `labels` only in another letter case, which may be significant.
    fn exclude_label_case_variants(
        &mut self,
        robots: &mut Vec<(RobotId, RobotRecord)>,
        labels: &Labels,
    ) {
        robots.retain(|(robot_id, record)| match &record.enrolment {
            Some(enrolment) if !labels.is_subset(&enrolment.labels) => {
                let message = format!(
                    "its labels {} differ from {labels} in letter case",
                    enrolment.labels
                );
                self.add_unapplied_id(robot_id, UnappliedCause::Excluded, message);
                false
            }
            _ => true,
        });
    }

    fn add_changes(
        &mut self,
        sites: &SiteDirectory,
        robots: &[(RobotId, RobotRecord)],
        operation: &RobotOperation,
        role: &Role,
    ) -> Result<(), InputError> {
        let actions: Vec<_> = robots
            .iter()
            .map(|(robot_id, record)| operation.plan_action(sites, robot_id, record))
            .collect();
        // An error that all robots share, such as an unknown zone, is an error of the operation.
        if let Some(first @ Err(error)) = actions.first()
            && !matches!(error, InputError::NotEnrolled(_))
            && actions.iter().all(|action| action == first)
        {
            return Err(error.clone());
        }
        for ((robot_id, record), action) in robots.iter().zip(actions) {
            let action = action
                .map_err(|error| error.to_string())
                .and_then(|action| {
                    action
                        .check_entry(role, record)
                        .map_err(|error| error.to_string())?;
                    Ok(action)
                });
            match action {
                Ok(mut action) => {
                    if self.options.block_unknown_ids
                        && action == RobotAction::Revoke
                        && record.enrolment.is_none()
                    {
                        action = RobotAction::Block;
                    }
                    if is_already_in_effect(&action, record) {
                        self.unchanged_ids.push(robot_id.clone());
                    }
                    self.changes.push(RobotChange {
                        robot_id: robot_id.clone(),
                        action,
                    });
                    self.robots.push(sites.describe_robot(robot_id, record));
                }
                Err(message) => {
                    self.add_unapplied_id(robot_id, UnappliedCause::Ineligible, message)
                }
            }
        }
        Ok(())
    }
}

fn is_already_in_effect(action: &RobotAction, record: &RobotRecord) -> bool {
    record
        .enrolment
        .as_ref()
        .is_some_and(|enrolment| match action {
            RobotAction::Admit { zones, .. } => zones.is_subset(&enrolment.zones),
            RobotAction::RemoveZones { zones, .. } => {
                !zones.iter().any(|zone| enrolment.zones.contains(zone))
            }
            RobotAction::Move { site_id, zones, .. } => {
                (site_id, zones) == (&enrolment.site_id, &enrolment.zones)
            }
            RobotAction::SetLabels { labels, .. } => *labels == enrolment.labels,
            _ => false,
        })
}

/// A retired key can never be used again, so an active robot is retired only alone and by its ID.
fn check_retirement(
    robots: &[(RobotId, RobotRecord)],
    selector: &Selector,
) -> Result<(), InputError> {
    let active_count = robots
        .iter()
        .filter(|(_, record)| record.status == RobotStatus::Active)
        .count();
    if active_count > 0 && (robots.len() > 1 || selector.ids.is_empty()) {
        return Err(InputError::BulkRetirement { active_count });
    }
    Ok(())
}

/// A key that no selected robot has is probably a typing error, so its removal must not succeed.
fn check_label_keys(
    robots: &[(RobotId, RobotRecord)],
    removed_keys: &[String],
) -> Result<(), InputError> {
    let known_keys: BTreeSet<_> = robots
        .iter()
        .filter_map(|(_, record)| record.enrolment.as_ref())
        .flat_map(|enrolment| enrolment.labels.iter().map(|(key, _)| key))
        .collect();
    match removed_keys
        .iter()
        .find(|key| !known_keys.contains(key.as_str()))
    {
        Some(key) => Err(InputError::UnknownLabelKey {
            key: key.clone(),
            known_keys: known_keys
                .into_iter()
                .take(LISTED_KEY_COUNT_MAX)
                .map(String::from)
                .collect(),
        }),
        None => Ok(()),
    }
}
