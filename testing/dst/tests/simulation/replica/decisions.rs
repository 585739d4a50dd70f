//! R2 and R8: the path of a decision from submission to its receipts.

use std::time::Duration;

use qlease_core::{SignatureSuite, SigningKey, SiteId};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_fixtures::create_site_enrolment;
use qlease_registry::{
    Command, ConfigurationChange, Operator, Query, Rejection, Request, Response, Role,
};
use qlease_replica::message::PAYLOAD_DECISION_COUNT_MAX;

use super::create_revocation;

const RECEIPT_DELAY: Duration = Duration::from_millis(700);

/// Adds a second operator as the first configuration change, and returns its key.
pub(crate) fn add_operator(cluster: &mut ReplicaCluster, role: Role) -> SigningKey {
    let key = SigningKey::from_seed(SignatureSuite::default(), [1; 32]);
    let change = ConfigurationChange::AddOperator(Operator {
        name: "second".into(),
        public_key: key.get_public_key().clone(),
        role,
        limits: Default::default(),
    });
    cluster.decide_command(Command::Configure {
        expected_version: 0,
        change,
    });
    key
}

#[test]
fn r2_receipt_follows_the_commit_by_the_receipt_delay() {
    let mut cluster = ReplicaCluster::start();
    let id = cluster.submit_command(&ALL, create_revocation(0));
    cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 7);
    let responses: Vec<_> = cluster.list_responses(id).collect();
    for pair in responses.chunks(2) {
        let [
            (committed_at, Response::Committed(record)),
            (signed_at, Response::Receipt(receipt)),
        ] = pair
        else {
            panic!("unexpected responses {pair:?}")
        };
        assert_eq!(*record, receipt.record);
        // The delay starts at the next clock reading, and the simulated timers have steps of 1 ms.
        assert_eq!(
            *signed_at,
            *committed_at + Duration::from_millis(1) + RECEIPT_DELAY
        );
    }
}

#[test]
fn r2_delay_starts_again_after_a_restart() {
    let mut cluster = ReplicaCluster::start();
    let request = Request::Submit(cluster.sign_command(create_revocation(0)));
    cluster.send_request(&ALL, request.clone());
    cluster.run_millis(600);
    let (height, restarted_at) = (cluster.get_status(0).height, cluster.get_time());
    cluster.start_nodes(&ALL);
    let id = cluster.send_request(&ALL, request);
    cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 7);
    assert!(
        cluster
            .list_receipt_times(id)
            .iter()
            .all(|time| *time >= restarted_at + RECEIPT_DELAY)
    );
    assert_eq!(
        cluster.get_status(0).height,
        height,
        "the repeated decision needs no block"
    );
}

#[test]
fn r8_decision_sent_to_one_replica_commits() {
    let mut cluster = ReplicaCluster::start();
    let index = usize::from(cluster.get_status(0).proposer.unwrap().0 + 3) % 7;
    let id = cluster.submit_command(&[index], create_revocation(0));
    assert!(
        cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 1)
            < Duration::from_secs(2)
    );
}

#[test]
fn r8_revocation_is_proposed_before_waiting_enrolments() {
    let mut cluster = ReplicaCluster::start();
    let enrolment_ids = [1, 2, 3, 4, 5].map(|batch| {
        cluster.submit_command(
            &ALL,
            create_site_enrolment("south", batch * 10_000..(batch + 1) * 10_000),
        )
    });
    let revocation_id = cluster.submit_command(&ALL, create_revocation(0));
    cluster.wait_until(|cluster| cluster.list_responses(revocation_id).count() > 0);
    assert_eq!(cluster.list_responses(enrolment_ids[4]).count(), 0);
}

#[test]
fn unknown_operator_is_rejected_and_changes_nothing() {
    let mut cluster = ReplicaCluster::start();
    let height = cluster.get_status(0).height;
    cluster.operator_key = SigningKey::from_seed(SignatureSuite::default(), [1; 32]);
    let expected = Response::Rejected(Rejection::UnknownOperator(
        cluster.operator_key.get_public_key().compute_fingerprint(),
    ));
    for request in [
        Request::Submit(cluster.sign_command(create_revocation(0))),
        Request::Query(Query::LogHead),
        Request::GetStatus,
    ] {
        let id = cluster.send_request(&ALL, request);
        cluster.run_millis(1000);
        assert_eq!(
            cluster
                .list_responses(id)
                .map(|(_, response)| response)
                .collect::<Vec<_>>(),
            [&expected; 7]
        );
    }
    assert_eq!(cluster.get_status(0).height, height);
}

#[test]
fn knowing_a_decision_does_not_entitle_an_unknown_key_to_receipts() {
    let mut cluster = ReplicaCluster::start();
    let signed = cluster.sign_command(create_revocation(0));
    cluster.send_request(&ALL, Request::Submit(signed.clone()));
    cluster.operator_key = SigningKey::from_seed(SignatureSuite::default(), [1; 32]);
    let digest = signed.compute_digest();
    for request in [
        Request::GetReceipt(digest),
        Request::Submit(signed),
        Request::GetReceipt(digest),
    ] {
        let id = cluster.send_request(&ALL, request);
        cluster.run_millis(1000);
        assert_eq!(cluster.list_receipt_times(id), []);
    }
}

