//! Property: each binary decoder refuses its input, or yields a value that encodes to the same
//! bytes. Signatures and hashes rely on that. No altered lease verifies with other contents.

use std::any::type_name;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::exposure::{
    AgeRange, ContactList, ContactScope, ExposureQuery, ExposureResponse, RobotIdHash,
    WitnessRecord, merge_ranges,
};
use qlease_core::feed::datagram::FeedDatagram;
use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::radio::{GatewayMessage, LeaseUpdate, RobotMessage};
use qlease_core::session::{Delivery, Forwarding, HandshakeReply, Hello, Sync, TaggedProofSet};
use qlease_core::status::{
    LimitedTimeBatch, LimitedTimeTotals, SiteStatusRequest, SiteStatusResponse,
};
use qlease_core::{
    Admission, ClockReading, EpochChange, Lease, MonotonicTime, TimeCertificate, WallTime, codec,
};
use qlease_dst::Node;
use qlease_fixtures::TestCluster;
use qlease_registry::{ClientRequest, ClientResponse, LogEntry};
use qlease_replica::message::{Payload, PeerMessage};

use crate::cores::get_recording;

const EXPIRY: WallTime = WallTime::from_millis(3000);

static CLUSTER: LazyLock<TestCluster> = LazyLock::new(|| TestCluster::new(1));
static LEASE: LazyLock<Lease> = LazyLock::new(|| CLUSTER.create_lease(EXPIRY));

pub(crate) fn check_datagram(input: &[u8]) -> bool {
    check_lease(input);
    check_round_trip::<Lease>(input)
        | check_round_trip::<RobotMessage>(input)
        | check_round_trip::<GatewayMessage>(input)
        | check_round_trip::<FeedDatagram>(input)
        | check_round_trip::<qlease_core::zone_names::ZoneTable>(input)
        | check_round_trip::<qlease_core::GrantTable>(input)
        | check_round_trip::<LeaseUpdate>(input)
        | check_round_trip::<(u8, qlease_core::radio::MulticastAttestation)>(input)
        | check_round_trip::<TimeCertificate>(input)
        | check_round_trip::<EpochChange>(input)
        | check_round_trip::<qlease_core::epoch_preview::EpochPreview>(input)
        | check_round_trip::<qlease_core::epoch_preview::ChangeOutline>(input)
        | check_round_trip::<(u8, Hello)>(input)
        | check_round_trip::<HandshakeReply>(input)
        | check_round_trip::<Sync>(input)
        | check_round_trip::<TaggedProofSet>(input)
        | check_round_trip::<Delivery>(input)
        | check_round_trip::<Admission>(input)
        | check_round_trip::<LimitedTimeBatch>(input)
        | check_forwarding(input)
}

pub(crate) fn check_frame(input: &[u8]) -> bool {
    check_round_trip::<PeerMessage>(input)
        | check_round_trip::<Payload>(input)
        | check_round_trip::<FeedRequest>(input)
        | check_round_trip::<FeedMessage>(input)
        | check_round_trip::<ClientRequest>(input)
        | check_client_response(input)
        | qlease_client::Proposal::decode(input).is_ok_and(|proposal| {
            qlease_client::Proposal::decode(&proposal.encode()) == Ok(proposal)
        })
        | qlease_client::OperatorRemoval::decode(input).is_ok()
        | qlease_client::DeferredRemoval::decode(input).is_ok()
        | check_round_trip::<SiteStatusRequest>(input)
        | check_round_trip::<SiteStatusResponse>(input)
        | codec::decode::<Option<LimitedTimeTotals>>(input, input.len()).is_ok()
        | check_round_trip::<ExposureQuery>(input)
        | check_exposure_response(input)
        | check_round_trip::<LogEntry>(input)
        | check_round_trip::<Vec<qlease_consensus::VoteLogEntry>>(input)
}

