//! Bursts of separate revocations, which must cost only waiting (R8).

use std::cell::Cell;
use std::rc::Rc;

use qlease_core::{Digest, Height, ReplicaId, SiteId};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_fixtures::{create_site_enrolment, take_verification_count};
use qlease_registry::{ClientRequest, Request, Role, SignedDecision};
use qlease_replica::message::{AUDIT_ENTRIES_FLAG, PeerMessage};
use qlease_replica::{ClientId, ConnectionId, LinkId};

use super::create_revocation;
use super::decisions::add_operator;

const STEP_MS: u64 = 25;
/// The decisions that 5 Mbit/s carry in one step.
const SLOW_DECISION_COUNT: usize = 5;

/// One connection to each replica, with the same decisions on each.
struct Upload {
    decisions: Vec<SignedDecision>,
    read_counts: [usize; 7],
}

impl Upload {
    /// Enrols `count` robots in `north`, and signs a revocation of each.
    fn new(cluster: &mut ReplicaCluster, count: u32) -> Self {
        cluster.decide_command(create_site_enrolment("north", 1..=count));
        let decisions = (1..=count).map(|index| cluster.sign_command(create_revocation(index)));
        Self {
            decisions: decisions.collect(),
            read_counts: [0; 7],
        }
    }

    /// Lets each replica read up to its entry of `counts`, as the runtime does, and runs one step.
    fn run_step(&mut self, cluster: &mut ReplicaCluster, counts: [usize; 7]) {
        for (index, read_count) in self.read_counts.iter_mut().enumerate() {
            for signed in self.decisions[*read_count..].iter().take(counts[index]) {
                if cluster.is_author_paused(index, &signed.decision.author) {
                    break;
                }
                cluster.send_request(&[index], Request::Submit(signed.clone()));
                *read_count += 1;
            }
        }
        cluster.run_millis(STEP_MS);
    }

    /// Runs steps until `indexes` have committed everything without stopping a site, and returns the
    /// milliseconds that this took.
    fn finish_upload(
        &mut self,
        cluster: &mut ReplicaCluster,
        counts: [usize; 7],
        indexes: &[usize],
    ) -> u64 {
        let step_count = (1..1000).find(|_| {
            self.run_step(cluster, counts);
            let unfinished = indexes.iter().filter(|&&index| {
                let status = cluster.get_status(index);
                assert_eq!(status.overdue_sites, [], "replica {index}");
                status.pending_decision_count > 0 || self.read_counts[index] < self.decisions.len()
            });
            unfinished.count() == 0
        });
        step_count.expect("the burst commits") * STEP_MS
    }
}

/// Drops the messages that `is_dropped` accepts by receiver. Counts the bytes of the others that carry decisions.
fn count_decision_bytes(
    cluster: &mut ReplicaCluster,
    is_dropped: fn(usize, &PeerMessage) -> bool,
) -> Rc<Cell<usize>> {
    let byte_count = Rc::new(Cell::new(0));
    let counter = byte_count.clone();
    cluster.filter = Box::new(move |_, receiver, message| {
        if matches!(
            message,
            PeerMessage::Segment(_) | PeerMessage::Decisions(_) | PeerMessage::Blocks(_)
        ) {
            counter.update(|count| count + borsh::object_length(message).unwrap());
        }
        !is_dropped(receiver, message)
    });
    byte_count
}

#[test]
fn r8_burst_that_a_quorum_receives_slowly_stops_no_site_and_crosses_no_link_twice() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 1500);
    for index in ALL {
        cluster.limit_link(index, 5, 0);
    }
    let byte_count = count_decision_bytes(&mut cluster, |_, _| false);
    let counts = ALL.map(|index| {
        if index < 3 {
            usize::MAX
        } else {
            SLOW_DECISION_COUNT
        }
    });
    let duration_ms = upload.finish_upload(&mut cluster, counts, &ALL);
    assert!(
        duration_ms < 8000,
        "{duration_ms} ms for an upload of 7,500 ms"
    );
    assert!(byte_count.get() < 500_000, "{byte_count:?}");
}

#[test]
fn r8_proposer_that_fails_in_a_burst_on_slow_links_stops_no_site() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 500);
    for index in ALL {
        cluster.limit_link(index, 5, 0);
    }
    let counts = [SLOW_DECISION_COUNT; 7];
    for _ in 0..40 {
        upload.run_step(&mut cluster, counts);
    }
    let proposer = usize::from(cluster.get_status(6).proposer.unwrap().0);
    let mut indexes = ALL;
    indexes.rotate_left(proposer);
    cluster.kill_nodes(&indexes[..2]);
    let duration_ms = upload.finish_upload(&mut cluster, counts, &indexes[2..]);
    assert!(
        duration_ms < 2000,
        "{duration_ms} ms for an upload of 1,500 ms"
    );
}

