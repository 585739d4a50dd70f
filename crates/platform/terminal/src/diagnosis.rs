//! The results of the `doctor` commands.

use serde::Serialize;

use crate::{OutputFormat, format_count, format_table};

/// Both sides describe what a check observed.
pub type Outcome = Result<String, String>;

/// The result of a check.
#[allow(missing_docs, reason = "the names describe the variants")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Ok,
    Warning,
    Failure,
}

impl Severity {
    /// Returns the severity of a problem, given whether the service works in spite of it.
    pub fn from_tolerance(is_tolerated: bool) -> Self {
        if is_tolerated {
            Self::Warning
        } else {
            Self::Failure
        }
    }
}

#[derive(Serialize)]
struct Check {
    name: String,
    result: Severity,
    details: String,
    remedy: Option<&'static str>,
}

/// The checks so far.
#[derive(Default, Serialize)]
pub struct Diagnosis(Vec<Check>);

impl Diagnosis {
    /// Records a check. `severity` and `remedy` apply if `outcome` is an error.
    pub fn add_check(
        &mut self,
        name: impl Into<String>,
        outcome: Outcome,
        severity: Severity,
        remedy: &'static str,
    ) {
        let (result, details, remedy) = match outcome {
            Ok(details) => (Severity::Ok, details, None),
            Err(details) => (severity, details, Some(remedy)),
        };
        self.0.push(Check {
            name: name.into(),
            result,
            details,
            remedy,
        });
    }

    /// Appends the checks of `other`, and starts their names with `prefix`.
    pub fn add_checks(&mut self, prefix: &str, other: Self) {
        self.0.extend(other.0.into_iter().map(|check| Check {
            name: format!("{prefix}{}", check.name),
            ..check
        }));
    }
}

/// Prints the checks, and fails if one of them did.
pub fn report_diagnosis(diagnosis: &Diagnosis, output: OutputFormat) -> anyhow::Result<()> {
    let rows = diagnosis.0.iter().map(|check| {
        let details = check.remedy.map_or_else(
            || check.details.clone(),
            |remedy| format!("{}. {remedy}", check.details),
        );
        [
            format!("{:?}", check.result).to_lowercase(),
            check.name.clone(),
            details,
        ]
    });
    output.print_outcome(&diagnosis, || {
        format_table(["RESULT", "CHECK", "DETAILS"], rows)
    });
    let failure_count = diagnosis
        .0
        .iter()
        .filter(|check| check.result == Severity::Failure)
        .count();
    anyhow::ensure!(
        failure_count == 0,
        "{} failed",
        format_count(failure_count, "check")
    );
    Ok(())
}
