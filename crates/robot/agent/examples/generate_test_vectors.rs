//! Writes the lease test vectors. Each expected result is stated here, not taken from the verifier.
//!
//! Usage: `generate_test_vectors OUTPUT_DIRECTORY SUITE`. Signing is randomized, so each run differs.

use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;

use qlease_config::{FileAccess, write_file, write_trust_bundle};
use qlease_core::{
    AttestationStatement, CertificateEntry, ChainExtension, Digest, Epoch, GrantIndex, Lease,
    ReplicaId, WallTime, ZoneId,
};
use qlease_fixtures::TestCluster;
use serde_json::json;

const NOW: WallTime = WallTime::from_millis(1_800_000_000_000);

/// The file name, the encoded lease, and either its expiry in milliseconds after `NOW` or the error.
type Vector = (&'static str, Vec<u8>, Result<u64, &'static str>);

fn main() -> Result<(), Box<dyn Error>> {
    let [_, output_directory, suite] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: generate_test_vectors OUTPUT_DIRECTORY SUITE".into());
    };
    let output_directory = PathBuf::from(output_directory);
    let cluster = TestCluster::with_suite(1, 7, Epoch(0), suite.parse()?);
    write_trust_bundle(&output_directory.join("trust-bundle.toml"), &cluster.bundle)?;
    let mut manifest = Vec::new();
    let builders = [
        create_expiry_vectors,
        create_altered_vectors,
        create_chain_vectors,
        create_encoding_vectors,
    ];
    for (name, bytes, expected) in builders
        .into_iter()
        .flat_map(|create_vectors| create_vectors(&cluster))
    {
        let file = format!("leases/{name}.bin");
        write_file(&output_directory.join(&file), &bytes, FileAccess::Public)?;
        manifest.push(json!({
            "file": file,
            "wall_time_us": NOW,
            "result": expected.err().unwrap_or("valid"),
            "expiry_us": expected.ok().map(compute_time),
        }));
    }
    let text = serde_json::to_string_pretty(&manifest)? + "\n";
    Ok(write_file(
        &output_directory.join("vectors.json"),
        text.as_bytes(),
        FileAccess::Public,
    )?)
}

fn create_expiry_vectors(cluster: &TestCluster) -> Vec<Vector> {
    let encode_lease = |expiries_ms: &[u64]| sign_lease(cluster, expiries_ms, None).encode();
    vec![
        ("five-signers", encode_lease(&[3000; 5]), Ok(3000)),
        (
            "fifth-latest-expiry",
            encode_lease(&[0, 9000, 1000, 3000, 500, 9000, 2000]),
            Ok(1000),
        ),
        ("expiry-after-allowance", encode_lease(&[251; 5]), Ok(251)),
        (
            "expiry-at-allowance",
            encode_lease(&[250; 5]),
            Err("expired"),
        ),
        (
            "four-unexpired-signers",
            encode_lease(&[3000, 3000, 0, 3000, 3000]),
            Err("expired"),
        ),
        (
            "four-signers",
            encode_lease(&[3000; 4]),
            Err("invalid_signers"),
        ),
    ]
}

fn create_altered_vectors(cluster: &TestCluster) -> Vec<Vector> {
    let original = sign_lease(cluster, &[3000; 5], None);
    let alter_lease = |name, error, change: fn(&mut Lease)| {
        let mut lease = original.clone();
        change(&mut lease);
        (name, lease.encode(), Err(error))
    };
    vec![
        alter_lease("other-cluster", "wrong_cluster", |lease| {
            lease.cluster.0[0] ^= 1
        }),
        alter_lease("other-epoch", "wrong_epoch", |lease| {
            lease.certificate.epoch = Epoch(1)
        }),
        alter_lease("added-zone", "invalid_proof", |lease| {
            lease.grant.zones.insert(ZoneId(2))
        }),
        alter_lease("short-proof", "invalid_proof", |lease| {
            lease.proof.siblings.truncate(1)
        }),
        alter_lease("duplicate-signer", "invalid_signers", |lease| {
            lease.certificate.entries[4] = lease.certificate.entries[0].clone()
        }),
        alter_lease("unknown-signer", "invalid_signers", |lease| {
            lease.certificate.entries[4].attestation.replica = ReplicaId(7)
        }),
        alter_lease("altered-expiry", "invalid_signature", |lease| {
            lease.certificate.entries[4].attestation.expiry.0 += 1
        }),
        alter_lease("altered-site", "invalid_signature", |lease| {
            lease.certificate.header.site.0 ^= 1
        }),
        alter_lease("extension-without-chain", "invalid_chain", |lease| {
            lease.certificate.entries[0].extension = Some(ChainExtension {
                index: 1,
                preimage: Digest::ZERO,
            });
        }),
    ]
}