#[test]
fn r8_blocked_revocation_behind_a_full_window_stops_its_site() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 600);
    cluster.decide_command(create_site_enrolment("south", [1000]));
    upload
        .decisions
        .push(cluster.sign_command(create_revocation(1000)));
    cluster.filter = Box::new(|_, _, message| !matches!(message, PeerMessage::Consensus(_)));
    upload.run_step(&mut cluster, [usize::MAX; 7]);
    assert!(upload.read_counts.iter().all(|count| *count < 600));
    for _ in 0..4100 / STEP_MS {
        upload.run_step(&mut cluster, [usize::MAX; 7]);
    }
    for index in ALL {
        assert!(
            cluster
                .get_status(index)
                .overdue_sites
                .contains(&SiteId::from_name("south"))
        );
    }
}

#[test]
fn backlog_of_a_quorum_loss_commits_without_its_client() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 1500);
    cluster.kill_nodes(&ALL[4..]);
    for _ in 0..2000 / STEP_MS {
        upload.run_step(&mut cluster, [usize::MAX; 7]);
    }
    for index in ALL {
        cluster.limit_link(index, 40, 0);
    }
    cluster.start_nodes(&ALL[4..]);
    cluster.run_millis(4000);
    assert_eq!(cluster.get_status(0).pending_decision_count, 0);
    let size = borsh::object_length(&upload.decisions).unwrap();
    assert!(cluster.get_link(6).received_byte_count < 2 * size);
}

#[test]
fn replica_that_misses_the_proposals_fetches_only_the_decisions_that_it_lacks() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 300);
    let byte_count = count_decision_bytes(&mut cluster, |receiver, message| {
        matches!(message, PeerMessage::GetDecisions(_))
            || (receiver == 6 && matches!(message, PeerMessage::CompactProposal(_)))
    });
    upload.run_step(&mut cluster, [100; 7]);
    upload.read_counts[6] += 20;
    upload.finish_upload(&mut cluster, [100; 7], &ALL);
    cluster.wait_until_tables_match(0, 6);
    assert!(
        (50_000..100_000).contains(&byte_count.get()),
        "{byte_count:?}"
    );
}

#[test]
fn block_of_a_steady_stream_waits_for_no_late_report() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 600);
    let mut height = cluster.get_status(0).height;
    // This ends right after a paced block.
    while upload.read_counts[0] < 400 || cluster.get_status(0).height == height {
        height = cluster.get_status(0).height;
        upload.run_step(&mut cluster, [10; 7]);
    }
    cluster.filter = Box::new(|_, _, message| {
        if let PeerMessage::Heartbeat(heartbeat) = message {
            heartbeat.pending.clear();
        }
        !matches!(message, PeerMessage::Holdings(_))
    });
    let height = cluster.get_status(0).height;
    upload.run_step(&mut cluster, [30; 7]);
    cluster.wait_until(|cluster| cluster.get_status(0).height > height);
    assert_eq!(cluster.get_status(0).pending_decision_count, 0);
}

#[test]
fn peer_that_requests_the_same_blocks_gets_one_repetition() {
    let mut cluster = ReplicaCluster::start();
    for index in 1..4 {
        cluster.decide_command(create_site_enrolment("north", [index]));
    }
    let response_count = Rc::new(Cell::new(0));
    let counter = response_count.clone();
    cluster.filter = Box::new(move |_, _, message| {
        counter.update(|count| count + u32::from(matches!(message, PeerMessage::Blocks(_))));
        true
    });
    for first_height in [1, 2, 3].repeat(10).into_iter().map(Height) {
        cluster.deliver_message(
            0,
            LinkId::Replica(ReplicaId(6)),
            &PeerMessage::GetBlocks { first_height },
        );
    }
    cluster.run_millis(100);
    assert!(
        (1..=2).contains(&response_count.get()),
        "{response_count:?}"
    );
}

#[test]
fn each_replica_verifies_a_decision_once() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 300);
    take_verification_count();
    upload.finish_upload(&mut cluster, [300; 7], &ALL);
    let count = take_verification_count();
    assert!((7 * 300..7 * 400).contains(&count), "{count}");
}

