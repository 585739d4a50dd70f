//! Sizes and CPU costs of the signature suites, through the product's own signing and verification.

use std::time::Instant;

use anyhow::Result;
use qlease_core::{
    AttestationStatement, Digest, ReplicaId, SignatureSuite, SigningKey, WallTime, codec,
};
use qlease_fixtures::TestCluster;

/// Enough distinct messages to average over the rejection sampling in signing.
const MESSAGE_COUNT: u32 = 2000;

pub fn run_benchmark() -> Result<()> {
    let bundle = TestCluster::new(0).bundle;
    let create_statement = |index: u32| {
        AttestationStatement::new(&bundle, ReplicaId(0), Digest::ZERO, WallTime(index.into()))
    };
    for suite in SignatureSuite::ALL {
        let key = SigningKey::generate(suite);
        let start = Instant::now();
        let attestations: Vec<_> = (0..MESSAGE_COUNT)
            .map(|index| create_statement(index).sign(&key))
            .collect();
        let (sign_duration, start) = (start.elapsed() / MESSAGE_COUNT, Instant::now());
        for (index, attestation) in (0..).zip(&attestations) {
            key.get_public_key()
                .verify(&create_statement(index), &attestation.signature)?;
        }
        let verify_duration = start.elapsed() / MESSAGE_COUNT;
        let quorum_bytes = codec::encode(&attestations[..bundle.get_quorum_size()]).len();
        println!(
            "suite={suite} quorum_bytes={quorum_bytes} sign={sign_duration:.1?} verify={verify_duration:.1?}"
        );
    }
    Ok(())
}
