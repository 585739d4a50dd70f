//! The registered cells, and the evidence that a cell signs and stores for moved robots (R14).

use qlease_core::itinerary::{
    Departure, Departures, Hop, Itinerary, MOVE_DOCUMENT_SIZE_MAX, compute_document_hash,
};
use qlease_core::{ClusterId, Digest, Epoch, codec};
use qlease_registry::limits::ITINERARY_STORE_SIZE_MAX;
use qlease_registry::*;

use crate::fixture::*;
use crate::transfers::{create_arrival, create_transfer};

fn create_peer_cell(cluster: u8, addresses: &[&str]) -> PeerCell {
    let addresses = Vec::from_iter(addresses.iter().map(ToString::to_string));
    PeerCell {
        cluster_id: ClusterId([cluster; 16]),
        epoch: Epoch(0),
        bundle_hash: Digest([cluster; 32]),
        sites: [("north".into(), addresses)].into(),
    }
}

fn set_peer_cells(fixture: &mut Fixture, cells: Vec<PeerCell>) {
    (fixture.apply_configuration_change(ConfigurationChange::SetPeerCells(cells.clone()))).unwrap();
    assert_eq!(fixture.restore_registry().get_peer_cells(), cells);
}

/// Makes `ids` incoming by the move with the ID 1.
fn receive_robots(fixture: &mut Fixture, ids: &[&str]) {
    for id in ids {
        let transfer = create_transfer(1, 7, Digest::compute("test", id));
        (fixture.apply_action(id, create_arrival(0, transfer, &[]))).unwrap();
    }
}

/// Creates an upload of one hop. `documents` are its certificate, its bundle and its epoch changes.
fn create_upload(ids: &[&str], documents: &[Vec<u8>]) -> ItineraryUpload {
    let hashes = Vec::from_iter(documents.iter().map(|bytes| compute_document_hash(bytes)));
    let hop = Hop {
        source: ClusterId([0; 16]),
        certificate: hashes[0],
        target_bundle: hashes[1],
        epoch_changes: (0..).map(Epoch).zip(hashes[2..].iter().copied()).collect(),
    };
    ItineraryUpload {
        robots: Vec::from_iter(ids.iter().map(|id| (id.parse().unwrap(), Digest([1; 32])))),
        itinerary: Itinerary { hops: vec![hop] },
        documents: documents.into(),
    }
}

fn store_upload(
    fixture: &mut Fixture,
    operator: u8,
    upload: &ItineraryUpload,
) -> Result<u64, EntryError> {
    let signed = fixture.sign_command(operator, Command::StoreItinerary(upload.clone().into()));
    fixture.apply_decision(&signed).remove(0)
}

/// Returns which of `documents` the cell has, which a restart must not change.
fn list_stored(fixture: &Fixture, documents: &[&[u8]]) -> Vec<bool> {
    let [stored, restored] = [&fixture.registry, &fixture.restore_registry()].map(|registry| {
        let find_document =
            |bytes: &&[u8]| registry.find_move_document(&compute_document_hash(bytes));
        Vec::from_iter(
            documents
                .iter()
                .map(|bytes| find_document(bytes).as_deref() == Some(bytes)),
        )
    });
    assert_eq!(stored, restored);
    stored
}

#[test]
fn r14_replica_certifies_only_a_committed_departure_to_a_registered_cell() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let is_certified = |fixture: &Fixture, target: u8, [version, target_version]: [u64; 2]| {
        let departures = Departures {
            target_bundle_hash: Digest([target; 32]),
            robots: vec![Departure {
                robot_id: "a".parse().unwrap(),
                version,
                target_version,
            }],
        };
        (fixture.registry.create_departure_statement(&departures)).is_ok()
    };
    let cells = [0, 1].map(|cluster| create_peer_cell(cluster, &["gateway:1"]));
    set_peer_cells(&mut fixture, cells.to_vec());
    assert!(!is_certified(&fixture, 0, [1, 3]) && !is_certified(&fixture, 0, [2, 3]));
    let departure = RobotAction::Depart(create_transfer(1, 1, Digest::ZERO).into());
    fixture.apply_action("a", departure).unwrap();
    assert!(is_certified(&fixture, 0, [2, 3]));
    assert!(!is_certified(&fixture, 0, [3, 3]) && !is_certified(&fixture, 1, [2, 3]));
    assert!(!is_certified(&fixture, 0, [2, 0]));
    set_peer_cells(&mut fixture, cells[1..].to_vec());
    assert!(!is_certified(&fixture, 0, [2, 3]));
}

