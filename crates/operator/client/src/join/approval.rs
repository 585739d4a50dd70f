//! Compares the waiting robots with the registry, and plans their enrolment.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::ControlFlow;
use std::str::FromStr;

use qlease_config::HostAddress;
use qlease_core::{Digest, RobotId};
use qlease_registry::{RobotAction, RobotChange, RobotRecord, RobotStatus};
use serde::{Deserialize, Serialize};

use super::{JoinError, TokenReference, TokenView};
use crate::{ChangePlan, Client, ClientError, UnappliedCause};

/// The robots that hold a token and are not enrolled with their key.
#[derive(Clone, Debug, Serialize)]
pub struct WaitingList {
    /// The token.
    pub token: TokenView,
    /// One entry for each requested pair of ID and key, in ID order.
    pub robots: Vec<WaitingRobot>,
    /// The gateways that did not answer or that listed forged requests.
    pub warnings: Vec<String>,
    /// The number of `robots` that count against the token.
    #[serde(skip)]
    claim_count: usize,
}

/// An authentic join request.
#[derive(Clone, Debug, Serialize)]
pub struct WaitingRobot {
    /// The requested ID.
    pub id: RobotId,
    /// The hash of the robot's key.
    pub key_hash: Digest,
    /// The time since a gateway last received the request.
    pub age_s: u32,
    /// Why an approval omits the robot, unless it names the key hash.
    pub problem: Option<String>,
    /// Whether an approval that names the key hash can enrol the robot.
    pub is_approvable: bool,
    #[serde(skip)]
    record: RobotRecord,
    /// Whether the ID once had this key, which the replicas therefore reject.
    #[serde(skip)]
    is_former_enrolment: bool,
}

/// One robot to approve. Its text form is `ID` or `ID=KEY_HASH`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RobotChoice {
    /// The robot's ID.
    pub id: RobotId,
    /// The only key to accept for it.
    pub key_hash: Option<Digest>,
}

impl FromStr for RobotChoice {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (id, key_hash) = text
            .split_once('=')
            .map_or((text, None), |(id, hash)| (id, Some(hash)));
        Ok(Self {
            id: RobotId::from_str(id).map_err(|error| error.to_string())?,
            key_hash: key_hash
                .map(str::parse)
                .transpose()
                .map_err(|_| "expected a key hash of 64 hexadecimal digits")?,
        })
    }
}

impl Client {
    /// Asks the gateways of the token's site for its waiting robots.
    pub async fn list_waiting_robots(
        &self,
        reference: &TokenReference,
    ) -> Result<WaitingList, JoinError> {
        let token = self.find_join_token(reference).await?;
        let (secret, file_gateways) = match reference {
            TokenReference::Id(_) => (self.derive_secret(token.record.token.salt), Vec::new()),
            TokenReference::File(file) => (file.secret.clone(), file.gateways.clone()),
        };
        if secret.compute_token_id() != token.record.token.id {
            return Err(JoinError::FileRequired);
        }
        let directory = self.get_gateway_directory().await?;
        let gateways = [
            self.list_site_gateways(&token.site, &directory),
            HostAddress::list_published(&directory, &token.site),
            file_gateways,
        ]
        .into_iter()
        .find(|gateways| !gateways.is_empty())
        .ok_or_else(|| JoinError::NoGateways(token.site.clone()))?;
        let requests = self.fetch_join_requests(&gateways, &secret).await?;
        let robot_ids = Vec::from_iter(requests.ages.keys().map(|(id, _)| id.clone()));
        let records = self.get_robots(&robot_ids).await?;
        let mut robots: Vec<_> = requests
            .ages
            .into_iter()
            .zip(records)
            .map(|(((id, key_hash), age_s), record)| WaitingRobot {
                id,
                key_hash,
                age_s,
                problem: None,
                is_approvable: (record.as_ref())
                    .is_none_or(|record| record.status == RobotStatus::Unenrolled),
                is_former_enrolment: false,
                record: record.unwrap_or_default(),
            })
            .collect();
        let mut id_counts = HashMap::<Digest, usize>::new();
        for robot in &robots {
            *id_counts.entry(robot.key_hash).or_default() += 1;
        }
        robots.retain(|robot| {
            let enrolment = robot.record.enrolment.as_ref();
            enrolment.is_none_or(|enrolment| enrolment.key_hash != robot.key_hash)
        });
        let now = qlease_clock::read_wall_time();
        let is_covered = token.record.check_approval(now, robots.len()).is_ok();
        let candidates = robots
            .iter_mut()
            .filter(|robot| !is_covered || robot.is_approvable);
        let claim_count = match self.mark_former_enrolments(candidates.collect()).await {
            Ok(former_count) => robots.len() - former_count,
            // The token covers every request, and the replicas reject a retired key.
            Err(ClientError::LogUnavailable(_)) if is_covered => robots.len(),
            Err(error) => return Err(error.into()),
        };
        set_problems(&mut robots, &id_counts);
        Ok(WaitingList {
            token,
            robots,
            warnings: requests.warnings,
            claim_count,
        })
    }

