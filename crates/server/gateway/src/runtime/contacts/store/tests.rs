use std::path::{Path, PathBuf};

use qlease_clock::read_monotonic_time;
use qlease_core::exposure::{AgeRange, Completeness, ContactList, ContactReport, RobotIdHash};
use qlease_core::{Digest, RobotId, WallTime};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::super::segment::SEGMENT_EXTENSION;
use super::*;
use crate::contact_query::ContactQuery;

type OpenStore = (ContactStore, Boot);

fn create_store(directory: &Path, owner: u8) -> OpenStore {
    let directory = ContactDirectory::new(directory, "test.".into(), Digest([owner; 32]));
    (ContactStore::new(directory, Arc::default()), BOOT)
}

fn open_store(directory: &Path, owner: u8, boot: Boot) -> OpenStore {
    let (mut store, _) = create_store(directory, owner);
    finish_maintenance(&mut store, boot, 0);
    (store, boot)
}

fn finish_maintenance(store: &mut ContactStore, boot: Boot, member_count: usize) {
    while store.needs_maintenance || store.log.is_none() {
        store.persist_reports(boot, member_count, false).unwrap();
    }
}

fn list_contacts((store, boot): &OpenStore, subject: &str, age_s_min: u32) -> ContactList {
    let period = AgeRange {
        end_age_s: age_s_min,
        start_age_s: age_s_min + 1000,
    };
    let mut query = ContactQuery::new(read_monotonic_time(), subject.parse().unwrap(), period);
    query.add_history(&store.history);
    store.directory.answer_query(&mut query, *boot, true);
    query.finish_list(Vec::new())
}

const BOOT_TIME: WallTime = WallTime::from_millis(1_800_000_000_000);
const BOOT: Boot = Boot {
    id: Some(Digest([1; 32])),
    time: BOOT_TIME,
};
const HOUR: Duration = Duration::from_hours(1);

fn create_reboot(time: WallTime) -> Boot {
    Boot {
        id: Some(Digest([2; 32])),
        time,
    }
}

/// Adds a report with `report_id` as each of its 100 contacts, and returns whether it is synced.
fn add_report(store: &OpenStore, report_id: u32) -> bool {
    let report = ContactReport {
        report_id,
        age_ms: 0,
        duration_ms: 30_000,
        completeness: Completeness::Complete,
        contacts: [RobotIdHash(report_id.into()); 100].into(),
    };
    let (now, robot) = (read_monotonic_time(), "robot".parse().unwrap());
    store
        .0
        .history
        .store_report(now, &robot, report)
        .unwrap()
        .synced_bits
        & 1
        == 1
}

fn write_reports(store: &mut OpenStore, report_ids: std::ops::Range<u32>) {
    for report_id in report_ids {
        add_report(store, report_id);
        store.0.persist_reports(BOOT, 0, false).unwrap();
    }
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    Vec::from_iter(
        fs::read_dir(directory)
            .unwrap()
            .map(|entry| entry.unwrap().path()),
    )
}

fn list_report_ids(store: &OpenStore, age_s_min: u32) -> Vec<u64> {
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
fn report_counts_as_synced_only_after_a_successful_sync() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("state");
    let mut store = open_store(&directory, 0, BOOT);
    write_reports(&mut store, 0..1);
    assert!(!add_report(&store, 0));
    store.0.persist_reports(BOOT, 0, true).unwrap();
    assert!(add_report(&store, 0));

    fs::remove_dir_all(&directory).unwrap();
    fs::write(&directory, "").unwrap();
    add_report(&store, 1);
    for _ in 0..2 {
        assert!(store.0.persist_reports(BOOT, 0, true).is_err() && store.0.has_failed);
        assert!(!add_report(&store, 1));
    }
    fs::remove_file(&directory).unwrap();
    assert!(store.0.persist_reports(BOOT, 0, true).is_ok() && !store.0.has_failed);
    assert!(add_report(&store, 1));

    // A report can precede the load.
    let mut store = create_store(&directory, 0);
    write_reports(&mut store, 2..3);
    assert_eq!(list_report_ids(&open_store(&directory, 0, BOOT), 0), [1, 2]);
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
    }
    open_store(directory.path(), 2, create_reboot(BOOT_TIME + HOUR * 9));
    for path in list_paths(directory.path()) {
        assert_eq!(path.metadata().unwrap().len(), 0, "{path:?}");
    }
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
    let old_path = directory.path().join("test.0000000000000000.contacts");
    fs::write(&old_path, record).unwrap();
    for owner in [1, 0, 0] {
        let store = open_store(directory.path(), owner, BOOT);
        let [(_, record)] = &list_contacts(&store, "robot-1", 0).witnesses[..] else {
            panic!("expected one witness");
        };
        assert_eq!(record.own_reports, record.coverage);
        assert!((100..120).contains(&record.own_reports[0].end_age_s));
        assert_eq!(old_path.exists(), owner == 1);
    }
}