#[test]
fn administrator_who_removed_their_own_key_can_repeat_the_submission() {
    let mut cluster = ReplicaCluster::start();
    add_operator(&mut cluster, Role::Administrator);
    let change = ConfigurationChange::RemoveOperator(
        cluster.operator_key.get_public_key().compute_fingerprint(),
    );
    let signed = cluster.sign_command(Command::Configure {
        expected_version: 1,
        change,
    });
    for _ in 0..2 {
        let id = cluster.send_request(&ALL, Request::Submit(signed.clone()));
        cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 7);
    }
}

#[test]
fn r3_applied_decision_is_not_rejected_when_its_submitter_was_removed() {
    let mut cluster = ReplicaCluster::start();
    let second_key = add_operator(&mut cluster, Role::Administrator);
    let change =
        ConfigurationChange::RemoveOperator(second_key.get_public_key().compute_fingerprint());
    let mut signed = cluster.sign_command(Command::Configure {
        expected_version: 1,
        change,
    });
    signed.add_approval(&second_key);
    cluster.operator_key = second_key;
    let id = cluster.send_request(&ALL, Request::Submit(signed.clone()));
    cluster.wait_until(|cluster| cluster.list_responses(id).count() == 7);

    cluster.start_nodes(&ALL);
    cluster.wait_until_attesting(&ALL);
    let id = cluster.send_request(&ALL, Request::Submit(signed));
    cluster.wait_until(|cluster| cluster.list_responses(id).count() == 7);
    for (_, response) in cluster.list_responses(id) {
        assert!(matches!(response, Response::Unavailable(_)), "{response:?}");
    }
}

#[test]
fn r8_operator_who_floods_the_mempool_blocks_neither_revocations_nor_their_removal() {
    let mut cluster = ReplicaCluster::start();
    let flood_key = add_operator(
        &mut cluster,
        Role::SiteOperator(vec![SiteId::from_name("south")]),
    );
    let change =
        ConfigurationChange::RemoveOperator(flood_key.get_public_key().compute_fingerprint());
    let administrator_key = std::mem::replace(&mut cluster.operator_key, flood_key);
    // No time passes, so nothing commits. Large decisions fill each class, and small ones the rest.
    for command in [create_revocation(1), create_site_enrolment("south", 2..3)] {
        for entry_count in [10_000, 1] {
            let batch =
                Command::ChangeRobots(vec![command.get_robot_changes()[0].clone(); entry_count]);
            loop {
                let id = cluster.submit_command(&[0], batch.clone());
                if cluster.list_responses(id).count() > 0 {
                    break;
                }
            }
        }
    }
    cluster.operator_key = administrator_key;
    for command in [
        create_revocation(0),
        Command::Configure {
            expected_version: 1,
            change,
        },
    ] {
        let id = cluster.submit_command(&[0], command);
        assert_eq!(cluster.list_responses(id).next(), None);
    }
}

#[test]
fn r8_removals_are_proposed_before_a_backlog_that_fills_every_block() {
    let mut cluster = ReplicaCluster::start();
    let key = add_operator(&mut cluster, Role::Viewer);
    let change = ConfigurationChange::RemoveOperator(key.get_public_key().compute_fingerprint());
    let mut last_enrolment_id = 0;
    for index in 1..PAYLOAD_DECISION_COUNT_MAX as u32 {
        last_enrolment_id =
            cluster.submit_command(&ALL, create_site_enrolment("south", index..index + 1));
    }
    let removal_ids = [
        create_revocation(0),
        Command::Configure {
            expected_version: 1,
            change,
        },
    ]
    .map(|command| cluster.submit_command(&ALL, command));
    cluster.wait_until(|cluster| {
        removal_ids
            .iter()
            .all(|id| cluster.list_responses(*id).count() > 0)
    });
    assert_eq!(cluster.list_responses(last_enrolment_id).count(), 0);
}

#[test]
fn stall_of_all_replicas_costs_no_round() {
    for delay_ms in (0..100).step_by(10) {
        let mut cluster = ReplicaCluster::start();
        ALL.into_iter()
            .for_each(|index| cluster.limit_link(index, 1000, 20));
        cluster.submit_command(&ALL, qlease_fixtures::create_site_enrolment("north", [1]));
        cluster.run_millis(delay_ms);
        let id = cluster.submit_command(&ALL, qlease_fixtures::create_site_enrolment("north", [2]));
        cluster.run_millis(5);
        cluster.pause_all_nodes(std::time::Duration::from_secs(3));
        cluster.filter = Box::new(move |_, _, message| {
            assert!(
                !format!("{message:?}").contains("Prevote(None)"),
                "nil prevote with delay_ms {delay_ms}"
            );
            true
        });
        cluster.wait_until(|cluster| cluster.list_receipt_times(id).len() == 7);
    }
}
