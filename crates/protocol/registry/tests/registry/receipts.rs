//! R3: only a quorum of matching, authentic receipts is an acknowledgement.

use qlease_core::{Epoch, ReplicaId, VerifyError, codec};
use qlease_registry::*;

use crate::fixture::*;

fn create_record() -> (Fixture, DecisionRecord) {
    let mut fixture = Fixture::new();
    let signed = fixture.sign_changes(ADMINISTRATOR, &[("a", RobotAction::Revoke)]);
    let record = fixture.apply_block(&[&signed]).records.remove(0);
    (fixture, record)
}

fn sign_receipt(fixture: &Fixture, record: &DecisionRecord, replica: u8) -> Receipt {
    let cluster = &fixture.cluster;
    Receipt::sign(
        record.clone(),
        cluster.bundle.cluster,
        ReplicaId(replica),
        &cluster.identity_keys[usize::from(replica)],
    )
}

#[test]
fn the_fifth_matching_receipt_acknowledges() {
    let (fixture, record) = create_record();
    let bundle = &fixture.cluster.bundle;
    let false_record = DecisionRecord {
        outcomes: vec![Outcome::Rejected(EntryError::Retired)],
        ..record.clone()
    };
    let mut collector = ReceiptCollector::new(record.digest);
    for replica in [0, 1, 2, 3, 4, 5, 5, 2] {
        let receipt = sign_receipt(
            &fixture,
            if replica < 2 { &false_record } else { &record },
            replica,
        );
        assert_eq!(collector.add_receipt(receipt, bundle), Ok(None));
    }
    let mut acknowledgement = collector
        .add_receipt(sign_receipt(&fixture, &record, 6), bundle)
        .unwrap()
        .unwrap();
    assert_eq!(acknowledgement.record, record);
    assert_eq!(acknowledgement.verify(bundle), Ok(()));

    acknowledgement.receipts.pop();
    assert_eq!(
        acknowledgement.verify(bundle),
        Err(VerifyError::NoQuorum {
            signer_count: 4,
            quorum_size: 5
        }
        .into())
    );
}

#[test]
fn receipts_of_another_signer_decision_or_epoch_are_rejected() {
    let (fixture, record) = create_record();
    let add_receipt = |receipt| {
        ReceiptCollector::new(record.digest)
            .add_receipt(receipt, &fixture.cluster.bundle)
            .unwrap_err()
    };

    let mut impersonation = sign_receipt(&fixture, &record, 0);
    impersonation.signature.replica_id = ReplicaId(1);
    assert_eq!(
        add_receipt(impersonation),
        VerifyError::InvalidSignature(ReplicaId(1)).into()
    );
    let other = DecisionRecord {
        digest: hash_key("other"),
        ..record.clone()
    };
    assert!(matches!(
        add_receipt(sign_receipt(&fixture, &other, 0)),
        ReceiptError::WrongDecision { .. }
    ));
    let later = DecisionRecord {
        epoch: Epoch(1),
        ..record.clone()
    };
    assert!(matches!(
        add_receipt(sign_receipt(&fixture, &later, 0)),
        ReceiptError::FutureEpoch { .. }
    ));
}

/// Returns the receipts of a batch of `count` records, of which the last is `record`.
fn sign_batch(fixture: &Fixture, record: &DecisionRecord, replica: u8, count: u64) -> Vec<Receipt> {
    let records = (0..count).rev().map(|offset| {
        let sequence = record.sequence + offset;
        (
            offset,
            DecisionRecord {
                sequence,
                ..record.clone()
            },
        )
    });
    let (cluster_id, key) = (
        fixture.cluster.bundle.cluster,
        &fixture.cluster.identity_keys[usize::from(replica)],
    );
    let batch = ReceiptBatch::sign(records.collect(), cluster_id, ReplicaId(replica), key);
    batch.into_receipts().map(|(_, receipt)| receipt).collect()
}

#[test]
fn single_receipts_and_different_batches_form_an_acknowledgement_that_can_be_stored() {
    let (fixture, record) = create_record();
    let bundle = &fixture.cluster.bundle;
    let mut collector = ReceiptCollector::new(record.digest);
    for (replica, count) in [(0, 1), (1, 2), (2, 3), (3, 100)] {
        let receipt = sign_batch(&fixture, &record, replica, count).pop().unwrap();
        assert_eq!(collector.add_receipt(receipt, bundle), Ok(None));
    }
    let acknowledgement = collector.add_receipt(sign_receipt(&fixture, &record, 4), bundle);
    let bytes = codec::encode(&acknowledgement.unwrap().unwrap());
    let decoded: Acknowledgement = codec::decode(&bytes, bytes.len()).unwrap();
    assert_eq!(decoded.verify(bundle), Ok(()));
}

#[test]
fn verified_batch_authenticates_no_other_record_signer_or_key() {
    let (fixture, record) = create_record();
    let (bundle, mut other_bundle) = (&fixture.cluster.bundle, fixture.cluster.bundle.clone());
    other_bundle.replicas.swap(0, 1);
    let is_valid = |receipt: &Receipt, bundle| {
        ReceiptCollector::new(record.digest)
            .add_receipt(receipt.clone(), bundle)
            .is_ok()
    };
    let mut receipts = sign_batch(&fixture, &record, 0, 4);
    receipts[1].record.outcomes.clear();
    receipts[2].signature.replica_id = ReplicaId(1);
    let results = Vec::from_iter(receipts.iter().map(|receipt| is_valid(receipt, bundle)));
    assert_eq!(results, [true, false, false, true]);
    assert!(!is_valid(&receipts[0], &other_bundle));
}