#[test]
fn r14_directory_changes_only_with_the_addresses_of_the_registered_cells() {
    let mut fixture = Fixture::new();
    let mut cells = vec![create_peer_cell(1, &["a:1"]), create_peer_cell(2, &["b:1"])];
    set_peer_cells(&mut fixture, cells.clone());
    let directory = fixture.restore_registry().get_gateway_directory().clone();
    assert_eq!(
        directory.sites,
        [("@north".into(), vec!["a:1".into(), "b:1".into()])].into()
    );
    cells[0].epoch = Epoch(1);
    set_peer_cells(&mut fixture, cells);
    assert_eq!(*fixture.registry.get_gateway_directory(), directory);
    set_peer_cells(&mut fixture, Vec::new());
    let emptied = fixture.registry.get_gateway_directory();
    assert!(emptied.sites.is_empty() && emptied.version > directory.version);
}

#[test]
fn r14_robot_is_activated_only_with_all_documents_of_its_itinerary() {
    let mut fixture = Fixture::new();
    receive_robots(&mut fixture, &["a"]);
    let mut upload = create_upload(&["a"], &[vec![1], vec![2], vec![3]]);
    upload.documents = vec![vec![1], vec![2], vec![4]];
    store_upload(&mut fixture, NORTH_OPERATOR, &upload).unwrap();
    assert_eq!(
        list_stored(&fixture, &[&[2], &[3], &[4]]),
        [true, false, false]
    );
    let activation = RobotAction::Activate {
        expected_version: 1,
    };
    assert_eq!(
        fixture.apply_action("a", activation.clone()),
        Err(EntryError::Incoming)
    );
    upload.documents = vec![vec![3]];
    store_upload(&mut fixture, NORTH_OPERATOR, &upload).unwrap();
    assert_eq!(fixture.apply_action("a", activation), Ok(2));
    let late_upload = create_upload(&["a"], &[vec![5], vec![6]]);
    assert_eq!(
        store_upload(&mut fixture, ADMINISTRATOR, &late_upload),
        Err(EntryError::NotIncoming)
    );
}

#[test]
fn r14_itinerary_needs_the_move_and_an_operator_of_the_site() {
    let mut fixture = Fixture::new();
    let mut arrival = create_arrival(0, create_transfer(1, 7, Digest::ZERO), &[]);
    let site_id = qlease_core::SiteId::from_name("south");
    if let RobotAction::Receive(arrival) = &mut arrival {
        arrival.site_id = site_id;
    }
    fixture.apply_action("s", arrival).unwrap();
    let mut upload = create_upload(&["s"], &[vec![1], vec![2]]);
    let result = store_upload(&mut fixture, NORTH_OPERATOR, &upload);
    assert_eq!(result, Err(EntryError::SiteNotPermitted { site_id }));
    upload.robots[0].1 = Digest([2; 32]);
    assert_eq!(
        store_upload(&mut fixture, ADMINISTRATOR, &upload),
        Err(EntryError::NotIncoming)
    );
    assert_eq!(list_stored(&fixture, &[&[1]]), [false]);
}

#[test]
fn r14_document_stays_while_an_itinerary_names_it() {
    let mut fixture = Fixture::new();
    receive_robots(&mut fixture, &["a", "b"]);
    let shared = create_upload(&["a", "b"], &[vec![1], vec![9]]);
    let encoded = codec::encode(&shared.itinerary);
    store_upload(&mut fixture, ADMINISTRATOR, &shared).unwrap();
    for (id, certificate, is_shared_stored) in [("a", 2, true), ("b", 3, false)] {
        let mut upload = create_upload(&[id], &[vec![certificate], vec![9]]);
        upload.documents.pop();
        store_upload(&mut fixture, ADMINISTRATOR, &upload).unwrap();
        let stored = list_stored(&fixture, &[&encoded, &[1], &[certificate], &[9]]);
        assert_eq!(stored, [is_shared_stored, is_shared_stored, true, true]);
        let hash = compute_document_hash(&codec::encode(&upload.itinerary));
        assert_eq!(
            fixture
                .restore_registry()
                .find_itinerary_hash(&id.parse().unwrap()),
            Some(hash)
        );
    }
}

#[test]
fn r14_full_store_deletes_the_oldest_itinerary() {
    let mut fixture = Fixture::new();
    let create_documents = |index: usize| {
        let create_document = |part| [index as u8, part].repeat(MOVE_DOCUMENT_SIZE_MAX / 2);
        Vec::from_iter((0..10).map(create_document))
    };
    let last_index = ITINERARY_STORE_SIZE_MAX / (10 * MOVE_DOCUMENT_SIZE_MAX);
    for index in 0..=last_index {
        let id = index.to_string();
        receive_robots(&mut fixture, &[&id]);
        store_upload(
            &mut fixture,
            ADMINISTRATOR,
            &create_upload(&[&id], &create_documents(index)),
        )
        .unwrap();
    }
    let [first, second, last] = [0, 1, last_index].map(|index| create_documents(index).remove(0));
    assert_eq!(
        list_stored(&fixture, &[&first, &second, &last]),
        [false, true, true]
    );
    assert_eq!(
        fixture.registry.find_itinerary_hash(&"0".parse().unwrap()),
        None
    );
}
