//! Keeps the contact reports in the state directory across restarts (`docs/exposure.md`).
//!
//! One thread does all disk work, and holds no lock during it. The file is a sequence of records: a
//! little-endian `u32` length, a checksum and a [`HistoryChunk`]. Each report covers only its own
//! interval, so a lost record leaves a gap in the coverage.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use qlease_clock::{read_clocks, read_monotonic_time};
use qlease_config::GatewayConfig;
use qlease_config::file::create_directory;
use qlease_core::{ClusterId, Digest, MonotonicTime, SiteId, WallTime, codec};

use super::Shared;
use crate::contact_history::{ContactHistory, HistoryChunk};

/// The interval between writes. A killed process loses the reports since the last one.
const WRITE_INTERVAL: Duration = Duration::from_millis(100);
/// The interval between calls of `fdatasync`, and the shortest one between attempts after a failure.
const SYNC_INTERVAL: Duration = Duration::from_secs(5);
/// How long a stop waits for the last write, and a query after the first certificate for the load.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
/// The thread counts as blocked after this long without progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// The file is compacted when it exceeds twice the size of the retained reports by this much.
const COMPACTION_MARGIN_SIZE: u64 = 1 << 20;
/// Exceeds the encoding of one robot's full history.
const CHUNK_SIZE_MAX: usize = 64 << 10;
const CHECKSUM_SIZE: usize = 8;
/// The wall clock is used if it is this close to the issue time of a new certificate.
const CLOCK_ERROR_MAX: Duration = Duration::from_millis(500);
/// Otherwise the least delayed of at least this many certificates gives the time.
const CERTIFICATE_COUNT_MIN: u32 = 20;
/// Exceeds the drift of the monotonic clock between two certificates.
const CLOCK_DRIFT_MAX: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum StorePhase {
    #[default]
    Loading,
    Running,
    Stopped,
}

/// Starts the thread, which ends after [`ContactHistory::close`].
pub(super) fn spawn_store(
    shared: Arc<Shared>,
    config: &GatewayConfig,
    cluster: ClusterId,
) -> io::Result<()> {
    let name = format!("gateway.{cluster}.{}", SiteId::from_name(&config.site));
    let history = shared.status_table.contact_history.clone();
    let store = ContactStore::new(config.get_state_directory(), name, history);
    std::thread::Builder::new()
        .name("contact-store".into())
        .spawn(move || run_store(&shared, store))
        .map(drop)
}

/// Reports a blocked disk. The thread sends its phase after each step. Runs until it is dropped.
pub(super) async fn report_stalls(shared: Arc<Shared>) -> io::Result<()> {
    let mut phases = shared.contact_store_phase.subscribe();
    loop {
        let progress = tokio::time::timeout(STALL_TIMEOUT, phases.changed());
        if progress.await.is_err() {
            tracing::warn!("state_directory is blocked, so a restart can lose contact reports");
            shared.update_storage_failures(|failures| failures.contacts = true);
            phases.changed().await.ok();
        }
    }
}

/// Delays a query until the stored reports are loaded, but only just after the first certificate.
pub(super) async fn wait_for_load(shared: &Shared) {
    let certificate_time = shared.catalog.read().first_certificate_time;
    if let Some(time) = certificate_time {
        let timeout = (time + WAIT_TIMEOUT).saturating_duration_since(read_monotonic_time());
        wait_for_phase(shared, StorePhase::Running, timeout).await;
    }
}

/// Stops the acknowledgement of reports, and waits until the acknowledged ones are written.
pub(super) async fn stop_store(shared: &Shared) {
    let history = shared.status_table.contact_history.clone();
    history.close();
    if !wait_for_phase(shared, StorePhase::Stopped, WAIT_TIMEOUT).await {
        tracing::warn!("storing the contact reports timed out");
    }
}

async fn wait_for_phase(shared: &Shared, expected: StorePhase, timeout: Duration) -> bool {
    let mut phases = shared.contact_store_phase.subscribe();
    let change = phases.wait_for(|phase| *phase >= expected);
    tokio::time::timeout(timeout, change).await.is_ok()
}

