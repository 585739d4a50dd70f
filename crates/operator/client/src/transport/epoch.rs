//! Follows the chain of closings and persists the newest trust bundle (R11).

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use qlease_config::OperatorFiles;
use qlease_core::{EpochChange, TrustBundle};
use qlease_registry::{Request, Response};

use super::{CallEvent, Transport};
use crate::TimeoutDetails;

/// How long the replicas are polled after a hint. Closings follow the commit by a round trip. A
/// request that is still blocked afterwards causes another hint.
const POLL_DURATION: Duration = Duration::from_secs(1);

/// Runs until it is aborted.
pub(crate) async fn follow_epochs(
    transport: Arc<Transport>,
    files: OperatorFiles,
    bundle_file: Option<PathBuf>,
) {
    loop {
        transport.epoch_hint.notified().await;
        let mut bundle = Arc::clone(&transport.trust_bundle.borrow());
        while let Ok(mut changes) = fetch_epoch_changes(&transport, &bundle, POLL_DURATION).await
            && let Some(change) = changes.pop()
        {
            bundle = Arc::new(change.next_bundle);
            if let Some(path) = &bundle_file
                && let Err(error) = files.write_newest_bundle(path, &bundle)
            {
                tracing::warn!(%error, "cannot persist the newest trust bundle");
            }
            transport.trust_bundle.send_replace(Arc::clone(&bundle));
        }
    }
}

/// Waits for at least one verified change that follows `bundle`.
pub(crate) async fn fetch_epoch_changes(
    transport: &Transport,
    bundle: &TrustBundle,
    timeout: Duration,
) -> Result<Vec<EpochChange>, TimeoutDetails> {
    let mut call = transport.call_any(
        Request::GetEpochChanges {
            after: bundle.epoch,
        },
        timeout,
    );
    loop {
        if let CallEvent::Reply(reply) = call.receive_event().await?
            && let Response::EpochChanges(mut changes) = reply.response
        {
            changes.truncate(count_valid_changes(bundle, &changes));
            if !changes.is_empty() {
                return Ok(changes);
            }
        }
    }
}

/// No decision changes the replica count, and the client has one address for each replica.
fn count_valid_changes(bundle: &TrustBundle, changes: &[EpochChange]) -> usize {
    let predecessors = [bundle]
        .into_iter()
        .chain(changes.iter().map(|change| &change.next_bundle));
    let is_valid = |(change, predecessor): &(&EpochChange, &TrustBundle)| {
        change
            .verify(predecessor)
            .is_ok_and(|next| next.replicas.len() == bundle.replicas.len())
    };
    changes
        .iter()
        .zip(predecessors)
        .take_while(is_valid)
        .count()
}
