//! Follows robots' histories backwards through the audit log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use futures::future::try_join_all;
use qlease_core::RobotId;
use qlease_registry::{LogEntry, Outcome, RobotChange};

use crate::{Client, ClientError};

const CONCURRENT_READ_COUNT_MAX: usize = 16;

impl Client {
    /// Visits the applied changes of `robots`, each from its given sequence to older ones, and reads
    /// at most `read_count_max` log entries. The robots share their reads.
    ///
    /// `visit_change` also gets whether the change is the robot's first. It continues with whether
    /// it needs that robot's older changes, or breaks with the result.
    pub(crate) async fn walk_histories<T>(
        &self,
        robots: Vec<(&RobotId, u64)>,
        mut read_count_max: usize,
        mut visit_change: impl FnMut(&LogEntry, &RobotChange, bool) -> ControlFlow<T, bool>,
    ) -> Result<Option<T>, ClientError> {
        let mut cursors = BTreeMap::<u64, BTreeSet<&RobotId>>::new();
        for (robot_id, sequence) in robots {
            cursors.entry(sequence).or_default().insert(robot_id);
        }
        loop {
            let newest = cursors
                .range(1..)
                .rev()
                .take(CONCURRENT_READ_COUNT_MAX.min(read_count_max));
            let reads = Vec::from_iter(newest.map(|(&sequence, _)| async move {
                Ok::<_, ClientError>((sequence, self.find_log_entry(sequence).await?))
            }));
            if reads.is_empty() {
                return Ok(None);
            }
            read_count_max -= reads.len();
            for (sequence, entry) in try_join_all(reads).await? {
                let Some(entry) = entry else {
                    cursors.remove(&sequence);
                    continue;
                };
                let (changes, record) = (
                    entry.signed.decision.command.get_robot_changes(),
                    &entry.record,
                );
                for (change, outcome) in changes.iter().zip(&record.outcomes).rev() {
                    if let &Outcome::Applied {
                        previous_sequence, ..
                    } = outcome
                        && let Some(robot_id) = cursors
                            .entry(record.sequence)
                            .or_default()
                            .take(&change.robot_id)
                    {
                        match visit_change(&entry, change, previous_sequence == 0) {
                            ControlFlow::Break(result) => return Ok(Some(result)),
                            ControlFlow::Continue(true) => {
                                cursors
                                    .entry(previous_sequence)
                                    .or_default()
                                    .insert(robot_id);
                            }
                            ControlFlow::Continue(false) => {}
                        }
                    }
                }
                cursors.remove(&record.sequence);
            }
        }
    }
}