fn run_store(shared: &Shared, mut store: ContactStore) {
    let mut estimator = BootTimeEstimator::default();
    let mut is_closed = false;
    while !is_closed {
        std::thread::sleep(WRITE_INTERVAL);
        is_closed = store.history.is_closed();
        estimator.sample_clocks(shared);
        let Some(boot_time) = estimator.get_boot_time() else {
            shared.contact_store_phase.send_replace(StorePhase::Loading);
            continue;
        };
        let had_failed = store.has_failed;
        match store.persist_reports(boot_time, is_closed) {
            Err(error) if !had_failed => tracing::warn!(
                %error,
                state_directory = %store.directory.display(),
                "cannot store contact reports, so a restart can lose them"
            ),
            Ok(()) if had_failed && !store.has_failed => {
                tracing::info!("contact reports are stored again");
            }
            _ => {}
        }
        shared.update_storage_failures(|failures| failures.contacts = store.has_failed);
        shared.contact_store_phase.send_replace(StorePhase::Running);
    }
    drop(store);
    shared.contact_store_phase.send_replace(StorePhase::Stopped);
}

/// Estimates the origin of the monotonic clock on the replicas' clocks, which relates the stored
/// times of different boots. A wrong wall clock would shift the coverage, so certificates check it.
#[derive(Debug, Default)]
struct BootTimeEstimator {
    boot_time: WallTime,
    last_refresh_time: MonotonicTime,
    certificate_count: u32,
}

impl BootTimeEstimator {
    fn get_boot_time(&self) -> Option<WallTime> {
        (self.certificate_count >= CERTIFICATE_COUNT_MIN).then_some(self.boot_time)
    }

    fn sample_clocks(&mut self, shared: &Shared) {
        let Some(refresh) = shared.catalog.read().get_last_refresh() else {
            return;
        };
        if std::mem::replace(&mut self.last_refresh_time, refresh.monotonic) != refresh.monotonic {
            let [certified, local] = [refresh, read_clocks()]
                .map(|time| time.wall - Duration::from_micros(time.monotonic.as_micros()));
            self.add_sample(certified, local);
        }
    }

    fn add_sample(&mut self, certified: WallTime, local: WallTime) {
        if (certified - CLOCK_ERROR_MAX..=certified + CLOCK_ERROR_MAX).contains(&local) {
            (self.boot_time, self.certificate_count) = (local, CERTIFICATE_COUNT_MIN);
        } else {
            // A delay in transit only lowers `certified`.
            self.boot_time = certified.max(self.boot_time - CLOCK_DRIFT_MAX);
            self.certificate_count = self.certificate_count.saturating_add(1);
        }
    }
}

struct ContactStore {
    directory: PathBuf,
    name: String,
    history: Arc<ContactHistory>,
    /// `None` until the stored reports are in `history`.
    file: Option<ContactFile>,
    /// Whether a load, an append or a rewrite has failed since the last complete rewrite.
    has_failed: bool,
    next_sync_time: Instant,
    next_retry_time: Instant,
}

impl ContactStore {
    fn new(directory: &Path, name: String, history: Arc<ContactHistory>) -> Self {
        Self {
            directory: directory.into(),
            name,
            history,
            file: None,
            has_failed: false,
            next_sync_time: Instant::now(),
            next_retry_time: Instant::now(),
        }
    }

    fn persist_reports(&mut self, boot_time: WallTime, is_last_call: bool) -> io::Result<()> {
        let now = Instant::now();
        let can_retry = is_last_call || now >= self.next_retry_time;
        let should_sync = is_last_call || now >= self.next_sync_time;
        if should_sync {
            self.next_sync_time = now + SYNC_INTERVAL;
        }
        let result = self.update_file(boot_time, can_retry, should_sync);
        self.has_failed |= result.is_err();
        if result.is_err() && can_retry {
            // Long rewrites that fail must not occupy the disk.
            let backoff = (now.elapsed() * 20).min(Duration::from_mins(5));
            self.next_retry_time = Instant::now() + SYNC_INTERVAL + backoff;
        }
        result
    }

