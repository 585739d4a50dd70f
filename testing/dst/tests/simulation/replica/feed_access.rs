//! Who can read a site at a replica, and which messages a subscriber gets.

use std::collections::BTreeSet;

use qlease_core::feed::delta::DeltaRequest;
use qlease_core::feed::{FeedFilter, FeedMessage, FeedRefusal, FeedRequest, FeedSettings};
use qlease_core::{Digest, SiteId, SiteVersion};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_registry::{
    ClientRequest, Command, EntryError, GatewayKey, GatewayKeyChange, Outcome, Query, Request,
    Response,
};
use qlease_replica::storage::MemoryStorage;
use qlease_replica::{ClientId, ConnectionId, LinkId};

use super::create_enrolment;

const NO_KEY: Digest = Digest::ZERO;
const FIRST_KEY: Digest = Digest([1; 32]);
const SECOND_KEY: Digest = Digest([2; 32]);

fn create_client(key_hash: Digest) -> ClientId {
    ClientId {
        connection: ConnectionId(100),
        key_hash,
    }
}

fn create_addition(site_name: &str, fingerprints: &[Digest]) -> Command {
    let keys = fingerprints.iter().map(|&fingerprint| GatewayKey {
        site_id: SiteId::from_name(site_name),
        name: "gateway".into(),
        fingerprint,
    });
    Command::ChangeGatewayKeys(GatewayKeyChange::Add(keys.collect()))
}

fn create_withdrawal(fingerprints: &[Digest]) -> Command {
    Command::ChangeGatewayKeys(GatewayKeyChange::Withdraw(fingerprints.into()))
}

/// Sends every kind of feed request to replica 0.
fn request_feed(cluster: &mut ReplicaCluster, key_hash: Digest, site_name: &str) {
    for request in [
        FeedRequest::Subscribe {
            site: SiteId::from_name(site_name),
        },
        FeedRequest::GetDelta(DeltaRequest::WHOLE_SITE),
        FeedRequest::GetTime {
            nonce_root: Digest::ZERO,
        },
    ] {
        cluster.deliver_message(0, LinkId::Gateway(create_client(key_hash)), &request);
    }
}

/// Runs for several attestation intervals, and removes what the subscribers have received.
fn take_messages(cluster: &mut ReplicaCluster, key_hash: Digest) -> Vec<FeedMessage> {
    cluster.run_millis(200);
    let messages = cluster.outputs[0].subscriber_messages.drain(..);
    messages
        .filter_map(|(receiver, message)| (receiver == key_hash).then_some(message))
        // These have only public keys.
        .filter(|message| {
            !matches!(
                message,
                FeedMessage::CurrentEpoch(_) | FeedMessage::NextBundle { .. }
            )
        })
        .collect()
}

#[track_caller]
fn assert_refused(
    cluster: &mut ReplicaCluster,
    key_hash: Digest,
    site_name: &str,
    expected: FeedRefusal,
) {
    request_feed(cluster, key_hash, site_name);
    assert_eq!(
        take_messages(cluster, key_hash),
        [
            FeedMessage::Refused(expected),
            FeedMessage::NoDelta { required_size: 0 }
        ]
    );
}

#[track_caller]
fn assert_served(cluster: &mut ReplicaCluster, key_hash: Digest) {
    request_feed(cluster, key_hash, "north");
    let messages = take_messages(cluster, key_hash);
    assert!(
        messages
            .iter()
            .any(|message| matches!(message, FeedMessage::Delta(_)))
    );
    assert!(
        messages
            .iter()
            .any(|message| matches!(message, FeedMessage::Attestation { .. }))
    );
}

fn is_rejected(cluster: &mut ReplicaCluster, key_hash: Digest, request: Request) -> bool {
    matches!(
        send_request(cluster, key_hash, request),
        Response::Rejected(_)
    )
}

fn send_request(cluster: &mut ReplicaCluster, key_hash: Digest, request: Request) -> Response {
    let request = ClientRequest {
        id: u64::MAX,
        request,
    };
    cluster.deliver_message(0, LinkId::Client(create_client(key_hash)), &request);
    let (_, message) = cluster.outputs[0].responses.pop().unwrap();
    assert_eq!(message.id, request.id);
    message.response
}

