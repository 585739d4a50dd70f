//! A Unix stream whose calls share one deadline, which no signal or partial transfer restarts.

use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use socket2::{Domain, SockAddr, SockRef, Socket, Type};

#[derive(Debug)]
pub(super) struct DeadlineStream {
    pub(super) stream: UnixStream,
    /// Without one, calls wait indefinitely.
    pub(super) deadline: Option<Instant>,
    /// The process that connected.
    process_id: u32,
}

impl DeadlineStream {
    pub(super) fn connect(path: &Path, deadline: Instant) -> io::Result<Self> {
        let connection = Self {
            stream: Socket::new(Domain::UNIX, Type::STREAM, None)?.into(),
            deadline: Some(deadline),
            process_id: std::process::id(),
        };
        let (socket, address) = (SockRef::from(&connection.stream), SockAddr::unix(path)?);
        loop {
            // The write timeout also bounds `connect`, which blocks once a frozen agent's backlog is full.
            socket.set_write_timeout(connection.compute_timeout()?)?;
            match socket.connect(&address) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => return result.map(|()| connection),
            }
        }
    }

    fn compute_timeout(&self) -> io::Result<Option<Duration>> {
        match self.deadline.map(|deadline| deadline - Instant::now()) {
            // A socket timeout of 0 µs means none.
            Some(timeout) if timeout.as_micros() == 0 => Err(ErrorKind::TimedOut.into()),
            timeout => Ok(timeout),
        }
    }
}

impl Drop for DeadlineStream {
    fn drop(&mut self) {
        // A forked child's descriptor keeps a closed socket connected. The child must not end it.
        if std::process::id() == self.process_id {
            self.stream.shutdown(Shutdown::Both).ok();
        }
    }
}

impl Read for DeadlineStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.set_read_timeout(self.compute_timeout()?)?;
        self.stream.read(buffer)
    }
}

impl Write for DeadlineStream {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.stream.set_write_timeout(self.compute_timeout()?)?;
        // A C program does not ignore SIGPIPE, and must survive the agent's exit.
        SockRef::from(&self.stream).send_with_flags(buffer, libc::MSG_NOSIGNAL)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
