//! The accept loop of every TCP server, with its limits on connections and file descriptors.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::task::AbortOnDropHandle;

/// Delay after a failed `accept`, which usually means that file descriptors are exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// File descriptors that accepted connections leave for files, name lookups and outgoing connections.
const RESERVED_DESCRIPTOR_COUNT: u64 = 64;

/// The tasks that serve accepted connections, oldest first. Dropping it aborts them.
#[derive(Debug, Default)]
pub struct ConnectionTasks(VecDeque<(IpAddr, AbortOnDropHandle<()>)>);

/// Runs `serve_socket` as a task for each connection, until the returned future is dropped.
///
/// Beyond `task_count_max` tasks, or when only the reserved file descriptors are left, the host with
/// the most tasks loses its oldest. So one host can neither lock the others out nor keep the process
/// from opening a file. The call raises the process's soft limit on open files to the hard limit.
pub fn accept_sockets<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    task_count_max: usize,
    mut serve_socket: impl FnMut(TcpStream, SocketAddr) -> F,
) -> impl Future<Output = ()> {
    let first_reserved = raise_file_limit().saturating_sub(RESERVED_DESCRIPTOR_COUNT);
    async move {
        let mut tasks = ConnectionTasks::default();
        let mut has_warned = false;
        loop {
            let (socket, peer_address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a TCP connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            // POSIX allocates the lowest free descriptor, so all lower ones are in use.
            if socket.as_raw_fd() as u64 >= first_reserved {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        descriptor_count = first_reserved,
                        "closing connections for lack of file descriptors; raise the hard limit on open files"
                    );
                }
                tasks.evict_task().await;
                continue;
            }
            let task = serve_socket(socket, peer_address);
            tasks
                .spawn_task(task_count_max, peer_address.ip(), task)
                .await;
        }
    }
}

/// Raises the limit on open files, and returns it. Idle handshakes alone would exhaust the usual 1,024.
pub fn raise_file_limit() -> u64 {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

impl ConnectionTasks {
    /// Runs `task` for a connection from `host`. Beyond `task_count_max` tasks, the host with the most
    /// loses its oldest.
    pub async fn spawn_task(
        &mut self,
        task_count_max: usize,
        host: IpAddr,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        self.remove_finished_tasks();
        if self.0.len() >= task_count_max {
            self.evict_task().await;
        }
        self.0
            .push_back((host, AbortOnDropHandle::new(tokio::spawn(task))));
    }

    fn remove_finished_tasks(&mut self) {
        self.0.retain(|(_, task)| !task.is_finished());
    }

    /// Aborts the oldest task of the host that has the most, and waits until its socket is closed.
    async fn evict_task(&mut self) {
        self.remove_finished_tasks();
        let tasks = &mut self.0;
        let mut counts = HashMap::<IpAddr, usize>::new();
        for (host, _) in tasks.iter() {
            *counts.entry(*host).or_default() += 1;
        }
        let count_max = counts.values().max();
        let index = tasks
            .iter()
            .position(|(host, _)| counts.get(host) == count_max);
        if let Some((_, task)) = index.and_then(|index| tasks.remove(index)) {
            task.abort();
            task.await.ok();
        }
    }
}
