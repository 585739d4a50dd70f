//! The operator client, and the logic that the command line and the console share.
//!
//! A [`Client`] signs decisions locally, sends them to all replicas, and reports success only with
//! a quorum of matching receipts (R3). Its reads are authentic, and reflect every decision that was
//! acknowledged before they began, even if f replicas are Byzantine. It follows epoch changes (R11).
//!
//! A [`Fleet`] has one client for each cell. A bulk change has three steps: [`Fleet::plan_change`] gives
//! the preview and binds the entries to its versions (R5), [`Fleet::sign_change`] signs them, and
//! [`FleetChange::submit_change`] submits them.

mod alerts;
mod ambiguous_list;
pub mod archive;
pub mod audit_feed;
mod audit_filter;
mod audit_search;
mod baseline;
mod bundle_history;
mod change;
mod change_plan;
mod client;
mod cluster_time;
mod directory;
mod disk_forecast;
mod end_time;
mod error;
mod explain;
mod exposure;
mod feed_access;
mod fleet;
mod gateway_directory;
mod health;
mod history;
mod in_force;
mod input;
pub mod inventory;
pub mod join;
mod limited_time;
mod log;
mod options;
mod past_robots;
mod pending;
mod plan;
mod plan_notes;
mod positions;
mod read;
mod read_quorum;
mod report;
mod retry;
mod robot_details;
mod rules;
mod selection;
mod site_status;
mod submission;
mod submit;
mod summary;
mod time_format;
mod transport;
mod untrusted_robots;
pub mod zone_set;

pub use ambiguous_list::{AmbiguousList, ListRow, TableColumn};
pub use audit_filter::AuditFilter;
pub use audit_search::DecisionSearch;
pub use baseline::Baseline;
pub use change::SignedChange;
pub use change_plan::{ChangePlan, PlanOptions};
pub use client::Client;
pub use directory::{RetiredZones, RobotView, SiteDirectory, TermsView};
pub use disk_forecast::DiskForecast;
pub use end_time::EndTime;
pub use error::{CellFailure, ClientError, InputError, TimeoutDetails};
pub use explain::{Explanation, Finding, HistoryEvent};
pub use exposure::{ExposedRobot, Exposure, ExposurePeriod};
pub use feed_access::{FeedAccess, GatewayKeyView};
pub use fleet::{
    CellResults, DeferralError, DeferredRemoval, Duplicate, Fleet, FleetChange, FleetImport,
    FleetPlan, InCell, LostMove, LostMoveKind, MoveScope, OperatorRemoval, Proposal, Registration,
    RemovalError, RobotLocation, SiteMove, SitePreparation, add_cell_prefix,
};
pub use gateway_directory::GatewayPublication;
pub use health::{ClusterHealth, ReplicaReport, ReplicaState};
pub use input::parse_labels;
pub use limited_time::{CauseTime, ModeTime, SiteLimitedTime};
pub use log::{DecisionState, DecisionStatus};
pub use options::{ClientOptions, DEFAULT_TIMEOUT};
pub use past_robots::{PastTime, list_past_robots};
pub use pending::DecisionFailure;
pub use plan_notes::{
    CorrectedId, RevocationSummary, StillRevokedRobot, UnappliedCause, UnappliedId,
};
pub use positions::SitePositions;
pub use qlease_core::status::ReportedMode;
pub use report::{
    ChangeReport, ChangeState, DecisionReport, EntryReport, EntryResult, MissingCell,
};
pub use selection::{RobotOperation, RobotViewPage, Selection, Selector};
pub use site_status::{GatewayStatus, ModeCounts, SiteStatus};
pub use submission::{Progress, Submission, SubmissionEvent, SubmissionResult};
pub use summary::{DecisionResult, DecisionSummary, EntrySummary};
pub use time_format::format_time;
pub use untrusted_robots::{ActiveRobot, UntrustedRobot, UntrustedRobots};