    /// Marks and counts the `robots` that were enrolled with their requested key. A
    /// gateway keeps a request after its approval, so it is listed again after a retirement, a release
    /// or a key rotation.
    async fn mark_former_enrolments(
        &self,
        mut robots: Vec<&mut WaitingRobot>,
    ) -> Result<usize, ClientError> {
        let cursors = (robots.iter())
            .map(|robot| (&robot.id, robot.record.last_sequence))
            .collect();
        let mut enrolments = HashSet::new();
        self.walk_histories::<()>(cursors, usize::MAX, |_, change, _| {
            if let RobotAction::Enrol { key_hash, .. }
            | RobotAction::EnrolRevoked { key_hash, .. }
            | RobotAction::RotateKey { key_hash, .. } = change.action
            {
                enrolments.insert((change.robot_id.clone(), key_hash));
            }
            ControlFlow::Continue(true)
        })
        .await?;
        robots.retain(|robot| enrolments.contains(&(robot.id.clone(), robot.key_hash)));
        for robot in &mut robots {
            robot.is_former_enrolment = true;
        }
        Ok(robots.len())
    }
}

impl WaitingList {
    /// Plans the enrolment of `choices`, or of all waiting robots if there are none.
    pub fn plan_approval(&self, choices: &[RobotChoice]) -> Result<ChangePlan, JoinError> {
        let (record, now) = (&self.token.record, qlease_clock::read_wall_time());
        let mut key_hashes = BTreeMap::new();
        if choices.is_empty() {
            // A request with a problem counts too: it may be the robot that a stranger displaces.
            record.check_approval(now, self.claim_count)?;
            key_hashes.extend(self.robots.iter().map(|robot| (&robot.id, None)));
        }
        for choice in choices {
            let previous = key_hashes.insert(&choice.id, choice.key_hash);
            if previous.is_some_and(|key_hash| key_hash != choice.key_hash) {
                return Err(JoinError::ConflictingChoices(choice.id.clone()));
            }
        }
        let mut plan = ChangePlan {
            is_verified: true,
            join_token: Some(record.token.get_key()),
            ..ChangePlan::default()
        };
        for (id, key_hash) in key_hashes {
            match self.select_robot(id, key_hash) {
                Ok(robot) => plan.changes.push(RobotChange {
                    robot_id: id.clone(),
                    action: record
                        .token
                        .create_enrolment(robot.record.version, robot.key_hash),
                }),
                Err(message) => {
                    plan.add_unapplied_id(id, UnappliedCause::Ineligible, message.to_owned())
                }
            }
        }
        record.check_approval(now, plan.changes.len())?;
        Ok(plan)
    }

    /// Returns the reason of an approval for the audit log: the operator's, or the token's ID.
    pub fn format_reason(&self, reason: &str) -> String {
        match reason {
            "" => format!("join token {}", self.token.id),
            _ => reason.to_owned(),
        }
    }

    fn select_robot(&self, id: &RobotId, key_hash: Option<Digest>) -> Result<&WaitingRobot, &str> {
        let robot = self.robots[self.robots.partition_point(|robot| robot.id < *id)..]
            .iter()
            .take_while(|robot| robot.id == *id)
            .filter(|robot| key_hash.is_none_or(|key_hash| key_hash == robot.key_hash))
            .min_by_key(|robot| robot.is_former_enrolment)
            .ok_or("no such robot waits with this join token")?;
        match &robot.problem {
            Some(problem) if key_hash.is_none() || !robot.is_approvable => Err(problem),
            _ => Ok(robot),
        }
    }
}

/// `robots` must be in ID order. `id_counts` has the number of requested IDs for each key hash.
fn set_problems(robots: &mut [WaitingRobot], id_counts: &HashMap<Digest, usize>) {
    for claimants in robots.chunk_by_mut(|left, right| left.id == right.id) {
        let key_count = claimants
            .iter()
            .filter(|robot| !robot.is_former_enrolment)
            .count();
        for robot in claimants {
            let remedy =
                "read the hash with `qlease-agent enrolment` on the robot, and approve ID=KEY_HASH";
            robot.problem = match (robot.record.status, id_counts[&robot.key_hash]) {
                (RobotStatus::Active, _) => Some("ID is already enrolled with another key".into()),
                (
                    status
                    @ (RobotStatus::Revoked | RobotStatus::Retired | RobotStatus::Unreadable),
                    _,
                ) => Some(format!("ID is {status}")),
                _ if robot.is_former_enrolment => Some(
                    "ID was enrolled with this key before its release; join with a new key".into(),
                ),
                _ if key_count > 1 => Some(format!("{key_count} keys claim this ID; {remedy}")),
                (_, id_count @ 2..) => Some(format!("{id_count} IDs claim this key; {remedy}")),
                _ => None,
            };
        }
    }
}
