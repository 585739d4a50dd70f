//! How the gateway fetches the directory, the zone table and the map, and serves them.

use qlease_core::codec;
use qlease_core::directory::{DirectoryStatement, GatewayDirectory, SignedDirectory};
use qlease_core::radio::{DocumentQuery, OBJECT_SIZE_MAX, Query, Selection};
use qlease_core::session::SessionRequest;
use qlease_core::site_map::{Floor, SiteMap};
use qlease_core::zone_names::ZoneTable;
use qlease_gateway::Outcome;
use qlease_registry::{Request, Response};

use crate::harness::{ALL, Harness, TestRobot};
use crate::scripted_fleet::{ScriptedFleet, create_lease_request};

/// Runs for `duration_ms`, and returns the requests. `answer` gives `None` to leave one unanswered.
fn run_fetches(
    harness: &mut Harness,
    duration_ms: u64,
    answer: impl Fn(&Harness, u8, &Request) -> Option<Response>,
) -> Vec<(u8, Request)> {
    let mut requests = Vec::new();
    for _ in 0..duration_ms / 100 {
        harness.now += std::time::Duration::from_millis(100);
        while let Some((replica, request)) = harness.gateway.poll_client_request(harness.now) {
            if let Some(response) = answer(harness, replica.0, &request) {
                harness
                    .gateway
                    .handle_client_response(harness.now, replica, Some(response));
            }
            requests.push((replica.0, request));
        }
    }
    requests
}

fn answer_correctly(harness: &Harness, replica: u8, request: &Request, names: &[&str]) -> Response {
    let cluster = &harness.cluster;
    match *request {
        Request::GetZoneTable {
            site,
            zone_count_min,
        } => {
            let table = || cluster.sign_zone_table(site, names, [replica]);
            Response::ZoneTable((names.len() >= zone_count_min.into()).then(table))
        }
        Request::SignDirectory { known_version } => {
            Response::SignedDirectory((known_version < 7).then(|| {
                let directory = GatewayDirectory {
                    version: 7,
                    ..Default::default()
                };
                let statement = DirectoryStatement::new(&cluster.bundle, &directory);
                (
                    directory,
                    cluster.identity_keys[usize::from(replica)].sign(&statement),
                )
            }))
        }
        Request::GetSiteMap { .. } => Response::SiteMap(Some(create_map("ground"))),
        _ => panic!("unexpected request {request:?}"),
    }
}

fn create_map(map_id: &str) -> SiteMap {
    let floor = Floor {
        map_id: map_id.into(),
        polygons: Vec::new(),
    };
    SiteMap {
        floors: vec![floor],
    }
}

fn download_document<T: borsh::BorshDeserialize>(
    harness: &mut Harness,
    query: DocumentQuery,
) -> Option<T> {
    let response = harness
        .fetch_object(Query::Document(query), Selection::All)
        .ok()?;
    Some(codec::decode(&response.bytes, OBJECT_SIZE_MAX).unwrap())
}

#[test]
fn documents_are_served_although_one_replica_is_silent_and_one_lies() {
    let mut harness = Harness::with_grants();
    let (mut update, hash) = (
        harness.commit_version(0..0, []),
        create_map("ground").compute_hash(),
    );
    update.header.policy.map_hash = Some(hash);
    *harness.snapshot.headers.last_mut().unwrap() = update.header.clone();
    harness.publish_update(ALL, &update);
    run_fetches(&mut harness, 15_000, |harness, replica, request| {
        match (replica, request) {
            (0, _) => None,
            (1, Request::GetSiteMap { .. }) => Some(Response::SiteMap(Some(create_map("false")))),
            (1, _) => Some(answer_correctly(harness, 2, request, &["false"])),
            _ => Some(answer_correctly(harness, replica, request, &["dock"])),
        }
    });
    let (bundle, site) = (harness.cluster.bundle.clone(), harness.get_header().site);
    let directory: SignedDirectory =
        download_document(&mut harness, DocumentQuery::Directory).unwrap();
    assert_eq!(directory.verify(&bundle).unwrap().version, 7);
    let query = DocumentQuery::ZoneTable { zone_count_min: 0 };
    let table: ZoneTable = download_document(&mut harness, query).unwrap();
    assert_eq!(table.verify(&bundle, site), Ok(()));
    for (map_id, is_served) in [("ground", true), ("false", false)] {
        let query = DocumentQuery::SiteMap(create_map(map_id).compute_hash());
        assert_eq!(
            download_document(&mut harness, query),
            is_served.then(|| create_map(map_id))
        );
    }
}

#[test]
fn steady_site_polls_one_replica_a_second_and_a_new_zone_only_on_demand() {
    let mut harness = Harness::with_grants();
    run_fetches(&mut harness, 10_000, |harness, replica, request| {
        Some(answer_correctly(harness, replica, request, &["dock"]))
    });
    let answer = |harness: &Harness, replica, request: &Request| {
        Some(answer_correctly(
            harness,
            replica,
            request,
            &["dock", "lift"],
        ))
    };
    let requests = run_fetches(&mut harness, 14_000, answer);
    assert_eq!(requests.len(), 14);
    assert!(
        requests
            .iter()
            .all(|(_, request)| matches!(request, Request::SignDirectory { .. }))
    );
    let query = DocumentQuery::ZoneTable { zone_count_min: 2 };
    assert_eq!(download_document::<ZoneTable>(&mut harness, query), None);
    run_fetches(&mut harness, 100, answer);
    assert!(download_document::<ZoneTable>(&mut harness, query).is_some());
}

#[test]
fn invalid_responses_are_limited_to_4_kb_a_second() {
    let mut harness = Harness::with_grants();
    let requests = run_fetches(&mut harness, 100_000, |_, _, _| {
        Some(Response::Unavailable("x".repeat(40_000)))
    });
    assert_eq!(
        requests.iter().filter(|(replica, _)| *replica == 0).count(),
        10
    );
}

#[test]
fn documents_leave_a_robot_the_budget_for_a_renewal() {
    let mut fleet = ScriptedFleet::new(1);
    let names = Vec::from_iter((0..1000).map(|index| format!("{index:028}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    run_fetches(&mut fleet.harness, 2500, |harness, replica, request| {
        Some(answer_correctly(harness, replica, request, &names))
    });
    let query = Query::Document(DocumentQuery::ZoneTable { zone_count_min: 0 });
    let request = SessionRequest::Object(fleet.harness.create_request(query, Selection::All));
    let outcomes = [0; 6].map(|_| fleet.send_request(0, &request));
    assert_eq!(outcomes[4..], [Outcome::Object, Outcome::Refusal]);
    let mut sync = fleet.create_sync(0, []);
    sync.lease = Some(create_lease_request(&TestRobot::new(0)));
    assert_eq!(fleet.send_sync(0, sync), Outcome::Lease);
}
