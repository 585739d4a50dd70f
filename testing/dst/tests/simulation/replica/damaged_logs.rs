//! R6: damage to a replica's logs, or their rollback, is never taken for an absence of votes or blocks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use qlease_consensus::Message;
use qlease_dst::{ALL, ReplicaCluster};
use qlease_registry::ReplicaStatus;
use qlease_replica::message::{PeerMessage, Progress};
use qlease_replica::storage::{MemoryStorage, Storage, StorageError};

use super::{create_enrolment, create_revocation};

type Files = BTreeMap<String, Vec<u8>>;

const VOTE_LOG: &str = "votes.log";
const VOTE_COPY: &str = "votes.copy";
const PROGRESS_FILE: &str = "progress.marks";

fn read_files(cluster: &ReplicaCluster, index: usize) -> Files {
    cluster.replicas[index].disk.contents.read_files().unwrap()
}

fn install_files(cluster: &mut ReplicaCluster, index: usize, files: &Files) {
    cluster.replicas[index].disk.contents = MemoryStorage::from_files(files).unwrap();
}

fn is_rejoining(cluster: &ReplicaCluster, index: usize) -> bool {
    let reason = cluster.get_status(index).attestation_stop_reason;
    reason.is_some_and(|reason| reason.starts_with(ReplicaStatus::LOST_DISK_PREFIX))
}

/// Commits blocks until one is in the last segment of the commit log on each of `indexes`.
/// A checkpoint starts an empty segment after every second commit.
fn commit_to_log_end(cluster: &mut ReplicaCluster, indexes: &[usize]) {
    let has_commit = |files: &Files| files[&find_commit_log(files)].len() > 1000;
    for robot_index in 1..20 {
        let id = cluster.submit_command(indexes, create_enrolment(robot_index));
        cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == indexes.len());
        if indexes
            .iter()
            .all(|index| has_commit(&read_files(cluster, *index)))
        {
            return;
        }
    }
    panic!("no block is the last commit on all of {indexes:?}");
}

fn find_commit_log(files: &Files) -> String {
    files
        .keys()
        .rfind(|name| name.starts_with("commits-"))
        .unwrap()
        .clone()
}

/// Leaves each replica with votes at a height that cannot be decided.
fn vote_without_deciding(cluster: &mut ReplicaCluster) {
    cluster.filter = Box::new(|sender, _, message| {
        sender < 3 || !matches!(message, PeerMessage::Consensus(Message::Vote(_)))
    });
    cluster.submit_command(&ALL, create_revocation(0));
    cluster.run_millis(500);
}

/// Lists `bytes` with a flipped bit, a zeroed end and a cut at many offsets, and the file's removal.
fn list_damages(bytes: &[u8]) -> impl Iterator<Item = (usize, Option<Vec<u8>>)> {
    let offsets = (0..bytes.len())
        .filter(|offset| *offset < 48 || offset % 509 == 0 || offset + 2 > bytes.len());
    let damages = offsets.flat_map(|offset| {
        let (mut flipped, mut zeroed) = (bytes.to_vec(), bytes.to_vec());
        flipped[offset] ^= 1;
        zeroed[offset..].fill(0);
        [flipped, zeroed, bytes[..offset].to_vec()].map(|damaged| (offset, Some(damaged)))
    });
    damages.chain([(0, None)])
}

/// Restarts replica 6 from `files`, and returns the progress with which it attests, if it does.
fn restart_from_files(cluster: &mut ReplicaCluster, files: &Files) -> Option<Progress> {
    // The peers echo no mark, send no block and decide nothing, so only the disk can show the damage.
    let last_heartbeat = Rc::new(RefCell::new(None));
    let observed = last_heartbeat.clone();
    cluster.filter = Box::new(move |sender, _, message| match message {
        PeerMessage::Heartbeat(heartbeat) => {
            if sender == 6 {
                observed.replace(Some(heartbeat.clone()));
            }
            heartbeat.height.0 = 0;
            heartbeat
                .echo
                .iter_mut()
                .for_each(|(_, mark)| *mark = Default::default());
            true
        }
        message => matches!(
            message,
            PeerMessage::ClockProbe { .. } | PeerMessage::ClockReply { .. }
        ),
    });
    install_files(cluster, 6, files);
    if let Err(error) = cluster.replicas[6].disk.contents.open_view() {
        assert!(matches!(error, StorageError::Corrupt(_)), "{error}");
        return None;
    }
    cluster.start_nodes(&[6]);
    cluster.run_millis(1);
    let progress = last_heartbeat.take().unwrap().progress.progress;
    cluster.run_millis(60);
    cluster
        .get_status(6)
        .attestation_stop_reason
        .is_none()
        .then_some(progress)
}

