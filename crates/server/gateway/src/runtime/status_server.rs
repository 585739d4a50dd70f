//! Serves robots' status reports, positions and join requests to operators, one request for each TLS connection.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_core::exposure::{ExposureQuery, ExposureResponse};
use qlease_core::floor_plan::{PositionQuery, PositionResponse};
use qlease_core::join::{JoinQuery, JoinRequestList};
use qlease_core::status::{
    LimitedTimeQuery, REPORT_AGE_MAX, SITE_STATUS_REQUEST_SIZE_MAX, SiteStatusRequest,
    SiteStatusResponse,
};
use qlease_core::{Digest, MonotonicTime, codec};
use qlease_net::{Connection, ConnectionTasks, FrameReader, Listener, NetError, Protocol};
use tokio::sync::{AcquireError, Semaphore, SemaphorePermit};
use tokio::task::{JoinError, JoinSet, spawn_blocking};
use tokio::time::{Instant, timeout_at};

use super::Shared;
use super::key_polls::KeyPoll;
use crate::reader_keys::Access;

/// The most open connections. Beyond it, the host with the most loses its oldest.
const CONNECTION_COUNT_MAX: usize = 1024;

/// The most responses in memory for operators, and for gateways. Those for other clients are tiny.
const RESPONSE_COUNT_MAX: usize = 32;

/// The time that a client has to send its request and read a small response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// The further time for each byte of a response. It allows for an eighth of 0.5 Mbit/s.
const TIMEOUT_PER_RESPONSE_BYTE: Duration = Duration::from_micros(128);

/// How long a request for modes waits for the replicas to confirm its key. It is below the clients' timeouts.
const MODE_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

/// The same for a request that fails without the confirmation.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
/// Each takes a thread and about 250 bytes for each robot.
const EXPOSURE_QUERY_COUNT_MAX: usize = 2;

const CLONE_COUNT_INTERVAL: Duration = Duration::from_secs(2);

struct StatusServer {
    shared: Arc<Shared>,
    operator_keys: Arc<KeyPoll>,
    gateway_keys: Arc<KeyPoll>,
    start_time: MonotonicTime,
    exposure_queries: Arc<Semaphore>,
    operator_responses: Semaphore,
    gateway_responses: Semaphore,
}

/// Serves connections until the future is dropped.
pub(super) async fn serve_status(
    mut listener: Listener,
    shared: Arc<Shared>,
    operator_keys: Arc<KeyPoll>,
    gateway_keys: Arc<KeyPoll>,
) -> io::Result<()> {
    let server = Arc::new(StatusServer {
        shared,
        operator_keys,
        gateway_keys,
        start_time: read_monotonic_time(),
        exposure_queries: Semaphore::new(EXPOSURE_QUERY_COUNT_MAX).into(),
        operator_responses: Semaphore::new(RESPONSE_COUNT_MAX),
        gateway_responses: Semaphore::new(RESPONSE_COUNT_MAX),
    });
    let mut tasks = JoinSet::new();
    tasks.spawn(server.operator_keys.clone().poll_periodically());
    tasks.spawn(server.gateway_keys.clone().poll_periodically());
    tasks.spawn(server.clone().count_cloned_keys());
    let mut connections = ConnectionTasks::default();
    loop {
        let connection = tokio::select! {
            connection = listener.accept() => connection,
            Some(result) = tasks.join_next() => return result?,
        };
        let host = connection.get_peer_address().ip();
        let response = server.clone().answer_request(connection);
        let task = async {
            if let Err(error) = response.await {
                tracing::debug!(%error, "status request failed");
            }
        };
        connections
            .spawn_task(CONNECTION_COUNT_MAX, host, task)
            .await;
    }
}

impl StatusServer {
    async fn count_cloned_keys(self: Arc<Self>) -> io::Result<()> {
        loop {
            let robots = self
                .shared
                .status_table
                .list_cloned_robots(read_monotonic_time());
            self.shared.metrics.cloned_keys.set(robots.len() as i64);
            tokio::time::sleep(CLONE_COUNT_INTERVAL).await;
        }
    }

    async fn answer_request(
        self: Arc<Self>,
        connection: Connection,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        if connection.get_protocol() != Protocol::Status {
            return Err(NetError::UnknownProtocol.into());
        }
        let fingerprint = connection
            .get_peer_key()
            .map(|key| key.compute_fingerprint());
        let deadline = Instant::now() + CONNECTION_TIMEOUT;
        let (mut reader, mut writer) = connection.split(SITE_STATUS_REQUEST_SIZE_MAX);
        let preparation = self.prepare_response(fingerprint, &mut reader);
        let (response, _permit) = timeout_at(deadline, preparation).await??;
        let deadline = deadline + TIMEOUT_PER_RESPONSE_BYTE * u32::try_from(response.len())?;
        Ok(timeout_at(deadline, writer.write_frame(&response)).await??)
    }

