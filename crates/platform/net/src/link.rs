//! An outgoing connection that reconnects by itself.
//!
//! Events of one link are ordered: `Connected`, frames, `Disconnected`, and so on. Frames that are
//! queued when a connection ends are lost, so a protocol resynchronizes on `Connected`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use qlease_core::{Backoff, PublicKey};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::{Connection, Endpoint, FrameSender, NetError, ProgressMonitor, SendError, connect};

/// Delay before the first reconnection attempt. It doubles after each failure.
const RECONNECT_DELAY_MIN: Duration = Duration::from_millis(25);

/// Longest delay between attempts. It adds to the recovery time after a restart of all replicas.
const RECONNECT_DELAY_MAX: Duration = Duration::from_millis(150);

/// Parameters of a [`Link`].
#[derive(Clone, Debug)]
pub struct LinkConfig {
    /// The server.
    pub endpoint: Endpoint,
    /// Longest accepted incoming frame.
    pub max_frame_bytes: usize,
    /// Capacity of the send queue; see [`crate::FrameWriter::spawn_queue`].
    pub max_queue_bytes: usize,
}

/// What happened on a [`Link`].
#[derive(Debug)]
pub enum LinkEvent {
    /// A connection is open and accepts frames.
    Connected {
        /// The key whose possession the server proved.
        peer_key: PublicKey,
        /// The address that the endpoint resolved to.
        peer_address: SocketAddr,
        /// The send queue of this connection alone.
        sender: FrameSender,
    },
    /// A frame arrived.
    Frame(Bytes),
    /// A connection ended, or an attempt failed. Consecutive identical failures are reported once.
    Disconnected(NetError),
}

/// The sending side of a reconnecting connection. Dropping it closes the connection.
#[derive(Debug)]
pub struct Link {
    sender: watch::Receiver<Option<FrameSender>>,
    progress: ProgressMonitor,
    max_frame_bytes: Arc<AtomicUsize>,
    _task: AbortOnDropHandle<()>,
}

impl Link {
    /// Starts connecting on the current tokio runtime. Each event is sent to `events` with `tag`;
    /// a full channel suspends reading.
    pub fn spawn<T: Clone + Send + Sync + 'static>(
        config: LinkConfig,
        tag: T,
        events: mpsc::Sender<(T, LinkEvent)>,
    ) -> Self {
        let (current_sender, sender) = watch::channel(None);
        let task = LinkTask {
            max_frame_bytes: Arc::new(config.max_frame_bytes.into()),
            config,
            tag,
            events,
            current_sender,
            progress: ProgressMonitor::default(),
        };
        Self {
            sender,
            progress: task.progress.clone(),
            max_frame_bytes: task.max_frame_bytes.clone(),
            _task: AbortOnDropHandle::new(tokio::spawn(task.run())),
        }
    }

    /// Returns the monitor of the frame that is arriving.
    pub fn get_progress_monitor(&self) -> &ProgressMonitor {
        &self.progress
    }

    /// Replaces [`LinkConfig::max_frame_bytes`]. A longer partial frame then ends the connection.
    pub fn set_max_frame_bytes(&self, max_frame_bytes: usize) {
        self.max_frame_bytes
            .store(max_frame_bytes, Ordering::Relaxed);
    }

    /// Queues `frame` on the current connection; see [`FrameSender::try_send`].
    pub fn try_send(&self, frame: Bytes) -> Result<(), SendError> {
        self.sender
            .borrow()
            .as_ref()
            .ok_or(SendError::Closed)?
            .try_send(frame)
    }
}

struct LinkTask<T> {
    config: LinkConfig,
    tag: T,
    events: mpsc::Sender<(T, LinkEvent)>,
    current_sender: watch::Sender<Option<FrameSender>>,
    progress: ProgressMonitor,
    max_frame_bytes: Arc<AtomicUsize>,
}

impl<T: Clone> LinkTask<T> {
    async fn run(self) {
        let mut backoff = Backoff::new(RECONNECT_DELAY_MIN, RECONNECT_DELAY_MAX);
        let mut reported_failure = None;
        while !self.events.is_closed() {
            let attempt_start = Instant::now();
            let error = match connect(&self.config.endpoint).await {
                Ok(connection) => {
                    reported_failure = None;
                    self.forward_frames(connection).await
                }
                Err(error) => error,
            };
            let failure = Some(error.to_string());
            if failure != reported_failure {
                reported_failure = failure;
                self.emit_event(LinkEvent::Disconnected(error)).await;
            }
            if attempt_start.elapsed() > RECONNECT_DELAY_MAX {
                backoff.reset();
            }
            tokio::time::sleep(backoff.record_failure()).await;
        }
    }

    /// Forwards the frames of `connection`, and returns why it ended.
    async fn forward_frames(&self, connection: Connection) -> NetError {
        let Some(peer_key) = connection.get_peer_key().cloned() else {
            return NetError::InvalidKey;
        };
        let peer_address = connection.get_peer_address();
        let (mut reader, writer) = connection.split(self.config.max_frame_bytes);
        reader.max_frame_bytes = self.max_frame_bytes.clone();
        let mut reader = self.progress.attach_reader(reader);
        let _close_guard = writer.aborted.clone().drop_guard();
        let sender = writer.spawn_queue(self.config.max_queue_bytes);
        self.current_sender.send_replace(Some(sender.clone()));
        let mut event = LinkEvent::Connected {
            peer_key,
            peer_address,
            sender,
        };
        while self.emit_event(event).await {
            match reader.read_frame().await {
                Ok(frame) => event = LinkEvent::Frame(frame),
                Err(error) => return error,
            }
        }
        NetError::Aborted
    }

    /// Returns whether the receiver still exists.
    async fn emit_event(&self, event: LinkEvent) -> bool {
        self.events.send((self.tag.clone(), event)).await.is_ok()
    }
}
