//! Repeated messages, floods of one author, and proposers that favour them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qlease_consensus::{Block, Claim, Message, SignedStatement, Statement, ValidatorSet};
use qlease_core::{Digest, ReplicaId, Signature, SigningKey, SiteId, codec};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_fixtures::create_site_enrolment;
use qlease_fixtures::take_verification_count;
use qlease_registry::{
    Command, ConfigurationChange, KeyRegistration, Request, Response, Role, SignedDecision,
};
use qlease_replica::message::{Nonce, Payload, PeerMessage};
use qlease_replica::storage::Table;

use super::decisions::add_operator;
use super::{create_enrolment, create_revocation};

fn add_south_operator(cluster: &mut ReplicaCluster) -> SigningKey {
    add_operator(
        cluster,
        Role::SiteOperator(vec![SiteId::from_name("south")]),
    )
}

/// Signs, with `key`, a decision that revokes the robot `robot_index` `entry_count` times.
fn sign_revocations(
    cluster: &mut ReplicaCluster,
    key: &SigningKey,
    robot_index: u32,
    entry_count: usize,
) -> SignedDecision {
    let change = create_revocation(robot_index).get_robot_changes()[0].clone();
    let mut decision = cluster
        .sign_command(Command::ChangeRobots(vec![change; entry_count]))
        .decision;
    decision.author = key.get_public_key().compute_fingerprint();
    decision.sign(key)
}

fn is_committed(cluster: &ReplicaCluster, id: u64) -> bool {
    cluster
        .list_responses(id)
        .any(|(_, response)| matches!(response, Response::Committed(_)))
}

/// Returns the number of blocks until `command` commits.
fn count_blocks_until_committed(
    cluster: &mut ReplicaCluster,
    indexes: &[usize],
    command: Command,
) -> u64 {
    let first_height = cluster.get_status(6).height.0;
    let id = cluster.submit_command(indexes, command);
    cluster.wait_until(|cluster| is_committed(cluster, id));
    cluster.get_status(6).height.0 - first_height
}

fn create_rotation() -> Command {
    Command::Configure {
        expected_version: 0,
        change: ConfigurationChange::RotateAttestationKeys,
    }
}

/// Lets the current proposer, whose index it returns, change each payload that it sends.
pub(super) fn rewrite_payloads(
    cluster: &mut ReplicaCluster,
    rewrite: impl Fn(u64, &mut Payload) + 'static,
) -> usize {
    let proposer = usize::from(cluster.get_status(6).proposer.unwrap().0);
    let key = cluster.replicas[proposer].options.identity_key.clone();
    let mut bundle = cluster.bundle.clone();
    cluster.filter = Box::new(move |sender, _, message| {
        let (statement, block) = match message {
            _ if sender != proposer => return true,
            PeerMessage::Heartbeat(heartbeat) => {
                bundle.epoch = heartbeat.open_epoch;
                return true;
            }
            PeerMessage::Consensus(Message::Proposal { proposal, block }) => {
                (proposal.statement, &**block)
            }
            PeerMessage::CompactProposal(compact) => {
                (compact.proposal.statement, &compact.block.partial_block)
            }
            _ => return true,
        };
        let mut payload = Payload::decode(&block.payload).unwrap();
        rewrite(block.height.0, &mut payload);
        let block = Arc::new(Block {
            payload: codec::encode(&payload),
            ..*block
        });
        let claim = Claim::Proposal {
            block_digest: block.compute_digest(),
            polka_round: None,
        };
        let proposal = SignedStatement::sign(
            Statement { claim, ..statement },
            &ValidatorSet::new(&bundle),
            &key,
        );
        *message = PeerMessage::Consensus(Message::Proposal { proposal, block });
        true
    });
    proposer
}

/// Drops the messages that `is_dropped` accepts, and counts those from replica 0 to replica 1 that
/// `is_counted` accepts.
fn count_messages(
    cluster: &mut ReplicaCluster,
    is_dropped: fn(usize, &PeerMessage) -> bool,
    is_counted: fn(&PeerMessage) -> bool,
) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let filter_count = count.clone();
    cluster.filter = Box::new(move |sender, receiver, message| {
        filter_count.set(
            filter_count.get() + u32::from((sender, receiver) == (0, 1) && is_counted(message)),
        );
        !is_dropped(sender, message)
    });
    count
}

/// Asserts that a stalled cluster repeats a message about every 2 s, and verifies no repetition.
#[track_caller]
fn assert_backoff(cluster: &mut ReplicaCluster, message_count: &Cell<u32>) {
    cluster.run_millis(4000);
    message_count.set(0);
    take_verification_count();
    cluster.run_millis(10_000);
    assert_eq!(take_verification_count(), 0, "signatures were verified");
    assert!((4..=5).contains(&message_count.get()), "{message_count:?}");
}

