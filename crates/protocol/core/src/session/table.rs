//! The download of a [`GrantTable`](crate::GrantTable), or of its changes, in the replies to scheduled syncs.
//!
//! A *pass* lists, in order of their indexes, the grants that have changed after some version. A gateway
//! keeps no state for it, and takes each part from its newest version. If that differs between the parts,
//! the next pass has the changes after the oldest of them.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, io};

use super::compact::{
    read_count, read_index, read_list, read_number, read_version, write_count, write_index,
    write_list, write_number, write_version,
};
use crate::grant_table::GrantChange;
use crate::{Admission, Grant, GrantIndex, SiteVersion};

/// Where a pass continues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableCursor {
    /// The pass has the changes after this version. With 0, it has all grants.
    #[borsh(serialize_with = "write_version", deserialize_with = "read_version")]
    pub base_version: SiteVersion,
    /// The lowest index that it has yet to cover.
    #[borsh(serialize_with = "write_index", deserialize_with = "read_index")]
    pub index: GrantIndex,
}

/// Asks for the next part of a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableRequest {
    /// Where the part starts.
    pub cursor: TableCursor,
    /// The most grants with which a new pass is worth its airtime.
    #[borsh(serialize_with = "write_count", deserialize_with = "read_count")]
    pub grant_count_max: u32,
}

/// Answers a [`TableRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TableReply {
    /// The number of grants in a new pass, which exceeds [`TableRequest::grant_count_max`].
    Declined(#[borsh(serialize_with = "write_count", deserialize_with = "read_count")] u32),
    /// The next changes.
    Part(TablePart),
}

/// Consecutive changes of a pass.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TablePart {
    /// That of the request, or the default if the gateway does not know the changes after its version.
    pub cursor: TableCursor,
    /// The version that has these grants.
    #[borsh(serialize_with = "write_version", deserialize_with = "read_version")]
    pub site_version: SiteVersion,
    /// Whether it ends the pass.
    pub is_last: bool,
    /// In order of their indexes.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub changes: Vec<GrantChange>,
}

/// The index, and then the grant's other fields as an `Option`.
impl BorshSerialize for GrantChange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_index(&self.get_index(), writer)?;
        let Self::Set(grant) = self else {
            return false.serialize(writer);
        };
        (true, &grant.robot, grant.key_hash).serialize(writer)?;
        grant.terms.write_admission(&grant.zones, writer)?;
        write_number(grant.version, writer)
    }
}

impl BorshDeserialize for GrantChange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let index = read_index(reader)?;
        Ok(match BorshDeserialize::deserialize_reader(reader)? {
            None => Self::Delete(index),
            Some((robot, key_hash, Admission { zones, terms })) => Self::Set(Grant {
                robot,
                index,
                key_hash,
                zones,
                terms,
                version: read_number(reader)?,
            }),
        })
    }
}
