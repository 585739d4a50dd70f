//! The [`Itinerary`]s of the robots that have moved here, which this cell's gateways serve (R14).
//!
//! The documents are opaque, because only a robot has the bundle that verifies them. Nobody can prove
//! that a robot has read its own, so they stay until another replaces them or they are the oldest in a
//! full store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::codec::{self, read_bounded_vec};
use qlease_core::itinerary::{
    DEPARTURE_COUNT_MAX, HOP_CHANGE_COUNT_MAX, Itinerary, MOVE_DOCUMENT_SIZE_MAX,
    compute_document_hash,
};
use qlease_core::{Digest, RobotId};

use crate::limits::ITINERARY_STORE_SIZE_MAX;
use crate::records::{StateRecord, compute_encoded_size};
use crate::validation::check_range;
use crate::{EntryError, Registry, RobotAction, RobotChange, RobotStatus, Role, ValidationError};

/// The parameters of [`Command::StoreItinerary`](crate::Command::StoreItinerary).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ItineraryUpload {
    /// The robots, each with the ID of its move. One that is no longer incoming by it is skipped.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, DEPARTURE_COUNT_MAX>")]
    pub robots: Vec<(RobotId, Digest)>,
    /// Their itinerary.
    pub itinerary: Itinerary,
    /// Some of the documents that it names. No robot is activated until the cell has all of them.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, HOP_CHANGE_COUNT_MAX>")]
    pub documents: Vec<Vec<u8>>,
}

impl ItineraryUpload {
    pub(crate) fn validate(&self) -> Result<(), ValidationError> {
        check_range("robot count", self.robots.len(), 1, DEPARTURE_COUNT_MAX)?;
        let sizes = self.documents.iter().map(Vec::len);
        (sizes.chain([1 + compute_encoded_size(&self.itinerary)])).try_for_each(|size| {
            check_range("document size in bytes", size, 1, MOVE_DOCUMENT_SIZE_MAX)
        })
    }
}

/// A stored itinerary.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ItineraryRecord {
    /// The log sequence of its last upload.
    sequence: u64,
    itinerary: Itinerary,
    robot_ids: BTreeSet<RobotId>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ItineraryStore {
    records: BTreeMap<Digest, ItineraryRecord>,
    documents: BTreeMap<Digest, Arc<[u8]>>,
    /// The remaining fields follow from the two above.
    hashes_by_robot: BTreeMap<RobotId, Digest>,
    hashes_by_sequence: BTreeSet<(u64, Digest)>,
    reference_counts: BTreeMap<Digest, u32>,
    size_bytes: usize,
}

impl ItineraryStore {
    /// Adds a record that the store lacks.
    pub(crate) fn insert_record(&mut self, hash: Digest, record: ItineraryRecord) {
        for document in record.itinerary.iter_documents() {
            *self.reference_counts.entry(document).or_default() += 1;
        }
        let robots = record.robot_ids.iter().map(|id| (id.clone(), hash));
        self.hashes_by_robot.extend(robots);
        self.hashes_by_sequence.insert((record.sequence, hash));
        self.size_bytes += compute_encoded_size(&record);
        self.records.insert(hash, record);
    }

    /// Adds a document that the store lacks.
    pub(crate) fn insert_document(&mut self, hash: Digest, bytes: &[u8]) {
        self.size_bytes += bytes.len();
        self.documents.insert(hash, bytes.into());
    }

    /// Returns whether the robot has an itinerary that names a missing document.
    fn lacks_documents(&self, robot_id: &RobotId) -> bool {
        self.hashes_by_robot.get(robot_id).is_some_and(|hash| {
            let mut documents = self.records[hash].itinerary.iter_documents();
            documents.any(|document| !self.documents.contains_key(&document))
        })
    }

    /// Removes a record, and leaves its documents to [`Self::release_documents`].
    fn take_record(&mut self, hash: Digest) -> Option<ItineraryRecord> {
        let record = self.records.remove(&hash)?;
        for document in record.itinerary.iter_documents() {
            self.reference_counts
                .entry(document)
                .and_modify(|count| *count -= 1);
        }
        for robot_id in &record.robot_ids {
            self.hashes_by_robot.remove(robot_id);
        }
        self.hashes_by_sequence.remove(&(record.sequence, hash));
        self.size_bytes -= compute_encoded_size(&record);
        Some(record)
    }

    /// Deletes the documents of a removed `itinerary` that no other names.
    fn release_documents(&mut self, itinerary: &Itinerary, changes: &mut Vec<StateRecord>) {
        for hash in itinerary.iter_documents() {
            if self.reference_counts.get(&hash) == Some(&0) {
                self.reference_counts.remove(&hash);
                if let Some(bytes) = self.documents.remove(&hash) {
                    self.size_bytes -= bytes.len();
                    changes.push(StateRecord::MoveDocument(hash, None));
                }
            }
        }
    }

