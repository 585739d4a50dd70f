//! Private keys.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{KeyPair, ML_DSA_44_SIGNING, ML_DSA_65_SIGNING, PqdsaKeyPair};
use zeroize::Zeroizing;

use crate::{PublicKey, Signature, SignatureSuite, Statement};

/// A private key, expanded from a 32-byte seed. Clones share it; the last drop erases it.
#[derive(Clone)]
pub struct SigningKey(Arc<KeyMaterial>);

struct KeyMaterial {
    seed: Zeroizing<[u8; 32]>,
    private_key: PrivateKey,
    public_key: PublicKey,
}

enum PrivateKey {
    MlDsa(PqdsaKeyPair),
    FnDsa(crate::fn_dsa::PrivateKey),
}

impl SigningKey {
    /// Generates a key from the operating system's randomness.
    pub fn generate(suite: SignatureSuite) -> Self {
        Self::from_seed(suite, generate_random_bytes())
    }

    /// Expands `seed` deterministically.
    pub fn from_seed(suite: SignatureSuite, seed: [u8; 32]) -> Self {
        let expand_ml_dsa = |algorithm| {
            let key_pair =
                PqdsaKeyPair::from_seed(algorithm, &seed).expect("every 32-byte seed is valid");
            let public_key = key_pair.public_key().as_ref().to_vec();
            (PrivateKey::MlDsa(key_pair), public_key)
        };
        let (private_key, public_key) = match suite {
            SignatureSuite::MlDsa44 => expand_ml_dsa(&ML_DSA_44_SIGNING),
            SignatureSuite::MlDsa65 => expand_ml_dsa(&ML_DSA_65_SIGNING),
            SignatureSuite::FnDsa512 => {
                let (private_key, public_key) = crate::fn_dsa::PrivateKey::from_seed(seed);
                (PrivateKey::FnDsa(private_key), public_key)
            }
        };
        let public_key = PublicKey::from_bytes(suite, &public_key)
            .expect("a generated key has its suite's size");
        Self(Arc::new(KeyMaterial {
            seed: Zeroizing::new(seed),
            private_key,
            public_key,
        }))
    }

    /// Returns the secret seed.
    pub fn get_seed(&self) -> &[u8; 32] {
        &self.0.seed
    }

    /// Returns the verification key.
    pub fn get_public_key(&self) -> &PublicKey {
        &self.0.public_key
    }

    /// Signs `statement`. Signing is randomized, so two signatures of one statement differ.
    pub fn sign(&self, statement: &impl Statement) -> Signature {
        if let Some(signature) = self.0.public_key.simulate_signature(statement) {
            return signature;
        }
        let mut bytes = vec![0; self.0.public_key.get_suite().get_signature_size()];
        let message = statement.to_signed_bytes();
        match &self.0.private_key {
            PrivateKey::MlDsa(key_pair) => {
                key_pair
                    .sign(&message, &mut bytes)
                    .expect("the buffer has the suite's signature size");
            }
            PrivateKey::FnDsa(private_key) => private_key.sign_message(&message, &mut bytes),
        }
        Signature::from_bytes(&bytes)
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("SigningKey")
            .field(self.get_public_key())
            .finish()
    }
}

/// Returns `N` bytes from a cryptographic generator that the operating system seeds.
pub fn generate_random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the operating system provides randomness");
    bytes
}
