//! The encoding of every stored record and wire message: one format version byte, then Borsh.
//!
//! Borsh is canonical, so equal values have equal bytes and a value can be hashed or signed.

use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::fmt::Display;

use borsh::{BorshDeserialize, BorshSerialize, io};

/// The version that this build writes and reads.
pub const FORMAT_VERSION: u8 = 1;

/// The most bytes that are allocated for a list on the evidence of its length prefix alone.
const PREALLOCATED_SIZE_MAX: usize = 1024;

/// Why bytes could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input has no version byte.
    #[error("input is empty")]
    Empty,
    /// The input is larger than the caller's limit.
    #[error("input of {size} bytes exceeds the limit of {size_max} bytes")]
    TooLarge {
        /// The input size in bytes.
        size: usize,
        /// The limit in bytes.
        size_max: usize,
    },
    /// The first byte is not [`FORMAT_VERSION`].
    #[error("unsupported format version {0}, expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    /// The body is truncated, has trailing bytes or holds an invalid value.
    #[error("malformed input: {0}")]
    Malformed(String),
}

/// Encodes `value` with the format version.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(1 + borsh::object_length(value).unwrap_or(0));
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value`, with the format version, to `buffer`.
pub fn encode_into<T: BorshSerialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    buffer.push(FORMAT_VERSION);
    value
        .serialize(buffer)
        .expect("writing to a Vec cannot fail");
}

/// Decodes all of `bytes`, which must not be longer than `size_max`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8], size_max: usize) -> Result<T, DecodeError> {
    let size = bytes.len();
    if size > size_max {
        return Err(DecodeError::TooLarge { size, size_max });
    }
    match bytes.split_first() {
        None => Err(DecodeError::Empty),
        Some((&FORMAT_VERSION, body)) => {
            borsh::from_slice(body).map_err(|error| DecodeError::Malformed(error.to_string()))
        }
        Some((&version, _)) => Err(DecodeError::UnsupportedVersion(version)),
    }
}

/// Reads a `Vec` of at most `COUNT_MAX` elements, for `#[borsh(deserialize_with)]`.
///
/// The size limit of [`decode`] does not bound memory well enough if an element is much larger in
/// memory than its shortest encoding: one byte for a `None` can become over 100.
pub fn read_bounded_vec<R: io::Read, T: BorshDeserialize, const COUNT_MAX: usize>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let count = read_element_count(reader, COUNT_MAX)?;
    read_elements(reader, count)
}

pub(crate) fn read_elements<T: BorshDeserialize>(
    reader: &mut impl io::Read,
    count: usize,
) -> io::Result<Vec<T>> {
    let mut elements = Vec::with_capacity(count.min(PREALLOCATED_SIZE_MAX / size_of::<T>().max(1)));
    for _ in 0..count {
        elements.push(T::deserialize_reader(reader)?);
    }
    Ok(elements)
}

/// Reads the length prefix of a `Vec`.
pub(crate) fn read_element_count(
    reader: &mut impl io::Read,
    count_max: usize,
) -> io::Result<usize> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > count_max {
        return Err(create_data_error(format_args!(
            "list has {count} elements, the limit is {count_max}"
        )));
    }
    Ok(count)
}

/// Creates the error that a manual `BorshDeserialize` implementation returns for an invalid value.
pub fn create_data_error(cause: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

/// Implements `Serialize` and `Deserialize` through `Display` and `FromStr`.
macro_rules! implement_text_serde {
    ($type:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <alloc::string::String as serde::Deserialize>::deserialize(deserializer)?
                    .parse()
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use implement_text_serde;

#[cfg(test)]
mod tests {
    use alloc::collections::BTreeSet;

    use super::*;

    #[test]
    fn set_has_exactly_one_encoding() {
        let decode_set = |items: &[u8]| decode::<BTreeSet<u8>>(&encode(items), usize::MAX);
        assert_eq!(decode_set(&[1, 2]), Ok(BTreeSet::from([1, 2])));
        assert!(decode_set(&[2, 1]).is_err());
        assert!(decode_set(&[1, 1]).is_err());
    }
}