    /// Reads the request of the client with the key `fingerprint`. Returns the encoded response, and
    /// the permit to hold it in memory.
    async fn prepare_response(
        &self,
        fingerprint: Option<Digest>,
        reader: &mut FrameReader,
    ) -> Result<(Vec<u8>, Option<SemaphorePermit<'_>>), Box<dyn Error + Send + Sync>> {
        let frame = reader.read_frame().await?;
        // Nobody has the key with this fingerprint.
        let key = fingerprint.unwrap_or_default();
        if let Ok(query) = codec::decode(&frame, SITE_STATUS_REQUEST_SIZE_MAX) {
            let permit = self.admit_operator(&key, Access::Confirmed).await?;
            return Ok((
                codec::encode(&self.list_join_requests(&query, permit.is_some())),
                permit,
            ));
        }
        if let Ok(query) = codec::decode(&frame, SITE_STATUS_REQUEST_SIZE_MAX) {
            super::contacts::wait_for_load(&self.shared).await;
            let permit = self.admit_operator(&key, Access::Confirmed).await?;
            return Ok((
                self.answer_exposure_query(query, permit.is_some()).await?,
                permit,
            ));
        }
        if let Ok(PositionQuery::ListPositions) =
            codec::decode(&frame, SITE_STATUS_REQUEST_SIZE_MAX)
        {
            let permit = self.admit_operator(&key, Access::Confirmed).await?;
            return Ok((
                codec::encode(&self.list_positions(permit.is_some())),
                permit,
            ));
        }
        if let Ok(LimitedTimeQuery::GetTotals) = codec::decode(&frame, SITE_STATUS_REQUEST_SIZE_MAX)
        {
            let permit = self.admit_operator(&key, Access::Known).await?;
            let totals = &self.shared.status_table.sessions.limited_time;
            return Ok((
                codec::encode(&permit.is_some().then(|| totals.lock().clone())),
                permit,
            ));
        }
        let request: SiteStatusRequest = codec::decode(&frame, SITE_STATUS_REQUEST_SIZE_MAX)?;
        let permit = if self.gateway_keys.get_access(&key) == Access::Refused {
            self.admit_operator(&key, Access::Known).await?
        } else {
            self.admit_gateway(&key).await?
        };
        Ok((
            codec::encode(&self.create_response(&request, permit.is_some())),
            permit,
        ))
    }

    /// Returns the permit for a response if `key` is an operator's with the `required` access.
    async fn admit_operator(
        &self,
        key: &Digest,
        required: Access,
    ) -> Result<Option<SemaphorePermit<'_>>, AcquireError> {
        let keys = &self.operator_keys;
        let fetch_access = || async {
            match required {
                Access::Confirmed => keys.confirm_key(key, CONFIRMATION_TIMEOUT).await,
                _ => keys.fetch_access(key, MODE_CONFIRMATION_TIMEOUT).await,
            }
        };
        while fetch_access().await >= required {
            if let Ok(permit) = self.operator_responses.try_acquire() {
                return Ok(Some(permit));
            }
            // The key's confirmation can expire during this wait.
            drop(self.operator_responses.acquire().await?);
        }
        Ok(None)
    }

    async fn admit_gateway(
        &self,
        key: &Digest,
    ) -> Result<Option<SemaphorePermit<'_>>, AcquireError> {
        // Until then, a robot whose report was lost in a restart would be counted as silent.
        let has_all_reports = read_monotonic_time() >= self.start_time + REPORT_AGE_MAX;
        if !has_all_reports
            || self
                .gateway_keys
                .fetch_access(key, MODE_CONFIRMATION_TIMEOUT)
                .await
                == Access::Refused
        {
            return Ok(None);
        }
        self.gateway_responses.acquire().await.map(Some)
    }

    fn create_response(
        &self,
        request: &SiteStatusRequest,
        includes_reports: bool,
    ) -> SiteStatusResponse {
        let Shared {
            catalog,
            status_table,
            ..
        } = &*self.shared;
        let now = read_monotonic_time();
        let site_version = catalog
            .read()
            .get_current_offer(now)
            .ok()
            .map(|offer| offer.version);
        SiteStatusResponse {
            site_version,
            robots: includes_reports.then(|| {
                status_table.list_reports(now, &catalog.read().site, request.robot.as_ref())
            }),
        }
    }

    fn list_positions(&self, is_operator: bool) -> PositionResponse {
        let sessions = &self.shared.status_table.sessions;
        is_operator.then(|| {
            sessions.list_positions(read_monotonic_time(), &self.shared.catalog.read().site)
        })
    }

    fn list_join_requests(&self, query: &JoinQuery, is_operator: bool) -> JoinRequestList {
        if !is_operator {
            return JoinRequestList::Withheld;
        }
        let JoinQuery::ListRequests(token_id) = *query;
        let table = &mut self.shared.status_table.discovery.lock().join_table;
        JoinRequestList::Requests(table.list_requests(read_monotonic_time(), token_id))
    }

    /// Returns the encoded response to `query`.
    async fn answer_exposure_query(
        &self,
        query: ExposureQuery,
        is_operator: bool,
    ) -> Result<Vec<u8>, JoinError> {
        if !is_operator {
            return Ok(codec::encode(&ExposureResponse::None));
        }
        let now = read_monotonic_time();
        let guard = self.exposure_queries.clone().acquire_owned().await;
        let shared = self.shared.clone();
        spawn_blocking(move || {
            let _guard = guard;
            let contacts = super::contacts::list_contacts(&shared, now, query);
            codec::encode(&ExposureResponse::Some(contacts))
        })
        .await
    }
}
