//! Tells the replicas of a stored backup, because only they are monitored.

use std::collections::BTreeSet;

use qlease_registry::{Request, Response};

use crate::transport::CallEvent;
use crate::{Client, ClientError};

impl Client {
    /// Makes a quorum of replicas increase `qlease_replica_backups_total`.
    pub async fn report_backup(&self) -> Result<(), ClientError> {
        let mut call = self.transport.call_all(Request::ReportBackup, self.timeout);
        let mut replica_ids = BTreeSet::new();
        while replica_ids.len() < call.get_trust_bundle().get_quorum_size() {
            let event = call.receive_event().await.map_err(ClientError::NoQuorum)?;
            if let CallEvent::Reply(reply) = event
                && reply.response == Response::BackupReported
            {
                replica_ids.insert(reply.replica_id);
            }
        }
        Ok(())
    }
}
