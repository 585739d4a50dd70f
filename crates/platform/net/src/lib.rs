//! Post-quantum TLS connections, framing and reconnecting links.
//!
//! Every connection is TLS 1.3 with X25519MLKEM768 key exchange and raw ML-DSA-44 public keys
//! (RFC 7250). The server always proves possession of its key. A client does so when it has an
//! [`Identity`]. This crate authenticates keys; the caller decides what each key may do.
//!
//! * [`Listener`] and [`connect`] create a [`Connection`].
//! * [`Connection::split`] turns it into length-prefixed frames.
//! * [`FrameWriter::spawn_queue`] adds a bounded queue, so that a slow peer never blocks a sender.
//! * [`Link`] keeps one outgoing connection open and reconnects it.

mod accept;
mod connection;
mod error;
mod fan_out;
mod frame;
mod link;
mod listener;
mod pacer;
pub mod packet_info;
mod progress;
mod queue;
mod tls;

pub use accept::{ConnectionTasks, accept_sockets, raise_file_limit};
pub use connection::{Connection, Endpoint, Protocol, ServerKey, connect};
pub use error::{NetError, SendError};
pub use fan_out::{CallTimeout, call_all_addresses, join_by_ip_version};
pub use frame::{BULK_FRAME_SIZE_MIN, FrameReader, FrameWriter};
pub use link::{Link, LinkConfig, LinkEvent};
pub use listener::Listener;
pub use progress::{MonitoredReader, ProgressMonitor};
pub use queue::FrameSender;
pub use tls::Identity;
