//! Property: an archive that verifies holds the robots of the genuine log.

use std::io::Read;
use std::sync::LazyLock;

use flate2::read::DeflateEncoder;
use flate2::{Compression, Crc};
use qlease_client::archive::{ArchiveError, verify_archive};
use qlease_core::{Signature, codec};
use qlease_dst::Setup;
use qlease_fixtures::{TestCluster, TestLog};
use qlease_registry::{
    Acknowledgement, Command, DecisionRecord, Genesis, LogEntry, Receipt, Registry, find_log_entry,
};

use crate::registry::{create_robot_changes, sign_command};

// The first byte of an input. Frames get a valid checksum, so that mutations reach the verifier.
const FILE: u8 = 0;
const FIRST_PART_FRAMES: u8 = 1;
const SECOND_PART_FRAMES: u8 = 2;

static GENUINE_LOG: LazyLock<GenuineLog> = LazyLock::new(create_log);

/// Two blocks and an epoch change.
struct GenuineLog {
    /// The state after each block.
    registries: Vec<Registry>,
    /// Holds the first block's decisions.
    first_part: Vec<u8>,
    samples: Vec<Vec<u8>>,
}

pub(crate) fn check_archive(input: &[u8]) -> bool {
    let GenuineLog {
        registries,
        first_part,
        samples,
    } = &*GENUINE_LOG;
    let parts: &[&[u8]] = match input {
        [FILE, bytes @ ..] => &[bytes],
        [FIRST_PART_FRAMES, frames @ ..] => &[&create_part(frames)],
        [SECOND_PART_FRAMES, frames @ ..] => &[first_part, &create_part(frames)],
        _ => return false,
    };
    let archive = match verify_archive(parts, registries[0].get_trust_bundle()) {
        Ok(archive) => archive,
        Err(error) => {
            assert!(samples.iter().all(|sample| sample != input), "{error:?}");
            return !matches!(
                error.cause,
                ArchiveError::UnknownFormat
                    | ArchiveError::Truncated
                    | ArchiveError::ChecksumMismatch
                    | ArchiveError::Decode(_)
            );
        }
    };
    let expected = registries
        .iter()
        .find(|registry| registry.log_head() == archive.registry.log_head())
        .expect("the archive ends after a genuine block");
    assert_eq!(archive.registry.get_genesis(), expected.get_genesis());
    assert!(archive.registry.iter_robots().eq(expected.iter_robots()));
    true
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    GENUINE_LOG.samples.clone()
}

/// Follows `docs/protocol/archives.md`, independently of the client's writer.
fn create_log() -> GenuineLog {
    let mut cluster = TestCluster::new(1);
    let bundle = cluster.bundle.clone();
    let genesis = Genesis {
        trust_bundle: bundle.clone(),
        ..Setup::create_genesis()
    };
    let changes = create_robot_changes();
    let decisions = Vec::from_iter((0..).zip(changes[..6].chunks(2)).map(|(index, changes)| {
        sign_command(&bundle, index, Command::ChangeRobots(changes.into()))
    }));
    let mut log = TestLog::new(&genesis);
    let registries = Vec::from_iter(decisions.chunks(2).map(|decisions| {
        log.commit_block(&cluster, decisions);
        log.registry.clone()
    }));
    let [first_head, last_head] = [0, 1].map(|index| registries[index].log_head());
    let entries = Vec::from_iter((1..).map_while(|sequence| {
        find_log_entry(&log.records, sequence).expect("written records are readable")
    }));
    let first_receipts = acknowledge_record(&cluster, entries[1].record.clone());
    let epoch_change = encode_frame(&cluster.advance_epoch());
    let receipts = acknowledge_record(&cluster, entries[2].record.clone());

    let first_header = ((0u8, &genesis), first_head, (1u8, first_receipts), 0u32);
    let first_part = create_part(
        &[
            encode_frame(&first_header),
            encode_entries(&entries[..2], false),
        ]
        .concat(),
    );
    let whole_header = ((0u8, &genesis), last_head, (1u8, &receipts), 1u32);
    let whole_frames = [
        encode_frame(&whole_header),
        epoch_change.clone(),
        encode_entries(&entries, false),
    ]
    .concat();
    let final_block = (
        2u8,
        &log.blocks[1],
        bundle.epoch,
        Some(log.blocks[0].certificate.block_digest),
    );
    let second_header = ((1u8, first_head, &bundle), last_head, final_block, 1u32);
    let samples = vec![
        [
            vec![FILE],
            b"qlease-archive\n".into(),
            encode_frame(&(&genesis, &receipts, 1u32)),
            epoch_change.clone(),
            entries.iter().flat_map(encode_frame).collect(),
        ]
        .concat(),
        [vec![FILE], create_part(&whole_frames)].concat(),
        [vec![FIRST_PART_FRAMES], whole_frames].concat(),
        [
            vec![SECOND_PART_FRAMES],
            encode_frame(&second_header),
            epoch_change,
            encode_entries(&entries[2..], true),
        ]
        .concat(),
    ];
    GenuineLog {
        registries,
        first_part,
        samples,
    }
}

fn create_part(frames: &[u8]) -> Vec<u8> {
    let (mut body, mut crc) = (Vec::new(), Crc::new());
    DeflateEncoder::new(frames, Compression::none())
        .read_to_end(&mut body)
        .expect("memory is readable");
    crc.update(&body);
    [
        b"qlease-archive/2\n".into(),
        (body.len() as u64).to_le_bytes().into(),
        crc.sum().to_le_bytes().into(),
        body,
    ]
    .concat()
}

fn encode_entries(entries: &[LogEntry], keeps_signatures: bool) -> Vec<u8> {
    let encode_entry = |entry: &LogEntry| {
        let (mut signed, record) = (entry.signed.clone(), &entry.record);
        let result = (
            &entry.signer_names,
            record.epoch,
            record.height,
            &record.outcomes,
        );
        if keeps_signatures {
            return encode_frame(&(signed, 1u8, result));
        }
        signed.approvals[0].signature = Signature::from_bytes(&[]);
        encode_frame(&(signed, (2u8, entry.signed.compute_signature_hash()), result))
    };
    entries.iter().flat_map(encode_entry).collect()
}

fn encode_frame(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&codec::encode(value)).expect("memory is writable")
}

fn acknowledge_record(cluster: &TestCluster, record: DecisionRecord) -> Acknowledgement {
    let signers = cluster
        .bundle
        .iter_replica_ids()
        .zip(&cluster.identity_keys);
    let receipts = signers
        .take(cluster.bundle.get_quorum_size())
        .map(|(replica_id, key)| {
            Receipt::sign(record.clone(), cluster.bundle.cluster, replica_id, key).signature
        })
        .collect();
    Acknowledgement { record, receipts }
}