    fn update_file(
        &mut self,
        boot_time: WallTime,
        can_retry: bool,
        should_sync: bool,
    ) -> io::Result<()> {
        let (directory, history) = (&self.directory, &*self.history);
        if self.file.is_none() && can_retry {
            let file = ContactFile::load(directory, &self.name, history, boot_time)?;
            self.file = Some(file);
        }
        let Some(file) = &mut self.file else {
            return Ok(());
        };
        let size_max = 2 * history.compute_size() + COMPACTION_MARGIN_SIZE;
        // While rewrites fail, appends continue up to `size_max`.
        let result = if file.size <= size_max {
            file.append_reports(history, boot_time, should_sync)
        } else {
            Ok(())
        };
        if can_retry && (self.has_failed || file.size > size_max || !file.path.exists()) {
            file.rewrite_reports(directory, history, boot_time)?;
            self.has_failed = false;
            return file.append_reports(history, boot_time, should_sync);
        }
        result
    }
}

struct ContactFile {
    path: PathBuf,
    _lock: File,
    /// `None` if bytes may follow `size`.
    writer: Option<File>,
    /// The end of the last valid record.
    size: u64,
    synced_size: u64,
}

impl ContactFile {
    /// Adds the stored reports to `history`, which an error leaves unchanged.
    fn load(
        directory: &Path,
        name: &str,
        history: &ContactHistory,
        boot_time: WallTime,
    ) -> io::Result<Self> {
        let (path, lock) = lock_unused_file(directory, name)?;
        let stored = ContactHistory::default();
        let size = match read_records(&path, &stored, boot_time) {
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            result => result?,
        };
        history.add_older_history(read_monotonic_time(), stored);
        Ok(Self {
            path,
            _lock: lock,
            writer: None,
            size,
            synced_size: 0,
        })
    }

    fn append_reports(
        &mut self,
        history: &ContactHistory,
        boot_time: WallTime,
        should_sync: bool,
    ) -> io::Result<()> {
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None => {
                let writer = File::options().append(true).open(&self.path)?;
                writer.set_len(self.size)?;
                writer
            }
        };
        for chunk in history.take_unwritten_chunks(boot_time) {
            self.size += write_record(&mut writer, &chunk)?;
        }
        if should_sync && self.synced_size != self.size {
            writer.sync_data()?;
            self.synced_size = self.size;
        }
        self.writer = Some(writer);
        Ok(())
    }

    /// Replaces the file. A crash or an error leaves the old content or the new.
    fn rewrite_reports(
        &mut self,
        directory: &Path,
        history: &ContactHistory,
        boot_time: WallTime,
    ) -> io::Result<()> {
        let temporary_path = self.path.with_added_extension("tmp");
        let replace_file = || -> io::Result<u64> {
            create_directory(directory, 0o755)?;
            let (mut writer, mut size) = (create_private_file(&temporary_path)?, 0);
            for chunk in history.iter_written_chunks(boot_time) {
                size += write_record(&mut writer, &chunk)?;
            }
            writer.sync_all()?;
            fs::rename(&temporary_path, &self.path).map(|()| size)
        };
        let size = replace_file().inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
        (self.writer, self.size, self.synced_size) = (None, size, size);
        File::open(directory)?.sync_all()
    }
}

/// Several gateways of a site can share `directory`. A query asks them all, so any can use any file.
fn lock_unused_file(directory: &Path, name: &str) -> io::Result<(PathBuf, File)> {
    create_directory(directory, 0o755)?;
    let mut index = 0;
    loop {
        let path = directory.join(format!("{name}.{index}.contacts"));
        let lock_path = path.with_added_extension("lock");
        // The reports in a read-only directory are still loaded.
        let lock = create_private_file(&lock_path)
            .or_else(|error| File::open(&lock_path).or(Err(error)))?;
        match lock.try_lock() {
            Ok(()) => return Ok((path, lock)),
            Err(TryLockError::WouldBlock) => index += 1,
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
}

fn create_private_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.create(true).write(true).truncate(true).mode(0o600);
    options.open(path)
}

/// The domain includes the version of the format.
fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_SIZE] {
    Digest::compute("qlease/contact-history/1", bytes).get_prefix()
}

