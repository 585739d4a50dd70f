//! The product's verifier must give the published result for every lease test vector.

use std::fs;
use std::path::{Path, PathBuf};

use qlease_core::{ClockReading, Lease, TrustBundle, VerifyError, WallTime};

#[derive(serde::Deserialize)]
struct Vector {
    file: PathBuf,
    wall_time_us: WallTime,
    result: String,
    expiry_us: Option<WallTime>,
}

#[test]
fn published_vectors_match() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../spec/test-vectors");
    check_vectors(&directory);
    check_vectors(&directory.join("delegated"));
}

fn check_vectors(directory: &Path) {
    let bundle = qlease_config::read_trust_bundle(&directory.join("trust-bundle.toml")).unwrap();
    let vectors: Vec<Vector> =
        serde_json::from_slice(&fs::read(directory.join("vectors.json")).unwrap()).unwrap();
    assert!(!vectors.is_empty());
    for vector in vectors {
        let actual = verify_lease(
            &fs::read(directory.join(&vector.file)).unwrap(),
            &bundle,
            vector.wall_time_us,
        );
        assert_eq!(
            actual,
            vector.expiry_us.ok_or(vector.result.as_str()),
            "{}",
            vector.file.display()
        );
    }
}

fn verify_lease(
    bytes: &[u8],
    bundle: &TrustBundle,
    wall: WallTime,
) -> Result<WallTime, &'static str> {
    let lease = Lease::decode(bytes).map_err(|_| "malformed")?;
    Err(
        match lease.verify(
            bundle,
            ClockReading {
                wall,
                ..ClockReading::default()
            },
        ) {
            Ok(lease) => return Ok(lease.certificate.get_expiry()),
            Err(VerifyError::WrongCluster { .. }) => "wrong_cluster",
            Err(VerifyError::WrongEpoch { .. }) => "wrong_epoch",
            Err(VerifyError::InvalidGrantProof { .. }) => "invalid_proof",
            Err(
                VerifyError::UnknownReplica(_)
                | VerifyError::DuplicateSigner(_)
                | VerifyError::NoQuorum { .. },
            ) => "invalid_signers",
            Err(VerifyError::InvalidSignature(_)) => "invalid_signature",
            Err(VerifyError::ChainIndexOutOfRange { .. } | VerifyError::InvalidPreimage { .. }) => {
                "invalid_chain"
            }
            Err(VerifyError::Expired { .. }) => "expired",
            Err(error) => panic!("no vector expects this error: {error}"),
        },
    )
}