#[test]
fn zone_table_and_map_go_only_to_a_gateway_of_its_site() {
    let mut cluster = ReplicaCluster::start();
    cluster.decide_command(create_addition("north", &[FIRST_KEY]));
    cluster.decide_command(create_addition("south", &[SECOND_KEY]));
    for key_hash in [NO_KEY, FIRST_KEY, SECOND_KEY] {
        let request = Request::GetZoneTable {
            site: SiteId::from_name("north"),
            zone_count_min: 0,
        };
        let response = send_request(&mut cluster, key_hash, request);
        assert_eq!(
            matches!(response, Response::ZoneTable(Some(_))),
            key_hash == FIRST_KEY
        );
        let site = SiteId::from_name("north");
        let response = send_request(&mut cluster, key_hash, Request::GetSiteMap { site });
        assert_eq!(
            matches!(response, Response::SiteMap(Some(_))),
            key_hash == FIRST_KEY
        );
    }
}

#[test]
fn nothing_is_readable_without_a_key_of_the_site() {
    let mut cluster = ReplicaCluster::start();
    cluster.decide_command(create_addition("south", &[FIRST_KEY]));
    for (key_hash, expected) in [
        (NO_KEY, FeedRefusal::UnknownKey),
        (SECOND_KEY, FeedRefusal::UnknownKey),
        (FIRST_KEY, FeedRefusal::WrongSite),
    ] {
        assert_refused(&mut cluster, key_hash, "nonexistent", expected);
        assert_refused(&mut cluster, key_hash, "north", expected);
        assert_eq!(
            is_rejected(&mut cluster, key_hash, Request::GetOperatorKeys),
            key_hash != FIRST_KEY
        );
        for request in [
            Request::GetStatus,
            Request::GetSubscriptions,
            Request::GetDiskUsage,
            Request::Query(Query::GatewayKeys),
        ] {
            assert!(is_rejected(&mut cluster, key_hash, request));
        }
    }
    cluster.decide_command(create_enrolment(1));
    assert_eq!(cluster.outputs[0].subscriber_messages, []);

    request_feed(&mut cluster, FIRST_KEY, "south");
    take_messages(&mut cluster, FIRST_KEY);
    assert_refused(&mut cluster, FIRST_KEY, "north", FeedRefusal::WrongSite);
}

#[test]
fn subscription_starts_with_the_addition_and_ends_with_the_withdrawal() {
    let mut cluster = ReplicaCluster::start();
    assert_refused(&mut cluster, FIRST_KEY, "north", FeedRefusal::UnknownKey);
    cluster.decide_command(create_addition("north", &[FIRST_KEY, SECOND_KEY]));
    let messages = take_messages(&mut cluster, FIRST_KEY);
    assert!(matches!(messages[0], FeedMessage::Attestation { .. }));
    assert!(
        messages
            .iter()
            .any(|message| matches!(message, FeedMessage::Time { .. }))
    );

    cluster.decide_command(create_withdrawal(&[FIRST_KEY]));
    cluster.decide_command(create_enrolment(1));
    assert_eq!(
        take_messages(&mut cluster, FIRST_KEY).pop(),
        Some(FeedMessage::Refused(FeedRefusal::WithdrawnKey))
    );
    assert_served(&mut cluster, SECOND_KEY);
}

#[test]
fn replica_with_an_old_or_empty_disk_sends_a_withdrawn_key_no_later_grant() {
    for is_disk_empty in [false, true] {
        let mut cluster = ReplicaCluster::start();
        cluster.decide_command(create_addition("north", &[FIRST_KEY, SECOND_KEY]));
        cluster.kill_nodes(&[0]);
        cluster.decide_command(create_withdrawal(&[FIRST_KEY]));
        cluster.decide_command(create_enrolment(1));
        if is_disk_empty {
            cluster.replicas[0].disk.contents = MemoryStorage::default();
        }
        cluster.start_nodes(&[0]);
        request_feed(&mut cluster, FIRST_KEY, "north");
        cluster.wait_until_attesting(&[0]);
        for message in take_messages(&mut cluster, FIRST_KEY) {
            match message {
                FeedMessage::Refused(_)
                | FeedMessage::UnknownSite
                | FeedMessage::NoDelta { required_size: 0 } => {}
                FeedMessage::Delta(delta) => assert_eq!(delta.grants.len(), 1),
                message => panic!("received {message:?}"),
            }
        }
        assert_refused(&mut cluster, FIRST_KEY, "north", FeedRefusal::WithdrawnKey);
        assert_served(&mut cluster, SECOND_KEY);
    }
}

