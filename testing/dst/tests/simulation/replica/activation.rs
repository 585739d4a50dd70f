//! The activation of a rules version in a cluster that the previous release created.

use qlease_consensus::{CommittedBlock, Tip};
use qlease_core::{Height, codec};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_registry::{
    Command, ConfigurationChange, Genesis, LimitScope, Registry, Response, RulesVersion,
};
use qlease_replica::initialize_storage;
use qlease_replica::message::{Payload, PeerMessage};
use qlease_replica::storage::{MemoryStorage, Storage, Table, Write};

use super::{create_enrolment, create_revocation};

const ACTIVATION: Command = Command::Configure {
    expected_version: 0,
    change: ConfigurationChange::ActivateRules(RulesVersion::LATEST),
};

/// Starts a cluster of rules version 1 in which `old_indexes` report no later version.
fn start_cluster(old_indexes: &'static [usize]) -> ReplicaCluster {
    let mut cluster = ReplicaCluster::start();
    let genesis = Genesis {
        rules_version: RulesVersion::V1,
        ..read_registry(&cluster, 0).get_genesis().clone()
    };
    cluster.kill_nodes(&ALL);
    cluster.run_millis(10);
    for replica in &mut cluster.replicas {
        replica.disk.contents = MemoryStorage::default();
        initialize_storage(&mut replica.disk.contents, &genesis).unwrap();
    }
    cluster.filter = Box::new(move |sender, receiver, message| {
        let is_old = |index| old_indexes.contains(&index);
        assert!(!is_old(receiver) || !matches!(message, PeerMessage::ActivationApproval(_)));
        // Flipping a bit of a session nonce removes its version prefix.
        if let PeerMessage::Heartbeat(heartbeat) = message {
            heartbeat.session.0[0] ^= u8::from(is_old(sender));
            if let Some((session, _)) = &mut heartbeat.echo {
                session.0[0] ^= u8::from(is_old(receiver));
            }
        }
        true
    });
    cluster.start_nodes(&ALL);
    cluster.wait_until_attesting(&ALL);
    cluster.decide_command(create_enrolment(0));
    cluster
}

fn read_registry(cluster: &ReplicaCluster, index: usize) -> Registry {
    Registry::restore(cluster.read_table(index, Table::State)).unwrap()
}

fn read_blocks(cluster: &ReplicaCluster, index: usize) -> Vec<CommittedBlock> {
    let view = cluster.replicas[index].disk.contents.open_view().unwrap();
    qlease_replica::read_blocks(&*view, Height(0)).unwrap()
}

#[test]
fn replicas_activate_new_rules_once_the_last_one_supports_them() {
    let mut cluster = start_cluster(&[6]);
    cluster.run_millis(3000);
    assert_eq!(
        read_registry(&cluster, 0).get_rules_version(),
        RulesVersion::V1
    );
    cluster.remove_filter();
    cluster.wait_until(|cluster| {
        read_registry(cluster, 6).get_rules_version() == RulesVersion::LATEST
    });
    cluster.decide_command(create_revocation(0));
}

#[test]
fn an_activation_without_a_quorum_of_supporters_is_refused_and_stalls_nothing() {
    let mut cluster = start_cluster(&[4, 5, 6]);
    let id = cluster.submit_command(&[0, 1, 2, 3], ACTIVATION);
    cluster.decide_command(create_revocation(0));
    let responses = cluster.list_responses(id);
    assert_eq!(
        responses
            .filter(|(_, response)| matches!(response, Response::Unavailable(_)))
            .count(),
        4
    );
    assert_eq!(
        read_registry(&cluster, 0).get_rules_version(),
        RulesVersion::V1
    );
}

#[test]
fn a_replica_that_applied_the_activation_as_empty_follows_only_after_its_upgrade() {
    let mut cluster = start_cluster(&[5, 6]);
    cluster.kill_nodes(&[5, 6]);
    let activation_index = read_blocks(&cluster, 0).len();
    cluster.decide_command(ACTIVATION);
    cluster.decide_command(create_revocation(0));
    let mut blocks = read_blocks(&cluster, 0).into_iter().skip(activation_index);
    let (activation, successor) = (blocks.next().unwrap(), blocks.next().unwrap().block);

    // These are the writes of the previous release for a payload that it cannot decode.
    let height = activation.block.height;
    let tip = Tip {
        height,
        digest: activation.certificate.block_digest,
        author: activation.block.author,
    };
    let changes = read_registry(&cluster, 6)
        .begin_block(height)
        .finish()
        .changes;
    let mut writes = Vec::from_iter(
        changes
            .into_iter()
            .map(|change| Write::Put(Table::State, change.key, change.value)),
    );
    writes.extend([
        Write::Put(
            Table::Blocks,
            height.0.to_be_bytes().into(),
            codec::encode(&activation),
        ),
        Write::Put(Table::Chain, b"tip".into(), codec::encode(&tip)),
    ]);
    cluster.replicas[6].disk.contents.commit(writes).unwrap();
    assert_eq!(successor.height, tip.next_height());
    assert_ne!(successor.parent, tip.digest);

    cluster.start_nodes(&[6]);
    cluster.wait_until_tables_match(0, 6);
}

#[test]
fn a_proposer_cannot_commit_a_decision_that_the_previous_release_cannot_decode() {
    let mut activated = start_cluster(&[6]);
    activated.decide_command(ACTIVATION);
    let mut state = activated.read_table(0, Table::State);
    let activation_writes = ["rules", "gateway-keys-required"].map(|key| {
        let (key, value) = state.remove_entry(key.as_bytes()).unwrap();
        Write::Put(Table::State, key, value)
    });

    let mut cluster = start_cluster(&[6]);
    let proposer = usize::from(cluster.get_status(0).proposer.unwrap().0);
    cluster.kill_nodes(&[proposer]);
    cluster.replicas[proposer]
        .disk
        .contents
        .commit(activation_writes.into())
        .unwrap();
    cluster.start_nodes(&[proposer]);
    cluster.wait_until_attesting(&[proposer]);
    cluster.submit_command(
        &[proposer],
        Command::ResetLimit(LimitScope::Site(qlease_core::SiteId::from_name("north"))),
    );
    cluster.run_millis(100);
    cluster.decide_command(create_revocation(0));
    for committed in read_blocks(&cluster, 6) {
        for signed in Payload::decode(&committed.block.payload).unwrap().decisions {
            assert_eq!(
                signed.decision.command.get_rules_version(),
                RulesVersion::V1
            );
        }
    }
}
