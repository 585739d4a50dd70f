//! Limits the connections of gateways and clients.

use std::collections::HashMap;
use std::net::IpAddr;

use qlease_core::Digest;
use tokio::task::JoinSet;

use super::send_budget::SendBudget;

/// The most connections of one kind: two gateways for each possible site.
const CONNECTION_COUNT_MAX: usize = 4096;

/// The most connections of one kind from one [`Origin`], so that a compromised gateway can neither
/// lock the others out nor multiply its quota without bound. Loopback is exempt, for local proxies.
/// An operator client has two connections.
const ORIGIN_CONNECTION_COUNT_MAX: usize = 256;

/// The party that a connection counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Origin {
    Host(IpAddr),
    /// The fingerprint of a registered key, from whichever addresses it connects.
    GatewayKey(Digest),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum AdmissionError {
    #[error("the limit of {CONNECTION_COUNT_MAX} connections is reached")]
    TooManyConnections,
    #[error("{0:?} has reached its limit of {ORIGIN_CONNECTION_COUNT_MAX} connections")]
    TooManyFromOrigin(Origin),
}

/// The tasks that serve one kind of connection. Dropping it ends them.
#[derive(Default)]
pub(super) struct ConnectionPool {
    tasks: JoinSet<Origin>,
    /// Each origin's connection count and share of `budget`.
    origins: HashMap<Origin, (usize, SendBudget)>,
    budget: SendBudget,
}

impl ConnectionPool {
    pub(super) fn spawn_task<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        origin: Origin,
        create_task: impl FnOnce(SendBudget) -> F,
    ) -> Result<(), AdmissionError> {
        while let Some(result) = self.tasks.try_join_next() {
            let closed_origin =
                result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
            if let Some((count @ 2.., budget)) = self.origins.remove(&closed_origin) {
                self.origins.insert(closed_origin, (count - 1, budget));
            }
        }
        if self.tasks.len() >= CONNECTION_COUNT_MAX {
            return Err(AdmissionError::TooManyConnections);
        }
        let (count, budget) = self
            .origins
            .entry(origin)
            .or_insert_with(|| (0, self.budget.add_host()));
        let is_loopback = matches!(origin, Origin::Host(host) if host.to_canonical().is_loopback());
        if *count >= ORIGIN_CONNECTION_COUNT_MAX && !is_loopback {
            return Err(AdmissionError::TooManyFromOrigin(origin));
        }
        *count += 1;
        let task = create_task(budget.clone());
        self.tasks.spawn(async move {
            task.await;
            origin
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn host_at_its_limit_affects_no_other_and_is_admitted_after_closing() {
        let [host, other_host] = [1, 2].map(|index| Origin::Host([192, 0, 2, index].into()));
        let mut pool = ConnectionPool::default();
        pool.spawn_task(host, |_| async {}).unwrap();
        for _ in 1..ORIGIN_CONNECTION_COUNT_MAX {
            pool.spawn_task(host, |_| std::future::pending()).unwrap();
        }
        assert_eq!(
            pool.spawn_task(host, |_| async {}),
            Err(AdmissionError::TooManyFromOrigin(host))
        );
        pool.spawn_task(other_host, |_| async {}).unwrap();
        tokio::task::yield_now().await;
        pool.spawn_task(host, |_| async {}).unwrap();
    }
}
