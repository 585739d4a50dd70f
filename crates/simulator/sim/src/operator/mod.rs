//! The simulated operator, who uses the product's client.

mod enrolment;
mod entry;
mod log;
mod workload;

pub use enrolment::enrol_fleet;
pub(crate) use enrolment::{check_outcomes, check_test_cluster, create_enrolment, define_site};
pub use entry::SignedEntry;
pub(crate) use log::{DecisionLog, convert_outcome};
pub use workload::Operator;
pub(crate) use workload::get_decision_deadline;
