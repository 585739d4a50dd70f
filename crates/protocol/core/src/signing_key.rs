//! Private keys.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{KeyPair, ML_DSA_44_SIGNING, ML_DSA_65_SIGNING, PqdsaKeyPair};
use zeroize::Zeroizing;

use crate::{Digest, PublicKey, Signature, SignatureSuite, Statement};

/// A private key, expanded from a 32-byte seed. Clones share it; the last drop erases it.
#[derive(Clone)]
pub struct SigningKey(Arc<KeyMaterial>);

struct KeyMaterial {
    seed: Zeroizing<[u8; 32]>,
    root_key: PrivateKey,
    delegated_key: Option<PrivateKey>,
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
        let expand_fn_dsa = |seed| {
            let (private_key, public_key) = crate::fn_dsa::PrivateKey::from_seed(seed);
            (PrivateKey::FnDsa(private_key), public_key)
        };
        let (root_key, mut public_key) = match suite {
            SignatureSuite::MlDsa44 | SignatureSuite::Delegated => {
                expand_ml_dsa(&ML_DSA_44_SIGNING)
            }
            SignatureSuite::MlDsa65 => expand_ml_dsa(&ML_DSA_65_SIGNING),
            SignatureSuite::FnDsa512 => expand_fn_dsa(seed),
        };
        // The hash keeps the root key secret from whoever breaks the delegated key.
        let delegated_key = (suite == SignatureSuite::Delegated).then(|| {
            let (private_key, delegated_public_key) =
                expand_fn_dsa(Digest::compute("qlease/delegated-seed", &seed).0);
            public_key.extend(delegated_public_key);
            private_key
        });
        let public_key = PublicKey::from_bytes(suite, &public_key)
            .expect("a generated key has its suite's size");
        Self(Arc::new(KeyMaterial {
            seed: Zeroizing::new(seed),
            root_key,
            delegated_key,
            public_key,
        }))
    }

    /// Returns this key with or without a delegated key, as `public_key` has it, if both have the
    /// same root key. So another revision of FN-DSA never prevents the closing of an epoch.
    pub fn convert_to(&self, public_key: &PublicKey) -> Option<Self> {
        let (own_key, suite) = (self.get_public_key(), public_key.get_suite());
        own_key.has_same_root(public_key).then(|| {
            if own_key.get_suite() == suite {
                return self.clone();
            }
            Self::from_seed(suite, *self.get_seed())
        })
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
    pub fn sign<S: Statement>(&self, statement: &S) -> Signature {
        if let Some(signature) = self.0.public_key.simulate_signature(statement) {
            return signature;
        }
        let suite = self.0.public_key.get_suite().select_suite::<S>();
        let mut bytes = vec![0; suite.get_signature_size()];
        let message = statement.to_signed_bytes();
        let delegated_key = self.0.delegated_key.as_ref().filter(|_| S::IS_DELEGATED);
        match delegated_key.unwrap_or(&self.0.root_key) {
            PrivateKey::MlDsa(key_pair) => {
                key_pair
                    .sign(&message, &mut bytes)
                    .expect("the buffer has the suite's signature size");
            }
            PrivateKey::FnDsa(private_key) => private_key.sign_message(&message, &mut bytes),
        }
        Signature::from_bytes(&bytes)
    }

    /// Does [`Self::sign`], but with the deterministic variant of FIPS 204 if ML-DSA-44 signs
    /// `statement`. AWS-LC lacks that variant.
    pub(crate) fn sign_deterministically<S: Statement>(&self, statement: &S) -> Signature {
        let suite = self.0.public_key.get_suite().select_suite::<S>();
        if suite != SignatureSuite::MlDsa44 || cfg!(qlease_insecure_signatures) {
            return self.sign(statement);
        }
        let key = ml_dsa::ExpandedSigningKey::<ml_dsa::MlDsa44>::from_seed(self.get_seed().into());
        let signature = key.sign_deterministic(&statement.to_signed_bytes(), &[]);
        Signature::from_bytes(&signature.expect("the context is empty").encode())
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
