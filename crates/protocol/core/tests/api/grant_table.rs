//! The grant table, compared with the replicas' tree.

use std::collections::BTreeMap;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use qlease_core::codec::{decode, encode};
use qlease_core::grant_table::{GrantChange, TABLE_INDEX_LIMIT, TableIndexError};
use qlease_core::{Grant, GrantIndex, GrantTable, GrantTree, SiteVersion};
use qlease_fixtures::create_grant;

proptest! {
    #[test]
    fn table_has_the_root_and_the_proofs_of_the_tree_and_leaves_its_clones_unchanged(
        batches in vec(btree_map(prop_oneof![0..4u32, 62..66u32, 0..300u32], any::<Option<u8>>(), 0..6), 1..30)
    ) {
        let (mut table, mut model) = (GrantTable::default(), BTreeMap::new());
        for batch in batches {
            let changes = Vec::from_iter(batch.into_iter().map(|(index, name)| {
                let Some(name) = name else {
                    model.remove(&index);
                    return GrantChange::Delete(GrantIndex(index));
                };
                let robot = format!("robot-{index}-{name}").parse().unwrap();
                model.insert(index, Grant { robot, ..create_grant(index) });
                GrantChange::Set(model[&index].clone())
            }));
            let (clone, expected_bytes) = (table.clone(), encode(&table));
            table.apply_changes(&changes).unwrap();
            prop_assert_eq!(encode(&clone), expected_bytes);
            let mut tree = GrantTree::default();
            tree.update_grants([], model.values()).unwrap();
            let decoded: GrantTable = decode(&encode(&table), usize::MAX).unwrap();
            prop_assert_eq!([table.get_root(), decoded.get_root()], [tree.get_root(); 2]);
            for index in 0..600 {
                let actual = table.create_membership(GrantIndex(index)).map(|held| (held.grant, held.proof));
                let expected = model.get(&index).map(|grant| (grant.clone(), tree.create_proof(grant.index)));
                prop_assert_eq!(actual, expected);
            }
            for grant in model.values() {
                prop_assert_eq!(table.find_robot(&grant.robot), Some(grant));
            }
            prop_assert_eq!(table.find_robot(&create_grant(0).robot), None);
        }
    }
}

#[test]
fn unordered_or_excessive_indexes_are_refused() {
    for indexes in [[2, 1], [1, 1], [1, TABLE_INDEX_LIMIT]] {
        let table = GrantTable::from_grants(SiteVersion(1), indexes.map(create_grant));
        assert_eq!(table.err(), Some(TableIndexError));
    }
}
