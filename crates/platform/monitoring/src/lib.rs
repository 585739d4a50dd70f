//! What every server shows its supervisor: logs, metrics, health endpoints and signal handling.

mod endpoints;
mod http;
mod logging;
mod shutdown;
mod tls;

pub use endpoints::spawn_monitoring_server;
pub use http::serve_http;
pub use logging::{LogArguments, LogGuard};
pub use prometheus_client;
pub use shutdown::listen_for_shutdown;
pub use tls::{check_tls_files, has_bearer_token};
