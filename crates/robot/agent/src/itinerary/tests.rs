use std::collections::HashMap;

use qlease_core::ClosingStatement;
use qlease_core::itinerary::{DepartureStatement, Departures, compute_document_hash};
use qlease_fixtures::{TestCluster, create_key};

use super::*;

/// A gateway's documents, and a robot's records.
#[derive(Default)]
struct Fixture {
    documents: HashMap<Digest, Vec<u8>>,
    records: HashMap<ClusterId, CellRecord>,
    itinerary: Itinerary,
    /// That of the next hops.
    target_version: u64,
}

impl ItinerarySource for Fixture {
    async fn fetch_document(&mut self, hash: Digest) -> Option<Vec<u8>> {
        self.documents.get(&hash).cloned()
    }

    async fn find_record(&mut self, cluster: ClusterId) -> Result<Option<CellRecord>, String> {
        Ok(self.records.get(&cluster).cloned())
    }
}

impl Fixture {
    fn add_document(&mut self, value: &impl borsh::BorshSerialize) -> Digest {
        let bytes = codec::encode(value);
        let hash = compute_document_hash(&bytes);
        self.documents.insert(hash, bytes);
        hash
    }

    /// Adds the departure of `amr` at version 5, which `signer_count` replicas of `source` sign.
    fn add_hop(
        &mut self,
        source: &TestCluster,
        target: &TestCluster,
        signer_count: usize,
    ) -> &mut Hop {
        let departures = Departures {
            target_bundle_hash: target.bundle.compute_hash(),
            robots: Vec::from([("other", 9), ("amr", 5)].map(|(id, version)| Departure {
                robot_id: id.parse().unwrap(),
                version,
                target_version: self.target_version,
            })),
        };
        let statement = DepartureStatement::new(source.bundle.cluster, &departures);
        let signers = source.bundle.iter_replica_ids().zip(&source.identity_keys);
        let signatures = signers.map(|(replica, key)| (replica, key.sign(&statement)));
        let signatures = signatures.take(signer_count).collect();
        let hop = Hop {
            source: source.bundle.cluster,
            certificate: self.add_document(&MoveCertificate {
                departures,
                signatures,
            }),
            target_bundle: self.add_document(&target.bundle),
            epoch_changes: Vec::new(),
        };
        self.itinerary.hops.push(hop);
        self.itinerary.hops.last_mut().unwrap()
    }

    fn set_record(&mut self, cell: &TestCluster, grant_version: u64) {
        let record = CellRecord::new(cell.bundle.clone(), grant_version);
        self.records.insert(cell.bundle.cluster, record);
    }

    async fn follow_itinerary(
        &mut self,
        robot_id: &str,
        start: &TestCluster,
        target: &TestCluster,
    ) -> Result<TrustBundle, ItineraryError> {
        let (hash, robot_id) = (
            self.add_document(&self.itinerary.clone()),
            robot_id.parse().unwrap(),
        );
        let result = verify_itinerary(
            self,
            hash,
            &robot_id,
            start.bundle.clone(),
            target.bundle.cluster,
        );
        Ok(result.await?.bundle)
    }
}

/// Starts an epoch in which the replicas with `indexes` have new identity keys.
fn replace_replicas(cluster: &mut TestCluster, indexes: &[u8]) -> EpochChange {
    let (previous, mut next) = (cluster.clone(), cluster.clone());
    next.advance_epoch();
    next.identity_keys = previous.identity_keys.clone();
    for &index in indexes {
        next.identity_keys[usize::from(index)] = create_key(100 + index);
    }
    for (keys, key) in next.bundle.replicas.iter_mut().zip(&next.identity_keys) {
        keys.identity_key = key.get_public_key().clone();
    }
    let signers = previous
        .bundle
        .iter_replica_ids()
        .zip(&previous.attestation_keys);
    let closings = signers.map(|(id, key)| {
        ClosingStatement::new(&previous.bundle, id, next.bundle.compute_hash()).sign(key)
    });
    let change = EpochChange {
        closings: closings.collect(),
        next_bundle: next.bundle.clone(),
    };
    *cluster = next;
    change
}

#[tokio::test]
async fn r14_robot_follows_several_moves_from_any_of_their_cells() {
    let ([a, b, c, d], mut fixture) = ([1, 2, 3, 4].map(TestCluster::new), Fixture::default());
    fixture.add_hop(&a, &b, 5);
    fixture.add_hop(&b, &c, 5);
    for start in [&a, &b] {
        assert_eq!(
            fixture.follow_itinerary("amr", start, &c).await,
            Ok(c.bundle.clone())
        );
    }
    let expected = Err(ItineraryError::NoDeparture(c.bundle.cluster));
    assert_eq!(fixture.follow_itinerary("amr", &a, &d).await, expected);
    let expected = Err(ItineraryError::NoDeparture(a.bundle.cluster));
    assert_eq!(fixture.follow_itinerary("third", &a, &c).await, expected);
    fixture.add_hop(&c, &a, 5);
    let expected = Err(ItineraryError::WrongTarget(d.bundle.cluster));
    assert_eq!(fixture.follow_itinerary("amr", &a, &d).await, expected);
}

