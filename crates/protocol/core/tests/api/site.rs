//! Merkle trees, removal sets and zone sets, each compared with a simple model.

use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use qlease_core::codec::{decode, encode};
use qlease_core::merkle::{GrantIndexError, LEAF_COUNT_MAX};
use qlease_core::*;
use qlease_fixtures::create_grant;

fn compute_model_root(leaves: &BTreeMap<u32, Digest>, start: u32, width: u32) -> Digest {
    match leaves.range(start..start + width).next() {
        None => Digest::ZERO,
        Some((_, &leaf)) if width == 1 => leaf,
        Some(_) => {
            let children = [start, start + width / 2]
                .map(|start| compute_model_root(leaves, start, width / 2));
            Digest::compute("qlease/node", &children)
        }
    }
}

proptest! {
    #[test]
    fn incremental_tree_equals_the_recursive_definition(
        batches in vec(vec((prop_oneof![0..4u32, 62..66u32, 0..300u32], any::<Option<u8>>()), 0..6), 1..30)
    ) {
        let (mut tree, mut model) = (MerkleTree::default(), BTreeMap::new());
        for batch in batches {
            let changes = batch.into_iter().map(|(index, value)| {
                (index, value.map_or(Digest::ZERO, |value| Digest::compute("leaf", &value)))
            });
            tree.update_leaves(changes.clone());
            model.extend(changes);
            model.retain(|_, leaf| *leaf != Digest::ZERO);
            let width = model.keys().last().map_or(1, |index| (index + 1).next_power_of_two());
            prop_assert_eq!(tree.get_root(), compute_model_root(&model, 0, width));
            for (&index, &leaf) in &model {
                prop_assert_eq!(tree.create_proof(index).compute_root(index, leaf), Some(tree.get_root()));
            }
        }
    }

    #[test]
    fn removal_set_round_trips(indexes in prop_oneof![btree_set(0..200u32, 0..100), btree_set(0..LEAF_COUNT_MAX, 0..10)]) {
        let set: RemovalSet = indexes.iter().rev().copied().map(GrantIndex).collect();
        let decoded: RemovalSet = decode(&encode(&set), usize::MAX).unwrap();
        prop_assert_eq!(decoded.iter().map(|index| index.0).collect::<BTreeSet<_>>(), indexes);
    }

    #[test]
    fn zone_set_matches_a_btree_set(added in btree_set(0..40u16, 0..20), removed in btree_set(0..1024u16, 0..600)) {
        let original: ZoneSet = added.iter().copied().map(ZoneId).collect();
        let mut zones = original.clone();
        removed.iter().for_each(|&zone| zones.remove(ZoneId(zone)));
        prop_assert_eq!(zones.iter().map(|zone| zone.0).collect::<BTreeSet<_>>(), &added - &removed);
        prop_assert!(zones.is_subset(&original));
        prop_assert_eq!(original.is_subset(&zones), added.is_disjoint(&removed));
        prop_assert_eq!(decode::<ZoneSet>(&encode(&zones), usize::MAX), Ok(zones));
    }
}

#[test]
fn removing_a_whole_site_takes_one_bit_for_each_grant() {
    let set: RemovalSet = (0..10_000).map(GrantIndex).collect();
    assert_eq!(encode(&set).len(), 6 + 1250);
}

#[test]
fn removal_list_must_be_sorted_and_in_range() {
    let decode_list =
        |indexes: Vec<u32>| decode::<RemovalSet>(&encode(&(1u8, indexes)), usize::MAX);
    assert!(decode_list(vec![400, 500]).is_ok());
    for indexes in [vec![500, 400], vec![400, 400], vec![LEAF_COUNT_MAX], vec![]] {
        assert!(decode_list(indexes.clone()).is_err(), "{indexes:?}");
    }
}

#[test]
fn removal_set_has_one_encoding() {
    let decode_bitmap = |bitmap: &[u8]| decode::<RemovalSet>(&encode(&(2u8, bitmap)), usize::MAX);
    assert_eq!(
        decode_bitmap(&[0, 0, 1]),
        Ok([GrantIndex(16)].into_iter().collect())
    );
    for bitmap in [
        &[][..],
        &[255, 0],
        &[0, 0, 0, 1],
        &vec![255; LEAF_COUNT_MAX as usize / 8 + 1],
    ] {
        assert!(decode_bitmap(bitmap).is_err(), "{} bytes", bitmap.len());
    }
    assert!(decode::<RemovalSet>(&encode(&(1u8, vec![16u32])), usize::MAX).is_err());
}

#[test]
fn grant_index_out_of_range_leaves_the_tree_unchanged() {
    let mut tree = GrantTree::default();
    let result = tree.update_grants([], &[create_grant(0), create_grant(LEAF_COUNT_MAX)]);
    assert_eq!(result, Err(GrantIndexError(GrantIndex(LEAF_COUNT_MAX))));
    assert_eq!(tree, GrantTree::default());
}