/// Returns the size of the record.
fn write_record(writer: &mut File, chunk: &HistoryChunk) -> io::Result<u64> {
    let bytes = codec::encode(chunk);
    let length = (bytes.len() as u32).to_le_bytes();
    let record = [&length[..], &compute_checksum(&bytes), &bytes].concat();
    writer.write_all(&record).map(|()| record.len() as u64)
}

/// Adds the valid records to `history`, and returns the end of the last one.
fn read_records(path: &Path, history: &ContactHistory, boot_time: WallTime) -> io::Result<u64> {
    let mut reader = BufReader::new(File::open(path)?);
    let (mut offset, mut valid_end, mut is_damaged) = (0, 0, false);
    while !reader.fill_buf()?.is_empty() {
        match read_record(&mut reader) {
            Ok((size, chunk)) => {
                offset += size;
                let now = read_monotonic_time();
                if chunk.is_some_and(|chunk| history.restore_chunk(now, boot_time, chunk)) {
                    valid_end = offset;
                } else {
                    is_damaged = true;
                }
            }
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                is_damaged = true;
                break;
            }
            Err(error) => return Err(error),
        }
    }
    if is_damaged {
        tracing::warn!(path = %path.display(), "discarded damaged contact reports");
    }
    Ok(valid_end)
}

