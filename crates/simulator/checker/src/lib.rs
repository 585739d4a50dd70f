//! History format and checker of the safety promises P1 to P4.
//!
//! 1. Each fleet worker feeds a [`HistoryRecorder`] with what its honest robots accepted.
//! 2. The decision workload adds [`DecisionRecord`]s and [`FinalState`]s.
//! 3. [`History::merge`] joins the histories of workers and hosts, in any order.
//! 4. [`check_history`] returns the violations and the timing of each revocation.
//!
//! All times are microseconds since the Unix epoch in true time, unless a field says otherwise.
//! An observed or attested expiry is on the replicas' [`Timescale`].
//! Robots and sites are identified by their index in the scenario. The crate depends on no other
//! qlease crate, so a defect in the product's verification cannot hide itself here.

mod check;
mod decision;
mod history;
mod pool;
mod recorder;
mod report;
mod timescale;
mod violation;

pub use check::{CheckParameters, check_history};
pub use decision::{Action, DecisionRecord, FinalState, Outcome};
pub use history::{AcceptedHeader, History, LeaseSpan, NormalPeriod, TrustInterval, Withdrawal};
pub use pool::{GrantSpan, PooledAttestation, SignaturePool};
pub use recorder::{HistoryRecorder, LeaseObservation, MatchObservation, TrustObservation};
pub use report::{CheckReport, Filter, RevocationTiming, Summary};
pub use timescale::Timescale;
pub use violation::{Promise, Violation, ViolationLog};
