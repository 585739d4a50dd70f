//! Describes the ends that are near, and the entries that a key's limit has refused.

use qlease_registry::{Alerts, EntryError, Query, QueryResult, Role, RulesVersion};

use crate::read::read_result;
use crate::{ChangeReport, Client, ClientError, EntryResult, format_time};

const NAMED_OPERATOR_COUNT_MAX: usize = 10;

impl Client {
    /// Reads the alerts of the sites and operators that this key can read.
    pub async fn read_alerts(&self) -> Result<Alerts, ClientError> {
        if self.get_rules_version().await? < RulesVersion::V5 {
            return Ok(Alerts::default());
        }
        let query = Query::Alerts(self.read_corrected_time().await);
        read_result!(self, query, QueryResult::Alerts(alerts) => alerts)
    }

    /// Describes each of [`Self::read_alerts`] with its remedy.
    pub async fn list_alert_messages(&self) -> Result<Vec<String>, ClientError> {
        let Alerts { sites, operators } = self.read_alerts().await?;
        let refusals = operators.iter().filter(|usage| usage.refused_count > 0).map(|usage| {
            format!(
                "the hourly limit of operator {0} has refused {1} of its entries, so those robots are unchanged; see `qlease audit list --operator {0}`",
                usage.name, usage.refused_count
            )
        });
        let key_ends = operators.iter().filter_map(|usage| {
            Some(format!(
                "the key of operator {0} ends at {1}; `qlease operator set-limits {0} --until TIME` extends it",
                usage.name,
                format_time(usage.near_end?)
            ))
        });
        let site_ends = sites.iter().map(|site| {
            format!(
                "site {0} has ends from {1} on (grants: {2}, admissions: {3}); see `qlease robot list --site {0} --ends-by 7d`",
                site.name,
                format_time(site.first_end),
                site.grant_count,
                site.admission_count
            )
        });
        Ok(refusals.chain(key_ends).chain(site_ends).collect())
    }

    /// Adds who can go on to the entries of `report` that have the `refusal` of this key's hourly limit.
    pub(crate) async fn name_unlimited_operators(
        &self,
        refusal: Option<EntryError>,
        report: &mut ChangeReport,
    ) {
        if let Some(refusal) = refusal.map(|refusal| refusal.to_string())
            && let Ok(names) = self.list_unlimited_operators().await
        {
            let message = format!("{refusal}. Without a limit: {}", names.join(", "));
            for entry in &mut report.entries {
                if let EntryResult::Rejected { error } = &mut entry.result
                    && *error == refusal
                {
                    error.clone_from(&message);
                }
            }
        }
    }

    /// Lists the first operators without an hourly limit who can remove trust in every site of this key.
    async fn list_unlimited_operators(&self) -> Result<Vec<String>, ClientError> {
        let (configuration, role) = tokio::try_join!(self.get_configuration(), self.get_role())?;
        let (Role::SiteOperator(site_ids) | Role::Responder(site_ids)) = role else {
            return Ok(Vec::new());
        };
        let now = qlease_clock::read_wall_time();
        let operators = configuration.operators.into_values().filter(|operator| {
            operator.limits.robots_per_hour.is_none()
                && !operator.limits.has_ended(now)
                && site_ids
                    .iter()
                    .all(|site_id| operator.role.can_change_site(*site_id))
        });
        let mut names = Vec::from_iter(operators.map(|operator| operator.name));
        names.sort();
        names.truncate(NAMED_OPERATOR_COUNT_MAX);
        Ok(names)
    }
}