/// Returns the size of the record, and its chunk if that is intact. An invalid length ends the file.
fn read_record(reader: &mut impl Read) -> io::Result<(u64, Option<HistoryChunk>)> {
    let (mut length, mut checksum) = ([0; size_of::<u32>()], [0; CHECKSUM_SIZE]);
    reader.read_exact(&mut length)?;
    reader.read_exact(&mut checksum)?;
    let chunk_size = u32::from_le_bytes(length) as usize;
    if !(1..=CHUNK_SIZE_MAX).contains(&chunk_size) {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let mut bytes = vec![0; chunk_size];
    reader.read_exact(&mut bytes)?;
    let chunk = (compute_checksum(&bytes) == checksum)
        .then(|| codec::decode(&bytes, CHUNK_SIZE_MAX).ok())
        .flatten();
    Ok(((length.len() + CHECKSUM_SIZE + chunk_size) as u64, chunk))
}

#[cfg(test)]
mod tests {
    use qlease_core::exposure::{AgeRange, ContactReport, RobotIdHash};

    use super::*;

    const BOOT_TIME: WallTime = WallTime::from_millis(1_800_000_000_000);

    fn open_store(directory: &Path, boot_time: WallTime) -> ContactStore {
        let mut store = ContactStore::new(directory, "test".into(), Arc::default());
        store.persist_reports(boot_time, false).unwrap();
        store
    }

    /// Adds a report with `report_id` as each of its 200 contacts.
    fn add_report(store: &ContactStore, report_id: u32) {
        let report = ContactReport {
            report_id,
            age_ms: 0,
            duration_ms: 30_000,
            is_truncated: false,
            contacts: [RobotIdHash(report_id); 200].into(),
        };
        let (now, robot) = (read_monotonic_time(), "robot".parse().unwrap());
        assert!(store.history.store_report(now, &robot, report));
    }

    fn write_reports(store: &mut ContactStore, report_ids: std::ops::Range<u32>) -> PathBuf {
        for report_id in report_ids {
            add_report(store, report_id);
            store.persist_reports(BOOT_TIME, false).unwrap();
        }
        store.file.as_ref().unwrap().path.clone()
    }

    fn list_report_ids(store: &ContactStore, age_s_min: u32) -> Vec<u32> {
        let period = AgeRange {
            end_age_s: age_s_min,
            start_age_s: age_s_min + 1000,
        };
        let (now, robot) = (read_monotonic_time(), "robot".parse().unwrap());
        let reports = store.history.index_reports(now, &robot, period);
        reports.into_keys().map(|hash| hash.0).collect()
    }

    #[test]
    fn reboot_keeps_true_ages_and_drops_expired_and_future_reports() {
        let directory = tempfile::tempdir().unwrap();
        write_reports(&mut open_store(directory.path(), BOOT_TIME), 0..2);
        let list_after_reboot = |boot_time, age_s_min| {
            list_report_ids(&open_store(directory.path(), boot_time), age_s_min)
        };
        let hour = Duration::from_hours(1);
        assert_eq!(list_after_reboot(BOOT_TIME + hour * 7, 7 * 3600), [0, 1]);
        assert!(list_after_reboot(BOOT_TIME + hour * 7, 0).is_empty());
        assert!(list_after_reboot(BOOT_TIME + hour * 9, 9 * 3600).is_empty());
        assert!(list_after_reboot(BOOT_TIME - hour, 0).is_empty());
    }

    #[test]
    fn damage_loses_only_its_records() {
        let directory = tempfile::tempdir().unwrap();
        let open = || open_store(directory.path(), BOOT_TIME);
        let path = write_reports(&mut open(), 0..5);
        let mut bytes = fs::read(&path).unwrap();
        let size = bytes.len();
        bytes[size / 2] ^= 1;
        fs::write(&path, &bytes[..size - 1]).unwrap();
        write_reports(&mut open(), 5..6);
        assert_eq!(list_report_ids(&open(), 0), [0, 1, 3, 5]);
    }

    #[test]
    fn compaction_bounds_the_file_and_keeps_the_retained_reports() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = open_store(directory.path(), BOOT_TIME);
        let path = write_reports(&mut store, 0..1380);
        assert!(path.metadata().unwrap().len() < 104 << 10);
        let expected = list_report_ids(&store, 0);
        drop(store);
        let store = open_store(directory.path(), BOOT_TIME);
        assert_eq!(list_report_ids(&store, 0), expected);
    }

    #[test]
    fn reports_of_a_failed_append_and_before_the_load_are_stored() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = open_store(directory.path(), BOOT_TIME);
        let path = write_reports(&mut store, 0..1);
        store.file.as_mut().unwrap().writer = Some(File::open(path).unwrap());
        add_report(&store, 1);
        assert!(store.persist_reports(BOOT_TIME, false).is_err() && store.has_failed);
        assert!(store.persist_reports(BOOT_TIME, true).is_ok() && !store.has_failed);
        store = ContactStore::new(directory.path(), "test".into(), Arc::default());
        write_reports(&mut store, 2..3);
        assert_eq!(list_report_ids(&store, 0), [0, 1, 2]);
        drop(store);
        let store = open_store(directory.path(), BOOT_TIME);
        assert_eq!(list_report_ids(&store, 0), [0, 1, 2]);
    }

    #[test]
    fn gateways_that_share_a_directory_use_different_files() {
        let directory = tempfile::tempdir().unwrap();
        let open = || open_store(directory.path(), BOOT_TIME);
        let mut first = open();
        write_reports(&mut first, 0..1);
        write_reports(&mut open(), 1..2);
        assert_eq!(list_report_ids(&open(), 0), [1]);
    }

    #[test]
    fn boot_time_ignores_a_wrong_wall_clock_and_delayed_certificates() {
        let hour = Duration::from_hours(1);
        for local in [BOOT_TIME - hour, BOOT_TIME, BOOT_TIME + hour] {
            let mut estimator = BootTimeEstimator::default();
            let delayed = BOOT_TIME - Duration::from_secs(40);
            estimator.add_sample(delayed, local);
            assert_eq!(estimator.get_boot_time(), None);
            estimator.add_sample(BOOT_TIME, local);
            (0..CERTIFICATE_COUNT_MIN).for_each(|_| estimator.add_sample(delayed, local));
            let expected = BOOT_TIME - Duration::from_millis(10)..=BOOT_TIME;
            assert!(expected.contains(&estimator.get_boot_time().unwrap()));
        }
    }
}
