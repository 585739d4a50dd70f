//! A site operator who rotates keys until the site's limit rejects them.

use anyhow::{Context, Result};
use qlease_client::Client;
use qlease_core::{Digest, RobotId, SiteId};
use qlease_registry::limits::SITE_RETIRED_KEY_COUNT_MAX;
use qlease_registry::{
    Command, DECISION_ENTRY_COUNT_MAX, Labels, LimitScope, Outcome, RobotAction, RobotChange,
};

use super::FaultRun;
use super::decisions::DECISION_TIMEOUT;

impl FaultRun<'_> {
    /// Exhausts the first site's limit, enrols a robot as an operator of the second, and resets it.
    pub(super) async fn exhaust_key_limit(&self) -> Result<()> {
        let sites = &self.context.world.get_scenario().sites;
        let site_pair = sites
            .first_chunk::<2>()
            .context("exhaust_key_limit needs two sites")?;
        let [site_id, other_site_id] = site_pair
            .each_ref()
            .map(|site| SiteId::from_name(&site.name));
        let client = self.add_site_operator(0).await?;
        let other_client = self.add_site_operator(1).await?;

        let versions = Vec::from_iter(0..=SITE_RETIRED_KEY_COUNT_MAX);
        for chunk in versions.chunks(DECISION_ENTRY_COUNT_MAX) {
            bind_keys(&client, site_id, chunk).await?;
        }
        let next_version = [SITE_RETIRED_KEY_COUNT_MAX + 1];
        let is_applied = bind_keys(&client, site_id, &next_version).await?;
        self.evidence
            .add_count("rejected_decisions", (!is_applied).into());
        let is_applied = bind_keys(&other_client, other_site_id, &[0]).await?;
        self.evidence
            .add_count("other_site_enrolments", is_applied.into());

        let administrator = self
            .context
            .operator
            .get_client()
            .with_timeout(DECISION_TIMEOUT);
        administrator
            .submit_command(Command::ResetLimit(LimitScope::Site(site_id)), "key limit")
            .await?;
        let is_applied = bind_keys(&client, site_id, &next_version).await?;
        self.evidence
            .add_count("rotations_after_reset", is_applied.into());
        Ok(())
    }
}

/// Enrols a spare robot at version 0 and rotates its key at any other of `versions`. Returns whether
/// every entry applied.
async fn bind_keys(client: &Client, site_id: SiteId, versions: &[u64]) -> Result<bool> {
    let robot_id = RobotId::new(&format!("spare:{}", site_id.0))?;
    let changes = versions.iter().map(|&expected_version| {
        let key_hash = Digest::compute("spare key", &(site_id, expected_version));
        let action = match expected_version {
            0 => RobotAction::Enrol {
                expected_version,
                key_hash,
                site_id,
                admission: Default::default(),
                labels: Labels::default(),
            },
            _ => RobotAction::RotateKey {
                expected_version,
                key_hash,
            },
        };
        RobotChange {
            robot_id: robot_id.clone(),
            action,
        }
    });
    let acknowledgement = client
        .submit_command(Command::ChangeRobots(changes.collect()), "key limit")
        .await?;
    Ok(acknowledgement
        .record
        .outcomes
        .iter()
        .all(Outcome::is_applied))
}
