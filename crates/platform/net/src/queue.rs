//! A send queue that is bounded in bytes.
//!
//! Invariant: the peer receives a prefix of the frames that were offered. An overflow closes the
//! connection instead of dropping one frame, so a protocol resynchronizes only on reconnection.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::sync::CancellationToken;

use crate::{FrameWriter, NetError, SendError};

/// Bytes charged per frame in addition to its length: the approximate size of a queue entry.
const ENTRY_OVERHEAD_BYTES: usize = 48;

/// A frame with its share of `free_bytes`.
type Entry = (Bytes, OwnedSemaphorePermit);

impl FrameWriter {
    /// Moves the writer into a task that sends queued frames in batches.
    ///
    /// A frame is charged at most half of `max_queue_bytes`, so that one frame of any size fits
    /// beside the regular traffic. When every sender has been dropped, the task sends the remaining
    /// frames and shuts the sending direction down.
    pub fn spawn_queue(self, max_queue_bytes: usize) -> FrameSender {
        let capacity = max_queue_bytes.min(Semaphore::MAX_PERMITS);
        let (entries, receiver) = mpsc::unbounded_channel();
        let aborted = self.aborted.clone();
        let sender = FrameSender {
            entries,
            free_bytes: Arc::new(Semaphore::new(capacity)),
            max_charge_bytes: capacity.div_ceil(2),
            aborted: aborted.clone(),
        };
        tokio::spawn(async move {
            if let Some(Err(error)) = aborted
                .run_until_cancelled(self.drain_queue(receiver))
                .await
            {
                tracing::debug!(%error, "write failed");
                aborted.cancel();
            }
        });
        sender
    }

    async fn drain_queue(
        mut self,
        mut entries: mpsc::UnboundedReceiver<Entry>,
    ) -> Result<(), NetError> {
        while let Some((frame, _permit)) = entries.recv().await {
            self.buffer_frame(&frame).await?;
            if entries.is_empty() {
                self.flush().await?;
            }
        }
        self.shutdown().await
    }
}

/// A handle to a connection's send queue. It works from any thread.
#[derive(Clone, Debug)]
pub struct FrameSender {
    /// Bounded by `free_bytes`: every entry holds a permit.
    entries: mpsc::UnboundedSender<Entry>,
    free_bytes: Arc<Semaphore>,
    max_charge_bytes: usize,
    aborted: CancellationToken,
}

impl FrameSender {
    /// Queues `frame` without waiting. A full queue closes the connection.
    pub fn try_send(&self, frame: Bytes) -> Result<(), SendError> {
        if self.is_closed() {
            return Err(SendError::Closed);
        }
        let charge = self.compute_charge(&frame);
        let Ok(permit) = self.free_bytes.clone().try_acquire_many_owned(charge) else {
            self.close();
            return Err(SendError::QueueFull);
        };
        self.entries
            .send((frame, permit))
            .map_err(|_| SendError::Closed)
    }

    /// Waits until the queue is less than half full, or closed. A frame of any size then fits, unless
    /// another sender is faster. Meanwhile the queue counts as full for [`Self::try_send`].
    pub async fn wait_for_space(&self) {
        let charge = u32::try_from(self.max_charge_bytes + 1).unwrap_or(u32::MAX);
        let acquisition = self.free_bytes.acquire_many(charge);
        self.aborted.run_until_cancelled(acquisition).await;
    }

    /// Discards the queued frames, and makes the reader return [`NetError::Aborted`].
    pub fn close(&self) {
        self.aborted.cancel();
    }

    /// Whether the queue overflowed, a write failed, or [`Self::close`] was called.
    pub fn is_closed(&self) -> bool {
        self.aborted.is_cancelled()
    }

    fn compute_charge(&self, frame: &Bytes) -> u32 {
        let charge = (frame.len() + ENTRY_OVERHEAD_BYTES).min(self.max_charge_bytes);
        u32::try_from(charge).unwrap_or(u32::MAX)
    }
}
