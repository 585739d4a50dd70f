//! The operator client, and the logic that the command line and the console share.
//!
//! A [`Client`] signs decisions locally, sends them to all replicas, and reports success only with
//! a quorum of matching receipts (R3). Its reads are authentic, and reflect every decision that was
//! acknowledged before they began, even if f replicas lie. It follows epoch changes (R11).
//!
//! A bulk change has three steps: [`Client::select_robots`] gives the preview,
//! [`Selection::plan_changes`] binds the changes to the versions in that preview (R5), and
//! [`Client::apply_changes`] submits them.

pub mod archive;
mod client;
mod directory;
mod error;
mod explain;
mod health;
pub mod inventory;
mod log;
mod read;
mod read_quorum;
mod report;
mod retry;
mod revocations;
mod rules;
mod selection;
mod site_status;
mod submission;
mod submit;
mod summary;
mod transport;

pub use client::{Client, ClientOptions, DEFAULT_TIMEOUT};
pub use directory::{RobotView, SiteDirectory};
pub use error::{ClientError, InputError, TimeoutDetails};
pub use explain::{Explanation, Finding, HistoryEvent};
pub use health::{ClusterHealth, ReplicaReport, ReplicaState};
pub use log::{DecisionState, DecisionStatus};
pub use report::{ChangeReport, DecisionReport, EntryReport, EntryResult};
pub use selection::{RobotOperation, RobotViewPage, Selection, Selector};
pub use site_status::{GatewayStatus, ModeCounts, ReportedMode, SiteStatus};
pub use submission::{Progress, Submission, SubmissionEvent, SubmissionResult};
pub use summary::{DecisionSummary, EntrySummary, format_time};
