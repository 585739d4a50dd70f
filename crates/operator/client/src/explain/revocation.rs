//! Names the revocations that are in force. A robot's history also has those that were lifted.

use qlease_core::RobotId;
use qlease_registry::{RobotRecord, RobotStatus};

use super::Finding;
use crate::{Client, ClientError, RevocationSummary};

impl Client {
    /// Returns `None` unless `record` is that of a revoked robot or a blocked ID.
    pub(super) async fn explain_revocations(
        &self,
        robot_id: &RobotId,
        record: RobotRecord,
    ) -> Option<Finding> {
        if record.status != RobotStatus::Revoked {
            return None;
        }
        let is_enrolled = record.enrolment.is_some();
        let causes = match self.list_revocation_causes(robot_id, record).await {
            Ok(causes) => causes.join(", and "),
            Err(_) => "by decisions that could not be read".into(),
        };
        Some(if is_enrolled {
            Finding::new(
                "revoked",
                format!("The robot was revoked {causes}. It gets no lease, but it is not stopped."),
                format!(
                    "If its key may be compromised, replace it with `qlease robot rotate-key` first. Once the cause of a revocation is resolved, run `qlease robot reinstate {robot_id} --revoked-by DIGEST`."
                ),
            )
        } else {
            Finding::new(
                "revoked",
                format!("The ID was blocked {causes}. No robot can be enrolled with it."),
                format!("An administrator can run `qlease robot release {robot_id}`."),
            )
        })
    }

    /// Describes each revocation that covers the robot, newest first.
    async fn list_revocation_causes(
        &self,
        robot_id: &RobotId,
        record: RobotRecord,
    ) -> Result<Vec<String>, ClientError> {
        let mut robot_revocations = self.get_revocations(&[(robot_id.clone(), record)]).await?;
        let revocations = robot_revocations.pop().unwrap_or_default();
        let robot_counts = revocations
            .recorded
            .iter()
            .map(|revocation| (*revocation, 1));
        // The state has the digests even if the audit log lacks the decisions.
        let summaries = self
            .describe_revocations(robot_counts.collect())
            .await
            .unwrap_or_default();
        let mut causes = Vec::from_iter(revocations.recorded.iter().rev().map(|revocation| {
            let digest = revocation.digest;
            match summaries.iter().find(|summary| summary.digest == digest) {
                Some(
                    summary @ RevocationSummary {
                        created_at, reason, ..
                    },
                ) => {
                    let author = summary.format_author();
                    format!(
                        "by {author} at {created_at} with reason {reason:?} in decision {digest}"
                    )
                }
                None => format!("in decision {digest}"),
            }
        }));
        if revocations.has_unrecorded {
            causes.push("by decisions that only `--all-revocations` lifts".into());
        }
        Ok(causes)
    }
}
