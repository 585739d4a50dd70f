//! Merges the replicas' records of refused requests.
//!
//! A client may have asked only one replica, so one replica's record is reported too. It is confirmed
//! only if f + 1 have it. A faulty replica can add records, but no more than a correct one can hold.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use qlease_core::{Digest, ReplicaId, RobotId, WallTime};
use qlease_registry::{DecisionDigest, LogFilter, RefusalPage, RefusalRecord, Request, Response};
use serde::Serialize;

use super::{
    CellBatch, CellEvent, EventContent, PositionChange, REFUSAL_POLL_INTERVAL, has_filtered_robot,
};
use crate::transport::CallEvent;
use crate::{Client, format_time};

/// How long a poll waits for the last replicas.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// A replica records at most two bursts, two further refusals and one count in a second.
const SECOND_RECORD_COUNT_MAX: usize = 131;
/// A cursor that is further ahead of the replicas stems from before a backward step of their clocks.
const CLOCK_STEP_MIN_S: u64 = 5;
/// Longer text of a replica is cut to this many bytes.
const TEXT_SIZE_MAX: usize = 300;

/// The equal requests that were refused within one second.
#[derive(Clone, Debug, Serialize)]
pub struct RefusalEvent {
    /// The start of that second, in RFC 3339 form.
    pub created_at: String,
    /// `decision`, `read`, or `unknown` for the requests beyond a replica's limit on distinct ones.
    pub request: &'static str,
    /// The fingerprint of the caller's key.
    pub key: Option<Digest>,
    /// The name of that key's operator, if it had one then.
    pub operator: Option<String>,
    /// The cause.
    pub error: String,
    /// The decision's digest.
    pub digest: Option<DecisionDigest>,
    /// The action of its first robot change.
    pub action: Option<String>,
    /// The robots of its first changes.
    pub robot_ids: Vec<RobotId>,
    /// The number of its robot changes.
    pub robot_count: u32,
    /// The most requests that one replica counted.
    pub count: u64,
    /// The replicas that report it.
    pub replicas: Vec<ReplicaId>,
    /// Whether those include a correct one.
    pub is_confirmed: bool,
}

pub(super) fn follow_refusals(
    client: Client,
    second: u64,
    filter: LogFilter,
) -> BoxStream<'static, CellBatch> {
    let batches = stream::unfold(
        (client, filter, second),
        |(client, filter, mut second)| async move {
            loop {
                let pages = client.read_refusal_pages(second).await;
                let fault_count = client.get_trust_bundle().get_fault_count_max();
                let mut events = merge_pages(pages, fault_count, &mut second);
                events.retain(|(content, _)| match content {
                    EventContent::Refusal(refusal) => refusal.matches_filter(&filter),
                    _ => true,
                });
                if !events.is_empty() {
                    return Some((Ok(events), (client, filter, second)));
                }
                tokio::time::sleep(REFUSAL_POLL_INTERVAL).await;
            }
        },
    );
    batches.boxed()
}

impl Client {
    /// Returns the pages of the replicas that answer. The log's follower reports outages and a refused key.
    async fn read_refusal_pages(&self, first_second: u64) -> BTreeMap<ReplicaId, RefusalPage> {
        let mut pages = BTreeMap::new();
        if !self.has_latest_rules().await.unwrap_or(false) {
            return pages;
        }
        let call = (self.transport).call_all(Request::GetRefusals { first_second }, POLL_TIMEOUT);
        let mut call = call.with_deadline_extension(true);
        while pages.len() < call.get_trust_bundle().replicas.len() {
            match call.receive_event().await {
                Ok(CallEvent::Reply(reply)) => {
                    if let Response::Refusals(page) = reply.response {
                        pages.insert(reply.replica_id, page);
                    }
                }
                Ok(CallEvent::EpochChanged) => pages.clear(),
                Err(_) => break,
            }
        }
        pages
    }
}

