//! Checks of a robot. They work before its agent starts and while it runs.

use std::time::Duration;

use qlease_agent::protocol::MotionReason;
use qlease_agent::{AgentClient, AgentConfig, Connection, probe_gateways};

use super::host::{PortProbe, check_clock_synchronization};
use super::{Diagnosis, Severity};

pub(super) async fn check_agent(
    config: &AgentConfig,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<()> {
    check_clock_synchronization(timeout, diagnosis).await;
    if let Ok((_, greeting)) = Connection::open(&config.socket_path)
        && greeting.robot_id != config.robot_id
    {
        diagnosis.add_check(
            "socket_path",
            Err(format!(
                "in use by the agent of robot {}",
                greeting.robot_id
            )),
            Severity::Failure,
            "Stop that agent, or choose another path.",
        );
        return Ok(());
    }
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
    let probes = probe_gateways(config, timeout).await?;
    let severity = Severity::from_tolerance(probes.iter().any(|probe| probe.result.is_ok()));
    for probe in probes {
        let name = match probe
            .address
            .filter(|address| address.to_string() != probe.gateway.as_str())
        {
            Some(address) => format!("gateway {} at {address}", probe.gateway),
            None => format!("gateway {}", probe.gateway),
        };
        diagnosis.add_check(
            name,
            probe.result.map(|_| "gives this robot a valid lease".into()).map_err(|error| error.to_string()),
            severity,
            "Check the address, the site and the trust bundle, and ask an operator to run `qlease robot explain`.",
        );
    }
    Ok(())
}
