//! Checks of a robot. They work before its agent starts and while it runs.

use std::time::Duration;

use qlease_agent::AgentConfig;

use super::Diagnosis;
use super::host::{PortProbe, check_clock_synchronization};

pub(super) async fn check_agent(
    config: &AgentConfig,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<()> {
    check_clock_synchronization(timeout, diagnosis).await;
    let is_running = qlease_agent_cli::check_agent(config, timeout, diagnosis).await?;
    PortProbe::bind_ports([], Some(config.listen_address))
        .report_results("agent", is_running, diagnosis);
    Ok(())
}
