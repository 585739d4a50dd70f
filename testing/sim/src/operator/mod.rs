//! The simulated operator, who uses the product's client.

mod enrolment;
mod entry;
mod workload;

pub(crate) use enrolment::check_test_cluster;
pub use enrolment::enrol_fleet;
pub use entry::SignedEntry;
pub use workload::Operator;
