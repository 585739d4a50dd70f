//! Domain-separated SHA-256.

use core::fmt;
use core::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize, io};
use sha2::{Digest as _, Sha256};

/// A SHA-256 output. Its text form is lowercase hexadecimal.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// The placeholder for an empty Merkle subtree and for the header before the first.
    pub const ZERO: Self = Self([0; 32]);

    /// Computes `SHA-256(domain || 0x00 || borsh(value))`. Each use has its own `domain`.
    pub fn compute<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Self {
        let mut writer = HashWriter(Sha256::new());
        writer.0.update(domain.as_bytes());
        writer.0.update([0]);
        value.serialize(&mut writer).expect("hashing cannot fail");
        Self(writer.0.finalize().into())
    }

    /// Returns the first `N` bytes.
    pub fn get_prefix<const N: usize>(&self) -> [u8; N] {
        const { assert!(N <= 32) };
        core::array::from_fn(|index| self.0[index])
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Digest({self:.12})")
    }
}

impl FromStr for Digest {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

crate::codec::implement_text_serde!(Digest);

struct HashWriter(Sha256);

impl io::Write for HashWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
