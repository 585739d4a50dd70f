//! Signature suites, public keys and verification.

use alloc::string::{String, ToString};
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::fmt;
use core::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::Digest;
use crate::codec::{create_data_error, encode_into, implement_text_serde};

/// A post-quantum signature scheme.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub enum SignatureSuite {
    /// ML-DSA-44 (FIPS 204): the suite of identity, operator and gateway keys.
    #[default]
    MlDsa44,
    /// ML-DSA-65 (FIPS 204). Gains NIST security category 3 instead of 2. Off by default because
    /// certificates are 37% larger; choose it where policy requires that category. See
    /// `journal/signature-suites.md`.
    MlDsa65,
    /// FN-DSA-512 (Falcon) alone, which clusters of earlier releases may have. It gains nothing over
    /// [`Self::Delegated`], and its stored closings depend on the unpublished FIPS 206.
    FnDsa512,
    /// An ML-DSA-44 *root key*, followed by an FN-DSA-512 key that signs only the statements with
    /// [`Statement::IS_DELEGATED`]. Their signatures have 28% of the size. See
    /// `journal/delegated-keys.md`.
    Delegated,
}

/// Why a public key or suite name is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// No suite has this name.
    #[error("unknown signature suite {0:?}, expected one of {names:?}", names = SignatureSuite::ALL.map(SignatureSuite::get_name))]
    UnknownSuite(String),
    /// The text is not `SUITE:HEX`.
    #[error("public key is not of the form SUITE:HEX")]
    InvalidText,
    /// The key has the wrong size for its suite.
    #[error("{0} public key has {1} bytes, expected {size}", size = .0.get_public_key_size())]
    InvalidSize(SignatureSuite, usize),
}

impl SignatureSuite {
    /// Every suite.
    pub const ALL: [Self; 4] = [
        Self::MlDsa44,
        Self::MlDsa65,
        Self::FnDsa512,
        Self::Delegated,
    ];

    /// The suite of a new cluster's attestation keys.
    pub const CLUSTER_DEFAULT: Self = Self::Delegated;

    /// Returns the suite of the statements that are not delegated.
    pub const fn get_root_suite(self) -> Self {
        match self {
            Self::Delegated => Self::MlDsa44,
            suite => suite,
        }
    }

    /// Returns the suite of attestations and clock readings.
    pub const fn get_attestation_suite(self) -> Self {
        match self {
            Self::Delegated => Self::FnDsa512,
            suite => suite,
        }
    }

    /// Returns the suite that signs statements of type `S`.
    pub(crate) const fn select_suite<S: Statement>(self) -> Self {
        if S::IS_DELEGATED {
            self.get_attestation_suite()
        } else {
            self.get_root_suite()
        }
    }

    /// Returns the name used in files and on the command line.
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::MlDsa44 => "ml-dsa-44",
            Self::MlDsa65 => "ml-dsa-65",
            Self::FnDsa512 => "fn-dsa-512",
            Self::Delegated => "ml-dsa-44+fn-dsa-512",
        }
    }

    /// Returns the size of a public key in bytes.
    pub const fn get_public_key_size(self) -> usize {
        match self {
            Self::MlDsa44 => 1312,
            Self::MlDsa65 => 1952,
            Self::FnDsa512 => 897,
            Self::Delegated => 1312 + 897,
        }
    }

    /// Returns the size in bytes of an attestation's signature.
    pub const fn get_signature_size(self) -> usize {
        match self {
            Self::MlDsa44 => 2420,
            Self::MlDsa65 => 3309,
            Self::FnDsa512 | Self::Delegated => 666,
        }
    }
}

impl fmt::Display for SignatureSuite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

impl FromStr for SignatureSuite {
    type Err = KeyError;

    fn from_str(name: &str) -> Result<Self, KeyError> {
        let suite = Self::ALL
            .into_iter()
            .find(|suite| suite.get_name().eq_ignore_ascii_case(name));
        suite.ok_or_else(|| KeyError::UnknownSuite(name.to_string()))
    }
}

implement_text_serde!(SignatureSuite);

/// A value that can be signed. The signed bytes are `DOMAIN || 0x00 || encode(self)`.
pub trait Statement: BorshSerialize {
    /// Unique to the implementing type, so that a signature of one type is invalid for another.
    const DOMAIN: &'static str;

