//! Combines the replicas' signatures of the site's zone names.

use std::collections::BTreeMap;

use qlease_core::zone_names::ZoneTable;
use qlease_core::{ReplicaId, SiteId, TrustBundle};

/// Each replica's latest table, with its one verified signature.
#[derive(Debug, Default)]
pub(super) struct ZoneAnswers(BTreeMap<ReplicaId, ZoneTable>);

impl ZoneAnswers {
    /// Computes the fewest zones of a table from `replica` that would be new.
    pub(super) fn compute_zone_count_min(&self, replica: ReplicaId) -> u16 {
        let table = self.0.get(&replica);
        table.map_or(0, |table| table.names.count_names() as u16 + 1)
    }

    /// Stores `table` if it is new and has a valid signature of `replica`, and returns whether it does.
    pub(super) fn insert_answer(
        &mut self,
        bundle: &TrustBundle,
        site: SiteId,
        replica: ReplicaId,
        table: ZoneTable,
    ) -> bool {
        let is_valid = table.names.count_names() >= self.compute_zone_count_min(replica).into()
            && matches!(table.signatures[..], [(signer, _)] if signer == replica)
            && table.verify_signatures(bundle, site).is_ok();
        self.0.extend(is_valid.then_some((replica, table)));
        is_valid
    }

    pub(super) fn remove_invalid_answers(&mut self, bundle: &TrustBundle, site: SiteId) {
        self.0
            .retain(|_, table| table.verify_signatures(bundle, site).is_ok());
    }

    /// Returns the longest table with one signature more than agents need, which outlasts a replacement.
    pub(super) fn combine_answers(&self, bundle: &TrustBundle) -> Option<ZoneTable> {
        let signer_count = bundle.get_fault_count_max() + 2;
        let combine_signatures = |candidate: &ZoneTable| ZoneTable {
            names: candidate.names.clone(),
            signatures: (self.0.values())
                .filter(|answer| answer.names == candidate.names)
                .take(signer_count)
                .flat_map(|answer| answer.signatures.clone())
                .collect(),
        };
        (self.0.values())
            .map(combine_signatures)
            .filter(|table| table.signatures.len() == signer_count)
            .max_by_key(|table| table.names.count_names())
    }
}

#[cfg(test)]
mod tests {
    use qlease_fixtures::TestCluster;

    use super::*;

    const SITE: SiteId = SiteId(1);

    #[test]
    fn table_has_a_spare_signature_and_none_of_a_replaced_replica() {
        let (mut answers, cluster) = (ZoneAnswers::default(), TestCluster::new(1));
        for replica in 0..5 {
            let table = cluster.sign_zone_table(SITE, &["dock"], [replica]);
            assert!(answers.insert_answer(&cluster.bundle, SITE, ReplicaId(replica), table));
        }
        let mut next_bundle = cluster.bundle.clone();
        next_bundle.replicas[0] = TestCluster::new(2).bundle.replicas[0].clone();
        for bundle in [&cluster.bundle, &next_bundle] {
            answers.remove_invalid_answers(bundle, SITE);
            let table = answers.combine_answers(bundle).unwrap();
            assert_eq!(table.verify(bundle, SITE), Ok(()));
            assert_eq!(table.signatures.len(), 4);
        }
    }

    #[test]
    fn longest_table_with_four_signers_is_served_despite_two_byzantine_replicas() {
        let (cluster, mut answers) = (TestCluster::new(1), ZoneAnswers::default());
        let (old, new) = (&["dock"][..], &["dock", "lift"][..]);
        let forged = &["lift", "dock", "yard"][..];
        let zone_counts = [
            (0, forged),
            (1, forged),
            (2, old),
            (3, old),
            (4, old),
            (5, old),
            (6, new),
            (2, new),
            (3, new),
            (4, new),
        ]
        .map(|(replica, names)| {
            let table = cluster.sign_zone_table(SITE, names, [replica]);
            answers.insert_answer(&cluster.bundle, SITE, ReplicaId(replica), table);
            let combined = answers.combine_answers(&cluster.bundle);
            combined.map_or(0, |table| table.names.count_names())
        });
        assert_eq!(zone_counts, [0, 0, 0, 0, 0, 1, 1, 0, 0, 2]);
    }
}
