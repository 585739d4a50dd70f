//! A site operator who keeps the mempool full of large decisions.

use anyhow::Result;
use futures::{StreamExt, stream};
use qlease_client::{Client, ClientOptions};
use qlease_core::{RobotId, SigningKey, SiteId, ZoneId};
use qlease_registry::{Command, ConfigurationChange, Operator, RobotAction, RobotChange, Role};

use super::FaultRun;
use super::decisions::DECISION_TIMEOUT;

const CONCURRENT_DECISION_COUNT: usize = 300;

impl FaultRun<'_> {
    /// Until the fault ends, submits removals for a site that the author may not change.
    pub(super) async fn flood_decisions(&self) -> Result<()> {
        let client = self.add_site_operator(0).await?;
        let change = RobotChange {
            robot_id: RobotId::new("x")?,
            action: RobotAction::RemoveZones {
                site_id: SiteId::from_name("decision-flood"),
                zones: [ZoneId(0)].into_iter().collect(),
            },
        };
        let command = Command::ChangeRobots(vec![
            change;
            qlease_registry::limits::DECISION_ENTRY_COUNT_MAX
        ]);
        let submit_decision = |command| async {
            let result = client.submit_command(command, "flood").await;
            self.evidence
                .add_count("rejected_decisions", result.is_ok().into());
        };
        tokio::select! {
            () = stream::repeat(command).for_each_concurrent(CONCURRENT_DECISION_COUNT, submit_decision) => {}
            () = self.wait_for_end() => {}
        }
        Ok(())
    }

    /// Adds an operator of the scenario's first site, and returns its client.
    pub(super) async fn add_site_operator(&self, site_index: usize) -> Result<Client> {
        let options = ClientOptions::from_config(&self.context.cluster.get_operator_config())?;
        let signing_key = SigningKey::generate(qlease_core::SignatureSuite::MlDsa44);
        let site = &self.context.world.get_scenario().sites[site_index];
        self.change_configuration(ConfigurationChange::AddOperator(Operator {
            name: format!("site-operator-{}-{site_index}", self.fault_index),
            public_key: signing_key.get_public_key().clone(),
            role: Role::SiteOperator(vec![SiteId::from_name(&site.name)]),
            limits: Default::default(),
        }))
        .await?;
        Ok(Client::connect(ClientOptions {
            signing_key,
            timeout: DECISION_TIMEOUT,
            ..options
        })?)
    }
}