#[test]
fn r8_other_uploads_do_not_make_a_bulk_decision_stop_a_site() {
    for (is_client_registered, crashed) in [(false, &[][..]), (false, &[3, 4]), (true, &[3, 4])] {
        let mut cluster = ReplicaCluster::start();
        cluster.decide_command(create_site_enrolment("north", 1..100));
        cluster.kill_nodes(crashed);
        let operator_key_hash = cluster.operator_key.get_public_key().compute_fingerprint();
        let link = LinkId::Client(ClientId {
            connection: ConnectionId(2),
            key_hash: if is_client_registered {
                operator_key_hash
            } else {
                Digest([7; 32])
            },
        });
        for step in 0..300 {
            if step % 4 == 0 {
                let signed = cluster.sign_command(create_site_enrolment("south", [1000; 600]));
                let request = ClientRequest {
                    id: 0,
                    request: Request::Submit(signed),
                };
                for index in ALL {
                    cluster.deliver_message(index, link, &request);
                }
            }
            if step % 50 == 0 {
                cluster.submit_command(&[0, 1, 2], create_site_enrolment("south", [1001; 600]));
            }
            if step % 23 == 0 {
                cluster.submit_command(&ALL, create_revocation(step / 23));
            }
            cluster.run_millis(100);
            assert_eq!(cluster.get_status(0).overdue_sites, [], "step {step}");
            // Refused uploads defer no fetch at all.
            if crashed.is_empty() && step == 20 {
                assert_eq!(cluster.get_status(0).pending_decision_count, 0);
            }
        }
        assert!(cluster.get_status(0).pending_decision_count <= 1);
    }
}

/// R8 lets a censored revocation keep its site attested for 3 s.
#[test]
fn r8_deadline_of_a_revocation_behind_a_full_window_counts_from_its_submission() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 1500);
    cluster.decide_command(create_site_enrolment("south", [2000]));
    upload
        .decisions
        .push(cluster.sign_command(create_revocation(2000)));
    cluster.filter = Box::new(|_, _, message| !matches!(message, PeerMessage::Consensus(_)));
    // At the longest supported round trip, the peers' reports do not enlarge the window in time.
    for index in ALL {
        cluster.limit_link(index, 100, 400);
    }
    let step_count = (1..400).find(|_| {
        upload.run_step(&mut cluster, [usize::MAX; 7]);
        let overdue_sites = cluster.get_status(0).overdue_sites;
        overdue_sites.contains(&SiteId::from_name("south"))
    });
    let duration_ms = step_count.expect("the site stops") * STEP_MS;
    assert!(
        duration_ms <= 3000 + 2 * STEP_MS,
        "the site stopped after {duration_ms} ms"
    );
}

#[test]
fn r8_stall_that_opens_the_window_and_then_ends_stops_no_site() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 1500);
    cluster.filter = Box::new(|_, _, message| !matches!(message, PeerMessage::Consensus(_)));
    for _ in 0..1700 / STEP_MS {
        upload.run_step(&mut cluster, [usize::MAX; 7]);
    }
    assert_eq!(upload.read_counts, [1500; 7]);
    cluster.remove_filter();
    upload.finish_upload(&mut cluster, [usize::MAX; 7], &ALL);
}

/// A correct peer needs the log once, and once more if a response is lost.
#[test]
fn peer_that_repeats_its_requests_for_ten_seconds_gets_the_log_at_most_twice() {
    let mut cluster = ReplicaCluster::start();
    for index in 1..4 {
        cluster.decide_command(create_site_enrolment("north", [index]));
    }
    let byte_count = count_decision_bytes(&mut cluster, |_, _| false);
    let request = PeerMessage::GetBlocks {
        first_height: Height(1),
    };
    let mut request_log = || {
        cluster.deliver_message(0, LinkId::Replica(ReplicaId(6)), &request);
        cluster.run_millis(250);
        byte_count.take()
    };
    let log_size = request_log();
    assert!(log_size > 0);
    let repeated_size: usize = (1..40).map(|_| request_log()).sum();
    assert!(
        repeated_size <= log_size,
        "{repeated_size} more bytes of a log of {log_size}"
    );
}

#[test]
fn peer_that_requests_overlapping_audit_entries_gets_each_about_twice() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 50);
    upload.finish_upload(&mut cluster, [50; 7], &ALL);
    let entry_count = Rc::new(Cell::new(0));
    let counter = entry_count.clone();
    cluster.filter = Box::new(move |_, _, message| {
        if let PeerMessage::Chunk(chunk) = message {
            counter.update(|count| count + chunk.records.len());
        }
        true
    });
    for sequence in (1..=40).rev() {
        let index = AUDIT_ENTRIES_FLAG + sequence;
        cluster.deliver_message(
            0,
            LinkId::Replica(ReplicaId(6)),
            &PeerMessage::GetChunk { index },
        );
        cluster.run_millis(200);
    }
    assert!(
        (52..=130).contains(&entry_count.get()),
        "{entry_count:?} of 52"
    );
}