#[test]
fn withdrawal_is_announced_once_to_each_served_gateway() {
    let take_announcements = |cluster: &mut ReplicaCluster, key_hash| {
        let mut messages = take_messages(cluster, key_hash);
        messages.retain(|message| matches!(message, FeedMessage::ReadersChanged(_)));
        messages
    };
    let (mut cluster, third_key) = (ReplicaCluster::start(), Digest([3; 32]));
    cluster.decide_command(create_addition(
        "north",
        &[FIRST_KEY, SECOND_KEY, third_key],
    ));
    request_feed(&mut cluster, SECOND_KEY, "north");
    assert_eq!(take_announcements(&mut cluster, SECOND_KEY), []);

    cluster.decide_command(create_withdrawal(&[FIRST_KEY]));
    let announcements = take_announcements(&mut cluster, SECOND_KEY);
    let Response::SiteGatewayKeys(list) =
        send_request(&mut cluster, SECOND_KEY, Request::GetSiteGatewayKeys)
    else {
        panic!("expected the site's gateway keys");
    };
    assert_eq!(announcements, [FeedMessage::ReadersChanged(list.sequence)]);
    cluster.decide_command(create_enrolment(1));
    assert_eq!(take_announcements(&mut cluster, SECOND_KEY), []);

    // These subscribe after the withdrawal.
    for (key_hash, expected) in [(third_key, &announcements[..]), (FIRST_KEY, &[])] {
        request_feed(&mut cluster, key_hash, "north");
        assert_eq!(take_announcements(&mut cluster, key_hash), expected);
    }
}

#[test]
fn change_with_one_invalid_key_changes_no_key() {
    let mut cluster = ReplicaCluster::start();
    let new_key = Digest([3; 32]);
    cluster.decide_command(create_addition("north", &[FIRST_KEY, SECOND_KEY]));
    cluster.decide_command(create_withdrawal(&[FIRST_KEY]));
    for (command, expected) in [
        (
            create_addition("north", &[new_key, FIRST_KEY]),
            EntryError::GatewayKeyInUse,
        ),
        (
            create_addition("north", &[new_key, NO_KEY]),
            EntryError::GatewayKeyInUse,
        ),
        (
            create_addition("south", &[new_key, SECOND_KEY]),
            EntryError::GatewayKeyInUse,
        ),
        (
            create_withdrawal(&[SECOND_KEY, new_key]),
            EntryError::UnknownGatewayKey,
        ),
    ] {
        let id = cluster.submit_command(&ALL, command);
        cluster.wait_until(|cluster| {
            cluster.list_responses(id).any(|(_, response)| {
                matches!(response, Response::Committed(record) if record.outcomes == [Outcome::Rejected(expected)])
            })
        });
    }
    assert_refused(&mut cluster, new_key, "north", FeedRefusal::UnknownKey);
    assert_served(&mut cluster, SECOND_KEY);
}

#[test]
fn filter_omits_earlier_versions_and_chain_values_from_one_feed() {
    let mut cluster = ReplicaCluster::start();
    cluster.decide_command(create_addition("north", &[FIRST_KEY, SECOND_KEY]));
    let filter = FeedFilter {
        version_min: SiteVersion(5),
        is_throttled: true,
        omits_large_updates: true,
    };
    let link = LinkId::Gateway(create_client(FIRST_KEY));
    cluster.deliver_message(
        0,
        link,
        &FeedRequest::Configure(FeedSettings {
            route: None,
            filter,
        }),
    );
    for key_hash in [FIRST_KEY, SECOND_KEY] {
        request_feed(&mut cluster, key_hash, "north");
    }
    // Returns each feed's first update, and how many headers and ticks it has attested.
    let summarize_feeds = |cluster: &mut ReplicaCluster| {
        let messages = std::mem::take(&mut cluster.outputs[0].subscriber_messages);
        [FIRST_KEY, SECOND_KEY].map(|key_hash| {
            let (mut version, mut headers, mut tick_count) = (None, BTreeSet::new(), 0);
            for (_, message) in messages
                .iter()
                .filter(|(receiver, _)| *receiver == key_hash)
            {
                match message {
                    FeedMessage::Update(update) => {
                        version = version.or(Some(update.header.version.0))
                    }
                    FeedMessage::Attestation { header_hash, .. } => {
                        headers.insert(header_hash);
                        tick_count += 1;
                    }
                    FeedMessage::Extension(_) => tick_count += 1,
                    _ => {}
                }
            }
            (version, headers.len(), tick_count)
        })
    };
    take_messages(&mut cluster, FIRST_KEY);
    for robot_index in 1..=6 {
        cluster.decide_command(create_enrolment(robot_index));
    }
    let [(version, header_count, _), (unfiltered_version, ..)] = summarize_feeds(&mut cluster);
    assert_eq!((version, header_count), (Some(5), 3));
    assert_eq!(unfiltered_version, Some(2));
    cluster.run_millis(1000);
    assert_eq!(
        summarize_feeds(&mut cluster).map(|(.., count)| count),
        [10, 20]
    );
    cluster.decide_command(qlease_fixtures::create_site_enrolment("north", 100..130));
    assert_eq!(
        summarize_feeds(&mut cluster).map(|(version, ..)| version),
        [None, Some(8)]
    );
}
