//! Exports the state of a running cluster, with the signatures of a quorum. It reads no audit entry.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::{ReplicaId, Signature};
use qlease_registry::{LogHead, LogOrigin, LogStart, Request, Response, StatePage, StateStatement};
use tokio::time::Instant;

use super::format::StateCertificate;
use crate::read_quorum::RejectionCollector;
use crate::transport::CallEvent;
use crate::{Client, ClientError};

/// Replicas start an export only at their current head, so a later decision makes the client start again.
const START_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Returns a state that reflects every acknowledged decision.
    pub(super) async fn fetch_state(&self) -> Result<(LogOrigin, StateCertificate), ClientError> {
        let deadline = Instant::now() + self.timeout;
        let (head, mut result) = loop {
            let head = self.get_log_head().await?;
            match self
                .fetch_state_page(LogStart::new(head), START_TIMEOUT)
                .await
            {
                Err(ClientError::NoQuorum(_)) if Instant::now() < deadline => {}
                result => break (head, result?),
            }
        };
        let (mut start, mut pages) = (LogStart::new(head), Vec::new());
        loop {
            let (page, certificate) = result;
            start = start.add_page(&page);
            pages.push(page);
            if let Some(certificate) = certificate {
                return Ok((LogOrigin::Base(head, pages), certificate));
            }
            result = self.fetch_state_page(start, self.timeout).await?;
        }
    }

    /// Returns the page that a quorum sends after those of `start`, and their certificate if it is the last.
    async fn fetch_state_page(
        &self,
        start: LogStart,
        timeout: Duration,
    ) -> Result<(StatePage, Option<StateCertificate>), ClientError> {
        let LogHead { sequence, .. } = start.head;
        let index = start.page_count;
        let mut call = (self.transport)
            .call_all(Request::GetStatePage { sequence, index }, timeout)
            .with_deadline_extension(true);
        let mut answers: BTreeMap<ReplicaId, (LogStart, Option<Signature>)> = BTreeMap::new();
        let mut rejections = RejectionCollector::default();
        loop {
            let event = call.receive_event().await.map_err(ClientError::NoQuorum)?;
            let CallEvent::Reply(reply) = event else {
                answers.clear();
                continue;
            };
            let (page, signature) = match reply.response {
                Response::StatePage(page, signature) => (page, signature),
                Response::Rejected(rejection) => {
                    rejections
                        .add_rejection(reply.replica_id, rejection, call.get_trust_bundle())
                        .map_err(ClientError::Rejected)?;
                    continue;
                }
                _ => continue,
            };
            let (bundle, start) = (call.get_trust_bundle(), start.add_page(&page));
            let statement = StateStatement(bundle.cluster, start);
            let is_valid = signature.as_ref().is_none_or(|signature| {
                bundle
                    .verify_identity_signature(reply.replica_id, &statement, signature)
                    .is_ok()
            });
            if !is_valid {
                continue;
            }
            let is_last = signature.is_some();
            answers.insert(reply.replica_id, (start, signature));
            let matching = answers.iter().filter(|(_, (other, signature))| {
                *other == start && signature.is_some() == is_last
            });
            if matching.clone().count() >= bundle.get_quorum_size() {
                let signatures =
                    matching.filter_map(|(id, (_, signature))| Some((*id, signature.clone()?)));
                let certificate = is_last.then(|| StateCertificate {
                    epoch: bundle.epoch,
                    signatures: signatures.collect(),
                });
                return Ok((page, certificate));
            }
        }
    }
}