fn create_chain_vectors(cluster: &TestCluster) -> Vec<Vector> {
    let original = sign_lease(cluster, &[0; 5], Some(100));
    let claim_index = |index: Option<u16>| {
        let mut lease = original.clone();
        let extension = &mut lease.certificate.entries[4].extension;
        *extension = extension
            .zip(index)
            .map(|(released, index)| ChainExtension { index, ..released });
        lease.encode()
    };
    vec![
        ("chain-extended", original.encode(), Ok(2000)),
        ("chain-not-extended", claim_index(None), Err("expired")),
        (
            "chain-index-zero",
            claim_index(Some(0)),
            Err("invalid_chain"),
        ),
        (
            "chain-index-unreleased",
            claim_index(Some(41)),
            Err("invalid_chain"),
        ),
        (
            "chain-index-above-length",
            claim_index(Some(101)),
            Err("invalid_chain"),
        ),
    ]
}

fn create_encoding_vectors(cluster: &TestCluster) -> Vec<Vector> {
    let encode_removals = |indexes: [u32; 2]| {
        let mut lease = cluster.create_lease(NOW);
        lease.certificate.header.removals = indexes.map(GrantIndex).into_iter().collect();
        lease.certificate = cluster.certify_header(&lease.certificate.header, compute_time(3000));
        lease.encode()
    };
    let original = encode_removals([200, 201]);
    let replace_bytes = |old: &[u8], new: &[u8]| {
        let start = original
            .windows(old.len())
            .position(|window| window == old)
            .expect("the lease contains the pattern");
        [&original[..start], new, &original[start + old.len()..]].concat()
    };
    let malformed = [
        ("empty", Vec::new()),
        ("format-version-2", replace_bytes(&[1], &[2])),
        ("truncated", original[..original.len() - 1].to_vec()),
        ("trailing-byte", [&original[..], &[0]].concat()),
        ("invalid-robot-id", replace_bytes(b"robot-3", b"robot/3")),
        (
            "unsorted-removals",
            replace_bytes(&[200, 0, 0, 0, 201], &[201, 0, 0, 0, 200]),
        ),
    ];
    let mut vectors = vec![
        ("removal-list", original, Ok(3000)),
        ("removal-bitmap", encode_removals([4, 9]), Ok(3000)),
    ];
    vectors.extend(malformed.map(|(name, bytes)| (name, bytes, Err("malformed"))));
    vectors
}

/// Signs with one replica for each expiry. With `chain_length`, each is extended by 40 steps of 50 ms.
fn sign_lease(cluster: &TestCluster, expiries_ms: &[u64], chain_length: Option<u16>) -> Lease {
    let mut lease = cluster.create_lease(NOW);
    let header_hash = lease.certificate.header.compute_hash();
    let signers = cluster
        .bundle
        .iter_replica_ids()
        .zip(&cluster.attestation_keys);
    let entries = signers
        .zip(expiries_ms)
        .map(|((replica, key), &expiry_ms)| {
            let mut statement = AttestationStatement::new(
                &cluster.bundle,
                replica,
                header_hash,
                compute_time(expiry_ms),
            );
            let extension = chain_length.and_then(|length| {
                statement
                    .attach_chain([replica.0; 32], 50, length)
                    .get_extension(40)
            });
            CertificateEntry {
                attestation: statement.sign(key),
                extension,
            }
        });
    lease.certificate.entries = entries.collect();
    lease
}

fn compute_time(offset_ms: u64) -> WallTime {
    NOW + Duration::from_millis(offset_ms)
}
