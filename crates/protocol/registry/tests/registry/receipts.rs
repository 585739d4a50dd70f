//! R3: only a quorum of matching, authentic receipts is an acknowledgement.

use qlease_core::{Epoch, ReplicaId, VerifyError};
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

    let impersonation = Receipt {
        replica_id: ReplicaId(1),
        ..sign_receipt(&fixture, &record, 0)
    };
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
