//! Tells the replicas of a stored backup, because only they are monitored.

use std::collections::BTreeSet;

use qlease_registry::{Request, Response};

use crate::read_quorum::RejectionCollector;
use crate::transport::CallEvent;
use crate::{Client, ClientError};

impl Client {
    /// Makes a quorum of replicas increase `qlease_replica_backups_total`.
    pub async fn report_backup(&self) -> Result<(), ClientError> {
        let mut call = self.transport.call_all(Request::ReportBackup, self.timeout);
        let (mut replica_ids, mut rejections) = (BTreeSet::new(), RejectionCollector::default());
        while replica_ids.len() < call.get_trust_bundle().get_quorum_size() {
            let event = call.receive_event().await.map_err(ClientError::NoQuorum)?;
            let CallEvent::Reply(reply) = event else {
                continue;
            };
            match reply.response {
                Response::BackupReported => _ = replica_ids.insert(reply.replica_id),
                Response::Rejected(rejection) => rejections
                    .add_rejection(reply.replica_id, rejection, call.get_trust_bundle())
                    .map_err(ClientError::Rejected)?,
                _ => {}
            }
        }
        Ok(())
    }
}
