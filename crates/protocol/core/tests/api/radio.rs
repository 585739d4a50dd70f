//! The radio format: sizes, fragmentation and agreement between encoders and decoders.

use qlease_core::codec::{decode, encode};
use qlease_core::radio::{
    Cookie, CookieReply, DATAGRAM_SIZE_MAX, FRAGMENT_PAYLOAD_SIZE, Fragment, GatewayMessage,
    HEADER_COUNT_MAX, LeaseUpdate, OBJECT_SIZE_MAX, ObjectSizeError, Query, Request, RobotMessage,
    Selection, encode_fragments, encode_lease_update,
};
use qlease_core::{
    Digest, Epoch, GrantIndex, MerkleProof, SiteHeader, SiteId, SiteVersion, WallTime,
};
use qlease_fixtures::{TestCluster, create_grant};

fn select_fragments(selection: Selection, object: &[u8]) -> Vec<Fragment> {
    let mut output = Vec::new();
    encode_fragments(7, (selection, Default::default()), 9, object, &mut output).unwrap();
    let decode_fragment = |datagram| match GatewayMessage::decode(datagram).unwrap() {
        GatewayMessage::Fragment(fragment) => fragment,
        message => panic!("expected a fragment, got {message:?}"),
    };
    output
        .chunks(DATAGRAM_SIZE_MAX)
        .map(decode_fragment)
        .collect()
}

#[test]
fn fragments_concatenate_to_the_object() {
    for size in [
        1,
        FRAGMENT_PAYLOAD_SIZE,
        FRAGMENT_PAYLOAD_SIZE + 1,
        OBJECT_SIZE_MAX,
    ] {
        let object: Vec<u8> = (0..size).map(|index| (index % 251) as u8).collect();
        let fragments = select_fragments(Selection::All, &object);
        let actual: Vec<u8> = fragments
            .into_iter()
            .flat_map(|fragment| fragment.payload)
            .collect();
        assert_eq!(actual, object);
    }
}

#[test]
fn selection_limits_the_fragments() {
    let select_indexes = |selection| -> Vec<u8> {
        select_fragments(selection, &[1; 5000])
            .iter()
            .map(|fragment| fragment.index)
            .collect()
    };
    assert_eq!(
        select_indexes(Selection::Missing {
            object_id: 9,
            mask: 0b11_0010
        }),
        [1, 4]
    );
    assert!(
        select_indexes(Selection::Missing {
            object_id: 8,
            mask: 0b1
        })
        .is_empty()
    );
    assert!(select_indexes(Selection::Nothing).is_empty());
}

#[test]
fn oversized_object_is_refused() {
    let object = vec![0; OBJECT_SIZE_MAX + 1];
    let result = encode_fragments(
        1,
        (Selection::All, Default::default()),
        1,
        &object,
        &mut Vec::new(),
    );
    assert_eq!(result, Err(ObjectSizeError(object.len())));
}

#[test]
fn inconsistent_fragment_is_rejected() {
    for (index, count, size) in [
        (2, 2, 10),
        (0, 2, 10),
        (0, 1, 0),
        (128, 129, 10),
        (255, 0, 1),
    ] {
        let fragment = Fragment {
            request_id: 1,
            object_id: 1,
            index,
            count,
            payload: vec![0; size],
        };
        assert!(GatewayMessage::decode(&encode(&GatewayMessage::Fragment(fragment))).is_err());
    }
}

#[test]
fn cookie_reply_is_smaller_than_the_smallest_request() {
    let (request_id, cookie) = (1, Cookie::default());
    let request = RobotMessage::Request(Request {
        request_id,
        cookie,
        site: SiteId(0),
        epoch: Epoch(0),
        query: Query::EpochChange,
        selection: Selection::All,
        fragment_size: Default::default(),
    });
    let reply = GatewayMessage::Cookie(CookieReply {
        request_id,
        cookie,
        is_request_served: false,
        start_delay_ms: 0,
    });
    assert!(encode(&reply).len() < encode(&request).len());
}

