//! Property: the decoders of join tokens and discovery messages are canonical, and no altered token,
//! join request, gateway directory or certificate of a move is accepted with other contents.

use std::sync::LazyLock;

use qlease_config::JoinTokenFile;
use qlease_core::directory::{DirectoryStatement, GatewayDirectory, SignedDirectory};
use qlease_core::discovery::{
    DiscoveryAnswer, DiscoveryQuery, DiscoveryReply, DiscoveryRequest, ItineraryResult,
    LookupResult,
};
use qlease_core::itinerary::{
    Departure, DepartureStatement, Departures, Hop, Itinerary, MoveCertificate,
};
use qlease_core::join::{JoinQuery, JoinRequest, JoinRequestList, JoinSecret};
use qlease_core::{Digest, Epoch, ReplicaId, Signature, Statement, WallTime, codec};
use qlease_fixtures::TestCluster;

use crate::wire::check_round_trip;

static TOKEN: LazyLock<JoinTokenFile> = LazyLock::new(|| JoinTokenFile {
    site: "north".into(),
    gateways: vec!["127.0.0.1:1".parse().unwrap()],
    expiry: WallTime(1),
    secret: JoinSecret(Digest([1; 32])),
    bundle: TestCluster::new(1).bundle,
});

pub(crate) fn check_input(input: &[u8]) -> bool {
    if let Ok(token) = JoinTokenFile::decode(input) {
        assert_eq!(token, *TOKEN);
        return true;
    }
    if let Ok(DiscoveryRequest {
        query: DiscoveryQuery::Join(request),
        ..
    }) = codec::decode(input, input.len())
    {
        assert_eq!(
            TOKEN.secret.verify_request(&request),
            request == create_request()
        );
    }
    if let Ok(signed) = codec::decode::<SignedDirectory>(input, input.len())
        && let Ok(directory) = signed.verify(&TOKEN.bundle)
    {
        assert_eq!(directory, create_directory());
    }
    if let Ok(certificate) = codec::decode::<MoveCertificate>(input, input.len())
        && let Ok(departures) = certificate.verify(&TOKEN.bundle)
    {
        assert_eq!(*departures, create_departures());
    }
    check_round_trip::<DiscoveryRequest>(input)
        | check_round_trip::<DiscoveryReply>(input)
        | check_round_trip::<SignedDirectory>(input)
        | check_round_trip::<MoveCertificate>(input)
        | check_round_trip::<Itinerary>(input)
        | check_round_trip::<JoinQuery>(input)
        | check_round_trip::<JoinRequestList>(input)
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let (request, directory) = (create_request(), create_directory());
    let signatures = sign_statement(&DirectoryStatement::new(&TOKEN.bundle, &directory));
    let (cluster, departures) = (TOKEN.bundle.cluster, create_departures());
    let requests = [
        DiscoveryQuery::LookUp(request.claim.robot.clone()),
        DiscoveryQuery::Join(request.clone()),
        DiscoveryQuery::LookUpItinerary(request.claim.robot.clone()),
    ]
    .map(|query| {
        codec::encode(&DiscoveryRequest {
            query,
            request_id: 1,
            cookie: Default::default(),
        })
    });
    let replies = [
        DiscoveryAnswer::Lookup(LookupResult {
            key_hash: Some(Digest::ZERO),
            directory_version: 1,
            cluster,
        }),
        DiscoveryAnswer::Itinerary(ItineraryResult {
            site: TOKEN.site.clone(),
            hash: Some(Digest::ZERO),
        }),
    ]
    .map(|answer| {
        codec::encode(&DiscoveryReply {
            answer,
            request_id: 1,
        })
    });
    let objects = [
        TOKEN.encode().into_bytes(),
        codec::encode(&SignedDirectory {
            directory,
            signatures,
        }),
        codec::encode(&MoveCertificate {
            signatures: sign_statement(&DepartureStatement::new(cluster, &departures)),
            departures,
        }),
        codec::encode(&Itinerary {
            hops: vec![Hop {
                source: cluster,
                certificate: Digest([1; 32]),
                target_bundle: Digest([2; 32]),
                epoch_changes: vec![(Epoch(0), Digest([3; 32]))],
            }],
        }),
        codec::encode(&JoinQuery::ListRequests(request.claim.token_id)),
        codec::encode(&JoinRequestList::Requests(vec![(request, 1)])),
    ];
    [&requests[..], &replies, &objects].concat()
}

fn sign_statement(statement: &impl Statement) -> Vec<(ReplicaId, Signature)> {
    let signers = (TOKEN.bundle.iter_replica_ids()).zip(TestCluster::new(1).identity_keys);
    Vec::from_iter(signers.map(|(replica, key)| (replica, key.sign(statement))))
}

fn create_departures() -> Departures {
    Departures {
        target_bundle_hash: Digest([4; 32]),
        robots: vec![Departure {
            robot_id: "amr".parse().unwrap(),
            version: 2,
            target_version: 1,
        }],
    }
}

fn create_request() -> JoinRequest {
    TOKEN
        .secret
        .create_request("amr".parse().unwrap(), Digest([2; 32]))
}

fn create_directory() -> GatewayDirectory {
    GatewayDirectory {
        version: 1,
        sites: [("north".into(), vec!["127.0.0.1:1".into()])].into(),
    }
}