#[test]
fn disconnected_proposers_cost_no_timeout() {
    let mut cluster = ReplicaCluster::start();
    let mut indexes = ALL;
    indexes.rotate_left(cluster.get_status(6).proposer.unwrap().0.into());
    cluster.kill_nodes(&indexes[..2]);
    cluster.run_millis(1600);
    let id = cluster.submit_command(&ALL, create_revocation(0));
    let latency = cluster.wait_until(|cluster| cluster.list_responses(id).count() == 5);
    // One delay of 2 ms for each failed round, and three for the commit.
    assert_eq!(latency.as_millis(), 10);
}

/// Returns the milliseconds until a second operator's revocation is acknowledged. It is submitted in a
/// burst, when the proposer and its successor fail `step_count` steps after a proposal that one
/// replica did not receive.
fn measure_revocation_in_burst(step_count: u64) -> u64 {
    let mut cluster = ReplicaCluster::start();
    let key = add_operator(&mut cluster, Role::Administrator);
    let mut upload = Upload::new(&mut cluster, 500);
    for index in ALL {
        cluster.limit_link(index, 5, 70);
    }
    let mut indexes = ALL;
    indexes.rotate_left(cluster.get_status(6).proposer.unwrap().0.into());
    let counts = [SLOW_DECISION_COUNT; 7];
    for _ in 0..10 {
        upload.run_step(&mut cluster, counts);
    }
    let has_proposed = Rc::new(Cell::new(false));
    let filter_flag = has_proposed.clone();
    cluster.filter = Box::new(move |sender, receiver, message| {
        let is_dropped = (sender, receiver) == (indexes[0], indexes[6])
            && matches!(message, PeerMessage::CompactProposal(_));
        filter_flag.set(filter_flag.get() || is_dropped);
        !is_dropped
    });
    (0..100)
        .find(|_| {
            upload.run_step(&mut cluster, counts);
            has_proposed.get()
        })
        .expect("the proposer sends a compact proposal");
    for _ in 0..step_count {
        upload.run_step(&mut cluster, counts);
    }
    cluster.kill_nodes(&indexes[..2]);
    let mut decision = cluster.sign_command(create_revocation(0)).decision;
    decision.author = key.get_public_key().compute_fingerprint();
    let id = cluster.send_request(&ALL, Request::Submit(decision.sign(&key)));
    let step_count = (1..1000).find(|_| {
        upload.run_step(&mut cluster, counts);
        cluster.list_receipt_times(id).len() >= 5
    });
    step_count.expect("the revocation is acknowledged") * STEP_MS
}

/// The limit is the target with two faulty replicas. With no block in progress, the time is 2.5 s.
#[test]
#[should_panic(expected = "known bug burst-delays-revocation-on-slow-links")]
fn burst_on_slow_links_delays_no_other_operator_beyond_three_seconds() {
    for step_count in (3..12).rev() {
        let duration_ms = measure_revocation_in_burst(step_count);
        assert!(
            duration_ms <= 3000,
            "known bug burst-delays-revocation-on-slow-links: {duration_ms} ms at step {step_count}"
        );
    }
}

#[test]
#[should_panic(expected = "known bug revocation-deadline-excludes-backlog")]
fn r8_revocation_behind_a_committing_backlog_commits_or_stops_its_site_in_time() {
    let mut cluster = ReplicaCluster::start();
    let mut upload = Upload::new(&mut cluster, 3000);
    cluster.decide_command(create_site_enrolment("south", [8000]));
    upload
        .decisions
        .push(cluster.sign_command(create_revocation(8000)));
    for index in ALL {
        cluster.limit_link(index, 100, 300);
    }
    let height = cluster.get_status(0).height;
    for _ in 0..3000 / STEP_MS + 2 {
        upload.run_step(&mut cluster, [usize::MAX; 7]);
    }
    let status = cluster.get_status(0);
    assert!(status.height > height, "the backlog does not commit");
    let unread_count = upload.decisions.len() - upload.read_counts[0];
    assert!(
        status.overdue_sites.contains(&SiteId::from_name("south"))
            || (unread_count == 0 && status.pending_decision_count == 0),
        "known bug revocation-deadline-excludes-backlog: south is still attested after 3 s"
    );
}
