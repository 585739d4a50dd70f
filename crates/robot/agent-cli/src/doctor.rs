//! Checks of a robot. They work before its agent starts and while it runs.

use std::path::Path;
use std::time::Duration;

use qlease_agent::protocol::{DetectionStatus, MotionReason, Status};
use qlease_agent::{
    AgentClient, AgentConfig, Connection, JoinState, check_startup, probe_gateways,
};
use qlease_config::ConfigFile;
use qlease_terminal::diagnosis::{Diagnosis, Severity};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// A larger share of limited time is worth an investigation. Admitted neighbours cause about 1%.
const LIMITED_PERCENT_MAX: f64 = 3.0;
/// From this many poses, chance puts the measured error within a quarter of the true one.
const POSE_COUNT_MIN: u64 = 20;
/// A measured error above this multiple of the declared one weakens P6.
const ERROR_RATIO_MAX: f64 = 1.3;

/// Runs the checks of `qlease-agent doctor`. An unusable configuration is an error.
pub(crate) async fn diagnose_robot(config_file: &Path) -> anyhow::Result<Diagnosis> {
    let (config, mut diagnosis) = (AgentConfig::load(config_file)?, Diagnosis::default());
    let outcome = match check_startup(&config)?.storage_error {
        Some(error) => Err(error.to_string()),
        None => Ok("the configuration, the trust bundle and the key are usable".into()),
    };
    diagnosis.add_check(
        "files",
        outcome,
        Severity::Warning,
        "Check the directory, its owner and free space.",
    );
    if !check_agent(&config, PROBE_TIMEOUT, &mut diagnosis).await? {
        let message = format!("no agent answers at {}", config.socket_path.display());
        diagnosis.add_check(
            "agent",
            Err(message),
            Severity::Warning,
            "Start it, or read `journalctl -u qlease-agent`.",
        );
    }
    Ok(diagnosis)
}

/// Checks the running agent and each gateway. Returns whether an agent answers at `socket_path`.
pub async fn check_agent(
    config: &AgentConfig,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<bool> {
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
        return Ok(true);
    }
    let status = AgentClient::connect(&config.socket_path).and_then(|client| client.fetch_status());
    if let Ok(status) = &status {
        check_status(status, diagnosis);
        if let Some(detections) = &status.detections {
            check_detections(detections, diagnosis);
        }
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
    Ok(status.is_ok())
}

fn check_status(status: &Status, diagnosis: &mut Diagnosis) {
    if let Some(error) = &status.storage_error {
        diagnosis.add_check(
            "storage",
            Err(format!("the running agent cannot write its state: {error}")),
            Severity::Warning,
            "Check the directory, its owner and free space.",
        );
    }
    if let Some(error) = &status.setup.reload_error {
        diagnosis.add_check(
            "reload",
            Err(error.clone()),
            Severity::Failure,
            "The agent still uses its previous settings.",
        );
    }
    if let Some(problem) = status
        .setup
        .join_state
        .and_then(JoinState::describe_problem)
    {
        diagnosis.add_check(
            "enrolment",
            Err(problem.into()),
            Severity::Failure,
            "The robot gets no lease until its key is enrolled.",
        );
    }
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

fn check_detections(status: &DetectionStatus, diagnosis: &mut Diagnosis) {
    let select_outcome = |has_problem, text| if has_problem { Err(text) } else { Ok(text) };
    diagnosis.add_check(
        "detections",
        select_outcome(status.limited_percent > LIMITED_PERCENT_MAX, status.describe_limits()),
        Severity::Warning,
        "Check that every near robot sends its pose on the same map, that people and pallets have their class, and that 5 sigma is under half of separation_m.",
    );
    let is_understated = status.pose_count >= POSE_COUNT_MIN
        && status.measured_sigma_m > ERROR_RATIO_MAX * status.declared_sigma_m;
    diagnosis.add_check(
        "position errors",
        select_outcome(is_understated, status.describe_errors()),
        Severity::Warning,
        "An understated error can give wrong trust. Raise each sigma, or correct the localisation, the sensor's mounting or the scan times.",
    );
}
