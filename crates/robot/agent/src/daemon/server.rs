//! The Unix socket and its connections.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use qlease_clock::read_monotonic_time;
use qlease_robot::DistrustReason;
use tokio::io::AsyncWriteExt;
use tokio::net::{UnixListener, UnixSocket, UnixStream};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use tokio_util::codec::{FramedRead, LinesCodec};

use super::contacts::ConnectionId;
use super::shared_agent::SharedAgent;
use crate::protocol::{ErrorCode, REQUEST_SIZE_MAX, Request, RequestError, Response, Update};
use crate::request_socket::RequestSocket;

/// Simultaneous connections. A library client uses two, and each can buffer one request.
const CONNECTION_COUNT_MAX: usize = 64;

/// The pause after `accept` fails, for example for lack of file descriptors.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// How often the socket's path is examined.
const PATH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A client can authenticate messages as the robot, so other users may not connect.
const SOCKET_MODE: u32 = 0o660;

pub(super) struct Server {
    listener: UnixListener,
    path: PathBuf,
    file_id: FileId,
}

/// The device and the inode of a file.
type FileId = (u64, u64);

fn read_file_id(path: &Path) -> io::Result<FileId> {
    let metadata = path.symlink_metadata()?;
    Ok((metadata.dev(), metadata.ino()))
}

impl Server {
    /// Listens at `path`. Only a socket on which nothing listens is replaced.
    pub(super) fn bind(path: &Path) -> io::Result<Self> {
        let is_socket = path
            .symlink_metadata()
            .is_ok_and(|metadata| metadata.file_type().is_socket());
        if is_socket
            && std::os::unix::net::UnixStream::connect(path)
                .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
        {
            fs::remove_file(path)?;
        }
        path.parent().map(fs::create_dir_all).transpose()?;
        let socket = UnixSocket::new_stream()?;
        socket.bind(path)?;
        fs::set_permissions(path, Permissions::from_mode(SOCKET_MODE))?;
        Ok(Self {
            listener: socket.listen(CONNECTION_COUNT_MAX as u32)?,
            path: path.to_owned(),
            file_id: read_file_id(path)?,
        })
    }

    /// Listens again if the socket was deleted or replaced. Connected clients are unaffected.
    async fn restore_socket(&mut self) -> io::Result<()> {
        let (path, file_id) = (self.path.clone(), self.file_id);
        let bind_if_lost = move || {
            let is_lost = read_file_id(&path).ok() != Some(file_id);
            is_lost.then(|| Self::bind(&path)).transpose()
        };
        if let Some(server) = tokio::task::spawn_blocking(bind_if_lost).await?? {
            tracing::warn!(path = %self.path.display(), "socket_path was removed, so the agent listens again");
            *self = server;
        }
        Ok(())
    }

    pub(super) async fn accept_clients(mut self, agent: &Arc<SharedAgent>) {
        let mut tasks = JoinSet::new();
        let mut path_checks = tokio::time::interval(PATH_CHECK_INTERVAL);
        path_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut logged_error = None;
        for connection in (0..).map(ConnectionId) {
            let result = tokio::select! {
                result = self.listener.accept() => result,
                _ = path_checks.tick() => {
                    let error = self.restore_socket().await.err().map(|error| error.to_string());
                    if let Some(error) = error.as_ref().filter(|_| error != logged_error) {
                        tracing::error!(error, "lost socket_path and cannot listen on it; retrying");
                    }
                    logged_error = error;
                    continue;
                }
            };
            let mut stream = match result {
                Ok((stream, _)) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                    continue;
                }
            };
            while tasks.try_join_next().is_some() {}
            if tasks.len() == CONNECTION_COUNT_MAX {
                let message = format!("the limit of {CONNECTION_COUNT_MAX} connections is reached");
                write_response(
                    &mut stream,
                    &Response::Error(RequestError::new(ErrorCode::LimitReached, message)),
                )
                .await
                .ok();
                continue;
            }
            let agent = Arc::clone(agent);
            tasks.spawn(async move {
                if let Err(error) = serve_connection(&agent, connection, stream).await {
                    tracing::debug!(%error, "client connection failed");
                }
                agent.handle_disconnect(connection);
            });
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // A socket that remains is replaced at the next start.
        if read_file_id(&self.path).ok() == Some(self.file_id) {
            fs::remove_file(&self.path).ok();
        }
    }
}

