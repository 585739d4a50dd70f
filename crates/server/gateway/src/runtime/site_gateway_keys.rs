//! The keys of the site's gateways, which may read robots' status reports.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::{Digest, ReplicaId, TrustBundle};

#[derive(Debug, Default)]
pub(super) struct SiteGatewayKeys {
    /// The latest answer of each replica.
    answers: BTreeMap<ReplicaId, BTreeSet<Digest>>,
    /// The keys that a quorum of `answers` lists.
    confirmed_keys: BTreeSet<Digest>,
}

impl SiteGatewayKeys {
    pub(super) fn record_answer(
        &mut self,
        bundle: &TrustBundle,
        replica: ReplicaId,
        keys: BTreeSet<Digest>,
    ) {
        self.answers.insert(replica, keys);
        let answers = &self.answers;
        let confirmed_keys = answers.values().flatten().filter(|key| {
            answers.values().filter(|keys| keys.contains(key)).count() >= bundle.get_quorum_size()
        });
        self.confirmed_keys = confirmed_keys.copied().collect();
    }

    pub(super) fn contains(&self, fingerprint: &Digest) -> bool {
        self.confirmed_keys.contains(fingerprint)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.confirmed_keys.is_empty()
    }
}