    /// Gives `robot_ids` the itinerary of `upload`, and returns the records to persist.
    fn apply_upload(
        &mut self,
        upload: &ItineraryUpload,
        robot_ids: BTreeSet<RobotId>,
        sequence: u64,
    ) -> Vec<StateRecord> {
        let hash = compute_document_hash(&codec::encode(&upload.itinerary));
        let mut record = ItineraryRecord {
            sequence,
            itinerary: upload.itinerary.clone(),
            robot_ids,
        };
        let equal_record = self.take_record(hash).into_iter();
        (record.robot_ids).extend(equal_record.flat_map(|record| record.robot_ids));
        let previous_hashes =
            (record.robot_ids.iter()).filter_map(|id| self.hashes_by_robot.get(id));
        let (mut changes, mut removed) = (Vec::new(), Vec::new());
        for previous_hash in BTreeSet::from_iter(previous_hashes.copied()) {
            let mut previous = (self.take_record(previous_hash)).expect("a robot names a record");
            previous.robot_ids = &previous.robot_ids - &record.robot_ids;
            if previous.robot_ids.is_empty() {
                changes.push(StateRecord::Itinerary(previous_hash, None));
                removed.push(previous.itinerary);
            } else {
                changes.push(StateRecord::Itinerary(
                    previous_hash,
                    Some(previous.clone()),
                ));
                self.insert_record(previous_hash, previous);
            }
        }
        changes.push(StateRecord::Itinerary(hash, Some(record.clone())));
        self.insert_record(hash, record);
        for itinerary in removed {
            self.release_documents(&itinerary, &mut changes);
        }
        for bytes in &upload.documents {
            let hash = compute_document_hash(bytes);
            if self.reference_counts.contains_key(&hash) && !self.documents.contains_key(&hash) {
                self.insert_document(hash, bytes);
                changes.push(StateRecord::MoveDocument(hash, Some(bytes.clone())));
            }
        }
        while self.size_bytes > ITINERARY_STORE_SIZE_MAX
            && let Some(&(_, oldest_hash)) = self.hashes_by_sequence.first()
            && let Some(oldest) = self.take_record(oldest_hash)
        {
            changes.push(StateRecord::Itinerary(oldest_hash, None));
            self.release_documents(&oldest.itinerary, &mut changes);
        }
        changes
    }
}

impl Registry {
    /// Returns the hash of the itinerary with which `robot_id` last came here.
    pub fn find_itinerary_hash(&self, robot_id: &RobotId) -> Option<Digest> {
        self.itineraries.hashes_by_robot.get(robot_id).copied()
    }

    /// Returns the encoded itinerary, or the document of one, that has `hash`.
    pub fn find_move_document(&self, hash: &Digest) -> Option<Vec<u8>> {
        match self.itineraries.records.get(hash) {
            Some(record) => Some(codec::encode(&record.itinerary)),
            None => (self.itineraries.documents.get(hash)).map(|bytes| bytes.to_vec()),
        }
    }

    /// Rejects an activation during an upload, which nobody would finish afterwards.
    pub(crate) fn check_itinerary(&self, change: &RobotChange) -> Result<(), EntryError> {
        let is_activation = matches!(change.action, RobotAction::Activate { .. });
        if is_activation && self.itineraries.lacks_documents(&change.robot_id) {
            return Err(EntryError::Incoming);
        }
        Ok(())
    }

    /// Returns the records to persist.
    pub(crate) fn store_itinerary(
        &mut self,
        upload: &ItineraryUpload,
        role: &Role,
    ) -> Result<Vec<StateRecord>, EntryError> {
        let mut robot_ids = BTreeSet::new();
        for (robot_id, transfer_id) in &upload.robots {
            let details = self.get_robot_details(robot_id);
            let is_incoming = details.record.status == RobotStatus::Incoming
                && (details.facts.transfer).is_some_and(|transfer| transfer.id == *transfer_id);
            match details.record.get_site_id().filter(|_| is_incoming) {
                Some(site_id) if !role.can_change_site(site_id) => {
                    return Err(EntryError::SiteNotPermitted { site_id });
                }
                Some(_) => robot_ids.extend([robot_id.clone()]),
                None => {}
            }
        }
        if robot_ids.is_empty() {
            return Err(EntryError::NotIncoming);
        }
        let sequence = self.log_head.sequence + 1;
        Ok(self.itineraries.apply_upload(upload, robot_ids, sequence))
    }
}