async fn serve_connection(
    agent: &SharedAgent,
    connection: ConnectionId,
    mut stream: UnixStream,
) -> io::Result<()> {
    let mut greeting = agent.greeting.clone();
    greeting.conservative_speed_m_s = agent.lock().conservative_speed_m_s;
    greeting.time = read_monotonic_time();
    write_response(&mut stream, &Response::Greeting(greeting)).await?;
    let mut lines = FramedRead::new(stream, LinesCodec::new_with_max_length(REQUEST_SIZE_MAX));
    let mut states = agent.lock().state.subscribe();
    // The state that the client holds, once it has subscribed.
    let mut sent_state: Option<Arc<Update>> = None;
    // Open from the client's first `relay_datagram`.
    let mut relayed_socket: Option<RequestSocket> = None;
    loop {
        let datagram =
            OptionFuture::from(relayed_socket.as_mut().map(RequestSocket::receive_datagram));
        let response = tokio::select! {
            line = lines.next() => {
                // After a decoding error, the stream of lines ends.
                let Some(line) = line else { return Ok(()) };
                let is_relaying = relayed_socket.is_some();
                let request = line
                    .map_err(|error| format!("expected a UTF-8 line of at most {REQUEST_SIZE_MAX} bytes: {error}"))
                    .and_then(|line| parse_request(agent, &line))
                    .map_err(|message| RequestError::new(ErrorCode::InvalidRequest, message))
                    .inspect(|request| if matches!(request, Request::RelayDatagram { .. }) {
                        relayed_socket.get_or_insert_with(|| agent.relay.open_socket());
                    });
                let response = async { agent.handle_request(connection, request?).await };
                let response = response.await.unwrap_or_else(Response::Error);
                if !is_relaying && matches!(response, Response::Error(_)) {
                    relayed_socket = None;
                }
                if let Response::Update(state) = &response {
                    sent_state = Some(Arc::new(state.clone()));
                }
                response
            }
            Some(Ok(payload)) = datagram => Response::Datagram { payload },
            Ok(()) = states.changed(), if sent_state.is_some() => {
                let state = Arc::clone(&states.borrow_and_update());
                let previous = sent_state.replace(Arc::clone(&state)).expect("the branch requires a subscription");
                Response::Update(compute_changes(&previous, &state))
            }
        };
        write_response(lines.get_mut(), &response).await?;
    }
}

fn parse_request(agent: &SharedAgent, line: &str) -> Result<Request, String> {
    serde_json::from_str(line).map_err(|error| {
        let value = serde_json::from_str::<serde_json::Value>(line).unwrap_or_default();
        if value["method"] == "check_surroundings" || value["method"] == "check_detections" {
            let entries = value["neighbours"].as_array().into_iter().flatten();
            let neighbours = Vec::from_iter(entries.filter_map(|id| id.as_str()?.parse().ok()));
            let mut agent = agent.lock();
            agent.record_rejected_neighbours(neighbours.iter());
            agent
                .tracker
                .limit_causes
                .record_check(read_monotonic_time(), None);
        }
        error.to_string()
    })
}

fn compute_changes(previous: &Update, current: &Update) -> Update {
    let ended = previous
        .peers
        .keys()
        .filter(|&robot_id| !current.peers.contains_key(robot_id))
        .map(|robot_id| (robot_id.clone(), DistrustReason::NoContact.into()));
    let changed = current
        .peers
        .iter()
        .filter(|&(robot_id, peer)| previous.peers.get(robot_id) != Some(peer))
        .map(|(robot_id, peer)| (robot_id.clone(), peer.clone()));
    Update {
        motion: current.motion,
        conservative_speed_m_s: current.conservative_speed_m_s,
        slew_offset_us: current.slew_offset_us,
        peers: ended.chain(changed).collect(),
        detections: current
            .detections
            .clone()
            .filter(|_| current.detections != previous.detections),
        zones: current
            .zones
            .clone()
            .filter(|_| current.zones != previous.zones),
    }
}

async fn write_response(stream: &mut UnixStream, response: &Response) -> io::Result<()> {
    let mut line = serde_json::to_vec(response)?;
    line.push(b'\n');
    stream.write_all(&line).await
}