#[tokio::test]
async fn r14_move_needs_a_quorum_of_the_source_and_the_certified_bundle() {
    let [a, b, c] = [1, 2, 3].map(TestCluster::new);
    let mut impostor = TestCluster::new(4);
    impostor.bundle.cluster = a.bundle.cluster;
    for (source, signer_count) in [(&a, 4), (&impostor, 7)] {
        let mut fixture = Fixture::default();
        fixture.add_hop(source, &b, signer_count);
        let result = fixture.follow_itinerary("amr", &a, &b).await;
        assert!(
            matches!(
                result,
                Err(ItineraryError::Verify(VerifyError::NoQuorum { .. }))
            ),
            "{result:?}"
        );
    }
    let mut fixture = Fixture::default();
    let other_bundle = fixture.add_document(&c.bundle);
    fixture.add_hop(&a, &b, 7).target_bundle = other_bundle;
    assert_eq!(
        fixture.follow_itinerary("amr", &a, &c).await,
        Err(ItineraryError::WrongBundle)
    );
}

#[tokio::test]
async fn r14_certificate_is_void_after_a_later_lease_in_its_source() {
    let ([a, b, c], mut fixture) = ([1, 2, 3].map(TestCluster::new), Fixture::default());
    fixture.add_hop(&a, &b, 7);
    fixture.add_hop(&b, &c, 7);
    for source in [&a, &b] {
        fixture.set_record(source, 7);
        let expected = Err(ItineraryError::Replay {
            departure_version: 5,
            grant_version: 7,
        });
        assert_eq!(fixture.follow_itinerary("amr", &a, &c).await, expected);
        fixture.set_record(source, 4);
        assert!(fixture.follow_itinerary("amr", &a, &c).await.is_ok());
    }
}

#[tokio::test]
async fn r14_certificate_is_void_after_a_later_arrival_in_its_source() {
    let [a, b, c] = [1, 2, 3].map(TestCluster::new);
    let mut fixture = Fixture {
        target_version: 5,
        ..Fixture::default()
    };
    fixture.add_hop(&b, &c, 7);
    fixture.add_hop(&a, &b, 7);
    let result = fixture.follow_itinerary("amr", &a, &c).await;
    assert!(
        matches!(result, Err(ItineraryError::Replay { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn r14_robot_follows_the_replacements_before_its_departure() {
    let ([start, b], mut fixture) = ([1, 2].map(TestCluster::new), Fixture::default());
    let mut a = start.clone();
    let mut changes = vec![
        replace_replicas(&mut a, &[0, 1]),
        replace_replicas(&mut a, &[]),
    ];
    fixture.add_hop(&a, &b, 7);
    assert!(fixture.follow_itinerary("amr", &start, &b).await.is_ok());
    changes.push(replace_replicas(&mut a, &[2]));
    fixture.itinerary.hops.clear();
    fixture.add_hop(&a, &b, 7);
    assert!(fixture.follow_itinerary("amr", &start, &b).await.is_err());
    for closing_count in [7, 4] {
        changes[0].closings.truncate(closing_count);
        let hashes = Vec::from_iter(changes.iter().map(|change| fixture.add_document(change)));
        fixture.itinerary.hops[0].epoch_changes =
            (0..).map(qlease_core::Epoch).zip(hashes).collect();
        assert_eq!(
            fixture.follow_itinerary("amr", &start, &b).await.is_ok(),
            closing_count == 7
        );
    }
}

#[tokio::test]
async fn r14_replacements_after_the_departure_void_no_certificate() {
    let ([mut a, b], mut fixture) = ([1, 2].map(TestCluster::new), Fixture::default());
    fixture.set_record(&a, 4);
    fixture.add_hop(&a, &b, 5);
    replace_replicas(&mut a, &[0]);
    assert!(fixture.follow_itinerary("amr", &a, &b).await.is_ok());
    // R11: after a lease in the new epoch, the replaced replica no longer counts.
    fixture.set_record(&a, 4);
    assert!(fixture.follow_itinerary("amr", &a, &b).await.is_err());
}

#[tokio::test]
async fn r11_returning_robot_keeps_the_newest_epoch_of_the_cell() {
    let ([a, mut b], mut fixture) = ([1, 2].map(TestCluster::new), Fixture::default());
    fixture.add_hop(&a, &b, 5);
    b.advance_epoch();
    fixture.set_record(&b, 3);
    assert_eq!(fixture.follow_itinerary("amr", &a, &b).await, Ok(b.bundle));
}
