//! Property: the decoders of join tokens and discovery messages are canonical, and no altered token,
//! join request or gateway directory is accepted with other contents.

use std::sync::LazyLock;

use qlease_config::JoinTokenFile;
use qlease_core::directory::{DirectoryStatement, GatewayDirectory, SignedDirectory};
use qlease_core::discovery::{
    DiscoveryAnswer, DiscoveryQuery, DiscoveryReply, DiscoveryRequest, LookupResult,
};
use qlease_core::join::{JoinQuery, JoinRequest, JoinRequestList, JoinSecret};
use qlease_core::{Digest, WallTime, codec};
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
    check_round_trip::<DiscoveryRequest>(input)
        | check_round_trip::<DiscoveryReply>(input)
        | check_round_trip::<SignedDirectory>(input)
        | check_round_trip::<JoinQuery>(input)
        | check_round_trip::<JoinRequestList>(input)
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let (request, directory) = (create_request(), create_directory());
    let statement = DirectoryStatement::new(&TOKEN.bundle, &directory);
    let signers = TOKEN
        .bundle
        .iter_replica_ids()
        .zip(TestCluster::new(1).identity_keys);
    let signatures = signers
        .map(|(replica, key)| (replica, key.sign(&statement)))
        .collect();
    let requests = [
        DiscoveryQuery::LookUp(request.claim.robot.clone()),
        DiscoveryQuery::Join(request.clone()),
    ]
    .map(|query| {
        codec::encode(&DiscoveryRequest {
            query,
            request_id: 1,
            cookie: Default::default(),
        })
    });
    let replies = [DiscoveryAnswer::Lookup(LookupResult {
        key_hash: Some(Digest::ZERO),
        directory_version: 1,
    })]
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
        codec::encode(&JoinQuery::ListRequests(request.claim.token_id)),
        codec::encode(&JoinRequestList::Requests(vec![(request, 1)])),
    ];
    [&requests[..], &replies, &objects].concat()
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
