//! Errors of connections and queues.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

/// Why a connection could not be created, or ended.
#[derive(Debug, thiserror::Error)]
pub enum NetError {
    /// A local or remote identity key is not a valid ML-DSA-44 key.
    #[error("identity key is not a valid ML-DSA-44 key")]
    InvalidKey,
    /// The listening socket could not be created.
    #[error("cannot listen on {address}: {cause}")]
    Bind {
        /// The requested local address.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// Name resolution or the TCP connection failed.
    #[error("cannot connect to {address}: {cause}")]
    Connect {
        /// The requested remote address.
        address: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The server presented a key other than the pinned one.
    #[error("server at {address} presented an identity key that differs from the expected key")]
    UnexpectedServerKey {
        /// The requested remote address.
        address: String,
    },
    /// The TLS handshake failed.
    #[error("TLS handshake failed: {0}")]
    Handshake(io::Error),
    /// The TLS handshake did not finish in time.
    #[error("TLS handshake did not finish within {0:?}")]
    HandshakeTimeout(Duration),
    /// The peer negotiated no qlease protocol through ALPN.
    #[error("peer negotiated no qlease protocol")]
    UnknownProtocol,
    /// rustls refused the local configuration.
    #[error("invalid TLS configuration: {0}")]
    Configuration(#[from] rustls::Error),
    /// A frame is longer than the connection's limit.
    #[error("frame of {length} bytes exceeds the limit of {limit} bytes")]
    FrameTooLarge {
        /// The frame's length in bytes.
        length: usize,
        /// The limit in bytes.
        limit: usize,
    },
    /// The peer closed the connection.
    #[error("connection closed by the peer")]
    Closed,
    /// The send queue overflowed, a write failed, or [`crate::FrameSender::close`] was called.
    #[error("connection closed locally: send queue overflow, write error or explicit close")]
    Aborted,
    /// A read or write failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Why a frame was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The queue was full. The connection is now closed, so that the stream has no gap.
    #[error("send queue is full")]
    QueueFull,
    /// There is no open connection.
    #[error("connection is closed")]
    Closed,
}
