//! Test data: a cluster whose keys follow from a public seed, and a site with grants.

use std::cell::Cell;

use crate::{
    AttestationStatement, Certificate, CertificateEntry, ClosingStatement, ClusterId, Digest,
    Epoch, EpochChange, Grant, GrantIndex, GrantTree, Lease, RemovalSet, ReplicaKeys, RobotId,
    SignatureSuite, SigningKey, SiteHeader, SiteId, Timing, TrustBundle, WallTime, ZoneId,
};

thread_local! {
    static VERIFICATION_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// Returns the number of signatures that this thread has verified since the previous call. A
/// simulation derives its CPU time from it.
pub fn take_verification_count() -> u32 {
    VERIFICATION_COUNT.take()
}

pub(crate) fn count_verification() {
    VERIFICATION_COUNT.set(VERIFICATION_COUNT.get().saturating_add(1));
}

/// A trust bundle with all of its private keys.
#[derive(Clone, Debug)]
pub struct TestCluster {
    /// The bundle.
    pub bundle: TrustBundle,
    /// The identity keys by replica index.
    pub identity_keys: Vec<SigningKey>,
    /// The attestation keys by replica index.
    pub attestation_keys: Vec<SigningKey>,
    seed: u64,
}

impl TestCluster {
    /// Creates epoch 0 of a seven-replica cluster with default timing.
    pub fn new(seed: u64) -> Self {
        Self::with_epoch(seed, 7, Epoch(0))
    }

    /// Creates `epoch` of a cluster. Identity keys are equal in all epochs of one `seed`.
    pub fn with_epoch(seed: u64, replica_count: u8, epoch: Epoch) -> Self {
        let derive_keys = |epoch: Option<Epoch>| -> Vec<_> {
            (0..replica_count)
                .map(|index| Digest::compute("qlease/test-key", &(seed, epoch, index)))
                .map(|key_seed| SigningKey::from_seed(SignatureSuite::default(), key_seed.0))
                .collect()
        };
        let (identity_keys, attestation_keys) = (derive_keys(None), derive_keys(Some(epoch)));
        let replicas =
            identity_keys
                .iter()
                .zip(&attestation_keys)
                .map(|(identity, attestation)| ReplicaKeys {
                    identity_key: identity.get_public_key().clone(),
                    attestation_key: attestation.get_public_key().clone(),
                });
        let bundle = TrustBundle {
            cluster: ClusterId(Digest::compute("qlease/test-cluster", &seed).get_prefix()),
            epoch,
            suite: SignatureSuite::default(),
            timing: Timing::default(),
            replicas: replicas.collect(),
        };
        Self {
            bundle,
            identity_keys,
            attestation_keys,
            seed,
        }
    }

    /// Creates a certificate of `header`, without chains, signed by the first quorum of replicas.
    pub fn certify_header(&self, header: &SiteHeader, expiry: WallTime) -> Certificate {
        let signers = self
            .bundle
            .iter_replica_ids()
            .zip(&self.attestation_keys)
            .take(self.bundle.get_quorum_size());
        let entries = signers.map(|(replica, key)| CertificateEntry {
            attestation: AttestationStatement::new(
                &self.bundle,
                replica,
                header.compute_hash(),
                expiry,
            )
            .sign(key),
            extension: None,
        });
        Certificate {
            epoch: self.bundle.epoch,
            header: header.clone(),
            entries: entries.collect(),
        }
    }

    /// Creates the lease of `robot-3` in a site called `north` with ten grants.
    pub fn create_lease(&self, expiry: WallTime) -> Lease {
        let grants: Vec<_> = (0..10).map(create_grant).collect();
        let mut tree = GrantTree::default();
        tree.update_grants([], &grants)
            .expect("the indexes are in range");
        let header = SiteHeader::create_initial(SiteId::from_name("north"))
            .create_successor(tree.get_root(), RemovalSet::default());
        Lease {
            cluster: self.bundle.cluster,
            grant: create_grant(3),
            proof: tree.create_proof(GrantIndex(3)),
            certificate: self.certify_header(&header, expiry),
        }
    }

    /// Moves to the next epoch and returns the change, closed by the first quorum of replicas.
    pub fn advance_epoch(&mut self) -> EpochChange {
        let next = Self::with_epoch(
            self.seed,
            self.identity_keys.len() as u8,
            self.bundle.epoch.next(),
        );
        let next_hash = next.bundle.compute_hash();
        let signers = self
            .bundle
            .iter_replica_ids()
            .zip(&self.attestation_keys)
            .take(self.bundle.get_quorum_size());
        let closings = signers
            .map(|(replica, key)| ClosingStatement::new(&self.bundle, replica, next_hash).sign(key))
            .collect();
        *self = next;
        EpochChange {
            next_bundle: self.bundle.clone(),
            closings,
        }
    }
}

/// Creates the grant of `robot-INDEX` for zones 0 and 1, with a key hash that matches no key.
pub fn create_grant(index: u32) -> Grant {
    Grant {
        robot: RobotId::new(&format!("robot-{index}")).expect("the ID is valid"),
        index: GrantIndex(index),
        key_hash: Digest::compute("qlease/test-robot", &index),
        zones: [ZoneId(0), ZoneId(1)].into_iter().collect(),
        version: 1,
    }
}
