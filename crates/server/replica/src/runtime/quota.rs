//! Limits the memory and worker time that one sender can claim.
//!
//! A sender that exceeds its quota is not read from, so TCP slows it down and nothing is dropped.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{PublicKey, TrustBundle};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::unread_removal::UnreadRemoval;

/// The most frames of one sender that wait for a worker.
const QUEUE_SLOT_COUNT: u32 = 64;

/// The same for an operator, whose decisions the network threads verify while the ledger commits.
const OPERATOR_SLOT_COUNT: u32 = 1024;

/// The most large requests of one operator that are being received. It bounds their memory.
const UPLOAD_COUNT_MAX: usize = 256;

/// The size in bytes of all slots together. A larger frame takes several.
const QUEUE_SIZE: usize = 4 << 20;

/// The inverse of the share of a worker's time that one sender gets in the long run.
const TIME_SHARE_DIVISOR: u32 = 3;

/// How far back unused time is credited. A sender can thus use a third of this at once.
const BURST_WINDOW: Duration = Duration::from_millis(900);

#[derive(Debug)]
pub(super) struct Quota {
    slots: Arc<Semaphore>,
    /// R8: urgent decisions never wait behind the sender's other requests.
    urgent_slots: Arc<Semaphore>,
    slot_count: u32,
    uploads: Semaphore,
    cpu_budget: Mutex<TokenBucket>,
    network_thread: tokio::sync::Mutex<()>,
    /// The sender's identity key, if it is a replica.
    replica_key: Option<PublicKey>,
}

/// A waiting frame's share of its sender's [`Quota`].
#[derive(Debug)]
pub(super) struct Permit {
    quota: Arc<Quota>,
    _slots: OwnedSemaphorePermit,
    /// Set if the frame is an operator's urgent decision.
    pub(super) removal: Option<Arc<UnreadRemoval>>,
}

impl Quota {
    pub(super) fn new() -> Arc<Self> {
        Self::with_slot_count(QUEUE_SLOT_COUNT, None)
    }

    pub(super) fn for_operator() -> Arc<Self> {
        Self::with_slot_count(OPERATOR_SLOT_COUNT, None)
    }

    pub(super) fn for_replica(identity_key: PublicKey) -> Arc<Self> {
        Self::with_slot_count(QUEUE_SLOT_COUNT, Some(identity_key))
    }

    fn with_slot_count(slot_count: u32, replica_key: Option<PublicKey>) -> Arc<Self> {
        Arc::new(Self {
            slots: Arc::new(Semaphore::new(slot_count as usize)),
            urgent_slots: Arc::new(Semaphore::new(slot_count as usize)),
            slot_count,
            uploads: Semaphore::new(UPLOAD_COUNT_MAX),
            cpu_budget: Mutex::default(),
            network_thread: tokio::sync::Mutex::default(),
            replica_key,
        })
    }

    /// Waits until the sender may queue a frame. Only one `is_expensive` frame waits at a time.
    pub(super) async fn acquire_permit(
        self: &Arc<Self>,
        frame_size: usize,
        is_expensive: bool,
        removal: Option<Arc<UnreadRemoval>>,
    ) -> Permit {
        let minimum = if is_expensive {
            self.slot_count / 2 + 1
        } else {
            1
        };
        let slot_count = ((frame_size * self.slot_count as usize / QUEUE_SIZE) as u32 + 1)
            .clamp(minimum, self.slot_count);
        let slots = [&self.slots, &self.urgent_slots][usize::from(removal.is_some())]
            .clone()
            .acquire_many_owned(slot_count)
            .await
            .expect("the semaphore is never closed");
        let ready_time = self.lock_cpu_budget().get_ready_time(BURST_WINDOW);
        let delay = ready_time.saturating_duration_since(read_monotonic_time());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        removal.iter().for_each(|removal| removal.record_queuing());
        Permit {
            quota: self.clone(),
            _slots: slots,
            removal,
        }
    }

    /// Waits until the sender may send another large request.
    pub(super) async fn acquire_upload_permit(&self) -> SemaphorePermit<'_> {
        self.uploads
            .acquire()
            .await
            .expect("the semaphore is never closed")
    }

    /// Runs `work` on the calling network thread. All connections of the sender occupy at most one.
    pub(super) async fn run_exclusively<T>(&self, work: impl FnOnce() -> T) -> T {
        let _guard = self.network_thread.lock().await;
        work()
    }

    fn lock_cpu_budget(&self) -> MutexGuard<'_, TokenBucket> {
        self.cpu_budget
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

impl Permit {
    /// Returns whether the frame's sender is a replica whose identity key is not in `bundle`.
    pub(super) fn is_sender_replaced(&self, bundle: &TrustBundle) -> bool {
        let key = self.quota.replica_key.as_ref();
        key.is_some_and(|key| bundle.find_replica(key).is_none())
    }

    /// Runs `work` and charges the sender its CPU time. Waiting for a disk or a pause costs nothing.
    pub(super) fn charge_work<T>(&self, work: impl FnOnce() -> T) -> T {
        let start = read_thread_cpu_time();
        let result = work();
        let cost = read_thread_cpu_time().saturating_sub(start) * TIME_SHARE_DIVISOR;
        // One long step, such as loading a snapshot, must not silence a correct peer afterwards.
        self.quota
            .lock_cpu_budget()
            .charge_cost(read_monotonic_time(), cost.min(BURST_WINDOW));
        result
    }
}

fn read_thread_cpu_time() -> Duration {
    Duration::try_from(rustix::time::clock_gettime(
        rustix::time::ClockId::ThreadCPUTime,
    ))
    .unwrap_or_default()
}
