//! Serves robots' status reports and join requests to operators, one request for each TLS connection.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_core::exposure::{ContactHashResponse, ExposureQuery, ExposureResponse};
use qlease_core::join::{JoinQuery, JoinRequestList};
use qlease_core::status::{
    REPORT_AGE_MAX, SITE_STATUS_REQUEST_SIZE_MAX, SiteStatusRequest, SiteStatusResponse,
};
use qlease_core::{Digest, MonotonicTime, TrustBundle, codec};
use qlease_net::{Connection, ConnectionTasks, FrameReader, Listener, NetError, Protocol};
use qlease_registry::Request;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::task::{JoinError, JoinSet, spawn_blocking};
use tokio::time::{Instant, timeout_at};

use super::Shared;
use super::operator_keys::{CACHE_LIFETIME, OperatorKeys};

/// The most open connections. Beyond it, the host with the most loses its oldest.
const CONNECTION_COUNT_MAX: usize = 1024;

/// The most responses in memory for operators, and for gateways. Those for other clients are tiny.
const RESPONSE_COUNT_MAX: usize = 32;

/// The time that a client has to send its request and read a small response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// The further time for each byte of a response. It allows for an eighth of 0.5 Mbit/s.
const TIMEOUT_PER_RESPONSE_BYTE: Duration = Duration::from_micros(128);

/// The first and the longest delay before an attempt to prefetch the operators' keys.
const PREFETCH_DELAY_MIN: Duration = Duration::from_secs(1);
const PREFETCH_DELAY_MAX: Duration = Duration::from_secs(60);

/// The interval between later fetches without a status request. A gateway that loses its uplink knows
/// of every removal that is older.
const KEY_REFRESH_INTERVAL: Duration = Duration::from_secs(20);

const CLONE_COUNT_INTERVAL: Duration = Duration::from_secs(2);

struct StatusServer {
    shared: Arc<Shared>,
    operator_keys: OperatorKeys,
    /// When the last fetch of the site's gateway keys expires. Locked during a fetch, so that
    /// concurrent requests share its result.
    gateway_key_expiry: Mutex<MonotonicTime>,
    start_time: MonotonicTime,
    /// Limits exposure queries to one thread.
    exposure_lock: Arc<Mutex<()>>,
    operator_responses: Semaphore,
    gateway_responses: Semaphore,
}

