//! Replicas delete a pruned log at their own pace, and lose neither a later entry nor a digest (R5).

use std::time::Duration;

use qlease_core::codec;
use qlease_dst::{ALL, ReplicaCluster};
use qlease_registry::{
    ArchiveEnd, Command, ConfigurationChange, DecisionRecord, Request, Response, SignedDecision,
    encode_log_key,
};
use qlease_replica::message::PeerMessage;
use qlease_replica::storage::{MemoryStorage, Table};

use super::create_revocation;

/// Commits `count` revocations in blocks of up to 50.
fn commit_revocations(cluster: &mut ReplicaCluster, count: usize) -> Vec<SignedDecision> {
    let decisions = Vec::from_iter((0..count).map(|_| cluster.sign_command(create_revocation(0))));
    for chunk in decisions.chunks(50) {
        let requests = chunk.iter().cloned().map(Request::Submit);
        let id = requests
            .map(|request| cluster.send_request(&ALL, request))
            .max();
        cluster.wait_until(|cluster| cluster.list_receipt_times(id.unwrap()).len() >= 5);
    }
    decisions
}

/// Creates the command that prunes all decisions of replica 0, and returns it with their count.
fn create_pruning(cluster: &ReplicaCluster, expected_version: u64) -> (Command, u64) {
    let (_, value) = cluster.read_table(0, Table::Results).pop_last().unwrap();
    let record: DecisionRecord = codec::decode(&value, usize::MAX).unwrap();
    let change = ConfigurationChange::PruneLog(ArchiveEnd::from(&record));
    (
        Command::Configure {
            expected_version,
            change,
        },
        record.sequence,
    )
}

/// Waits until each of `indexes` is ready, and stores only what follows `sequence`.
fn wait_until_pruned(cluster: &mut ReplicaCluster, indexes: &[usize], sequence: u64) {
    for &index in indexes {
        cluster.wait_until(|cluster| {
            let has_no_earlier_key = |table| {
                let first = cluster.read_table(index, table).pop_first();
                first.is_some_and(|(key, _)| key == encode_log_key(sequence + 1))
            };
            !cluster.get_status(index).is_recovering
                && [Table::Audit, Table::Results]
                    .into_iter()
                    .all(has_no_earlier_key)
        });
        cluster.wait_until_tables_match(indexes[0], index);
    }
}

/// Checks that each replica knows every one of `decisions` as pruned, and that none commits again.
fn check_replays(cluster: &mut ReplicaCluster, decisions: &[SignedDecision]) {
    let log = cluster.read_table(0, Table::Audit);
    for signed in decisions {
        let id = cluster.send_request(&ALL, Request::Submit(signed.clone()));
        let responses = Vec::from_iter(cluster.list_responses(id).map(|(_, response)| response));
        assert!(matches!(responses[0], Response::Pruned(_)));
        assert_eq!(responses, [responses[0]; ALL.len()]);
    }
    cluster.run_millis(1000);
    assert_eq!(cluster.read_table(0, Table::Audit), log);
}

fn measure_audit_files(cluster: &ReplicaCluster, index: usize) -> usize {
    let mut files = cluster.replicas[index].disk.contents.read_files().unwrap();
    files.retain(|name, _| name.starts_with("audit-"));
    files.values().map(Vec::len).sum()
}

#[test]
fn r5_empty_and_lagging_replicas_rejoin_a_pruned_cluster_and_know_every_digest() {
    let mut cluster = ReplicaCluster::start();
    let mut decisions = commit_revocations(&mut cluster, 10);
    cluster.kill_nodes(&[5, 6]);
    let mut pruned_sequence = 0;
    for version in 0..2 {
        decisions.extend(commit_revocations(&mut cluster, 150));
        let (command, sequence) = create_pruning(&cluster, version);
        cluster.decide_command(command);
        pruned_sequence = sequence;
    }
    wait_until_pruned(&mut cluster, &ALL[..5], pruned_sequence);
    cluster.replicas[6].disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[5, 6]);
    wait_until_pruned(&mut cluster, &ALL, pruned_sequence);
    check_replays(&mut cluster, &decisions);
    // The rejoined replicas serve the digests too.
    cluster.kill_nodes(&[0]);
    cluster.replicas[1].disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[1]);
    cluster.filter =
        Box::new(|sender, _, message| sender >= 4 || !matches!(message, PeerMessage::Manifest(_)));
    wait_until_pruned(&mut cluster, &ALL[1..], pruned_sequence);
    cluster.start_nodes(&[0]);
    wait_until_pruned(&mut cluster, &ALL, pruned_sequence);
    check_replays(&mut cluster, &decisions);
    commit_revocations(&mut cluster, 1);
    for index in ALL {
        assert!(
            measure_audit_files(&cluster, index) < 200_000,
            "replica {index}"
        );
    }
}

