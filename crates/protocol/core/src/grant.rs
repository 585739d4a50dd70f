//! A robot's entry in its site.

use borsh::{BorshDeserialize, BorshSerialize, io};
use smallvec::SmallVec;

use crate::codec::create_data_error;
use crate::{Admission, Digest, GrantIndex, GrantTerms, RobotId, ZoneId};

/// The most zones in one site. A zone set then takes at most 129 bytes.
pub const ZONE_COUNT_MAX: usize = 1024;

/// The permission of one robot, identified by its key, to be trusted in some zones of a site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The robot.
    pub robot: RobotId,
    /// The leaf index, constant while the grant exists.
    pub index: GrantIndex,
    /// The result of [`compute_robot_key_hash`] for the robot's public key.
    pub key_hash: Digest,
    /// The zones to which the robot is admitted, each until its end in `terms`.
    pub zones: ZoneSet,
    /// The end times, which every verifier enforces (R15), and the mark of a proxied vehicle.
    pub terms: GrantTerms,
    /// The robot's version (R5) when the grant last changed.
    pub version: u64,
}

impl Grant {
    /// Computes the grant's Merkle leaf.
    pub fn compute_leaf_hash(&self) -> Digest {
        Digest::compute("qlease/grant", self)
    }
}

impl BorshSerialize for Grant {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.robot, self.index, self.key_hash).serialize(writer)?;
        self.terms.write_admission(&self.zones, writer)?;
        self.version.serialize(writer)
    }
}

impl BorshDeserialize for Grant {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (robot, index, key_hash, Admission { zones, terms }, version) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            robot,
            index,
            key_hash,
            zones,
            terms,
            version,
        })
    }
}

/// Computes the hash that binds a grant to a robot's ML-KEM encapsulation key.
pub fn compute_robot_key_hash(public_key: &[u8]) -> Digest {
    Digest::compute("qlease/robot-key", public_key)
}

/// A set of zones: a bitmap, least significant bit first, without trailing zero bytes.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ZoneSet(SmallVec<[u8; 16]>);

impl ZoneSet {
    /// Returns whether `zone` is in the set.
    #[inline]
    pub fn contains(&self, zone: ZoneId) -> bool {
        let (byte_index, mask) = locate_bit(zone);
        self.0.get(byte_index).is_some_and(|byte| byte & mask != 0)
    }

    /// Adds `zone`.
    ///
    /// # Panics
    ///
    /// If `zone` is not below [`ZONE_COUNT_MAX`].
    pub fn insert(&mut self, zone: ZoneId) {
        assert!(
            usize::from(zone.0) < ZONE_COUNT_MAX,
            "zone {zone} is not below {ZONE_COUNT_MAX}"
        );
        let (byte_index, mask) = locate_bit(zone);
        if self.0.len() <= byte_index {
            self.0.resize(byte_index + 1, 0);
        }
        self.0[byte_index] |= mask;
    }

    /// Removes `zone` if it is present.
    pub fn remove(&mut self, zone: ZoneId) {
        let (byte_index, mask) = locate_bit(zone);
        if let Some(byte) = self.0.get_mut(byte_index) {
            *byte &= !mask;
        }
        while self.0.last() == Some(&0) {
            self.0.pop();
        }
    }

    /// Returns whether the set has no zone.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the number of zones.
    pub fn len(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Returns whether every zone of `self` is in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.len() <= other.0.len()
            && self
                .0
                .iter()
                .zip(&other.0)
                .all(|(own, other)| own & !other == 0)
    }

    /// Iterates over the zones in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = ZoneId> + '_ {
        (0..self.0.len() as u16 * 8)
            .map(ZoneId)
            .filter(|&zone| self.contains(zone))
    }
}

impl core::fmt::Debug for ZoneSet {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        formatter
            .debug_set()
            .entries(self.iter().map(|zone| zone.0))
            .finish()
    }
}

impl Extend<ZoneId> for ZoneSet {
    fn extend<I: IntoIterator<Item = ZoneId>>(&mut self, zones: I) {
        zones.into_iter().for_each(|zone| self.insert(zone));
    }
}

impl FromIterator<ZoneId> for ZoneSet {
    fn from_iter<I: IntoIterator<Item = ZoneId>>(zones: I) -> Self {
        let mut set = Self::default();
        set.extend(zones);
        set
    }
}

/// One length byte, then the bitmap.
impl BorshSerialize for ZoneSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.0.len() as u8])?;
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for ZoneSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let size = u8::deserialize_reader(reader)?;
        Self::read_bitmap(reader, size)
    }
}

impl ZoneSet {
    /// Reads the bitmap that follows the length byte `size`.
    pub(crate) fn read_bitmap(reader: &mut impl io::Read, size: u8) -> io::Result<Self> {
        let size = usize::from(size);
        if size * 8 > ZONE_COUNT_MAX {
            return Err(create_data_error(format_args!(
                "zone bitmap of {size} bytes exceeds {ZONE_COUNT_MAX} zones"
            )));
        }
        let mut bitmap = SmallVec::from_elem(0, size);
        reader.read_exact(&mut bitmap)?;
        if bitmap.last() == Some(&0) {
            return Err(create_data_error("zone bitmap ends with a zero byte"));
        }
        Ok(Self(bitmap))
    }
}

#[inline]
fn locate_bit(zone: ZoneId) -> (usize, u8) {
    (usize::from(zone.0 / 8), 1 << (zone.0 % 8))
}
