//! Keeps the contact reports in the state directory across restarts (`docs/exposure.md`).
//!
//! One thread does all disk work, and holds no lock during it. A gateway writes one file, which is named
//! after its key, and loads all files of its site in the directory. So it finds its reports after a
//! change of its key or address, and those of a removed gateway that shared the directory.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use qlease_clock::{read_clocks, read_monotonic_time};
use qlease_config::GatewayConfig;
use qlease_core::{ClusterId, Digest, MonotonicTime, SiteId, WallTime};

use super::Shared;
use super::contact_file::{Boot, ContactFile, FILE_EXTENSION, load_files};
use crate::contact_history::ContactHistory;

/// The interval between writes.
const WRITE_INTERVAL: Duration = Duration::from_millis(100);
/// The interval between calls of `fdatasync`, and the shortest one between attempts after a failure.
const SYNC_INTERVAL: Duration = Duration::from_secs(5);
/// How long a stop waits for the last write, and a query after the first certificate for the load.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
/// The thread counts as blocked after this long without progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// The file is compacted when it exceeds twice the size of the retained reports by this much.
const COMPACTION_MARGIN_SIZE: u64 = 1 << 20;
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
    key_fingerprint: Digest,
) -> io::Result<()> {
    let prefix = format!("gateway.{cluster}.{}.", SiteId::from_name(&config.site));
    // Gateways without a key file, or with copies of one, differ in their addresses.
    let key_fingerprint = config.key_file.is_some().then_some(key_fingerprint);
    let owner = Digest::compute(
        "qlease/contact-file",
        &(key_fingerprint, config.listen_address.to_string()),
    );
    let history = shared.status_table.contact_history.clone();
    let store = ContactStore::new(config.get_state_directory(), prefix, owner, history);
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
    let (boot_id, mut is_closed) = (Boot::read_id(), false);
    while !is_closed {
        std::thread::sleep(WRITE_INTERVAL);
        is_closed = store.history.is_closed();
        estimator.sample_clocks(shared);
        let Some(boot_time) = estimator.get_boot_time() else {
            shared.contact_store_phase.send_replace(StorePhase::Loading);
            continue;
        };
        let had_failed = store.has_failed;
        let boot = Boot {
            id: boot_id,
            time: boot_time,
        };
        match store.persist_reports(boot, is_closed) {
            Err(error) if !had_failed => tracing::warn!(
                %error,
                state_directory = %store.file.get_directory().display(),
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
    /// Starts the name of each file of the site.
    prefix: String,
    history: Arc<ContactHistory>,
    file: ContactFile,
    /// Whether the stored reports are in `history`.
    is_loaded: bool,
    /// Whether a load, an append or a rewrite has failed since the last complete rewrite.
    has_failed: bool,
    next_sync_time: Instant,
    next_retry_time: Instant,
}

impl ContactStore {
    fn new(directory: &Path, prefix: String, owner: Digest, history: Arc<ContactHistory>) -> Self {
        let owner = u64::from_be_bytes(owner.get_prefix());
        Self {
            file: ContactFile::new(directory.join(format!("{prefix}{owner:016x}{FILE_EXTENSION}"))),
            prefix,
            history,
            is_loaded: false,
            has_failed: false,
            next_sync_time: Instant::now(),
            next_retry_time: Instant::now(),
        }
    }

    fn persist_reports(&mut self, boot: Boot, is_last_call: bool) -> io::Result<()> {
        let now = Instant::now();
        let can_retry = is_last_call || now >= self.next_retry_time;
        let should_sync = is_last_call || now >= self.next_sync_time;
        if should_sync {
            self.next_sync_time = now + SYNC_INTERVAL;
        }
        let result = self.update_file(boot, can_retry, should_sync);
        self.has_failed |= result.is_err();
        if result.is_err() && can_retry {
            // Long rewrites that fail must not occupy the disk.
            let backoff = (now.elapsed() * 20).min(Duration::from_mins(5));
            self.next_retry_time = Instant::now() + SYNC_INTERVAL + backoff;
        }
        result
    }

    fn update_file(&mut self, boot: Boot, can_retry: bool, should_sync: bool) -> io::Result<()> {
        let history = &*self.history;
        if !self.is_loaded && can_retry {
            load_files(&self.file, &self.prefix, history, boot)?;
            self.is_loaded = true;
        }
        let size_max = 2 * history.compute_size() + COMPACTION_MARGIN_SIZE;
        let is_too_large = self.file.get_size() > size_max;
        if can_retry && (self.has_failed || is_too_large || !self.file.is_open()) {
            let result = self.file.rewrite_reports(history, boot);
            self.has_failed = result.is_err();
            return result;
        }
        // While rewrites fail, appends continue up to `size_max`.
        if is_too_large {
            return Ok(());
        }
        self.file.append_reports(history, boot, should_sync)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::PathBuf;

    use qlease_core::exposure::{AgeRange, Completeness, ContactList, ContactReport, RobotIdHash};

    use super::*;

    const BOOT_TIME: WallTime = WallTime::from_millis(1_800_000_000_000);
    const BOOT: Boot = Boot {
        id: Some(Digest([1; 32])),
        time: BOOT_TIME,
    };
    const HOUR: Duration = Duration::from_hours(1);

    fn create_store(directory: &Path, owner: u8) -> ContactStore {
        ContactStore::new(
            directory,
            "test.".into(),
            Digest([owner; 32]),
            Arc::default(),
        )
    }

    fn open_store(directory: &Path, owner: u8, boot: Boot) -> ContactStore {
        let mut store = create_store(directory, owner);
        store.persist_reports(boot, false).unwrap();
        store
    }

    fn create_reboot(time: WallTime) -> Boot {
        Boot {
            id: Some(Digest([2; 32])),
            time,
        }
    }

    /// Adds a report with `report_id` as each of its 100 contacts, and returns whether it is synced.
    fn add_report(store: &ContactStore, report_id: u32) -> bool {
        let report = ContactReport {
            report_id,
            age_ms: 0,
            duration_ms: 30_000,
            completeness: Completeness::Complete,
            contacts: [RobotIdHash(report_id.into()); 100].into(),
        };
        let (now, robot) = (read_monotonic_time(), "robot".parse().unwrap());
        store
            .history
            .store_report(now, &robot, report)
            .unwrap()
            .synced_bits
            & 1
            == 1
    }

    fn write_reports(store: &mut ContactStore, report_ids: std::ops::Range<u32>) {
        for report_id in report_ids {
            add_report(store, report_id);
            store.persist_reports(BOOT, false).unwrap();
        }
    }

    fn list_paths(directory: &Path) -> Vec<PathBuf> {
        Vec::from_iter(
            fs::read_dir(directory)
                .unwrap()
                .map(|entry| entry.unwrap().path()),
        )
    }

    fn list_contacts(store: &ContactStore, subject: &str, age_s_min: u32) -> ContactList {
        let period = AgeRange {
            end_age_s: age_s_min,
            start_age_s: age_s_min + 1000,
        };
        store.history.list_contacts(
            read_monotonic_time(),
            Vec::new(),
            &subject.parse().unwrap(),
            period,
        )
    }

    fn list_report_ids(store: &ContactStore, age_s_min: u32) -> Vec<u64> {
        let reports = list_contacts(store, "robot", age_s_min).subject_reports;
        reports.into_iter().map(|(hash, _)| hash.0).collect()
    }

    fn list_report_ids_after_start(boot: Boot, age_s_min: u32) -> Vec<u64> {
        let directory = tempfile::tempdir().unwrap();
        write_reports(&mut open_store(directory.path(), 0, BOOT), 0..2);
        list_report_ids(&open_store(directory.path(), 0, boot), age_s_min)
    }

    #[test]
    fn reboot_keeps_true_ages_and_drops_expired_reports() {
        let list_ids = |hour_count, age_s_min| {
            list_report_ids_after_start(create_reboot(BOOT_TIME + HOUR * hour_count), age_s_min)
        };
        assert_eq!(list_ids(7, 7 * 3600), [0, 1]);
        assert!(list_ids(7, 0).is_empty());
        assert!(list_ids(9, 9 * 3600).is_empty());
    }

    #[test]
    fn restart_after_a_clock_step_keeps_true_ages() {
        for time in [BOOT_TIME - HOUR, BOOT_TIME + HOUR * 9] {
            assert_eq!(
                list_report_ids_after_start(Boot { time, ..BOOT }, 0),
                [0, 1]
            );
            assert!(list_report_ids_after_start(Boot { time, ..BOOT }, 60).is_empty());
        }
    }

    #[test]
    fn reboot_after_a_backward_step_keeps_the_contacts_for_every_period_without_coverage() {
        let directory = tempfile::tempdir().unwrap();
        write_reports(&mut open_store(directory.path(), 0, BOOT), 0..2);
        for _ in 0..2 {
            let store = open_store(directory.path(), 0, create_reboot(BOOT_TIME - HOUR));
            for age_s_min in [0, 7 * 3600] {
                assert_eq!(list_report_ids(&store, age_s_min), [0, 1]);
                assert!(
                    list_contacts(&store, "robot", age_s_min).witnesses[0]
                        .1
                        .coverage
                        .is_empty()
                );
            }
        }
    }

    #[test]
    fn damage_loses_only_its_records() {
        let directory = tempfile::tempdir().unwrap();
        let open = || open_store(directory.path(), 0, BOOT);
        write_reports(&mut open(), 0..5);
        let path = &list_paths(directory.path())[0];
        let mut bytes = fs::read(path).unwrap();
        let size = bytes.len();
        bytes[size / 2] ^= 1;
        fs::write(path, &bytes[..size - 1]).unwrap();
        write_reports(&mut open(), 5..6);
        assert_eq!(list_report_ids(&open(), 0), [0, 1, 3, 5]);
    }

    #[test]
    fn compaction_bounds_the_file_and_keeps_the_retained_reports() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = open_store(directory.path(), 0, BOOT);
        write_reports(&mut store, 0..1450);
        assert!(list_paths(directory.path())[0].metadata().unwrap().len() < 208 << 10);
        let expected = list_report_ids(&store, 0);
        assert_eq!(
            list_report_ids(&open_store(directory.path(), 0, BOOT), 0),
            expected
        );
    }

    #[test]
    fn report_counts_as_synced_only_after_a_successful_sync() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("state");
        let mut store = open_store(&directory, 0, BOOT);
        write_reports(&mut store, 0..1);
        assert!(!add_report(&store, 0));
        store.persist_reports(BOOT, true).unwrap();
        assert!(add_report(&store, 0));

        fs::remove_dir_all(&directory).unwrap();
        fs::write(&directory, "").unwrap();
        add_report(&store, 1);
        for _ in 0..2 {
            assert!(store.persist_reports(BOOT, true).is_err() && store.has_failed);
            assert!(!add_report(&store, 1));
        }
        fs::remove_file(&directory).unwrap();
        assert!(store.persist_reports(BOOT, true).is_ok() && !store.has_failed);
        assert!(add_report(&store, 1));

        // A report can precede the load.
        let mut store = create_store(&directory, 0);
        write_reports(&mut store, 2..3);
        assert_eq!(
            list_report_ids(&open_store(&directory, 0, BOOT), 0),
            [0, 1, 2]
        );
    }

    #[test]
    fn gateways_that_share_a_directory_write_their_own_files_and_load_all_until_they_expire() {
        let directory = tempfile::tempdir().unwrap();
        let [mut first, mut second] = [0, 1].map(|owner| open_store(directory.path(), owner, BOOT));
        write_reports(&mut first, 0..2);
        write_reports(&mut second, 1..3);
        for owner in [1, 2] {
            let store = open_store(directory.path(), owner, BOOT);
            assert_eq!(list_report_ids(&store, 0), [0, 1, 2]);
            assert!(store.history.compute_size() < 3000);
        }
        open_store(directory.path(), 2, create_reboot(BOOT_TIME + HOUR * 9));
        assert_eq!(list_paths(directory.path()).len(), 1);
    }

    #[test]
    fn file_of_release_0_4_0_is_loaded_with_its_short_hashes() {
        // "robot" reported "robot-1" for 30 s, which arrived 100 s before the monotonic clock's present.
        let arrival_us = read_monotonic_time().as_micros() as i64 - 100_000_000;
        let words = vec![
            1,
            (arrival_us >> 32) as u32,
            arrival_us as u32,
            0,
            30_000,
            0xfd51_dc56,
        ];
        let robot: qlease_core::RobotId = "robot".parse().unwrap();
        let bytes = qlease_core::codec::encode(&(robot, BOOT_TIME, words));
        let checksum = Digest::compute("qlease/contact-history/1", &bytes[..]).get_prefix::<8>();
        let record = [&(bytes.len() as u32).to_le_bytes()[..], &checksum, &bytes].concat();
        let directory = tempfile::tempdir().unwrap();
        let old_path = directory.path().join("test.0.contacts");
        fs::write(&old_path, record).unwrap();
        for _ in 0..2 {
            let store = open_store(directory.path(), 0, BOOT);
            let [(_, record)] = &list_contacts(&store, "robot-1", 0).witnesses[..] else {
                panic!("expected one witness");
            };
            assert_eq!(record.own_reports, record.coverage);
            assert!((100..120).contains(&record.own_reports[0].end_age_s));
            fs::remove_file(&old_path).ok();
        }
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