pub(crate) fn create_datagram_samples() -> Vec<Vec<u8>> {
    let objects = [
        LEASE.encode(),
        codec::encode(&(LEASE.certificate.header.version, vec![&LEASE.grant])),
        codec::encode(&TestCluster::new(1).advance_epoch()),
        codec::encode(&crate::registry::create_ending_admission()),
    ];
    list_recorded_messages()
        .filter(|message| check_datagram(message))
        .chain(objects)
        .collect()
}

pub(crate) fn create_frame_samples() -> Vec<Vec<u8>> {
    let range = AgeRange {
        end_age_s: 0,
        start_age_s: u32::MAX,
    };
    let record = WitnessRecord {
        coverage: vec![range; 2],
        ..WitnessRecord::default()
    };
    let robot_id = &LEASE.grant.robot;
    let exposure_frames = [
        codec::encode(&ExposureQuery::ListContacts(
            robot_id.clone(),
            range,
            ContactScope::Always,
        )),
        codec::encode(&Some(ContactList {
            witnesses: vec![(robot_id.clone(), record)],
            subject_reports: vec![(RobotIdHash(1), vec![range])],
        })),
    ];
    let removal = serde_json::json!({
        "cluster_id": "00".repeat(16), "created_at": qlease_core::WallTime::ZERO, "reason": "test",
        "operation": { "action": "remove_zones", "zones": ["dock"] },
        "selector": { "site": "north", "labels": { "firmware": "2.1" } },
        "known_sequence": 7, "other_cell_ids": ["amr-1"], "has_other_matches": true,
    });
    list_recorded_messages()
        .filter(|message| check_frame(message))
        .chain(exposure_frames)
        .chain([removal.to_string().into_bytes()])
        .collect()
}

fn list_recorded_messages() -> impl Iterator<Item = Vec<u8>> {
    let recordings = [Node::Replica(0), Node::Gateway(0), Node::Robot(0)].map(get_recording);
    recordings
        .into_iter()
        .flat_map(|recording| recording.list_distinct_messages())
        .map(|(_, message)| message.to_vec())
}

pub(crate) fn check_round_trip<T: BorshDeserialize + BorshSerialize>(input: &[u8]) -> bool {
    let Ok(value) = codec::decode::<T>(input, input.len()) else {
        return false;
    };
    assert!(
        codec::encode(&value) == input,
        "{} has a second encoding: {input:02x?}",
        type_name::<T>()
    );
    true
}

fn check_forwarding(input: &[u8]) -> bool {
    let copies = Forwarding::decode(input)
        .into_iter()
        .flat_map(Forwarding::iter_copies);
    copies
        .filter(|copy| check_round_trip::<TaggedProofSet>(copy))
        .count()
        > 0
}

fn check_client_response(input: &[u8]) -> bool {
    let responses = codec::decode(input, input.len()).into_iter();
    for response in responses.flat_map(ClientResponse::split_batch) {
        assert!(check_round_trip::<ClientResponse>(&codec::encode(
            &response
        )));
    }
    check_round_trip::<ClientResponse>(input)
}

fn check_exposure_response(input: &[u8]) -> bool {
    if let Ok(Some(list)) = codec::decode::<ExposureResponse>(input, input.len()) {
        for (_, record) in list.witnesses {
            let mut merged = record.coverage.clone();
            merge_ranges(&mut merged);
            for range in record.coverage {
                assert!(merged.iter().any(|outer| outer.contains_range(range)));
            }
        }
    }
    check_round_trip::<ExposureResponse>(input)
}

fn check_lease(input: &[u8]) {
    let now = ClockReading {
        monotonic: MonotonicTime::ZERO,
        wall: WallTime::ZERO,
    };
    if let Ok(lease) = Lease::decode(input)
        && let Ok(verified) = lease.verify(&CLUSTER.bundle, now)
    {
        assert_eq!(verified.grant, LEASE.grant);
        assert_eq!(lease.certificate.header, LEASE.certificate.header);
        assert!(verified.certificate.get_expiry() <= EXPIRY);
    }
}
