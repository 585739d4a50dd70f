//! The division of an object into datagrams.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, io};

use super::{DATAGRAM_SIZE_MAX, REPLY_SIZE_MAX};
use crate::DatagramType;
use crate::codec::{create_data_error, encode_into};

/// Format version, type, request ID, object ID, index and count.
const FRAGMENT_HEADER_SIZE: usize = 12;
/// The payload size in bytes of every small fragment except an object's last.
pub const FRAGMENT_PAYLOAD_SIZE: usize = DATAGRAM_SIZE_MAX - FRAGMENT_HEADER_SIZE;
/// The most fragments in an object: one for each bit of a [`FragmentMask`].
pub const FRAGMENT_COUNT_MAX: u8 = FragmentMask::BITS as u8;
/// The largest object in bytes. An epoch change of 16 replicas with ML-DSA-65 keys fits.
pub const OBJECT_SIZE_MAX: usize = FRAGMENT_COUNT_MAX as usize * FRAGMENT_PAYLOAD_SIZE;

/// Names a set of signed attestations, a time batch or an epoch change on one gateway.
pub type ObjectId = u32;
/// A set of fragments: bit `i` stands for index `i`.
pub type FragmentMask = u128;

/// The size into which a gateway divides an object. Indexes and masks refer to it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum FragmentSize {
    /// Datagrams of [`REPLY_SIZE_MAX`] bytes. They save one of a certificate's three frames.
    Large,
    /// Datagrams of [`DATAGRAM_SIZE_MAX`] bytes, which pass every path.
    #[default]
    Small,
}

impl FragmentSize {
    /// Returns the size in bytes of every datagram except an object's last.
    pub const fn get_datagram_size(self) -> usize {
        match self {
            Self::Large => REPLY_SIZE_MAX,
            Self::Small => DATAGRAM_SIZE_MAX,
        }
    }

    /// Returns the size in bytes of every payload except an object's last.
    pub const fn get_payload_size(self) -> usize {
        self.get_datagram_size() - FRAGMENT_HEADER_SIZE
    }
}

/// The fragments that a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Selection {
    /// None, so that the reply is one small datagram.
    Nothing,
    /// Every fragment of the newest object.
    All,
    /// Some fragments of one object. A gateway that no longer has it answers as for `Nothing`.
    Missing {
        /// The object.
        object_id: ObjectId,
        /// The fragments.
        mask: FragmentMask,
    },
}

impl Selection {
    /// Returns the selected fragments of the object with `object_id`.
    pub fn get_mask(self, object_id: ObjectId) -> FragmentMask {
        match self {
            Self::All => FragmentMask::MAX,
            Self::Missing {
                object_id: selected_id,
                mask,
            } if selected_id == object_id => mask,
            Self::Missing { .. } | Self::Nothing => 0,
        }
    }
}

/// A part of an object. Decoding guarantees the relations between the fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fragment {
    /// The request that this answers.
    pub request_id: u32,
    /// The object's ID on this gateway.
    pub object_id: ObjectId,
    /// The position in the object, below `count`.
    pub index: u8,
    /// The number of fragments in the object, at most [`FRAGMENT_COUNT_MAX`].
    pub count: u8,
    /// The rest of the datagram: the bytes of a [`FragmentSize`], or fewer in the last fragment.
    pub payload: Vec<u8>,
}

impl BorshSerialize for Fragment {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.request_id, self.object_id, self.index, self.count).serialize(writer)?;
        writer.write_all(&self.payload)
    }
}

impl BorshDeserialize for Fragment {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (request_id, object_id, index, count) = <(_, _, u8, u8)>::deserialize_reader(reader)?;
        let mut buffer = [0; FragmentSize::Large.get_payload_size()];
        let mut size = 0;
        while let read_size @ 1.. = reader.read(&mut buffer[size..])? {
            size += read_size;
        }
        let is_in_range = index < count && count <= FRAGMENT_COUNT_MAX;
        let is_full = [FRAGMENT_PAYLOAD_SIZE, buffer.len()].contains(&size);
        if !is_in_range || size == 0 || (index + 1 < count && !is_full) {
            return Err(create_data_error(format_args!(
                "invalid fragment: index {index}, count {count}, payload of {size} bytes"
            )));
        }
        Ok(Self {
            request_id,
            object_id,
            index,
            count,
            payload: buffer[..size].to_vec(),
        })
    }
}

/// An object does not fit [`FRAGMENT_COUNT_MAX`] fragments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("object of {0} bytes exceeds the limit of {OBJECT_SIZE_MAX} bytes")]
pub struct ObjectSizeError(pub usize);

/// Appends the datagrams of the fragments of `object` in `selection` to `output`, and returns the
/// number of fragments in the whole object. A selection that names another object selects nothing.
///
/// Every appended datagram except the last has the datagram size of `size`, so the result can be
/// sent with segmentation offload or divided with `chunks`.
pub fn encode_fragments(
    request_id: u32,
    (selection, size): (Selection, FragmentSize),
    object_id: ObjectId,
    object: &[u8],
    output: &mut Vec<u8>,
) -> Result<u8, ObjectSizeError> {
    if object.len() > OBJECT_SIZE_MAX {
        return Err(ObjectSizeError(object.len()));
    }
    let count = object.len().div_ceil(size.get_payload_size()) as u8;
    let mask = selection.get_mask(object_id);
    for (index, payload) in (0..count).zip(object.chunks(size.get_payload_size())) {
        if mask >> index & 1 == 1 {
            encode_into(
                &(DatagramType::Fragment, request_id, object_id, index, count),
                output,
            );
            output.extend_from_slice(payload);
        }
    }
    Ok(count)
}