#[test]
#[ignore = "takes over 10 s"]
fn r6_damage_at_any_position_of_the_logs_is_harmless_or_detected() {
    let mut cluster = ReplicaCluster::start();
    commit_to_log_end(&mut cluster, &ALL);
    let decided_files = read_files(&cluster, 6);
    vote_without_deciding(&mut cluster);
    let (undecided_files, height) = (read_files(&cluster, 6), cluster.get_status(6).height);
    let mut restart_replica = |files: &Files| restart_from_files(&mut cluster, files);
    for (files, has_votes) in [(decided_files, false), (undecided_files, true)] {
        let expected = restart_replica(&files).unwrap();
        assert_eq!(
            (expected.height, expected.vote_record_count > 0),
            (height.next(), has_votes)
        );
        for name in [
            VOTE_LOG.into(),
            VOTE_COPY.into(),
            find_commit_log(&files),
            PROGRESS_FILE.into(),
        ] {
            for (offset, damaged) in list_damages(&files[&name]) {
                let mut files = files.clone();
                files.remove(&name);
                files.extend(damaged.map(|bytes| (name.clone(), bytes)));
                let actual = restart_replica(&files);
                assert!(
                    actual.is_none_or(|actual| actual == expected),
                    "{name} at offset {offset}: {actual:?}"
                );
            }
        }
    }
}

#[test]
fn r6_replica_without_its_progress_record_rejoins_but_one_damaged_sector_is_harmless() {
    let mut cluster = ReplicaCluster::start();
    for (damaged_offsets, expected) in [
        (&[30][..], false),
        (&[4126], false),
        (&Vec::from_iter(0..4096), false),
        (&[30, 4126], true),
    ] {
        let mut files = read_files(&cluster, 6);
        for offset in damaged_offsets {
            files.get_mut(PROGRESS_FILE).unwrap()[*offset] ^= 1;
        }
        install_files(&mut cluster, 6, &files);
        cluster.start_nodes(&[6]);
        assert_eq!(is_rejoining(&cluster, 6), expected);
        cluster.wait_until_attesting(&[6]);
    }
}

#[test]
fn r6_replicas_that_lose_their_last_block_attest_nothing_before_they_have_it_again() {
    const SIGNERS: [usize; 5] = [0, 1, 2, 3, 4];
    for (damaged, loses_votes) in [
        (&SIGNERS[..3], true),
        (&SIGNERS[..3], false),
        (&SIGNERS[..], false),
    ] {
        let mut cluster = ReplicaCluster::start();
        commit_to_log_end(&mut cluster, &ALL);
        // Every second block ends a segment.
        cluster.decide_command(create_enrolment(98));
        cluster.kill_nodes(&[5, 6]);
        let id = cluster.submit_command(&SIGNERS, create_revocation(0));
        cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 5);
        let (expected_header, height) =
            (cluster.get_attested_header(0), cluster.get_status(0).height);
        cluster.kill_nodes(&SIGNERS);
        for &index in damaged {
            let mut files = read_files(&cluster, index);
            files.get_mut(&find_commit_log(&files)).unwrap().pop();
            if loses_votes {
                for name in [VOTE_LOG, VOTE_COPY] {
                    files.get_mut(name).unwrap().truncate(100);
                }
            }
            install_files(&mut cluster, index, &files);
        }
        let restarted_at = cluster.get_time();
        cluster.start_nodes(&[damaged, &[5, 6]].concat());
        assert!(cluster.get_status(0).height < height);
        cluster.run_millis(5000);
        // Replicas that still have their votes commit the block again by themselves.
        assert_eq!(cluster.get_status(0).height < height, loses_votes);
        cluster.start_nodes(&SIGNERS[damaged.len()..]);
        cluster.wait_until_attesting(&ALL);
        for &index in damaged {
            for attestation in cluster.list_attestations(index, restarted_at) {
                assert_eq!(attestation.get_statement().header_hash, expected_header);
            }
        }
        cluster.wait_until_tables_match(0, 6);
    }
}

#[test]
fn r6_rollback_is_detected_after_a_power_loss_of_all_peers() {
    for is_decided in [true, false] {
        let mut cluster = ReplicaCluster::start();
        let old_files = read_files(&cluster, 6);
        if is_decided {
            cluster.decide_command(create_revocation(0));
        } else {
            vote_without_deciding(&mut cluster);
        }
        for (seed, replica) in (0..).zip(&cluster.replicas) {
            replica.disk.contents.lose_power(seed);
        }
        install_files(&mut cluster, 6, &old_files);
        cluster.filter = Box::new(|_, _, message| !matches!(message, PeerMessage::Consensus(_)));
        cluster.start_nodes(&ALL);
        cluster.run_millis(1000);
        assert!(is_rejoining(&cluster, 6));
        cluster.remove_filter();
        cluster.wait_until_attesting(&ALL);
    }
}