/// The scripted gateway verifies a signature whenever a hash chain starts.
fn create_cluster_with_long_chains() -> ReplicaCluster {
    ReplicaCluster::with_options(|options| {
        options.schedule = qlease_replica::AttestationSchedule::new(50, 200_000)
    })
}

#[test]
fn repeated_key_registrations_and_votes_back_off_and_are_not_verified() {
    let predicates: [fn(&PeerMessage) -> bool; 2] = [
        |message| matches!(message, PeerMessage::KeyRegistration(_)),
        |message| matches!(message, PeerMessage::Consensus(_)),
    ];
    for is_counted in predicates {
        let mut cluster = create_cluster_with_long_chains();
        count_blocks_until_committed(&mut cluster, &ALL, create_rotation());
        let count = count_messages(
            &mut cluster,
            |_, message| matches!(message, PeerMessage::Consensus(_)),
            is_counted,
        );
        assert_backoff(&mut cluster, &count);
    }
}

#[test]
fn repeated_closings_back_off_and_are_not_verified() {
    let mut cluster = create_cluster_with_long_chains();
    let count = count_messages(
        &mut cluster,
        |sender, message| sender >= 3 && matches!(message, PeerMessage::Closing(..)),
        |message| matches!(message, PeerMessage::Closing(..)),
    );
    cluster.submit_command(&ALL, create_rotation());
    assert_backoff(&mut cluster, &count);
}

#[test]
fn repeated_requests_for_a_decision_back_off() {
    let mut cluster = create_cluster_with_long_chains();
    let count = count_messages(
        &mut cluster,
        |_, message| {
            matches!(
                message,
                PeerMessage::Consensus(_) | PeerMessage::Decisions(_)
            )
        },
        |message| matches!(message, PeerMessage::GetDecisions(_)),
    );
    cluster.submit_command(&[1], create_enrolment(1));
    assert_backoff(&mut cluster, &count);
}

#[test]
fn backoff_does_not_delay_the_commit_after_an_outage() {
    for outage_ms in [10_000, 11_000] {
        let mut cluster = ReplicaCluster::start();
        cluster.filter = Box::new(|_, _, _| false);
        let id = cluster.submit_command(&ALL, create_enrolment(1));
        cluster.run_millis(outage_ms);
        cluster.remove_filter();
        let latency = cluster.wait_until(|cluster| is_committed(cluster, id));
        assert!(latency < Duration::from_millis(600), "{latency:?}");
    }
}

#[test]
fn r8_backlog_of_one_author_delays_no_other_decision() {
    let mut cluster = ReplicaCluster::start();
    let key = add_south_operator(&mut cluster);
    let mut last_id = 0;
    for _ in 0..40 {
        let signed = sign_revocations(&mut cluster, &key, 0, 10_000);
        last_id = cluster.send_request(&ALL, Request::Submit(signed));
    }
    for (command, block_count_max) in [
        (create_revocation(0), 2),
        (create_site_enrolment("north", 1..10_001), 5),
    ] {
        let block_count = count_blocks_until_committed(&mut cluster, &ALL, command);
        assert!(block_count <= block_count_max, "{block_count} blocks");
    }
    assert!(!is_committed(&cluster, last_id));
}

#[test]
fn r8_backlog_of_one_author_does_not_keep_a_revocation_from_being_forwarded() {
    let mut cluster = ReplicaCluster::start();
    let key = add_south_operator(&mut cluster);
    cluster.filter = Box::new(|_, _, message| !matches!(message, PeerMessage::Consensus(_)));
    for _ in 0..200 {
        let signed = sign_revocations(&mut cluster, &key, 0, 1);
        cluster.send_request(&ALL, Request::Submit(signed));
    }
    cluster.submit_command(&[3], create_revocation(0));
    cluster.run_millis(4000);
    for index in ALL {
        assert_eq!(
            cluster.get_status(index).overdue_sites,
            [SiteId::from_name("north")]
        );
    }
}

