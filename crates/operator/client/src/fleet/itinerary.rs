//! Carries the evidence of departures from the source to the target, whose gateways serve it (R14).

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use futures::future::try_join_all;
use qlease_core::itinerary::{
    DEPARTURE_COUNT_MAX, Departure, DepartureStatement, Departures, HOP_CHANGE_COUNT_MAX,
    HOP_COUNT_MAX, Hop, Itinerary, MOVE_DOCUMENT_SIZE_MAX, MoveCertificate, compute_document_hash,
};
use qlease_core::{Digest, Epoch, TrustBundle, codec};
use qlease_registry::limits::PAGE_ROBOT_COUNT_MAX;
use qlease_registry::{
    Command, DECISION_SIZE_MAX, ItineraryUpload, PeerCell, Query, QueryResult, Request, Response,
};
use tokio::time::{Instant, timeout_at};

use crate::read::read_result;
use crate::transport::{CallEvent, fetch_epoch_changes};
use crate::{Client, ClientError};

/// How long the other replicas have to sign after a quorum. The move waits for longer in any case.
const LATE_SIGNATURE_TIMEOUT: Duration = Duration::from_millis(500);
/// The documents of one decision. The rest is for its robots, its itinerary and its signature.
const UPLOAD_SIZE_MAX: usize = DECISION_SIZE_MAX - 2 * MOVE_DOCUMENT_SIZE_MAX;

/// A robot that the source has given up.
pub(super) struct DepartedRobot {
    pub(super) departure: Departure,
    pub(super) transfer_id: Digest,
}

/// The documents that are still to be sent, by hash.
#[derive(Default)]
struct Documents(HashMap<Digest, Vec<u8>>);

impl Documents {
    fn insert_value(&mut self, value: &impl borsh::BorshSerialize) -> Digest {
        let bytes = codec::encode(value);
        let hash = compute_document_hash(&bytes);
        self.0.insert(hash, bytes);
        hash
    }
}

impl Client {
    /// Creates the commands that give the target the itineraries of `robots`, which have left this cell.
    /// `target_bundle` is the one that this cell has registered.
    pub(super) async fn create_itinerary_uploads(
        &self,
        robots: &[DepartedRobot],
        target_bundle: &TrustBundle,
    ) -> Result<Vec<Command>, ClientError> {
        let mut documents = Documents::default();
        let (groups, epoch_changes) = (
            self.group_by_itinerary(robots).await?,
            self.read_replacements(&mut documents).await?,
        );
        let target_bundle_hash = target_bundle.compute_hash();
        let mut batches = Vec::new();
        for (hash, robots) in &groups {
            let mut earlier = self.read_itinerary(*hash, &mut documents).await?;
            let cells = [self.get_cluster_id(), target_bundle.cluster];
            earlier.hops.retain(|hop| !cells.contains(&hop.source));
            batches.extend(
                (robots.chunks(DEPARTURE_COUNT_MAX)).map(|robots| (robots, earlier.clone())),
            );
        }
        let certificates = batches.iter().map(|(robots, _)| {
            self.certify_departures(Departures {
                target_bundle_hash,
                robots: Vec::from_iter(robots.iter().map(|robot| robot.departure.clone())),
            })
        });
        let certificates = try_join_all(certificates).await?;
        let target_bundle = documents.insert_value(target_bundle);
        let mut commands = Vec::new();
        for ((robots, mut itinerary), certificate) in batches.into_iter().zip(certificates) {
            itinerary.hops.push(Hop {
                source: self.get_cluster_id(),
                certificate: documents.insert_value(&certificate),
                target_bundle,
                epoch_changes: epoch_changes.clone(),
            });
            while itinerary.hops.len() > HOP_COUNT_MAX
                || codec::encode(&itinerary).len() > MOVE_DOCUMENT_SIZE_MAX
            {
                itinerary.hops.remove(0);
            }
            commands.extend(split_upload(robots, itinerary, &mut documents));
        }
        Ok(commands)
    }

    /// Returns the bundle of this cell that `entry` of another names.
    pub(super) async fn read_registered_bundle(
        &self,
        entry: &PeerCell,
    ) -> Result<TrustBundle, ClientError> {
        let current = self.get_trust_bundle();
        if current.epoch == entry.epoch {
            return Ok(TrustBundle::clone(&current));
        }
        (self.list_trust_bundles(entry.epoch).await?.pop()).ok_or(ClientError::UnexpectedResult)
    }

