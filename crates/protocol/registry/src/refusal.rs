//! A replica's record of the requests that it has refused. They never enter the audit log.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::codec::read_bounded_vec;
use qlease_core::{Digest, RobotId};

use crate::{DecisionDigest, Rejection, SignedDecision};

/// Most refusals that a replica keeps, and sends in one response.
pub const REFUSAL_COUNT_MAX: usize = 4096;
/// Most robots that a refusal names.
const ROBOT_COUNT_MAX: usize = 8;

/// The equal requests that one replica has refused within one second.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RefusalRecord {
    /// The second since 1970, on the replica's clock.
    pub second: u64,
    /// The request and its cause, or `None` for those beyond the replica's limit on distinct ones.
    pub refusal: Option<Refusal>,
    /// The number of requests.
    pub count: u64,
}

/// A refused request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusal {
    /// The fingerprint of the key that authenticated the connection.
    pub caller: Digest,
    /// The name of that key's operator, if it has one now.
    pub operator: Option<String>,
    /// The submitted decision, or `None` for a read.
    pub decision: Option<RefusedDecision>,
    /// The cause.
    pub rejection: Rejection,
}

/// What a refusal keeps of a decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RefusedDecision {
    /// Its digest.
    pub digest: DecisionDigest,
    /// The number of its robot changes.
    pub robot_change_count: u32,
    /// The action and the robot of the first of them.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, ROBOT_COUNT_MAX>")]
    pub robot_changes: Vec<(String, RobotId)>,
}

/// The response to [`Request::GetRefusals`](crate::Request::GetRefusals).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RefusalPage {
    /// The records from the requested second on.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REFUSAL_COUNT_MAX>")]
    pub records: Vec<RefusalRecord>,
    /// The replica's present second, whose records can still change.
    pub open_second: u64,
    /// The last second of which it has dropped a record to make room, or 0.
    pub dropped_second: u64,
}

impl From<&SignedDecision> for RefusedDecision {
    fn from(signed: &SignedDecision) -> Self {
        let changes = signed.decision.command.get_robot_changes();
        let first_changes = (changes.iter().take(ROBOT_COUNT_MAX))
            .map(|change| (change.action.get_name().into(), change.robot_id.clone()));
        Self {
            digest: signed.compute_digest(),
            robot_change_count: changes.len() as u32,
            robot_changes: first_changes.collect(),
        }
    }
}
