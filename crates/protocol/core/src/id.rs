//! Identifiers and counters.

use alloc::string::String;
use core::fmt;
use core::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize, io};
use compact_str::CompactString;

use crate::Digest;
use crate::codec::{create_data_error, implement_text_serde};

macro_rules! define_integer_newtype {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the following value, saturating at the maximum.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_integer_newtype! {
    /// The number of replica configuration changes since the cluster was created.
    Epoch(u32)
}
define_integer_newtype! {
    /// A replica's index in the trust bundle.
    ReplicaId(u8)
}
define_integer_newtype! {
    /// A block's position in the log. Height 0 is the genesis state.
    Height(u64)
}
define_integer_newtype! {
    /// A site, derived from its name by [`SiteId::from_name`].
    SiteId(u32)
}
define_integer_newtype! {
    /// A header's position in its site's sequence of headers, from 0.
    SiteVersion(u64)
}
define_integer_newtype! {
    /// A zone's index within its site, in order of creation.
    ZoneId(u16)
}
define_integer_newtype! {
    /// A grant's leaf index in its site's Merkle tree.
    GrantIndex(u32)
}

impl SiteId {
    /// Derives the ID of the site called `name`. The registry refuses a name whose ID is taken.
    pub fn from_name(name: &str) -> Self {
        Self(u32::from_le_bytes(
            Digest::compute("qlease/site", name).get_prefix(),
        ))
    }
}

/// Distinguishes clusters, so that no signature is valid in two of them.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(transparent)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

/// A robot's permanent, case-sensitive name: 1 to 64 characters from `A-Z a-z 0-9 _ . : -`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RobotId(CompactString);

/// Why text is not a [`RobotId`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RobotIdError {
    /// The length in bytes is out of range.
    #[error("robot ID has {0} bytes, expected 1 to {max}", max = RobotId::LENGTH_MAX)]
    InvalidLength(usize),
    /// The text has a character outside the permitted set.
    #[error("robot ID {0:?} contains {1:?}, expected only A-Z a-z 0-9 _ . : -")]
    InvalidCharacter(String, char),
}

impl RobotId {
    /// The longest ID in bytes.
    pub const LENGTH_MAX: usize = 64;

    /// Validates `text`.
    pub fn new(text: &str) -> Result<Self, RobotIdError> {
        if text.is_empty() || text.len() > Self::LENGTH_MAX {
            return Err(RobotIdError::InvalidLength(text.len()));
        }
        let is_invalid = |character: &char| {
            !character.is_ascii_alphanumeric() && !matches!(character, '_' | '.' | ':' | '-')
        };
        match text.chars().find(is_invalid) {
            Some(character) => Err(RobotIdError::InvalidCharacter(text.into(), character)),
            None => Ok(Self(text.into())),
        }
    }

    /// Returns the text.
    #[inline]
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl core::borrow::Borrow<str> for RobotId {
    #[inline]
    fn borrow(&self) -> &str {
        self.as_str()
    }
}

impl FromStr for RobotId {
    type Err = RobotIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::new(text)
    }
}

impl fmt::Display for RobotId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

implement_text_serde!(RobotId);

/// One length byte, then the text.
impl BorshSerialize for RobotId {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.0.len() as u8])?;
        writer.write_all(self.0.as_bytes())
    }
}

impl BorshDeserialize for RobotId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut buffer = [0; u8::MAX as usize];
        let bytes = &mut buffer[..usize::from(u8::deserialize_reader(reader)?)];
        reader.read_exact(bytes)?;
        Self::new(str::from_utf8(bytes).map_err(create_data_error)?).map_err(create_data_error)
    }
}