    /// Whether a delegated key signs it. Only statements that expire and are never stored may be.
    const IS_DELEGATED: bool = false;

    /// Returns the bytes that a signature of this statement covers.
    fn to_signed_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(192);
        bytes.extend_from_slice(Self::DOMAIN.as_bytes());
        bytes.push(0);
        encode_into(self, &mut bytes);
        bytes
    }
}

/// Unverified signature bytes. Cloning shares them.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(Arc<[u8]>);

impl Signature {
    /// The size in bytes of the largest suite's signatures.
    pub const SIZE_MAX: usize = SignatureSuite::MlDsa65.get_signature_size();

    /// Wraps `bytes`. Verification checks their size.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }

    /// Returns the signature in its suite's standard encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Signature({} bytes)", self.0.len())
    }
}

/// A signature does not match its key and message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid signature")]
pub struct SignatureError;

/// A verification key. Cloning shares its bytes. Its text form is `SUITE:HEX`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct PublicKey {
    suite: SignatureSuite,
    bytes: Arc<[u8]>,
}

impl PublicKey {
    /// Wraps a key in the standard encoding of `suite`.
    pub fn from_bytes(suite: SignatureSuite, bytes: &[u8]) -> Result<Self, KeyError> {
        if bytes.len() != suite.get_public_key_size() {
            return Err(KeyError::InvalidSize(suite, bytes.len()));
        }
        Ok(Self {
            suite,
            bytes: bytes.into(),
        })
    }

    /// Returns the key's suite.
    pub fn get_suite(&self) -> SignatureSuite {
        self.suite
    }

    /// Returns the key in its suite's standard encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns this key without its delegated key, if it has one.
    pub fn get_root_key(&self) -> Self {
        let suite = self.suite.get_root_suite();
        Self {
            suite,
            bytes: self.get_part(suite).into(),
        }
    }

    /// Returns whether both keys have one root key, and thus one holder.
    pub fn has_same_root(&self, other: &Self) -> bool {
        let suite = self.suite.get_root_suite();
        suite == other.suite.get_root_suite() && self.get_part(suite) == other.get_part(suite)
    }

    /// Returns the bytes of the part of this key that has `suite`.
    pub(crate) fn get_part(&self, suite: SignatureSuite) -> &[u8] {
        let size = suite.get_public_key_size();
        if suite == self.suite.get_root_suite() {
            &self.bytes[..size]
        } else {
            &self.bytes[self.bytes.len() - size..]
        }
    }

    /// Computes the digest that identifies this key.
    pub fn compute_fingerprint(&self) -> Digest {
        Digest::compute("qlease/public-key", self)
    }

    /// Verifies `signature` over `statement`.
    pub fn verify<S: Statement>(
        &self,
        statement: &S,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        #[cfg(feature = "fixtures")]
        crate::fixtures::count_verification();
        if let Some(expected) = self.simulate_signature(statement) {
            return (*signature == expected).then_some(()).ok_or(SignatureError);
        }
        let suite = self.suite.select_suite::<S>();
        let key = self.get_part(suite);
        let is_valid = signature.0.len() == suite.get_signature_size()
            && suite.is_valid_signature(key, &statement.to_signed_bytes(), &signature.0);
        is_valid.then_some(()).ok_or(SignatureError)
    }
}

impl SignatureSuite {
    #[cfg(feature = "std")]
    fn is_valid_signature(self, key: &[u8], message: &[u8], signature: &[u8]) -> bool {
        crate::signature_cache::verify_once((self, key, message, signature), || {
            self.verify_uncached(key, message, signature)
        })
    }

    #[cfg(feature = "std")]
    fn verify_uncached(self, key: &[u8], message: &[u8], signature: &[u8]) -> bool {
        use aws_lc_rs::signature::{ML_DSA_44, ML_DSA_65, UnparsedPublicKey};

        let algorithm = match self {
            Self::MlDsa44 => &ML_DSA_44,
            Self::MlDsa65 => &ML_DSA_65,
            Self::FnDsa512 | Self::Delegated => {
                return crate::fn_dsa::is_valid_signature(key, message, signature);
            }
        };
        UnparsedPublicKey::new(algorithm, key)
            .verify(message, signature)
            .is_ok()
    }

