//! The evidence with which a robot follows its moves between cells (R14), described in
//! `docs/protocol/join.md`.
//!
//! An [`Itinerary`] names the robot's last departure from each cell that it has left. Each leads to a
//! cell that it left later, so from any of them the hops end at the present owner. All parts are
//! *documents* that are addressed by their hash, so robots that moved together share them.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::read_bounded_vec;
use crate::{
    ClusterId, Digest, Epoch, ReplicaId, RobotId, Signature, Statement, TrustBundle, VerifyError,
};

/// The most hops of an itinerary: one for each cell.
pub const HOP_COUNT_MAX: usize = 64;
/// The most epoch changes of one hop: five years of weekly rotations.
pub const HOP_CHANGE_COUNT_MAX: usize = 256;
/// The most robots of one certificate, each of which downloads their IDs.
pub const DEPARTURE_COUNT_MAX: usize = 256;
/// The largest document in bytes. It fits a gateway's response from a replica.
pub const MOVE_DOCUMENT_SIZE_MAX: usize = 96 << 10;

/// Computes the address of an encoded document.
pub fn compute_document_hash(bytes: &[u8]) -> Digest {
    Digest::compute("qlease/move-document", bytes)
}

/// The unverified departures of a robot.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Itinerary {
    /// At most one for each cell, the latest last.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, HOP_COUNT_MAX>")]
    pub hops: Vec<Hop>,
}

/// The document hashes of one departure.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hop {
    /// The cell that the robot left.
    pub source: ClusterId,
    /// The [`MoveCertificate`].
    pub certificate: Digest,
    /// The target's [`TrustBundle`].
    pub target_bundle: Digest,
    /// The source's [`EpochChange`](crate::EpochChange)s up to its last replacement of a replica, each
    /// with the epoch that it closes. A robot that has missed replacements needs them.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, HOP_CHANGE_COUNT_MAX>")]
    pub epoch_changes: Vec<(Epoch, Digest)>,
}

impl Itinerary {
    /// Finds the last departure from `source`.
    pub fn find_hop(&self, source: ClusterId) -> Option<&Hop> {
        self.hops.iter().find(|hop| hop.source == source)
    }

    /// Iterates over the hashes of the documents, those that most robots need first.
    pub fn iter_documents(&self) -> impl Iterator<Item = Digest> {
        let hops = self.hops.iter().rev();
        let changes = (hops.clone()).flat_map(|hop| hop.epoch_changes.iter().rev());
        hops.flat_map(|hop| [hop.certificate, hop.target_bundle])
            .chain(changes.map(|(_, hash)| *hash))
    }
}

/// Robots that a cell has given up to one other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Departures {
    /// The hash of the target's bundle, as the source's administrators have registered it.
    pub target_bundle_hash: Digest,
    /// The robots.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, DEPARTURE_COUNT_MAX>")]
    pub robots: Vec<Departure>,
}

/// One robot's move, with the versions (R5) that order it among the robot's others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Departure {
    /// The robot.
    pub robot_id: RobotId,
    /// Its version at the source after the move. The robot accepts it only above its last grant's there.
    pub version: u64,
    /// Its version at the target before the move. The robot accepts only a later departure from there.
    pub target_version: u64,
}

/// What a replica signs, with its identity key, about departures that it has committed.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct DepartureStatement(ClusterId, Digest);

impl Statement for DepartureStatement {
    const DOMAIN: &'static str = "qlease/departures";
}

impl DepartureStatement {
    /// Creates the statement about `departures` from the cluster `source`.
    pub fn new(source: ClusterId, departures: &Departures) -> Self {
        Self(source, Digest::compute(Self::DOMAIN, departures))
    }

    /// Returns whether `replica` of `bundle` made `signature`.
    pub fn is_signed_by(
        &self,
        bundle: &TrustBundle,
        replica: ReplicaId,
        signature: &Signature,
    ) -> bool {
        bundle
            .verify_identity_signature(replica, self, signature)
            .is_ok()
    }
}

/// Unverified departures with the signatures of the source's replicas.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MoveCertificate {
    /// The content.
    pub departures: Departures,
    /// The signatures of its [`DepartureStatement`]. Those beyond a quorum let a robot verify it after
    /// it has missed the replacement of a signer.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    pub signatures: Vec<(ReplicaId, Signature)>,
}

impl MoveCertificate {
    /// Returns the departures if a quorum of `source` has signed them. Other signatures are ignored.
    pub fn verify(&self, source: &TrustBundle) -> Result<&Departures, VerifyError> {
        let statement = DepartureStatement::new(source.cluster, &self.departures);
        let signatures = self.signatures.iter();
        let valid =
            signatures.filter(|(id, signature)| statement.is_signed_by(source, *id, signature));
        source.check_quorum(valid.map(|(id, _)| *id))?;
        Ok(&self.departures)
    }
}