#[test]
fn lease_update_keeps_the_newest_headers() {
    let mut headers = vec![SiteHeader::create_initial(SiteId(1))];
    for index in 0..600 {
        let removals = (index..index + index % 40).map(GrantIndex).collect();
        headers.push(headers[index as usize].create_successor(Digest([1; 32]), removals));
        headers[index as usize + 1].policy.separation_mm = (index < 590).then_some(700);
    }
    let certificate = TestCluster::new(1).certify_header(&headers[600], WallTime(1));
    let attestations: Vec<_> = certificate
        .entries
        .into_iter()
        .map(|entry| entry.attestation)
        .collect();
    let (grant, proof) = (create_grant(3), MerkleProof::default());
    let mut object = Vec::new();
    encode_lease_update(
        &attestations,
        Some((headers.iter(), &grant, &proof)),
        None,
        &mut object,
    );

    let update: LeaseUpdate = decode(&object, OBJECT_SIZE_MAX).unwrap();
    assert_eq!(update.attestations, attestations);
    let change = update.site_change.unwrap();
    let oldest = &headers[headers.len() - HEADER_COUNT_MAX];
    assert_eq!(change.headers.len(), HEADER_COUNT_MAX);
    let (previous_hash, membership) = change.resolve_own_grant(None).unwrap();
    assert_eq!(previous_hash, oldest.previous_hash);
    let expected = headers[headers.len() - HEADER_COUNT_MAX..]
        .iter()
        .map(|header| &header.removals);
    assert!(
        change
            .headers
            .iter()
            .map(|entry| &entry.removals)
            .eq(expected)
    );
    let new_policies = change.headers.iter().filter_map(|entry| entry.new_policy);
    assert_eq!(
        Vec::from_iter(new_policies),
        [oldest.policy, headers[600].policy]
    );
    assert_eq!(membership.site_version, SiteVersion(600));
    assert_eq!(membership.grant, grant);
}

#[test]
fn certificate_of_the_default_suite_takes_three_fragments_and_its_chain_values_prove_the_anchors() {
    let cluster =
        TestCluster::with_suite(1, 7, Epoch(0), qlease_core::SignatureSuite::CLUSTER_DEFAULT);
    let (bundle, header_hash) = (&cluster.bundle, Digest([1; 32]));
    let (mut attestations, mut chains) = (Vec::new(), Vec::new());
    for (replica, key) in bundle
        .iter_replica_ids()
        .zip(&cluster.attestation_keys)
        .take(5)
    {
        let expiry = WallTime(u64::from(replica.0 / 3));
        let mut statement =
            qlease_core::AttestationStatement::new(bundle, replica, header_hash, expiry);
        chains.push(statement.attach_chain([replica.0; 32], 25, 100));
        attestations.push(statement.sign(key));
    }
    let mut object = Vec::new();
    encode_lease_update(
        &attestations,
        None::<(std::iter::Empty<_>, _, _)>,
        None,
        &mut object,
    );
    assert_eq!(object.len(), 3 + 2 * 15 + 5 * (1 + 666));

    let update: LeaseUpdate = decode(&object, OBJECT_SIZE_MAX).unwrap();
    assert_eq!(encode(&update), object);
    for (index, mut attestation) in update.attestations.into_iter().enumerate() {
        let value = chains[index].get_extension(40).unwrap();
        let later = qlease_core::ChainExtension { index: 41, ..value };
        for invalid in [None, Some(later), chains[(index + 1) % 5].get_extension(40)] {
            assert!(
                attestation
                    .verify_with_chain_value(bundle, header_hash, invalid)
                    .is_err()
            );
        }
        let verified = attestation
            .verify_with_chain_value(bundle, header_hash, Some(value))
            .unwrap();
        assert_eq!(verified.get_expiry().0, attestation.expiry.0 + 1_000_000);
        assert_eq!(attestation, attestations[index]);
    }
}
