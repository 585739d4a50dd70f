//! The summary of a report for a terminal.

use std::fmt;

use super::Report;

impl Report {
    /// Returns the key figures as label and text.
    #[rustfmt::skip]
    pub(super) fn list_key_figures(&self) -> Vec<(&'static str, String)> {
        let (fleet, generator) = (&self.run.fleet, &self.generator);
        let safety = &fleet.safety;
        let server_cpu = fleet.server_cpu_us_per_renewal.map(|cpu_us| format!("{cpu_us:.1} us per renewal"));
        let mut figures = vec![
            ("run", format!("{} robots, {} sites, {} s on {}, seed {}", self.robot_count, self.run.sites.len(), self.duration_s, self.network, self.seed)),
            ("work", format!("{} renewals ({} missing), {} peer checks, {} revocations", fleet.renewal_count, fleet.missing_renewal_count, fleet.peer_check_count, safety.revocation_count)),
            ("renewal", format!("p50 {}, p99 {} (worst site {}), max {}", fleet.renewal_p50_ms, fleet.renewal_p99_ms, self.run.worst_site_renewal_p99_ms, fleet.renewal_max_ms)),
            ("degraded", format!("{:.4}% ({:.4}% conservative, {} slowdowns), recovery {}", fleet.degraded_percent, fleet.conservative_percent, fleet.slowdown_count, fleet.recovery_ms)),
            ("speed-limited", format!("{:.2}%, with the first 500 ms of each contact", fleet.limited_percent)),
            ("contact to trust", format!("p50 {}, p99 {}", fleet.contact_to_trust_p50_ms, fleet.contact_to_trust_p99_ms)),
            ("decisions", format!("{} ({} unacknowledged), acknowledgement p99 {}", fleet.decision_count, fleet.unacknowledged_decision_count, fleet.decision_ack_p99_ms)),
            ("revoked trust", format!("at most {:.0} ms after acknowledgement, {:.0} ms after submission", safety.trust_after_ack_max_ms, safety.trust_after_submit_max_ms)),
            ("after submission", format!("p99 {} to distrust, {} to the robot's own slowdown", fleet.trust_after_submit_p99_ms, fleet.slowdown_after_submit_p99_ms)),
            ("radio", format!("{:.1} frames and {:.0} B per robot-second ({:.0} with peers, {} pair keys)", fleet.radio_frames_per_robot_s, fleet.radio_bytes_per_robot_s, fleet.peer_radio_bytes_per_robot_s, format!("{:?}", self.pair_keys).to_lowercase())),
            ("airtime", format!("{:.0} us per robot-second, {:.1}% of the busiest access point", fleet.airtime_us_per_robot_s, fleet.busiest_access_point_percent)),
            ("robot CPU", format!("{:.1} us per second", fleet.robot_cpu_us_per_s)),
            ("server CPU", server_cpu.unwrap_or_else(|| "not measured".into())),
            ("generator", format!("{:.2} cores in {} threads, lag p99 {}", generator.cpu_cores, generator.thread_count, generator.lag_p99_ms)),
            ("violations", safety.violation_count.to_string()),
        ];
        if fleet.impostor_detection_count > 0 {
            figures.push(("impostors", format!("{} near detections, {:.1} in a million trusted, for at most {}", fleet.impostor_detection_count, fleet.trusted_impostor_ppm, fleet.impostor_trust_max_ms)));
        }
        figures
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, text) in self.list_key_figures() {
            writeln!(formatter, "{label:<17} {text}")?;
        }
        for violation in &self.violations {
            writeln!(
                formatter,
                "violation of {:?}: {}",
                violation.promise, violation.description
            )?;
        }
        self.warnings
            .iter()
            .try_for_each(|warning| writeln!(formatter, "warning: {warning}"))
    }
}
