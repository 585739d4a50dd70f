//! FN-DSA-512 through the `fn-dsa` crates.
//!
//! FIPS 206 is unpublished, so those crates may change their encodings and key generation. Their
//! version is pinned, because a key file holds only the seed.

use fn_dsa_vrfy::{DOMAIN_NONE, HASH_ID_RAW, VerifyingKey, VerifyingKey512};

#[cfg(feature = "std")]
pub(crate) use self::signing::PrivateKey;

pub(crate) fn is_valid_signature(public_key: &[u8], message: &[u8], signature: &[u8]) -> bool {
    VerifyingKey512::decode(public_key)
        .is_some_and(|key| key.verify(signature, &DOMAIN_NONE, &HASH_ID_RAW, message))
}

#[cfg(feature = "std")]
mod signing {
    use fn_dsa::{
        DOMAIN_NONE, FN_DSA_LOGN_512, HASH_ID_RAW, KeyPairGenerator, KeyPairGenerator512,
        SigningKey, SigningKey512, sign_key_size, vrfy_key_size,
    };
    use fn_dsa_random::ChaCha20Rng;
    use fn_dsa_random::rand_core::SeedableRng;
    use zeroize::Zeroizing;

    use crate::signing_key::generate_random_bytes;

    /// An encoded private key.
    pub(crate) struct PrivateKey(Zeroizing<Vec<u8>>);

    impl PrivateKey {
        /// Expands `seed` deterministically, and returns the encoded public key too.
        pub(crate) fn from_seed(seed: [u8; 32]) -> (Self, Vec<u8>) {
            let mut private_key = Zeroizing::new(vec![0; sign_key_size(FN_DSA_LOGN_512)]);
            let mut public_key = vec![0; vrfy_key_size(FN_DSA_LOGN_512)];
            KeyPairGenerator512::default().keygen(
                FN_DSA_LOGN_512,
                &mut ChaCha20Rng::from_seed(seed),
                &mut private_key,
                &mut public_key,
            );
            (Self(private_key), public_key)
        }

        pub(crate) fn sign_message(&self, message: &[u8], signature: &mut [u8]) {
            let mut random = ChaCha20Rng::from_seed(generate_random_bytes());
            SigningKey512::decode(&self.0)
                .and_then(|mut key| {
                    key.sign(&mut random, &DOMAIN_NONE, &HASH_ID_RAW, message, signature)
                })
                .expect("a generated key is valid");
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{SignatureSuite, SigningKey};

    /// A dependency upgrade that fails this test would invalidate existing key files.
    #[test]
    fn key_derivation_is_stable() {
        let key = SigningKey::from_seed(SignatureSuite::FnDsa512, [7; 32]);
        let expected = "d5c34dfbee92e4165a2c2f65739fc21c445c19502219316bbff3af9a96a293fa";
        assert_eq!(
            key.get_public_key().compute_fingerprint().to_string(),
            expected
        );
        let key = SigningKey::from_seed(SignatureSuite::Delegated, [7; 32]);
        let expected = "a86953a60971d8d0ab4c2fe91a6e6d4a39b597ef9cc4d05bf83467ad20acf7f5";
        assert_eq!(
            key.get_public_key().compute_fingerprint().to_string(),
            expected
        );
    }
}
