//! Property: no message makes a running replica, gateway or robot panic or stop.
//!
//! An input is a little-endian `u16` index into a [`Recording`], then the message to put there. An
//! altered session datagram of robot 0 gets a valid tag, as a Byzantine robot or gateway would give it.

use std::sync::{LazyLock, OnceLock};

use qlease_core::exposure::{Completeness, ContactAcknowledgement, ContactReport, RobotIdHash};
use qlease_core::grant_table::GrantChange;
use qlease_core::radio::Membership;
use qlease_core::session::{
    Delivery, DeliveryItem, Schedule, SessionKey, SessionReply, SessionRequest, SyncItem, SyncKind,
    TableCursor, TablePart, TableReply, TableRequest, decode_unverified_reply,
    decode_unverified_request,
};
use qlease_core::{GrantIndex, WallTime};
use qlease_dst::{Node, Recording};
use qlease_fixtures::TestCluster;

pub(crate) fn get_recording(node: Node) -> &'static Recording {
    static RECORDINGS: [OnceLock<Recording>; 3] = [const { OnceLock::new() }; 3];
    let index = match node {
        Node::Replica(_) => 0,
        Node::Gateway(_) => 1,
        _ => 2,
    };
    RECORDINGS[index]
        .get_or_init(|| Recording::record_node(node).expect("the recorded run converges"))
}

pub(crate) fn check_message(node: Node, input: &[u8]) -> bool {
    let Some((index, message)) = input.split_first_chunk() else {
        return false;
    };
    let index = u16::from_le_bytes(*index).into();
    let tagged = find_session_key(node, index).and_then(|key| replace_tag(key, message));
    let result =
        get_recording(node).replay_with_message(index, tagged.as_deref().unwrap_or(message));
    result.unwrap_or_else(|error| panic!("a message stopped {node:?}: {error:#}"));
    true
}

pub(crate) fn create_samples(node: Node) -> Vec<Vec<u8>> {
    let mut messages = get_recording(node).list_distinct_messages();
    if node == Node::Robot(0) {
        let sessions = messages
            .iter()
            .filter_map(|(index, _)| Some((*index, find_session_key(node, *index)?)));
        let (index, key) = sessions
            .max_by_key(|(index, _)| *index)
            .expect("the robot has a session");
        let lease = TestCluster::new(1).create_lease(WallTime::from_millis(3000));
        let membership = Membership {
            site_version: lease.certificate.header.version,
            grant: lease.grant,
            proof: lease.proof,
        };
        let mut datagram = Vec::new();
        let (peer, site_version) = (membership.grant.robot.clone(), membership.site_version);
        let items = vec![
            DeliveryItem::Table(TableReply::Part(TablePart {
                cursor: TableCursor::default(),
                site_version,
                is_last: true,
                changes: vec![GrantChange::Set(membership.grant.clone())],
            })),
            DeliveryItem::Grant(membership),
            DeliveryItem::Removed {
                peer,
                site_version,
                is_pending: true,
            },
            DeliveryItem::Schedule(Schedule {
                shift_ms: -100,
                outage_ms: 500,
                ..Schedule::default()
            }),
            DeliveryItem::QueueDelay(Default::default()),
            DeliveryItem::DownloadSpread(Default::default()),
            DeliveryItem::Introductions([0, 1, 2].map(GrantIndex).into()),
            DeliveryItem::ChainValues {
                site_version,
                links: Vec::new(),
            },
        ];
        key.encode_reply(
            &SessionReply::Delivery(Delivery { echo: None, items }),
            &mut datagram,
        );
        messages.push((index, datagram.into()));
    }
    let contact_sample = messages
        .iter()
        .find_map(|(index, _)| Some((*index, create_contact_sample(node, *index)?.into())));
    messages.extend(contact_sample);
    let pose_samples = messages
        .iter()
        .filter_map(|(index, _)| Some((*index, create_pose_sample(node, *index)?.into())));
    messages.extend(Vec::from_iter(pose_samples));
    messages
        .iter()
        .map(|(index, message)| [&(*index as u16).to_le_bytes(), &message[..]].concat())
        .collect()
}

/// Adds a pose and a lookup to the sync at `index`, if that has proofs.
fn create_pose_sample(node: Node, index: usize) -> Option<Vec<u8>> {
    let (header, SessionRequest::Sync(mut sync)) =
        decode_unverified_request(get_recording(node).get_datagram(index)?).ok()?
    else {
        return None;
    };
    sync.proofs.as_mut()?.set.pose = borsh::from_slice(&[1; 23]).ok();
    sync.kind = SyncKind::Scheduled;
    sync.items.push(SyncItem::LookUp(GrantIndex(1)));
    sync.items.push(SyncItem::Table(TableRequest {
        cursor: TableCursor::default(),
        grant_count_max: 100,
    }));
    Some(find_session_key(node, index)?.encode_request(header, &SessionRequest::Sync(sync)))
}

/// Creates a contact report, or its acknowledgement, to replace the session datagram at `index`.
fn create_contact_sample(node: Node, index: usize) -> Option<Vec<u8>> {
    let key = find_session_key(node, index)?;
    let mut datagram = Vec::new();
    if let Ok((header, _)) = decode_unverified_request(get_recording(node).get_datagram(index)?) {
        let body = SessionRequest::Contacts(ContactReport {
            report_id: 1,
            age_ms: u32::MAX,
            duration_ms: u32::MAX,
            completeness: Completeness::Complete,
            contacts: [2, 1].map(RobotIdHash).into(),
        });
        datagram = key.encode_request(header, &body);
    } else {
        key.encode_reply(
            &SessionReply::ContactsStored {
                directory_version: 0,
                acknowledgement: ContactAcknowledgement {
                    report_id: 1,
                    synced_bits: u16::MAX,
                },
            },
            &mut datagram,
        );
    }
    Some(datagram)
}

/// Finds the key of the recorded datagram at `index`, if it is in a session of robot 0.
fn find_session_key(node: Node, index: usize) -> Option<&'static SessionKey> {
    static KEYS: LazyLock<Vec<SessionKey>> =
        LazyLock::new(|| get_recording(Node::Robot(0)).derive_session_keys());
    let datagram = get_recording(node).get_datagram(index)?;
    KEYS.iter().find(|key| key.verify_datagram(datagram))
}

/// Encodes a session datagram again under `key`, and checks that nothing else changes.
fn replace_tag(key: &SessionKey, datagram: &[u8]) -> Option<Vec<u8>> {
    const TAG_SIZE: usize = 12;
    let mut tagged = Vec::new();
    match decode_unverified_request(datagram) {
        Ok((header, body)) if header.session_id == key.get_id() => {
            tagged = key.encode_request(header, &body)
        }
        _ => key.encode_reply(&decode_unverified_reply(datagram).ok()?, &mut tagged),
    }
    let [actual, expected] = [&tagged[..], datagram].map(|bytes| &bytes[..bytes.len() - TAG_SIZE]);
    assert_eq!(actual, expected, "a session datagram has a second encoding");
    Some(tagged)
}
