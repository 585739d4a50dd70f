//! Limits the connections of gateways and clients.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use qlease_core::Digest;
use tokio::task::{Id, JoinSet};
use tokio_util::sync::CancellationToken;

use super::send_budget::SendBudget;

/// The most connections of one kind: two gateways for each possible site.
const CONNECTION_COUNT_MAX: usize = 4096;

/// The most connections of one kind from one [`Origin`], so that a compromised gateway can neither
/// lock the others out nor multiply its quota without bound. Loopback is exempt, for local proxies.
const ORIGIN_CONNECTION_COUNT_MAX: usize = 256;

/// The inverse of the share of the file descriptors that the operators of one host may use.
const DESCRIPTOR_SHARE_DIVISOR: usize = 8;

/// How long a connection is exempt from eviction by its own host. It exceeds the duration of a
/// revocation, and is half of a command's default timeout.
const EVICTION_AGE_MIN: Duration = Duration::from_secs(5);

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
    #[error("{0:?} has reached its limit of {1} connections")]
    TooManyFromOrigin(Origin, usize),
}

/// The tasks that serve one kind of connection. Dropping it ends them.
pub(super) struct ConnectionPool {
    tasks: JoinSet<Origin>,
    origins: HashMap<Origin, OriginState>,
    budget: SendBudget,
    origin_count_max: usize,
    /// Whether a connection at a limit can close another instead of being refused.
    is_eviction_enabled: bool,
}

struct OriginState {
    /// Oldest first, and never empty.
    connections: VecDeque<ConnectionHandle>,
    budget: SendBudget,
}

struct ConnectionHandle {
    task_id: Id,
    start_time: Instant,
    eviction: CancellationToken,
}

impl Default for ConnectionPool {
    fn default() -> Self {
        Self {
            tasks: JoinSet::new(),
            origins: HashMap::new(),
            budget: SendBudget::default(),
            origin_count_max: ORIGIN_CONNECTION_COUNT_MAX,
            is_eviction_enabled: false,
        }
    }
}

impl ConnectionPool {
    /// Creates the pool for operators in a process that may open `descriptor_count_max` files.
    ///
    /// A host may have half of it, because a quota belongs to a key and not to a connection. Replicas
    /// that refuse connections refuse those of different commands, which then all lack a quorum.
    pub(super) fn for_operators(descriptor_count_max: usize) -> Self {
        Self {
            origin_count_max: (descriptor_count_max / DESCRIPTOR_SHARE_DIVISOR)
                .clamp(ORIGIN_CONNECTION_COUNT_MAX, CONNECTION_COUNT_MAX / 2),
            is_eviction_enabled: true,
            ..Self::default()
        }
    }