#[test]
fn r8_proposer_that_fills_its_blocks_from_one_author_is_replaced() {
    let mut cluster = ReplicaCluster::start();
    let key = add_south_operator(&mut cluster);
    // Each payload is full, and no other replica holds its decisions.
    let payloads =
        Vec::from_iter((0..2).map(|_| {
            Vec::from_iter((0..1920).map(|_| sign_revocations(&mut cluster, &key, 0, 1)))
        }));
    let first_full_height = Rc::new(Cell::new(u64::MAX));
    let filter_height = first_full_height.clone();
    rewrite_payloads(&mut cluster, move |height, payload| {
        let index = height.checked_sub(filter_height.get());
        payload.decisions = index
            .and_then(|index| payloads.get(index as usize))
            .cloned()
            .unwrap_or_default();
    });
    let id = cluster.submit_command(&ALL, create_revocation(0));
    let height = cluster.get_status(6).height.0 + 1;
    cluster.wait_until(|cluster| {
        ALL.iter()
            .all(|index| cluster.get_status(*index).height.0 == height)
    });
    // All replicas pause between two blocks until the revocation is overdue.
    first_full_height.set(height + 1);
    cluster.pause_all_nodes(Duration::from_millis(600));
    cluster.wait_until(|cluster| cluster.get_status(6).height.0 > height);
    assert!(is_committed(&cluster, id));
}

#[test]
fn r8_deadline_covers_a_revocation_that_becomes_effective_behind_a_backlog() {
    let mut cluster = ReplicaCluster::start();
    let key = add_south_operator(&mut cluster);
    // Only replica 6 holds the revocations, so they stay pending.
    cluster.filter = Box::new(|_, _, message| !matches!(message, PeerMessage::GetDecisions(_)));
    for (robot_index, entry_count) in [(0, 10_000); 12].into_iter().chain([(1, 1)]) {
        let signed = sign_revocations(&mut cluster, &key, robot_index, entry_count);
        cluster.send_request(&[6], Request::Submit(signed));
    }
    cluster.run_millis(3500);
    // Only the second enrolment concerns a pending revocation.
    for robot_index in [2, 1] {
        assert_eq!(cluster.get_status(6).overdue_sites, []);
        let height = cluster.get_status(6).height;
        cluster.submit_command(
            &ALL,
            create_site_enrolment("south", robot_index..robot_index + 1),
        );
        cluster.wait_until(|cluster| cluster.get_status(6).height > height);
    }
    for _ in 0..1000 {
        assert_eq!(
            cluster.get_status(6).overdue_sites,
            [SiteId::from_name("south")]
        );
        cluster.run_millis(1);
    }
}

#[test]
fn r11_proposer_that_omits_key_registrations_is_replaced() {
    let mut cluster = ReplicaCluster::start();
    let proposer = rewrite_payloads(&mut cluster, |_, payload| payload.key_registrations.clear());
    cluster.decide_command(create_rotation());
    cluster.run_millis(1000);
    let status = cluster.get_status(6);
    assert_ne!(usize::from(status.proposer.unwrap().0), proposer);
    cluster.run_millis(1000);
    assert_eq!(
        cluster.get_status(6).height,
        status.height,
        "a registration is still pending"
    );
}

#[test]
fn peer_that_shows_each_replica_another_nonce_rarely_replaces_a_correct_proposer() {
    let mut cluster = ReplicaCluster::start();
    let rounds = Rc::new(RefCell::new(Vec::new()));
    let (filter_rounds, mut nonce_count) = (rounds.clone(), 0u128);
    cluster.filter = Box::new(move |sender, _, message| {
        match message {
            PeerMessage::Heartbeat(heartbeat) if sender == 6 => {
                nonce_count += 1;
                heartbeat.session = Nonce(nonce_count.to_le_bytes());
                heartbeat.is_rejoining = true;
            }
            PeerMessage::Consensus(Message::Proposal { proposal, .. }) => {
                filter_rounds.borrow_mut().push(proposal.statement.round)
            }
            _ => {}
        }
        true
    });
    cluster.run_millis(2500);
    rounds.take();
    cluster.run_millis(5000);
    assert_eq!(rounds.take().into_iter().max(), Some(0));
}

/// Returns whether replica 0 accuses replica 6 after every second heartbeat of `duration_ms` had an
/// earlier session. Steady commits make heartbeats frequent, as in a burst of retransmissions.
fn is_accused_after_alternation(duration_ms: u32) -> bool {
    let mut cluster = ReplicaCluster::start();
    let mut is_earlier_session = false;
    cluster.filter = Box::new(move |sender, receiver, message| {
        if let (6, 0, PeerMessage::Heartbeat(heartbeat)) = (sender, receiver, message) {
            is_earlier_session = !is_earlier_session;
            if is_earlier_session {
                heartbeat.session = Nonce([1; 16]);
            }
        }
        true
    });
    for index in 1..=duration_ms / 100 {
        cluster.submit_command(&ALL, create_enrolment(index));
        cluster.run_millis(100);
    }
    let evidence = cluster.get_status(0).evidence;
    evidence
        .iter()
        .any(|entry| entry.replica_id.0 == 6 && entry.kind == "duplicate_process")
}

#[test]
fn late_heartbeats_of_an_ended_process_are_no_evidence_and_two_live_processes_are() {
    assert!(!is_accused_after_alternation(1000));
    assert!(is_accused_after_alternation(3000));
}

