//! Framing: a 32-bit little-endian length, then that many bytes.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tokio_util::sync::CancellationToken;

use crate::NetError;
use crate::pacer::Pacer;

const PREFIX_BYTES: usize = size_of::<u32>();

/// Buffer size in bytes: the payload of one TLS record.
const BUFFER_BYTES: usize = 16 * 1024;

/// A frame of this many bytes is bulk data, such as an import or a site snapshot, and is paced.
pub const BULK_FRAME_SIZE_MIN: usize = 128 << 10;

pub(crate) fn split_stream(
    stream: TlsStream<TcpStream>,
    max_frame_bytes: usize,
    paced_size_min: usize,
) -> (FrameReader, FrameWriter) {
    let socket = stream.get_ref().0.as_raw_fd();
    let pacer = Pacer::new(socket);
    let (read_half, write_half) = tokio::io::split(stream);
    let aborted = CancellationToken::new();
    let reader = FrameReader {
        stream: read_half,
        socket,
        buffer: BytesMut::new(),
        max_frame_bytes: Arc::new(max_frame_bytes.into()),
        aborted: aborted.clone(),
    };
    let writer = FrameWriter {
        stream: BufWriter::with_capacity(BUFFER_BYTES, write_half),
        pacer,
        paced_size_min,
        aborted,
    };
    (reader, writer)
}

/// The receiving half of a connection.
#[derive(Debug)]
pub struct FrameReader {
    stream: ReadHalf<TlsStream<TcpStream>>,
    /// `stream` keeps it open.
    pub(crate) socket: RawFd,
    buffer: BytesMut,
    /// A [`crate::Link`] can change it while a frame is arriving.
    pub(crate) max_frame_bytes: Arc<AtomicUsize>,
    aborted: CancellationToken,
}

impl FrameReader {
    /// Waits for the next frame. After an error, drop the reader.
    ///
    /// Cancel safe. Memory grows with the bytes received, not with the announced length.
    pub async fn read_frame(&mut self) -> Result<Bytes, NetError> {
        self.read_frame_with_progress(|_| ()).await
    }

    /// Like [`Self::read_frame`], and calls `on_progress` with the received size of a partial frame.
    pub async fn read_frame_with_progress(
        &mut self,
        mut on_progress: impl FnMut(usize),
    ) -> Result<Bytes, NetError> {
        loop {
            if let Some(frame) = self.take_frame()? {
                return Ok(frame);
            }
            on_progress(self.buffer.len());
            self.fill_buffer().await?;
        }
    }

    /// Waits for the announced length of the next frame, and leaves that frame unread. Cancel safe.
    pub async fn peek_frame_length(&mut self) -> Result<usize, NetError> {
        loop {
            if let Some(length) = self.get_frame_length() {
                return Ok(length);
            }
            self.fill_buffer().await?;
        }
    }

    async fn fill_buffer(&mut self) -> Result<(), NetError> {
        if self.buffer.capacity() == self.buffer.len() {
            self.buffer.reserve(BUFFER_BYTES);
        }
        let read = self.stream.read_buf(&mut self.buffer);
        match self.aborted.run_until_cancelled(read).await {
            None => Err(NetError::Aborted),
            Some(Ok(0)) => Err(NetError::Closed),
            Some(Ok(_)) => Ok(()),
            // Frames are self-delimiting, so a missing close_notify cannot truncate one.
            Some(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(NetError::Closed)
            }
            Some(Err(error)) => Err(error.into()),
        }
    }

    fn get_frame_length(&self) -> Option<usize> {
        Some(u32::from_le_bytes(*self.buffer.first_chunk::<PREFIX_BYTES>()?) as usize)
    }

    fn take_frame(&mut self) -> Result<Option<Bytes>, NetError> {
        let Some(length) = self.get_frame_length() else {
            return Ok(None);
        };
        let limit = self.max_frame_bytes.load(Ordering::Relaxed);
        if length > limit {
            return Err(NetError::FrameTooLarge { length, limit });
        }
        if self.buffer.len() - PREFIX_BYTES < length {
            return Ok(None);
        }
        self.buffer.advance(PREFIX_BYTES);
        let frame = self.buffer.split_to(length).freeze();
        if length > BUFFER_BYTES {
            // Release the large allocation together with the frame.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(Some(frame))
    }
}

/// The sending half of a connection.
#[derive(Debug)]
pub struct FrameWriter {
    stream: BufWriter<WriteHalf<TlsStream<TcpStream>>>,
    pacer: Pacer,
    /// The size in bytes of the smallest frame that waits for `pacer`.
    paced_size_min: usize,
    pub(crate) aborted: CancellationToken,
}

impl FrameWriter {
    /// Writes and flushes one frame. Not cancel safe.
    pub async fn write_frame(&mut self, frame: &[u8]) -> Result<(), NetError> {
        self.buffer_frame(frame).await?;
        self.flush().await
    }

    pub(crate) async fn buffer_frame(&mut self, frame: &[u8]) -> Result<(), NetError> {
        let length = u32::try_from(frame.len()).map_err(|_| NetError::FrameTooLarge {
            length: frame.len(),
            limit: u32::MAX as usize,
        })?;
        self.stream.write_u32_le(length).await?;
        if frame.len() < self.paced_size_min {
            return Ok(self.stream.write_all(frame).await?);
        }
        for part in frame.chunks(BUFFER_BYTES) {
            while let Some(delay) = self.pacer.poll_delay(self.stream.buffer().len()) {
                self.stream.flush().await?;
                tokio::time::sleep(delay).await;
            }
            self.stream.write_all(part).await?;
        }
        Ok(())
    }

    pub(crate) async fn flush(&mut self) -> Result<(), NetError> {
        Ok(self.stream.flush().await?)
    }

    pub(crate) async fn shutdown(&mut self) -> Result<(), NetError> {
        Ok(self.stream.shutdown().await?)
    }
}
