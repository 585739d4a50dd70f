//! Addresses that only the console's own host can reach.

use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::{fmt, io};

use axum::Router;
use futures::FutureExt;
use futures::future::BoxFuture;
use qlease_monitoring::serve_http;
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio_util::either::Either;

/// Allows for a script that sends an incident's revocations at once, each on its own connection.
const CONNECTION_COUNT_MAX: usize = 2048;

/// A loopback port or a Unix socket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LocalAddress {
    /// A port of 127.0.0.1. Any local user can take it while it is free.
    Port(u16),
    /// A socket file. Its directory's permissions decide who can take or reach it.
    Socket(PathBuf),
}

/// A bound [`LocalAddress`].
pub(crate) enum LocalListener {
    Tcp(TcpListener),
    Unix(UnixListener),
}

impl LocalAddress {
    /// Binds the address, and replaces port 0 by the port that the kernel chose.
    pub(crate) async fn bind(&mut self) -> io::Result<LocalListener> {
        match self {
            Self::Port(port) => {
                let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).await?;
                *port = listener.local_addr()?.port();
                Ok(LocalListener::Tcp(listener))
            }
            Self::Socket(path) => {
                let is_socket = path
                    .metadata()
                    .is_ok_and(|file| file.file_type().is_socket());
                if is_socket && UnixStream::connect(&path).await.is_err() {
                    std::fs::remove_file(&path)?;
                }
                UnixListener::bind(path).map(LocalListener::Unix)
            }
        }
    }

    pub(crate) async fn connect(&self) -> io::Result<Either<TcpStream, UnixStream>> {
        Ok(match self {
            Self::Port(port) => {
                Either::Left(TcpStream::connect((Ipv4Addr::LOCALHOST, *port)).await?)
            }
            Self::Socket(path) => Either::Right(UnixStream::connect(path).await?),
        })
    }
}

impl fmt::Display for LocalAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Port(port) => SocketAddr::from((Ipv4Addr::LOCALHOST, *port)).fmt(formatter),
            Self::Socket(path) => path.display().fmt(formatter),
        }
    }
}

impl LocalListener {
    /// Serves `router` until the future is dropped.
    pub(crate) fn serve_http(self, router: Router) -> BoxFuture<'static, ()> {
        match self {
            Self::Tcp(listener) => serve_http(listener, router, CONNECTION_COUNT_MAX).boxed(),
            Self::Unix(listener) => axum::serve(listener, router)
                .into_future()
                .map(drop)
                .boxed(),
        }
    }
}
