//! Reads the replicas' clocks, which date the log (R13). An operator's clock may be wrong.

use std::collections::{BTreeMap, BTreeSet};

use qlease_clock::read_wall_time;
use qlease_core::WallTime;
use qlease_registry::{BlockTime, Request, Response};

use crate::Client;
use crate::transport::CallEvent;

impl Client {
    /// Returns the median clock reading of the first quorum that answers, which lies between the
    /// readings of two correct replicas.
    pub(crate) async fn read_cluster_time(&self) -> Option<WallTime> {
        let mut call = self.transport.call_all(Request::GetStatus, self.timeout);
        let (mut readings, mut rejections) = (BTreeMap::new(), BTreeSet::new());
        while readings.len() < call.get_trust_bundle().get_quorum_size() {
            match call.receive_event().await.ok()? {
                CallEvent::Reply(reply) => match reply.response {
                    Response::Status(status) => {
                        readings.insert(reply.replica_id, status.wall_time);
                    }
                    Response::Rejected(_) => {
                        rejections.insert(reply.replica_id);
                    }
                    _ => {}
                },
                CallEvent::EpochChanged => readings.clear(),
            }
            if rejections.len() > call.get_trust_bundle().get_fault_count_max() {
                return None;
            }
        }
        let mut times = Vec::from_iter(readings.into_values());
        times.sort_unstable();
        Some(times[times.len() / 2])
    }

    /// Returns the present on this machine's clock, or on the replicas' if they show that it is wrong.
    pub async fn read_corrected_time(&self) -> WallTime {
        let start_time = read_wall_time();
        let cluster_time = self.read_cluster_time().await;
        let now = read_wall_time();
        let plausible_times = start_time - BlockTime::TOLERANCE..=now + BlockTime::TOLERANCE;
        cluster_time
            .filter(|time| !plausible_times.contains(time))
            .unwrap_or(now)
    }
}
