//! Checks of a robot. They work before its agent starts and while it runs.

use std::time::Duration;

use qlease_agent::protocol::MotionReason;
use qlease_agent::{AgentClient, AgentConfig};

use super::host::{PortProbe, check_clock_synchronization};
use super::{Diagnosis, Severity};

pub(super) async fn check_agent(
    config: &AgentConfig,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<()> {
    check_clock_synchronization(timeout, diagnosis).await;
    let status = AgentClient::connect(&config.socket_path).and_then(|client| client.fetch_status());
    PortProbe::bind_ports([], Some(config.listen_address)).report_results(
        "agent",
        status.is_ok(),
        diagnosis,
    );
    if let Ok(status) = status {
        let outcome = match status.motion.reason {
            None => Ok("the running agent has a lease".into()),
            Some(MotionReason::Renewal(reason)) => {
                Err(format!("the running agent has no lease: {reason}"))
            }
            Some(_) => Err("the running agent has no lease".into()),
        };
        diagnosis.add_check(
            "lease",
            outcome,
            Severity::Failure,
            "If a gateway below works, restart the agent so that it reads these files.",
        );
    }
    Ok(())
}
