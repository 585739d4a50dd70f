//! Short encodings for the fields that every sync and delivery repeats.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::codec::{create_data_error, read_elements};
use crate::merkle::LEAF_COUNT_MAX;
use crate::{GrantIndex, SiteVersion};

/// Writes `value` in unsigned LEB128.
#[inline]
pub(crate) fn write_number(mut value: u64, writer: &mut impl io::Write) -> io::Result<()> {
    while value >= 0x80 {
        (value as u8 | 0x80).serialize(writer)?;
        value >>= 7;
    }
    (value as u8).serialize(writer)
}

/// Reads unsigned LEB128, and accepts only the shortest encoding.
#[inline]
pub(crate) fn read_number(reader: &mut impl io::Read) -> io::Result<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = u8::deserialize_reader(reader)?;
        let digit = u64::from(byte & 0x7f);
        if (digit << shift) >> shift != digit || byte == 0 && shift > 0 {
            break;
        }
        value |= digit << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(create_data_error("number is too large or not canonical"))
}

pub(crate) fn write_version(version: &SiteVersion, writer: &mut impl io::Write) -> io::Result<()> {
    write_number(version.0, writer)
}

pub(crate) fn read_version(reader: &mut impl io::Read) -> io::Result<SiteVersion> {
    read_number(reader).map(SiteVersion)
}

pub(crate) fn write_count(count: &u32, writer: &mut impl io::Write) -> io::Result<()> {
    write_number((*count).into(), writer)
}

pub(crate) fn read_count(reader: &mut impl io::Read) -> io::Result<u32> {
    u32::try_from(read_number(reader)?).map_err(create_data_error)
}

#[inline]
pub(crate) fn write_index(index: &GrantIndex, writer: &mut impl io::Write) -> io::Result<()> {
    write_number(index.0.into(), writer)
}

#[inline]
pub(crate) fn read_index(reader: &mut impl io::Read) -> io::Result<GrantIndex> {
    let index = u32::try_from(read_number(reader)?).ok();
    index
        .filter(|&index| index < LEAF_COUNT_MAX)
        .map(GrantIndex)
        .ok_or_else(|| create_data_error("grant index is out of range"))
}

pub(crate) fn write_indexes(indexes: &[GrantIndex], writer: &mut impl io::Write) -> io::Result<()> {
    write_number(indexes.len() as u64, writer)?;
    indexes
        .iter()
        .try_for_each(|index| write_index(index, writer))
}

/// The datagram's size bounds the list.
pub(crate) fn read_indexes(reader: &mut impl io::Read) -> io::Result<Vec<GrantIndex>> {
    let count = read_number(reader)?;
    let mut indexes = Vec::with_capacity(count.min(u8::MAX.into()) as usize);
    for _ in 0..count {
        indexes.push(read_index(reader)?);
    }
    Ok(indexes)
}

/// Writes a list with a length of one byte.
pub(crate) fn write_list<W: io::Write>(
    elements: &[impl BorshSerialize],
    writer: &mut W,
) -> io::Result<()> {
    u8::try_from(elements.len())
        .map_err(create_data_error)?
        .serialize(writer)?;
    elements
        .iter()
        .try_for_each(|element| element.serialize(writer))
}

pub(crate) fn read_list<R: io::Read, T: BorshDeserialize>(reader: &mut R) -> io::Result<Vec<T>> {
    let count = u8::deserialize_reader(reader)?;
    read_elements(reader, count.into())
}

/// Writes a field whose presence a flag states.
pub(crate) fn write_flagged(
    value: &Option<impl BorshSerialize>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    value.iter().try_for_each(|value| value.serialize(writer))
}

pub(crate) fn read_flagged<T: BorshDeserialize>(
    is_present: bool,
    reader: &mut impl io::Read,
) -> io::Result<Option<T>> {
    is_present
        .then(|| T::deserialize_reader(reader))
        .transpose()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_has_exactly_one_encoding() {
        for (value, size) in [(0, 1), (127, 1), (128, 2), (16_384, 3), (u64::MAX, 10)] {
            let mut bytes = Vec::new();
            write_number(value, &mut bytes).unwrap();
            assert_eq!(bytes.len(), size);
            assert_eq!(read_number(&mut &bytes[..]).unwrap(), value);
        }
        let overflow = [[0xff; 9].as_slice(), &[2]].concat();
        for bytes in [&[0x80, 0][..], &[0x80], &[0x80; 11], &overflow] {
            assert!(read_number(&mut &bytes[..]).is_err(), "{bytes:?}");
        }
    }
}