#[test]
fn report_of_a_failed_append_is_unsynced_until_another_log_stores_it() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store(directory.path(), 0, BOOT);
    add_report(&store, 0);
    store.0.persist_reports(BOOT, 0, true).unwrap();
    let log = store.0.log.as_mut().unwrap();
    log.file = fs::File::open(&log.path).unwrap();
    add_report(&store, 1);
    assert!(store.0.persist_reports(BOOT, 0, true).is_err() && !add_report(&store, 1));
    assert_eq!(list_report_ids(&store, 0), [0, 1]);
    store.0.persist_reports(BOOT, 0, true).unwrap();
    assert!(add_report(&store, 1));
    assert_eq!(
        list_report_ids(&open_store(directory.path(), 0, BOOT), 0),
        [0, 1]
    );
}

fn create_robot_id(index: usize) -> RobotId {
    format!("r{index}").parse().unwrap()
}

/// Adds a random report of each robot for every 30 s from `age_s` ago, to `store` and to `model`.
fn fill_store(store: &mut ContactStore, model: &ContactHistory, robot_count: usize, age_s: u32) {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let hashes =
        Vec::from_iter((0..robot_count).map(|index| RobotIdHash::new(&create_robot_id(index))));
    // The quotas follow the time of arrival.
    let start_time = read_monotonic_time();
    for report_id in 0..age_s / 30 {
        for index in 0..robot_count {
            let report = ContactReport {
                report_id,
                age_ms: age_s * 1000,
                duration_ms: 30_000,
                completeness: match random.random_range(0..20) {
                    0 => continue,
                    1 | 2 => Completeness::Partial,
                    3 | 4 => Completeness::Remainder,
                    _ => Completeness::Complete,
                },
                contacts: (0..40)
                    .map(|_| hashes[random.random_range(0..robot_count)])
                    .collect(),
            };
            let now = start_time + Duration::from_secs(30) * report_id;
            for history in [&store.history, model] {
                history
                    .store_report(now, &create_robot_id(index), report.clone())
                    .unwrap();
            }
        }
        store.persist_reports(BOOT, 0, false).unwrap();
    }
}

fn assert_answers_equal(store: &ContactStore, model: &ContactHistory) {
    for (subject_index, end_age_s, start_age_s) in [(0, 0, 4000), (7, 400, 700), (1499, 0, 0)] {
        let (now, subject) = (read_monotonic_time(), create_robot_id(subject_index));
        let period = AgeRange {
            end_age_s,
            start_age_s,
        };
        let [mut expected, mut actual, mut lookup] =
            [(); 3].map(|()| ContactQuery::new(now, subject.clone(), period));
        expected.add_history(model);
        for (query, needs_coverage) in [(&mut actual, true), (&mut lookup, false)] {
            query.add_history(&store.history);
            store.directory.answer_query(query, BOOT, needs_coverage);
        }
        assert_eq!(lookup.has_contact(), expected.has_contact());
        let members = || Vec::from_iter((0..1500).map(create_robot_id));
        assert!(
            actual.finish_list(members()) == expected.finish_list(members()),
            "{period:?}"
        );
    }
}

#[test]
fn segments_give_the_answers_of_memory_also_after_a_restart() {
    let (directory, model) = (tempfile::tempdir().unwrap(), ContactHistory::default());
    let (mut store, _) = open_store(directory.path(), 0, BOOT);
    fill_store(&mut store, &model, 1500, 900);
    assert!(
        store
            .directory
            .list_own_files(SEGMENT_EXTENSION)
            .unwrap()
            .len()
            >= 4
    );
    assert_answers_equal(&store, &model);
    store.persist_reports(BOOT, 0, true).unwrap();
    assert_eq!(store.history.iter_reports(0..=u64::MAX).count(), 0);
    let (mut store, _) = create_store(directory.path(), 0);
    assert_answers_equal(&store, &model);
    finish_maintenance(&mut store, BOOT, 0);
    assert_answers_equal(&store, &model);
}

#[test]
fn damaged_segment_never_covers_a_period_without_its_contacts() {
    let directory = tempfile::tempdir().unwrap();
    write_reports(&mut open_store(directory.path(), 0, BOOT), 0..2);
    let store = open_store(directory.path(), 0, BOOT);
    let path = &store.0.directory.list_own_files(SEGMENT_EXTENSION).unwrap()[0];
    let bytes = fs::read(path).unwrap();
    for index in 0..bytes.len() {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[index] ^= 0x81;
        fs::write(path, damaged_bytes).unwrap();
        let list = list_contacts(&store, "robot", 0);
        let has_coverage = list
            .witnesses
            .iter()
            .any(|(_, record)| !record.coverage.is_empty());
        assert!(
            !has_coverage || list.subject_reports.len() == 2,
            "byte {index}"
        );
    }
}

#[test]
fn size_limit_removes_only_segments_over_75_minutes_old() {
    let directory = tempfile::tempdir().unwrap();
    write_reports(&mut open_store(directory.path(), 0, BOOT), 0..1);
    let (store, _) = open_store(directory.path(), 0, BOOT);
    for (age_min, size_max, expected_count) in [(74, 0, 1), (76, 1 << 20, 1), (76, 0, 0)] {
        let boot = create_reboot(BOOT_TIME + Duration::from_mins(age_min));
        store.directory.remove_old_files(boot, size_max).unwrap();
        let paths = store.directory.list_own_files(SEGMENT_EXTENSION).unwrap();
        assert_eq!(paths.len(), expected_count, "{age_min} minutes");
    }
}
