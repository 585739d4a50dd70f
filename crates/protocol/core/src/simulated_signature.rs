//! A forgeable substitute for signatures, compiled only with `--cfg qlease_insecure_signatures`.
//!
//! It makes seeded simulations much faster and their bytes reproducible. It is off by default
//! because anyone can sign with it; turn it on only for seed sweeps and fuzzing. It is a compiler
//! flag because Cargo would unify a feature into the product, and the `qlease` binary refuses to
//! compile with it. See `journal/deterministic-simulation.md`.

use crate::{PublicKey, Signature, Statement};

impl PublicKey {
    /// Returns `None`: this build uses real signatures.
    #[cfg(not(qlease_insecure_signatures))]
    pub(crate) fn simulate_signature(&self, _: &impl Statement) -> Option<Signature> {
        None
    }

    /// Returns a hash of the key's prefix and `statement`, padded to the size of a real signature.
    #[cfg(qlease_insecure_signatures)]
    pub(crate) fn simulate_signature<S: Statement>(&self, statement: &S) -> Option<Signature> {
        let suite = self.get_suite().select_suite::<S>();
        let input = (&self.get_part(suite)[..32], statement.to_signed_bytes());
        let digest = crate::Digest::compute("qlease/simulated-signature", &input);
        let mut bytes = alloc::vec![0; suite.get_signature_size()];
        bytes[..digest.0.len()].copy_from_slice(&digest.0);
        Some(Signature::from_bytes(&bytes))
    }
}