    /// The task must end when the token that `create_task` receives is cancelled.
    pub(super) fn spawn_task<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        now: Instant,
        origin: Origin,
        create_task: impl FnOnce(SendBudget, CancellationToken) -> F,
    ) -> Result<(), AdmissionError> {
        while let Some(result) = self.tasks.try_join_next_with_id() {
            let (task_id, closed_origin) =
                result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
            self.remove_connection(closed_origin, task_id);
        }
        if let Err(error) = self.check_limits(origin) {
            let (evicted_origin, connection) =
                self.find_evictable_connection(now, origin).ok_or(error)?;
            tracing::debug!(?evicted_origin, "closed a connection to admit another");
            connection.eviction.cancel();
            self.remove_connection(evicted_origin, connection.task_id);
        }
        let state = self.origins.entry(origin).or_insert_with(|| OriginState {
            connections: VecDeque::new(),
            budget: self.budget.add_host(),
        });
        let eviction = CancellationToken::new();
        let task = create_task(state.budget.clone(), eviction.clone());
        let handle = self.tasks.spawn(async move {
            task.await;
            origin
        });
        state.connections.push_back(ConnectionHandle {
            task_id: handle.id(),
            start_time: now,
            eviction,
        });
        Ok(())
    }

    fn check_limits(&self, origin: Origin) -> Result<(), AdmissionError> {
        if self.is_origin_full(origin) {
            return Err(AdmissionError::TooManyFromOrigin(
                origin,
                self.origin_count_max,
            ));
        }
        let counts = self.origins.values().map(|state| state.connections.len());
        if counts.sum::<usize>() >= CONNECTION_COUNT_MAX {
            return Err(AdmissionError::TooManyConnections);
        }
        Ok(())
    }

    fn is_origin_full(&self, origin: Origin) -> bool {
        let is_loopback = matches!(origin, Origin::Host(host) if host.to_canonical().is_loopback());
        self.count_connections(origin) >= self.origin_count_max && !is_loopback
    }

    /// Returns the oldest connection of the largest origin if that has more than its fair share
    /// beside `origin`, and otherwise that of `origin` if it has reached [`EVICTION_AGE_MIN`].
    fn find_evictable_connection(
        &self,
        now: Instant,
        origin: Origin,
    ) -> Option<(Origin, &ConnectionHandle)> {
        if !self.is_eviction_enabled {
            return None;
        }
        let (largest_origin, largest) = self
            .origins
            .iter()
            .max_by_key(|(_, state)| state.connections.len())?;
        if !self.is_origin_full(origin)
            && largest.connections.len() > self.count_connections(origin) + 1
        {
            return Some((*largest_origin, largest.connections.front()?));
        }
        let oldest = self.origins.get(&origin)?.connections.front()?;
        (oldest.start_time + EVICTION_AGE_MIN <= now).then_some((origin, oldest))
    }

    fn count_connections(&self, origin: Origin) -> usize {
        self.origins
            .get(&origin)
            .map_or(0, |state| state.connections.len())
    }

    fn remove_connection(&mut self, origin: Origin, task_id: Id) {
        if let Some(state) = self.origins.get_mut(&origin) {
            state
                .connections
                .retain(|connection| connection.task_id != task_id);
            if state.connections.is_empty() {
                self.origins.remove(&origin);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn host_at_its_limit_affects_no_other_and_is_admitted_after_closing() {
        let [host, other_host] = [1, 2].map(|index| Origin::Host([192, 0, 2, index].into()));
        let now = Instant::now();
        let mut pool = ConnectionPool::default();
        pool.spawn_task(now, host, |_, _| async {}).unwrap();
        for _ in 1..ORIGIN_CONNECTION_COUNT_MAX {
            pool.spawn_task(now, host, |_, _| std::future::pending())
                .unwrap();
        }
        assert_eq!(
            pool.spawn_task(now, host, |_, _| async {}),
            Err(AdmissionError::TooManyFromOrigin(
                host,
                ORIGIN_CONNECTION_COUNT_MAX
            ))
        );
        pool.spawn_task(now, other_host, |_, _| async {}).unwrap();
        tokio::task::yield_now().await;
        pool.spawn_task(now, host, |_, _| async {}).unwrap();
    }

    /// Returns the eviction tokens of the connections that `pool` admits before it refuses one.
    fn fill_pool(
        pool: &mut ConnectionPool,
        now: Instant,
        host_index: u8,
    ) -> Vec<CancellationToken> {
        let (host, mut tokens) = (Origin::Host([192, 0, 2, host_index].into()), Vec::new());
        let mut create_task = |_, token: CancellationToken| {
            tokens.push(token.clone());
            token.cancelled_owned()
        };
        while pool.spawn_task(now, host, &mut create_task).is_ok() {}
        tokens
    }

    fn count_open_connections(tokens: &[CancellationToken]) -> usize {
        tokens.iter().filter(|token| !token.is_cancelled()).count()
    }

    #[tokio::test]
    async fn operator_hosts_get_equal_shares_of_a_full_pool() {
        let now = Instant::now();
        let mut pool = ConnectionPool::for_operators(usize::MAX);
        let tokens = [1, 2, 3, 4].map(|index| fill_pool(&mut pool, now, index));
        assert_eq!(tokens.each_ref().map(Vec::len), [2048, 2048, 1365, 1024]);
        assert_eq!(
            tokens.map(|tokens| count_open_connections(&tokens)),
            [1024; 4]
        );
    }

    #[tokio::test]
    async fn operator_host_at_its_limit_evicts_only_its_own_old_connections() {
        let now = Instant::now();
        let mut pool = ConnectionPool::for_operators(1024);
        let [old, other] = [1, 2].map(|index| fill_pool(&mut pool, now, index));
        let now = now + EVICTION_AGE_MIN;
        let new = fill_pool(&mut pool, now, 1);
        tokio::task::yield_now().await;
        assert!(fill_pool(&mut pool, now, 1).is_empty());
        assert_eq!(
            [old, other, new].map(|tokens| count_open_connections(&tokens)),
            [0, 256, 256]
        );
    }
}