#[test]
fn replicas_that_have_and_have_not_deleted_their_results_give_one_snapshot() {
    let mut cluster = ReplicaCluster::with_options(|options| {
        options.pruning_delay = Duration::from_secs(3600 * u64::from(options.id.0 % 2));
    });
    cluster.kill_nodes(&[6]);
    let decisions = commit_revocations(&mut cluster, 20);
    let (command, sequence) = create_pruning(&cluster, 0);
    cluster.decide_command(command);
    wait_until_pruned(&mut cluster, &[0, 2, 4], sequence);
    assert!(cluster.read_table(1, Table::PrunedDigests).is_empty());
    // Neither kind has three senders by itself, and replicas 1 and 3 do not learn that 6 is current.
    cluster.filter = Box::new(|sender, _, message| match message {
        PeerMessage::Manifest(_) => sender < 3,
        PeerMessage::Heartbeat(heartbeat) if sender == 6 => {
            heartbeat.height.0 = 0;
            true
        }
        _ => true,
    });
    cluster.replicas[6].disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[6]);
    wait_until_pruned(&mut cluster, &[0, 6], sequence);
    assert!(cluster.read_table(1, Table::PrunedDigests).is_empty());
    check_replays(&mut cluster, &decisions);
}

#[test]
fn a_replica_that_is_a_few_seconds_behind_a_pruning_needs_no_snapshot() {
    let mut cluster = ReplicaCluster::start();
    cluster.kill_nodes(&[6]);
    commit_revocations(&mut cluster, 3);
    let (command, sequence) = create_pruning(&cluster, 0);
    cluster.decide_command(command);
    cluster.run_millis(5000);
    cluster.filter = Box::new(|_, _, message| !matches!(message, PeerMessage::Manifest(_)));
    cluster.start_nodes(&[6]);
    wait_until_pruned(&mut cluster, &ALL, sequence);
}

#[test]
#[ignore = "takes over 10 s"]
fn p1_power_loss_at_every_file_operation_of_a_pruning_loses_no_entry_and_no_digest() {
    for first_operation_count in (0..).step_by(ALL.len()) {
        let mut cluster = ReplicaCluster::start();
        let decisions = Vec::from_iter((0..8).flat_map(|_| commit_revocations(&mut cluster, 2)));
        let (command, sequence) = create_pruning(&cluster, 0);
        commit_revocations(&mut cluster, 2);
        let retained =
            (cluster.read_table(0, Table::Audit)).split_off(&encode_log_key(sequence + 1)[..]);
        let size = measure_audit_files(&cluster, 0);
        for index in ALL {
            let operation_count = first_operation_count + index;
            cluster.replicas[index].schedule_power_loss(operation_count, operation_count as u64);
        }
        let signed = cluster.sign_command(command);
        cluster.send_request(&ALL, Request::Submit(signed.clone()));
        cluster.run_millis(1000);
        // The simulated disk writes a checkpoint only when later commits wait for it.
        for _ in 0..4 {
            cluster.submit_command(&ALL, create_revocation(0));
            cluster.run_millis(300);
        }
        let has_lost_power = cluster
            .replicas
            .iter()
            .any(|replica| replica.has_lost_power());
        for replica in &cluster.replicas {
            (replica.disk.contents).lose_power(first_operation_count as u64);
        }
        cluster.start_nodes(&ALL);
        cluster.wait_until_attesting(&ALL);
        let id = cluster.send_request(&ALL, Request::Submit(signed));
        cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == ALL.len());
        wait_until_pruned(&mut cluster, &ALL, sequence);
        check_replays(&mut cluster, &decisions);
        let log = cluster.read_table(0, Table::Audit);
        assert!(retained.iter().all(|(key, value)| log[key] == *value));
        (0..4).for_each(|_| drop(commit_revocations(&mut cluster, 1)));
        for index in ALL {
            let files = cluster.replicas[index].disk.contents.read_files().unwrap();
            assert!(!files.contains_key("audit-00000000.log") && size > 32 << 10);
        }
        if !has_lost_power {
            return assert!(first_operation_count > 50);
        }
    }
}