    /// Groups `robots` by the itinerary with which they came here.
    async fn group_by_itinerary<'a>(
        &self,
        robots: &'a [DepartedRobot],
    ) -> Result<BTreeMap<Option<Digest>, Vec<&'a DepartedRobot>>, ClientError> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for page in robots.chunks(PAGE_ROBOT_COUNT_MAX) {
            let query = Query::ItineraryHashes(
                page.iter()
                    .map(|robot| robot.departure.robot_id.clone())
                    .collect(),
            );
            let hashes = read_result!(self, query, QueryResult::ItineraryHashes(hashes) => hashes)?;
            for (robot, hash) in page.iter().zip(hashes) {
                groups.entry(hash).or_default().push(robot);
            }
        }
        Ok(groups)
    }

    /// Reads the itinerary with `hash`, and adds its documents. It is empty if the cell has deleted it.
    async fn read_itinerary(
        &self,
        hash: Option<Digest>,
        documents: &mut Documents,
    ) -> Result<Itinerary, ClientError> {
        let read_document = async |hash| read_result!(self, Query::MoveDocument(hash), QueryResult::MoveDocument(bytes) => bytes);
        let bytes = match hash {
            Some(hash) => read_document(hash).await?,
            None => None,
        };
        let itinerary = bytes.and_then(|bytes| codec::decode(&bytes, MOVE_DOCUMENT_SIZE_MAX).ok());
        let itinerary: Itinerary = itinerary.unwrap_or_default();
        for hash in Vec::from_iter(itinerary.iter_documents()) {
            if let Entry::Vacant(entry) = documents.0.entry(hash) {
                let Some(bytes) = read_document(hash).await? else {
                    return Ok(Itinerary::default());
                };
                entry.insert(bytes);
            }
        }
        Ok(itinerary)
    }

    /// Adds the epoch changes up to the last replacement of a replica, and returns [`Hop::epoch_changes`].
    async fn read_replacements(
        &self,
        documents: &mut Documents,
    ) -> Result<Vec<(Epoch, Digest)>, ClientError> {
        let list_members = |bundle: &TrustBundle| {
            Vec::from_iter(bundle.replicas.iter().map(|keys| keys.identity_key.clone()))
        };
        let (mut bundle, mut hashes) = (self.get_first_bundle().await?, Vec::new());
        let members = list_members(&self.get_trust_bundle());
        while list_members(&bundle) != members {
            let changes = fetch_epoch_changes(&self.transport, &bundle, self.timeout).await;
            for change in changes.map_err(ClientError::NoQuorum)? {
                if list_members(&bundle) != members {
                    hashes.push((bundle.epoch, documents.insert_value(&change)));
                    bundle = change.next_bundle;
                }
            }
        }
        Ok(hashes.split_off(hashes.len().saturating_sub(HOP_CHANGE_COUNT_MAX)))
    }

    /// Collects the signatures of a quorum, and of the replicas that answer soon after.
    async fn certify_departures(
        &self,
        departures: Departures,
    ) -> Result<MoveCertificate, ClientError> {
        let statement = DepartureStatement::new(self.get_cluster_id(), &departures);
        let request = Request::SignDepartures(departures.clone());
        let mut call = self.transport.call_all(request, self.timeout);
        let (mut signatures, mut deadline) = (BTreeMap::new(), None);
        while signatures.len() < call.get_trust_bundle().replicas.len() {
            let event = match deadline {
                None => call.receive_event().await.map_err(ClientError::NoQuorum)?,
                Some(deadline) => match timeout_at(deadline, call.receive_event()).await {
                    Ok(Ok(event)) => event,
                    _ => break,
                },
            };
            let CallEvent::Reply(reply) = event else {
                (signatures, deadline) = Default::default();
                continue;
            };
            let bundle = call.get_trust_bundle();
            if let Response::DepartureSignature(signature) = reply.response
                && statement.is_signed_by(bundle, reply.replica_id, &signature)
            {
                signatures.insert(reply.replica_id, signature);
            }
            if signatures.len() >= bundle.get_quorum_size() {
                deadline.get_or_insert_with(|| Instant::now() + LATE_SIGNATURE_TIMEOUT);
            }
        }
        Ok(MoveCertificate {
            departures,
            signatures: signatures.into_iter().collect(),
        })
    }
}

/// Creates the commands that store `itinerary`, and removes from `documents` those that they carry.
fn split_upload(
    robots: &[&DepartedRobot],
    itinerary: Itinerary,
    documents: &mut Documents,
) -> Vec<Command> {
    let (mut parts, mut size) = (vec![Vec::new()], 0);
    for bytes in itinerary
        .iter_documents()
        .filter_map(|hash| documents.0.remove(&hash))
    {
        size += bytes.len();
        if size > UPLOAD_SIZE_MAX {
            size = bytes.len();
            parts.push(Vec::new());
        }
        parts.last_mut().expect("there is a part").push(bytes);
    }
    let robots = Vec::from_iter(
        robots
            .iter()
            .map(|robot| (robot.departure.robot_id.clone(), robot.transfer_id)),
    );
    Vec::from_iter(parts.into_iter().map(|documents| {
        Command::StoreItinerary(Box::new(ItineraryUpload {
            robots: robots.clone(),
            itinerary: itinerary.clone(),
            documents,
        }))
    }))
}
