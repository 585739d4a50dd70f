//! The threads that keep the local copy of the agent's state current, and send it the scans.

use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_detection::Matcher;

use super::connection::create_deadline;
use super::mirror::Mirror;
use super::name_cache::NameCache;
use super::scan_buffer::ScanBuffer;
use super::sensed_robots::{SensedRobotSender, SensedRobots};
use super::session::ApplicationSession;
use super::{ClientError, Connection, lock_mutex};
use crate::detections::{DetectionResult, Match, ScanRequest};
use crate::protocol::{RequestError, Surroundings};

/// The time between attempts to reach a stopped agent: one cycle of a 10 Hz control loop.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct Subscription {
    shared: Arc<Shared>,
    matcher: Mutex<(Matcher, NameCache)>,
    /// The one that follows the agent, and the one that sends scans.
    threads: Option<[JoinHandle<()>; 2]>,
    /// The process in which `threads` run.
    process_id: u32,
}

#[derive(Debug)]
struct Shared {
    mirror: RwLock<Mirror>,
    /// The stream that the thread reads. `None` tells the thread to exit.
    stream: Mutex<Option<UnixStream>>,
    sender: Mutex<SensedRobotSender>,
    scans: ScanBuffer,
    session: Arc<parking_lot::Mutex<ApplicationSession>>,
    socket_path: PathBuf,
}

impl Subscription {
    pub(super) fn start(
        socket_path: PathBuf,
        session: Arc<parking_lot::Mutex<ApplicationSession>>,
    ) -> Result<Self, ClientError> {
        let (connection, stream, mirror) = open_subscription(&socket_path)?;
        let shared = Arc::new(Shared {
            mirror: RwLock::new(mirror),
            stream: Mutex::new(Some(stream)),
            sender: Mutex::default(),
            scans: ScanBuffer::default(),
            session,
            socket_path,
        });
        let scan_thread = thread::Builder::new()
            .name("qlease-scans".to_owned())
            .spawn({
                let shared = Arc::clone(&shared);
                move || {
                    shared
                        .scans
                        .forward_scans(|request| shared.send_scan(request))
                }
            })?;
        let thread = thread::Builder::new()
            .name("qlease-client".to_owned())
            .spawn({
                let shared = Arc::clone(&shared);
                move || shared.follow_agent(connection)
            });
        let thread = thread.inspect_err(|_| {
            shared.scans.close();
            scan_thread.thread().unpark();
        })?;
        Ok(Self {
            shared,
            matcher: Mutex::default(),
            threads: Some([thread, scan_thread]),
            process_id: std::process::id(),
        })
    }

    /// Returns whether this process got the subscription through `fork`.
    pub(super) fn is_inherited(&self) -> bool {
        std::process::id() != self.process_id
    }

    pub(super) fn check_surroundings(
        &self,
        robots: SensedRobots,
    ) -> Result<Surroundings, RequestError> {
        let result = self.read_mirror().check_surroundings(&robots);
        // A failed check is sent too, so that the agent reports it and looks for new zones.
        self.send_request(|sender| sender.queue_check(read_monotonic_time(), robots));
        result
    }

    #[inline(always)]
    pub(super) fn check_detections(
        &self,
        request: &ScanRequest,
        matches: Vec<Match>,
    ) -> Result<DetectionResult, RequestError> {
        let (mirror, mut guard) = (self.read_mirror(), lock_mutex(&self.matcher));
        let (matcher, names) = &mut *guard;
        let hashes = names.find_hashes(request);
        let request = &ScanRequest { hashes, ..*request };
        let scan = request
            .validate(&mirror.detections.settings)
            .inspect_err(|_| {
                self.send_request(|sender| {
                    sender.queue_check(read_monotonic_time(), SensedRobots::INVALID)
                });
            })?;
        if hashes.map.is_none() {
            names.store_names(request);
        }
        let result = mirror.check_detections(matcher, (request, &scan), matches);
        drop((guard, mirror));
        if self.shared.scans.store_scan(request)
            && let Some([_, scan_thread]) = &self.threads
        {
            scan_thread.thread().unpark();
        }
        result
    }

    /// Sends a request without waiting, if `queue_request` returns that one can be sent.
    fn send_request(&self, queue_request: impl FnOnce(&mut SensedRobotSender) -> bool) {
        if let Ok(mut sender) = self.shared.sender.try_lock()
            && queue_request(&mut sender)
            && !self.is_inherited()
            && let Ok(Some(stream)) = self.shared.stream.try_lock().as_deref()
        {
            sender.send_next_check(stream);
        }
    }

    #[inline]
    pub(super) fn read_mirror(&self) -> RwLockReadGuard<'_, Mirror> {
        self.shared
            .mirror
            .read()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        if self.is_inherited() {
            // The parent still uses the stream, and the handles may now denote threads of the child.
            return std::mem::forget(self.threads.take());
        }
        if let Some(stream) = lock_mutex(&self.shared.stream).take() {
            // It fails only if the agent has closed the stream, which wakes the thread too.
            stream.shutdown(Shutdown::Both).ok();
        }
        self.shared.scans.close();
        for thread in self.threads.take().into_iter().flatten() {
            thread.thread().unpark();
            thread.join().ok();
        }
    }
}

impl Shared {
    fn send_scan(&self, request: &ScanRequest) {
        let mut sender = lock_mutex(&self.sender);
        if sender.queue_scan(request)
            && let Some(stream) = &*lock_mutex(&self.stream)
        {
            sender.send_next_check(stream);
        }
    }

    fn follow_agent(&self, first_connection: Connection) {
        let mut next_connection = Some(first_connection);
        while let Some(mut connection) = next_connection {
            while let Ok(update) = connection.read_update() {
                let Some(update) = update else {
                    let mut sender = lock_mutex(&self.sender);
                    sender.is_response_pending = false;
                    if let Some(stream) = &*lock_mutex(&self.stream) {
                        sender.send_next_check(stream);
                    }
                    continue;
                };
                self.write_mirror().apply_update(update);
                // A request timeout closes the session and so ends its contacts. A thread that
                // holds the lock restores them itself, and a failure is retried at the next update.
                if let Some(mut session) = self.session.try_lock() {
                    session.ensure_connection(create_deadline()).ok();
                }
            }
            self.write_mirror().discard_answers();
            next_connection = self.reconnect_to_agent();
        }
    }

    /// Returns `None` once the client is dropped.
    fn reconnect_to_agent(&self) -> Option<Connection> {
        while lock_mutex(&self.stream).is_some() {
            thread::sleep(RECONNECT_INTERVAL);
            let Ok((connection, stream, mirror)) = open_subscription(&self.socket_path) else {
                continue;
            };
            *lock_mutex(&self.stream).as_mut()? = stream;
            *lock_mutex(&self.sender) = SensedRobotSender::default();
            let mut session = self.session.lock();
            session.close_connection();
            *self.write_mirror() = mirror;
            session.ensure_connection(create_deadline()).ok();
            return Some(connection);
        }
        None
    }

    fn write_mirror(&self) -> RwLockWriteGuard<'_, Mirror> {
        self.mirror.write().unwrap_or_else(PoisonError::into_inner)
    }
}

fn open_subscription(socket_path: &Path) -> Result<(Connection, UnixStream, Mirror), ClientError> {
    let (mut connection, greeting) = Connection::open(socket_path)?;
    let (update, stream) = connection.start_subscription()?;
    Ok((connection, stream, Mirror::new(greeting, update)))
}