    #[cfg(not(feature = "std"))]
    fn is_valid_signature(self, key: &[u8], message: &[u8], signature: &[u8]) -> bool {
        self.is_valid_signature_portable(key, message, signature)
    }

    #[cfg(any(test, not(feature = "std")))]
    fn is_valid_signature_portable(self, key: &[u8], message: &[u8], signature: &[u8]) -> bool {
        fn is_valid<P: ml_dsa::MlDsaParams>(key: &[u8], message: &[u8], signature: &[u8]) -> bool {
            let (Ok(key), Ok(signature)) = (key.try_into(), signature.try_into()) else {
                return false;
            };
            ml_dsa::VerifyingKey::<P>::decode(key).verify_with_context(message, &[], &signature)
        }

        match self {
            Self::MlDsa44 => is_valid::<ml_dsa::MlDsa44>(key, message, signature),
            Self::MlDsa65 => is_valid::<ml_dsa::MlDsa65>(key, message, signature),
            Self::FnDsa512 | Self::Delegated => {
                crate::fn_dsa::is_valid_signature(key, message, signature)
            }
        }
    }
}

impl BorshDeserialize for PublicKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (suite, bytes) = <(SignatureSuite, Vec<u8>)>::deserialize_reader(reader)?;
        Self::from_bytes(suite, &bytes).map_err(create_data_error)
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "PublicKey({}, {:.12})",
            self.suite,
            self.compute_fingerprint()
        )
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.suite, hex::encode(&self.bytes))
    }
}

impl FromStr for PublicKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let (suite, digits) = text.split_once(':').ok_or(KeyError::InvalidText)?;
        Self::from_bytes(
            suite.parse()?,
            &hex::decode(digits).map_err(|_| KeyError::InvalidText)?,
        )
    }
}

implement_text_serde!(PublicKey);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SigningKey;

    #[derive(BorshSerialize)]
    struct Sample(u8);

    impl Statement for Sample {
        const DOMAIN: &'static str = "qlease/test";
    }

    #[test]
    fn portable_verifier_agrees_with_the_default_verifier() {
        for suite in SignatureSuite::ALL {
            let signing_key = SigningKey::from_seed(suite, [7; 32]);
            let signature = signing_key.sign(&Sample(1));
            let suite = suite.get_root_suite();
            let key = signing_key.get_public_key().get_part(suite);
            for (value, start, expected) in [(1, 0, true), (2, 0, false), (1, 1, false)] {
                let message = Sample(value).to_signed_bytes();
                let bytes = &signature.as_bytes()[start..];
                assert_eq!(suite.is_valid_signature(key, &message, bytes), expected);
                assert_eq!(
                    suite.is_valid_signature_portable(key, &message, bytes),
                    expected
                );
            }
        }
    }

    /// Has the signed bytes of [`Sample`], so only the choice of the key separates them.
    #[derive(BorshSerialize)]
    struct DelegatedSample(u8);

    impl Statement for DelegatedSample {
        const DOMAIN: &'static str = Sample::DOMAIN;
        const IS_DELEGATED: bool = true;
    }

    #[test]
    fn delegated_key_signs_only_delegated_statements() {
        let signing_key = SigningKey::from_seed(SignatureSuite::Delegated, [7; 32]);
        let key = signing_key.get_public_key();
        let root_signature = signing_key.sign(&Sample(1));
        let delegated_signature = signing_key.sign(&DelegatedSample(1));
        assert_eq!(delegated_signature.as_bytes().len(), 666);
        assert!(
            key.verify(&DelegatedSample(1), &delegated_signature)
                .is_ok()
        );
        assert!(
            key.verify(&DelegatedSample(2), &delegated_signature)
                .is_err()
        );
        assert!(key.verify(&Sample(1), &delegated_signature).is_err());
        assert!(key.verify(&Sample(1), &root_signature).is_ok());

        let root_key = key.get_root_key();
        assert!(root_key.has_same_root(key));
        assert!(root_key.verify(&Sample(1), &root_signature).is_ok());
        assert!(
            root_key
                .verify(&DelegatedSample(1), &delegated_signature)
                .is_err()
        );
    }
}
