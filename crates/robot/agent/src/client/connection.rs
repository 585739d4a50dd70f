//! One blocking connection to an agent.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use qlease_clock::read_monotonic_time;
use qlease_core::MonotonicTime;

use super::stream::DeadlineStream;
use crate::protocol::{Greeting, PROTOCOL_VERSION, Request, RequestError, Response, Update};

/// How long a call waits for a frozen agent. A healthy one answers in well under a millisecond.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The longest response in bytes: 256 contacts with 1,024 zones each fit.
const RESPONSE_SIZE_MAX: u64 = 2 << 20;

/// Why a request to the agent failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum ClientError {
    #[error("agent is unavailable: {0}")]
    Unavailable(io::Error),
    #[error("agent sent an invalid response: {0}")]
    Protocol(String),
    #[error(transparent)]
    Refused(#[from] RequestError),
}

impl From<io::Error> for ClientError {
    fn from(error: io::Error) -> Self {
        // Linux reports the expiry of a socket timeout as EAGAIN.
        Self::Unavailable(if error.kind() == ErrorKind::WouldBlock {
            ErrorKind::TimedOut.into()
        } else {
            error
        })
    }
}

impl ClientError {
    pub(super) fn from_unexpected(response: &Response) -> Self {
        Self::Protocol(format!("{response:?} does not answer the request"))
    }
}

/// A connection on which every call is a round trip to the agent. After any error other than
/// [`ClientError::Refused`] it must be dropped.
#[derive(Debug)]
pub struct Connection {
    reader: BufReader<DeadlineStream>,
    line: Vec<u8>,
}

impl Connection {
    /// Connects to the agent's socket and reads its greeting.
    pub fn open(socket_path: &Path) -> Result<(Self, Greeting), ClientError> {
        Self::open_until(socket_path, create_deadline())
    }

    pub(super) fn open_until(
        socket_path: &Path,
        deadline: Instant,
    ) -> Result<(Self, Greeting), ClientError> {
        let start_time = read_monotonic_time();
        let stream = DeadlineStream::connect(socket_path, deadline).map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", socket_path.display()))
        })?;
        let mut connection = Self {
            reader: BufReader::new(stream),
            line: Vec::new(),
        };
        match connection.read_response()? {
            Response::Greeting(greeting) if greeting.protocol_version == PROTOCOL_VERSION => {
                check_shared_clock(&greeting, start_time)?;
                Ok((connection, greeting))
            }
            response => Err(ClientError::Protocol(format!(
                "{response:?} is not a greeting of version {PROTOCOL_VERSION}"
            ))),
        }
    }

    /// Sends `request` and waits for its response.
    pub fn send_request(&mut self, request: &Request) -> Result<Response, ClientError> {
        self.send_request_until(request, create_deadline())
    }

    pub(super) fn send_request_until(
        &mut self,
        request: &Request,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        self.line.clear();
        serde_json::to_writer(&mut self.line, request).expect("a request is valid JSON");
        self.line.push(b'\n');
        self.reader.get_mut().deadline = Some(deadline);
        self.reader.get_mut().write_all(&self.line)?;
        self.read_response()
    }

    /// Subscribes before the deadline of [`Self::open`], and returns the whole state and a handle
    /// that can interrupt [`Self::read_update`].
    pub(super) fn start_subscription(&mut self) -> Result<(Update, UnixStream), ClientError> {
        let deadline = self
            .reader
            .get_ref()
            .deadline
            .unwrap_or_else(create_deadline);
        let update = expect_update(self.send_request_until(&Request::Subscribe {}, deadline)?)?;
        self.reader.get_mut().deadline = None;
        Ok((update, self.reader.get_ref().stream.try_clone()?))
    }

    /// Returns the next update, or `None` for the response to a check.
    pub(super) fn read_update(&mut self) -> Result<Option<Update>, ClientError> {
        match self.read_response() {
            Ok(Response::Surroundings(_) | Response::Detections(_))
            | Err(ClientError::Refused(_)) => Ok(None),
            result => expect_update(result?).map(Some),
        }
    }

    fn read_response(&mut self) -> Result<Response, ClientError> {
        self.line.clear();
        (&mut self.reader)
            .take(RESPONSE_SIZE_MAX)
            .read_until(b'\n', &mut self.line)?;
        if self.line.last() != Some(&b'\n') {
            return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
        }
        match serde_json::from_slice(&self.line)
            .map_err(|error| ClientError::Protocol(error.to_string()))?
        {
            Response::Error(error) => Err(error.into()),
            response => Ok(response),
        }
    }
}

/// Returns the deadline of a call that starts now.
pub(super) fn create_deadline() -> Instant {
    Instant::now() + REQUEST_TIMEOUT
}

fn expect_update(response: Response) -> Result<Update, ClientError> {
    match response {
        Response::Update(update) => Ok(update),
        response => Err(ClientError::from_unexpected(&response)),
    }
}

/// Fails if the agent is in a time namespace with another offset, in which its deadlines would
/// pass at the wrong time.
fn check_shared_clock(greeting: &Greeting, start_time: MonotonicTime) -> Result<(), ClientError> {
    let end_time = read_monotonic_time();
    if (start_time..=end_time).contains(&greeting.time) {
        return Ok(());
    }
    Err(ClientError::Protocol(format!(
        "time_us is {}, expected {} to {}; run the client in the agent's time namespace",
        greeting.time.0, start_time.0, end_time.0
    )))
}