/// Returns the events of the closed seconds from `next_second` on, and advances it past them.
fn merge_pages(
    pages: BTreeMap<ReplicaId, RefusalPage>,
    fault_count: usize,
    next_second: &mut u64,
) -> Vec<CellEvent> {
    if pages.len() <= 2 * fault_count {
        return Vec::new();
    }
    // The median of 2f + 1 values lies between those of two correct replicas.
    let compute_median = |get_value: fn(&RefusalPage) -> u64| {
        let mut values = Vec::from_iter(pages.values().map(get_value));
        *values.select_nth_unstable(pages.len() / 2).1
    };
    // The other correct replicas' clocks can be slightly behind the median.
    let end_second = compute_median(|page| page.open_second).saturating_sub(1);
    let (first_second, dropped_second) = (*next_second, compute_median(|page| page.dropped_second));
    if end_second > first_second || end_second + CLOCK_STEP_MIN_S < first_second {
        *next_second = end_second;
    }
    let mut events = Vec::new();
    if (1..=dropped_second).contains(&first_second) && dropped_second < end_second {
        let [first, last] = [first_second, dropped_second].map(format_second);
        let message = format!("replicas have dropped the refusals from {first} to {last}");
        events.push((
            EventContent::Gap { message },
            PositionChange::Refusals(dropped_second + 1),
        ));
    }
    let mut seconds = BTreeMap::<u64, Vec<(RefusalRecord, Vec<ReplicaId>)>>::new();
    for (replica_id, page) in pages {
        let mut record_counts = BTreeMap::<u64, usize>::new();
        for record in page.records {
            let record_count = record_counts.entry(record.second).or_default();
            *record_count += 1;
            if !(first_second..end_second).contains(&record.second)
                || *record_count > SECOND_RECORD_COUNT_MAX
            {
                continue;
            }
            let merged = seconds.entry(record.second).or_default();
            match merged
                .iter_mut()
                .find(|(other, _)| other.refusal == record.refusal)
            {
                Some((_, replicas)) if replicas.contains(&replica_id) => {}
                Some((other, replicas)) => {
                    other.count = other.count.max(record.count);
                    replicas.push(replica_id);
                }
                None => merged.push((record, vec![replica_id])),
            }
        }
    }
    for (second, records) in seconds {
        let count = records.len();
        events.extend(
            records
                .into_iter()
                .enumerate()
                .map(|(index, (record, replicas))| {
                    let event = RefusalEvent::new(record, replicas, fault_count);
                    (
                        EventContent::Refusal(event),
                        PositionChange::Refusals(second + u64::from(index + 1 == count)),
                    )
                }),
        );
    }
    events
}

impl RefusalEvent {
    fn new(record: RefusalRecord, replicas: Vec<ReplicaId>, fault_count: usize) -> Self {
        let cut_text = |text: &str| text[..text.floor_char_boundary(TEXT_SIZE_MAX)].to_owned();
        let refusal = record.refusal.as_ref();
        let decision = refusal.and_then(|refusal| refusal.decision.as_ref());
        let changes = decision.map_or(&[][..], |decision| &decision.robot_changes);
        Self {
            created_at: format_second(record.second),
            request: match (refusal, decision) {
                (None, _) => "unknown",
                (_, None) => "read",
                _ => "decision",
            },
            key: refusal.map(|refusal| refusal.caller),
            operator: refusal.and_then(|refusal| refusal.operator.as_deref().map(cut_text)),
            error: refusal.map_or(
                "too many distinct refusals to record each".into(),
                |refusal| cut_text(&refusal.rejection.to_string()),
            ),
            digest: decision.map(|decision| decision.digest),
            action: changes.first().map(|(action, _)| cut_text(action)),
            robot_ids: changes.iter().map(|(_, id)| id.clone()).collect(),
            robot_count: decision.map_or(0, |decision| decision.robot_change_count),
            count: record.count,
            is_confirmed: replicas.len() > fault_count,
            replicas,
        }
    }

    /// A refusal has no reason.
    fn matches_filter(&self, filter: &LogFilter) -> bool {
        let is_operator = |name: &String| {
            (self.operator.as_ref())
                .is_some_and(|operator| operator.to_lowercase() == name.to_lowercase())
        };
        filter.reason.is_none()
            && filter.operator.as_ref().is_none_or(is_operator)
            && has_filtered_robot(filter, self.robot_ids.iter())
    }
}

fn format_second(second: u64) -> String {
    format_time(WallTime(second.saturating_mul(1_000_000)))
}

#[cfg(test)]
mod tests {
    use qlease_registry::{Refusal, Rejection};

    use super::*;

    fn create_record(second: u64, key_index: u64) -> RefusalRecord {
        let caller = Digest::compute("key", &key_index);
        let rejection = Rejection::RemovedOperator(caller);
        let refusal = Some(Refusal {
            caller,
            operator: None,
            decision: None,
            rejection,
        });
        RefusalRecord {
            second,
            refusal,
            count: 1,
        }
    }

    #[test]
    fn two_liars_cannot_hide_confirm_or_skip_a_refusal_and_add_a_bounded_number() {
        let true_page = RefusalPage {
            records: vec![create_record(100, 0), create_record(102, 0)],
            open_second: 103,
            dropped_second: 0,
        };
        let false_page = RefusalPage {
            records: (0..4000)
                .map(|index| create_record(101, index / 2))
                .collect(),
            open_second: u64::MAX,
            dropped_second: u64::MAX,
        };
        let pages = [&false_page, &false_page, &true_page, &true_page, &true_page];
        let pages = BTreeMap::from_iter((0..).map(ReplicaId).zip(pages.map(Clone::clone)));
        let mut next_second = 100;
        let events = merge_pages(pages.clone(), 2, &mut next_second);
        let is_confirmed = |(content, _): &CellEvent| match content {
            EventContent::Refusal(event) => event.is_confirmed,
            other => panic!("expected a refusal, got {other:?}"),
        };
        assert!(is_confirmed(&events[0]) && !events[1..].iter().any(is_confirmed));
        assert_eq!(
            (next_second, events.len()),
            (102, 1 + SECOND_RECORD_COUNT_MAX.div_ceil(2))
        );
        assert!(merge_pages(pages, 2, &mut next_second).is_empty());
    }
}