/// Lets the proposer apply `pad_payload`. Nothing is submitted, so the log may grow by the
/// certificates of its blocks and little else.
#[track_caller]
fn assert_padding_is_not_stored(
    mut cluster: ReplicaCluster,
    pad_payload: impl Fn(&mut Payload) + 'static,
) {
    const BLOCK_SIZE_MAX: usize = 32 << 10;
    let proposer = rewrite_payloads(&mut cluster, move |_, payload| pad_payload(payload));
    // A new recovery nonce in each heartbeat keeps the log busy.
    let mut pad_block = std::mem::replace(&mut cluster.filter, Box::new(|_, _, _| true));
    let mut nonce_count = 0u128;
    cluster.filter = Box::new(move |sender, receiver, message| {
        if let PeerMessage::Heartbeat(heartbeat) = message
            && sender == (proposer + 1) % 7
        {
            nonce_count += 1;
            heartbeat.session = Nonce(nonce_count.to_le_bytes());
            heartbeat.is_rejoining = true;
        }
        pad_block(sender, receiver, message)
    });
    let measure_log = |cluster: &ReplicaCluster| {
        let index = (proposer + 2) % 7;
        let blocks = cluster.read_table(index, Table::Blocks);
        let size: usize = blocks.values().map(Vec::len).sum();
        (cluster.get_status(index).height.0 as usize, size)
    };
    let (first_height, first_size) = measure_log(&cluster);
    cluster.run_millis(2000);
    let (height, size) = measure_log(&cluster);
    let (block_count, size) = (height - first_height, size - first_size);
    assert!(
        block_count > 0 && size <= block_count * BLOCK_SIZE_MAX,
        "{block_count} blocks took {size} bytes in 2 s"
    );
}

#[test]
fn proposer_cannot_fill_the_disks_with_decisions_that_nobody_signed() {
    let mut cluster = ReplicaCluster::start();
    let mut forged = cluster.sign_command(create_revocation(0));
    forged.decision.author = Digest([7; 32]);
    assert_padding_is_not_stored(cluster, move |payload| {
        payload.decisions = vec![forged.clone(); 700]
    });
}

#[test]
fn proposer_cannot_fill_the_disks_with_copies_of_a_valid_decision() {
    let mut cluster = ReplicaCluster::start();
    let signed = cluster.sign_command(create_revocation(0));
    assert_padding_is_not_stored(cluster, move |payload| {
        payload.decisions = vec![signed.clone(); 700]
    });
}

#[test]
fn proposer_cannot_fill_the_disks_with_an_applied_decision() {
    let mut cluster = ReplicaCluster::start();
    let signed = cluster.sign_command(create_site_enrolment("north", 1..2000));
    let id = cluster.send_request(&ALL, Request::Submit(signed.clone()));
    cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 7);
    assert_padding_is_not_stored(cluster, move |payload| {
        payload.decisions = vec![signed.clone()]
    });
}

#[test]
fn proposer_cannot_fill_the_disks_with_a_key_registration() {
    let cluster = ReplicaCluster::start();
    let signature = Signature::from_bytes(&vec![0; 100_000]);
    let registration = KeyRegistration {
        epoch: cluster.bundle.epoch,
        replica_id: ReplicaId(0),
        registration_index: 1,
        attestation_key: cluster.operator_key.get_public_key().clone(),
        identity_signature: signature.clone(),
        possession_signature: signature,
    };
    assert_padding_is_not_stored(cluster, move |payload| {
        payload.key_registrations = vec![registration.clone()]
    });
}

#[test]
fn correct_proposer_loses_no_round_when_the_author_of_pending_decisions_is_removed() {
    let mut cluster = ReplicaCluster::start();
    let key = add_south_operator(&mut cluster);
    cluster.filter = Box::new(|_, _, message| {
        if let PeerMessage::Consensus(Message::Vote(vote)) = message {
            assert_ne!(vote.statement.claim, Claim::Prevote(None));
        }
        true
    });
    let mut ids = Vec::new();
    for step in 0..100 {
        if step == 50 {
            let change =
                ConfigurationChange::RemoveOperator(key.get_public_key().compute_fingerprint());
            cluster.submit_command(
                &ALL,
                Command::Configure {
                    expected_version: 1,
                    change,
                },
            );
        }
        let signed = sign_revocations(&mut cluster, &key, 0, 1);
        ids.push(cluster.send_request(&ALL, Request::Submit(signed)));
        cluster.run_millis(1);
    }
    cluster.decide_command(create_revocation(0));
    assert!(is_committed(&cluster, ids[0]) && !is_committed(&cluster, ids[99]));
}
