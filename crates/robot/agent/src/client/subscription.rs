//! The local copy of the agent's state, and the thread that keeps it current.

use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hashbrown::HashMap;
use qlease_clock::read_monotonic_time;
use qlease_core::{MonotonicTime, RobotId, ZoneId};
use qlease_robot::{DistrustReason, Verdict};

use super::sensed_robots::{SensedRobotSender, SensedRobots};
use super::session::ApplicationSession;
use super::{ClientError, Connection, lock_mutex};
use crate::protocol::{
    Greeting, Mode, Motion, MotionReason, PeerState, RequestError, Surroundings, Update, ZoneState,
};
use crate::surroundings::CheckContext;

/// The time between attempts to reach a stopped agent: one cycle of a 10 Hz control loop.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

/// The agent's last answers. Each is used only before its deadline.
#[derive(Debug)]
pub(super) struct Mirror {
    pub(super) greeting: Greeting,
    motion: Motion,
    pub(super) zones: ZoneState,
    peers: HashMap<RobotId, PeerState>,
}

impl Mirror {
    #[inline]
    pub(super) fn get_motion(&self) -> Motion {
        self.get_motion_at(read_monotonic_time())
    }

    #[inline]
    fn get_motion_at(&self, now: MonotonicTime) -> Motion {
        if self.motion.mode == Mode::Normal && now >= self.motion.valid_until_us {
            self.create_fallback_motion()
        } else {
            self.motion
        }
    }

    #[inline]
    pub(super) fn check_peer(&self, robot_id: &str, zone: ZoneId) -> Verdict {
        match self.peers.get(robot_id) {
            Some(peer) => peer.check_zone(read_monotonic_time(), zone),
            None => Verdict::Untrusted(DistrustReason::NoContact),
        }
    }

    fn create_fallback_motion(&self) -> Motion {
        Motion::create_conservative(
            self.greeting.conservative_speed_m_s,
            MotionReason::AgentUnavailable,
        )
    }

    fn apply_update(&mut self, update: Update) {
        self.motion = update.motion;
        if let Some(speed_m_s) = update.conservative_speed_m_s {
            self.greeting.conservative_speed_m_s = speed_m_s;
        }
        if let Some(zones) = update.zones {
            self.zones = zones;
        }
        self.peers.extend(update.peers);
        self.peers
            .retain(|_, peer| peer.reason != DistrustReason::NoContact);
    }

    fn discard_answers(&mut self) {
        self.motion = self.create_fallback_motion();
        self.peers.clear();
    }
}

#[derive(Debug)]
pub(super) struct Subscription {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Debug)]
struct Shared {
    mirror: RwLock<Mirror>,
    /// The stream that the thread reads. `None` tells the thread to exit.
    stream: Mutex<Option<UnixStream>>,
    sender: Mutex<SensedRobotSender>,
    session: Arc<Mutex<ApplicationSession>>,
    socket_path: PathBuf,
}

impl Subscription {
    pub(super) fn start(
        socket_path: PathBuf,
        session: Arc<Mutex<ApplicationSession>>,
    ) -> Result<Self, ClientError> {
        let (connection, stream, mirror) = open_subscription(&socket_path)?;
        let shared = Arc::new(Shared {
            mirror: RwLock::new(mirror),
            stream: Mutex::new(Some(stream)),
            sender: Mutex::default(),
            session,
            socket_path,
        });
        let thread = thread::Builder::new()
            .name("qlease-client".to_owned())
            .spawn({
                let shared = Arc::clone(&shared);
                move || shared.follow_agent(connection)
            })?;
        Ok(Self {
            shared,
            thread: Some(thread),
        })
    }

    pub(super) fn check_surroundings(
        &self,
        robots: SensedRobots,
    ) -> Result<Surroundings, RequestError> {
        let mirror = self.read_mirror();
        let now = read_monotonic_time();
        let context = CheckContext {
            now,
            own_id: &mirror.greeting.robot_id,
            conservative_speed_m_s: mirror.greeting.conservative_speed_m_s,
            motion: mirror.get_motion_at(now),
            zones: &mirror.zones,
        };
        let result = robots.validate().and_then(|()| {
            context.check_surroundings(robots.zone, robots.neighbours, |id| mirror.peers.get(id))
        });
        drop(mirror);
        // A failed check is sent too, so that the agent reports it and looks for new zones.
        if let Ok(mut sender) = self.shared.sender.try_lock()
            && let Ok(Some(stream)) = self.shared.stream.try_lock().as_deref()
        {
            sender.send_robots(now, stream, robots);
        }
        result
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
        if let Some(stream) = lock_mutex(&self.shared.stream).take() {
            // It fails only if the agent has closed the stream, which wakes the thread too.
            stream.shutdown(Shutdown::Both).ok();
        }
        if let Some(thread) = self.thread.take() {
            thread.join().ok();
        }
    }
}

impl Shared {
    fn follow_agent(&self, first_connection: Connection) {
        let mut next_connection = Some(first_connection);
        while let Some(mut connection) = next_connection {
            while let Ok(update) = connection.read_update() {
                let Some(update) = update else {
                    lock_mutex(&self.sender).is_response_pending = false;
                    continue;
                };
                self.write_mirror().apply_update(update);
                // A request timeout closes the session and so ends its contacts. A thread that
                // holds the lock restores them itself, and a failure is retried at the next update.
                if let Ok(mut session) = self.session.try_lock() {
                    session.ensure_connection().ok();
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
            let mut session = lock_mutex(&self.session);
            session.close_connection();
            *self.write_mirror() = mirror;
            session.ensure_connection().ok();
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
    let mut mirror = Mirror {
        motion: update.motion,
        greeting,
        zones: ZoneState::default(),
        peers: HashMap::new(),
    };
    mirror.apply_update(update);
    Ok((connection, stream, mirror))
}