/// Serves connections until the future is dropped.
pub(super) async fn serve_status(
    mut listener: Listener,
    shared: Arc<Shared>,
    operator_keys: OperatorKeys,
) -> io::Result<()> {
    let server = Arc::new(StatusServer {
        shared,
        operator_keys,
        gateway_key_expiry: Mutex::new(MonotonicTime::ZERO),
        start_time: read_monotonic_time(),
        exposure_lock: Arc::default(),
        operator_responses: Semaphore::new(RESPONSE_COUNT_MAX),
        gateway_responses: Semaphore::new(RESPONSE_COUNT_MAX),
    });
    let mut tasks = JoinSet::new();
    tasks.spawn(server.clone().prefetch_operator_keys());
    tasks.spawn(server.clone().count_cloned_keys());
    let mut connections = ConnectionTasks::default();
    loop {
        let connection = tokio::select! {
            connection = listener.accept() => connection,
            Some(result) = tasks.join_next() => return Ok(result?),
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
    /// Learns the keys as soon as the replicas certify the site, and keeps them current. A status request
    /// may arrive only after an outage has begun, when the replicas cannot confirm its key.
    async fn prefetch_operator_keys(self: Arc<Self>) {
        let (mut delay, mut logged_count) = (PREFETCH_DELAY_MIN, 0);
        loop {
            tokio::time::sleep(delay).await;
            let now = read_monotonic_time();
            if self.shared.catalog.read().get_current_offer(now).is_err() {
                continue;
            }
            let bundle = self.get_newest_bundle();
            let key_count = self.operator_keys.refresh_cache(&bundle).await;
            if std::mem::replace(&mut logged_count, key_count) != key_count {
                tracing::info!(key_count, "fetched the operator keys");
            }
            if key_count > 0 {
                delay = KEY_REFRESH_INTERVAL;
            } else {
                delay = (delay * 2).min(PREFETCH_DELAY_MAX);
            }
        }
    }

    async fn count_cloned_keys(self: Arc<Self>) {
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
        let protocol = connection.get_protocol();
        if !matches!(protocol, Protocol::Status | Protocol::StatusV3) {
            return Err(NetError::UnknownProtocol.into());
        }
        let fingerprint = connection
            .get_peer_key()
            .map(|key| key.compute_fingerprint());
        let deadline = Instant::now() + CONNECTION_TIMEOUT;
        let (mut reader, mut writer) = connection.split(SITE_STATUS_REQUEST_SIZE_MAX);
        let preparation = self.prepare_response(protocol, fingerprint, &mut reader);
        let (response, _permit) = timeout_at(deadline, preparation).await??;
        let deadline = deadline + TIMEOUT_PER_RESPONSE_BYTE * u32::try_from(response.len())?;
        Ok(timeout_at(deadline, writer.write_frame(&response)).await??)
    }

    /// Reads the request of the client with the key `fingerprint`. Returns the encoded response, and
    /// the permit to hold it in memory.
    async fn prepare_response(
        &self,
        protocol: Protocol,
        fingerprint: Option<Digest>,
        reader: &mut FrameReader,
    ) -> Result<(Vec<u8>, Option<SemaphorePermit<'_>>), Box<dyn Error + Send + Sync>> {
        let is_gateway = match fingerprint {
            Some(key) => self.is_gateway_key(&key).await,
            None => false,
        };
        let is_operator = match fingerprint {
            Some(key) if !is_gateway => {
                let bundle = self.get_newest_bundle();
                self.operator_keys.contains_key(&bundle, &key).await
            }
            _ => false,
        };
        let frame = reader.read_frame().await?;
        let permit = match (is_operator, is_gateway) {
            (true, _) => Some(self.operator_responses.acquire().await?),
            (false, true) => Some(self.gateway_responses.acquire().await?),
            (false, false) => None,
        };
        if let Ok(query) = codec::decode(&frame, SITE_STATUS_REQUEST_SIZE_MAX) {
            let list = codec::encode(&self.list_join_requests(&query, is_operator));
            return Ok((list, permit));
        }
        if let Ok(query) = codec::decode(&frame, SITE_STATUS_REQUEST_SIZE_MAX) {
            let list = self.answer_exposure_query(query, is_operator).await?;
            return Ok((list, permit));
        }
        let request: SiteStatusRequest = codec::decode(&frame, SITE_STATUS_REQUEST_SIZE_MAX)?;
        // Until then, a robot whose report was lost in a restart would be counted as silent.
        let has_all_reports = read_monotonic_time() >= self.start_time + REPORT_AGE_MAX;
        let mut response =
            self.create_response(&request, is_operator || is_gateway && has_all_reports);
        if protocol == Protocol::StatusV3 {
            response.remove_surroundings_reasons();
        }
        Ok((codec::encode(&response), permit))
    }

    /// Returns whether `fingerprint` is of one of the site's gateways. A known key is confirmed first
    /// if the last fetch is older than [`CACHE_LIFETIME`].
    async fn is_gateway_key(&self, fingerprint: &Digest) -> bool {
        let site_keys = &self.shared.site_gateway_keys;
        if !site_keys.lock().contains(fingerprint) {
            return false;
        }
        let mut expiry = self.gateway_key_expiry.lock().await;
        let now = read_monotonic_time();
        if *expiry <= now {
            let (bundle, request) = (self.get_newest_bundle(), Request::GetSiteGatewayKeys);
            for (replica, keys) in self.operator_keys.fetch_answers(&bundle, request).await {
                site_keys.lock().record_answer(&bundle, replica, keys);
            }
            *expiry = now + CACHE_LIFETIME;
        }
        site_keys.lock().contains(fingerprint)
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
            // `None` has the same encoding in both responses.
            return Ok(codec::encode(&ExposureResponse::None));
        }
        super::contact_store::wait_for_load(&self.shared).await;
        let now = read_monotonic_time();
        let guard = self.exposure_lock.clone().lock_owned().await;
        let shared = self.shared.clone();
        let history = shared.status_table.contact_history.clone();
        spawn_blocking(move || {
            let _guard = guard;
            match query {
                ExposureQuery::ListWitnesses(subject, period) => {
                    let members = shared.catalog.read().site.list_robots();
                    let witnesses = history.list_witnesses(now, members, &subject, period);
                    codec::encode(&ExposureResponse::Some(witnesses))
                }
                ExposureQuery::ListContactHashes(subject, period) => {
                    let hashes = Vec::from_iter(history.index_reports(now, &subject, period));
                    codec::encode(&ContactHashResponse::Some(hashes))
                }
            }
        })
        .await
    }

    fn get_newest_bundle(&self) -> Arc<TrustBundle> {
        self.shared.catalog.read().epochs.get_current_bundle()
    }
}