#[test]
fn r6_start_without_the_data_directory_does_not_make_it_count_as_rolled_back() {
    let mut cluster = ReplicaCluster::start();
    cluster.kill_nodes(&[5, 6]);
    let id = cluster.submit_command(&ALL, create_revocation(0));
    cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 5);
    cluster.kill_nodes(&[4]);
    let disks = [5, 6].map(|index| std::mem::take(&mut cluster.replicas[index].disk.contents));
    cluster.start_nodes(&[5, 6]);
    cluster.wait_until(|cluster| {
        cluster
            .get_status(5)
            .height
            .min(cluster.get_status(6).height)
            == cluster.get_status(0).height
    });
    cluster.run_millis(1000);
    [
        cluster.replicas[5].disk.contents,
        cluster.replicas[6].disk.contents,
    ] = disks;
    cluster.start_nodes(&[5, 6]);
    cluster.wait_until_attesting(&[5, 6]);
}

#[test]
fn r6_damaged_vote_is_detected_without_the_unsynced_progress_record() {
    let mut cluster = ReplicaCluster::start();
    commit_to_log_end(&mut cluster, &ALL);
    cluster.run_millis(500);
    let synced_files = read_files(&cluster, 6);
    let vote_count = Rc::new(Cell::new(0));
    let counter = vote_count.clone();
    cluster.filter = Box::new(move |sender, _, message| {
        let is_vote = matches!(message, PeerMessage::Consensus(Message::Vote(_)));
        counter.update(|count| count + u32::from(is_vote && sender == 6));
        !is_vote
    });
    cluster.submit_command(&ALL, create_revocation(0));
    assert!(cluster.wait_until(|_| vote_count.get() > 0).as_millis() < 250);
    // On a slow disk, a power loss precedes the background sync of the progress record.
    let mut files = read_files(&cluster, 6);
    files.insert(PROGRESS_FILE.into(), synced_files[PROGRESS_FILE].clone());
    let expected = restart_from_files(&mut cluster, &files).unwrap();
    assert!(expected.vote_record_count > 0);
    let vote_log = files[VOTE_LOG].clone();
    for (_, damaged) in list_damages(&vote_log) {
        files.extend(damaged.map(|bytes| (VOTE_LOG.into(), bytes)));
        let actual = restart_from_files(&mut cluster, &files);
        assert!(
            actual.is_none_or(|actual| actual == expected),
            "progress is {actual:?}, expected {expected:?}"
        );
    }
}

/// Damages the vote log of replica 6 after power losses that keep different unsynced writes.
fn assert_damage_after_power_loss_is_detected(cluster: &mut ReplicaCluster) {
    let disk = cluster.replicas[6].disk.contents.copy_contents();
    let expected = restart_from_files(cluster, &disk.read_files().unwrap()).unwrap();
    assert!(expected.vote_record_count > 0);
    let files_by_progress_record = BTreeMap::from_iter((0..32).map(|seed| {
        let disk = disk.copy_contents();
        disk.lose_power(seed);
        let files = disk.read_files().unwrap();
        let own_copies = [0, 4096].map(|offset| files[PROGRESS_FILE][offset..][..512].to_vec());
        (own_copies, files)
    }));
    for mut files in files_by_progress_record.into_values() {
        assert_eq!(restart_from_files(cluster, &files), Some(expected));
        let log = files[VOTE_LOG].clone();
        for (offset, damaged) in list_damages(&log) {
            files.extend(damaged.map(|bytes| (VOTE_LOG.into(), bytes)));
            let actual = restart_from_files(cluster, &files);
            assert!(
                actual.is_none_or(|actual| actual == expected),
                "offset {offset}: progress is {actual:?}, expected {expected:?}"
            );
        }
    }
}

#[test]
fn r6_damage_to_a_vote_sent_just_before_a_power_loss_is_detected() {
    let mut cluster = ReplicaCluster::start();
    commit_to_log_end(&mut cluster, &ALL);
    cluster.run_millis(500);
    let vote_count = Rc::new(Cell::new(0));
    let counter = vote_count.clone();
    cluster.filter = Box::new(move |sender, _, message| {
        let is_vote = matches!(message, PeerMessage::Consensus(Message::Vote(_)));
        counter.update(|count| count + u32::from(is_vote && sender == 6));
        !is_vote
    });
    cluster.submit_command(&ALL, create_revocation(0));
    assert!(cluster.wait_until(|_| vote_count.get() > 0).as_millis() < 250);
    assert_damage_after_power_loss_is_detected(&mut cluster);
}
