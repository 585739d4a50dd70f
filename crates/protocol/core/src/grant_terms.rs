//! The end times of a grant and of its admissions (R15), and the mark of a proxied vehicle.
//!
//! Terms precede the zones that they belong to. Their first byte is no valid length of a zone bitmap, so
//! default terms take no byte, and grants, records and decisions without terms keep their hashes.

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::codec::create_data_error;
use crate::session::compact::{read_flagged, read_list, write_flagged, write_list};
use crate::{WallTime, ZoneId, ZoneSet};

/// The largest encoding of a grant's terms, in bytes. It holds 8 different end times in a site of 64
/// zones, and one in a site of 1,024.
pub const TERMS_SIZE_MAX: usize = 160;

const TERMS_TAG: u8 = 0x80;
const PROXIED_FLAG: u8 = 1;
const END_FLAG: u8 = 2;
const ZONE_ENDS_FLAG: u8 = 4;
const ALL_FLAGS: u8 = PROXIED_FLAG | END_FLAG | ZONE_ENDS_FLAG;

/// The conditions of a grant. The default has no end and no mark, and allocates nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct GrantTerms(Option<Box<TermValues>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct TermValues {
    is_proxied: bool,
    end: Option<WallTime>,
    /// Ascending times. The sets are disjoint and not empty.
    zone_ends: Vec<(WallTime, ZoneSet)>,
}

/// Zones, and the terms on which a robot has them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Admission {
    /// The zones, including those whose end has passed.
    pub zones: ZoneSet,
    /// The terms.
    pub terms: GrantTerms,
}

impl GrantTerms {
    /// Returns whether there is no end and no mark.
    #[inline]
    pub fn is_default(&self) -> bool {
        self.0.is_none()
    }

    /// Returns whether a fleet proxy holds the key, on behalf of a vehicle without an agent.
    pub fn is_proxied(&self) -> bool {
        self.0.as_ref().is_some_and(|values| values.is_proxied)
    }

    /// Returns the first instant at which the whole grant is void.
    #[inline]
    pub fn get_end(&self) -> Option<WallTime> {
        self.0.as_ref()?.end
    }

    /// Returns the first instant at which the grant is void in `zone`.
    #[inline]
    pub fn get_zone_end(&self, zone: ZoneId) -> Option<WallTime> {
        let values = self.0.as_ref()?;
        let zone_end = (values.zone_ends.iter()).find(|(_, zones)| zones.contains(zone));
        (zone_end.map(|(end, _)| *end).into_iter())
            .chain(values.end)
            .min()
    }

    /// Returns the earliest end of the grant or of any zone.
    pub fn get_first_end(&self) -> Option<WallTime> {
        let zone_end = self.get_zone_ends().first().map(|(end, _)| *end);
        zone_end.into_iter().chain(self.get_end()).min()
    }

    /// Returns the zones that have an end of their own, by ascending end.
    pub fn get_zone_ends(&self) -> &[(WallTime, ZoneSet)] {
        self.0.as_ref().map_or(&[], |values| &values.zone_ends)
    }

    /// Returns the terms with the mark set to `is_proxied`.
    #[must_use]
    pub fn with_proxied(self, is_proxied: bool) -> Self {
        self.update_values(|values| values.is_proxied = is_proxied)
    }

    /// Returns the terms with `end` as the end of the whole grant.
    #[must_use]
    pub fn with_end(self, end: Option<WallTime>) -> Self {
        self.update_values(|values| values.end = end)
    }

    /// Returns the terms with `end` as the own end of each of `zones`.
    #[must_use]
    pub fn with_zone_end(self, zones: &ZoneSet, end: Option<WallTime>) -> Self {
        let terms = self.retain_zone_ends(|zone| !zones.contains(zone));
        let Some(end) = end.filter(|_| !zones.is_empty()) else {
            return terms;
        };
        terms.update_values(|TermValues { zone_ends, .. }| {
            match zone_ends.binary_search_by_key(&end, |(end, _)| *end) {
                Ok(index) => zone_ends[index].1.extend(zones.iter()),
                Err(index) => zone_ends.insert(index, (end, zones.clone())),
            }
        })
    }

    /// Returns the terms with the own ends of only those zones for which `is_retained` holds.
    #[must_use]
    pub fn retain_zone_ends(self, is_retained: impl Fn(ZoneId) -> bool) -> Self {
        if self.get_zone_ends().is_empty() {
            return self;
        }
        self.update_values(|values| {
            values.zone_ends.retain_mut(|(_, zones)| {
                *zones = zones.iter().filter(|&zone| is_retained(zone)).collect();
                !zones.is_empty()
            });
        })
    }

    /// Returns whether the grant, or one of `zones`, ends earlier under `self` than under `other`.
    pub fn ends_before(&self, other: &Self, zones: &ZoneSet) -> bool {
        let is_earlier = |own: Option<WallTime>, other: Option<WallTime>| {
            own.is_some_and(|own| other.is_none_or(|other| own < other))
        };
        !self.is_default()
            && (is_earlier(self.get_end(), other.get_end())
                || (zones.iter())
                    .any(|zone| is_earlier(self.get_zone_end(zone), other.get_zone_end(zone))))
    }

    /// Returns whether the encoding exceeds [`TERMS_SIZE_MAX`].
    pub fn is_too_large(&self) -> bool {
        !borsh::object_length(self).is_ok_and(|size| size <= TERMS_SIZE_MAX)
    }

    /// Writes the [`Admission`] with these terms and `zones`.
    pub fn write_admission(&self, zones: &ZoneSet, writer: &mut impl io::Write) -> io::Result<()> {
        if !self.is_default() {
            self.serialize(writer)?;
        }
        zones.serialize(writer)
    }

    fn update_values(self, update: impl FnOnce(&mut TermValues)) -> Self {
        let mut values = self.0.map(|values| *values).unwrap_or_default();
        update(&mut values);
        Self((values != TermValues::default()).then(|| Box::new(values)))
    }

    fn get_tag(&self) -> u8 {
        TERMS_TAG
            | (u8::from(self.is_proxied()) * PROXIED_FLAG)
            | (u8::from(self.get_end().is_some()) * END_FLAG)
            | (u8::from(!self.get_zone_ends().is_empty()) * ZONE_ENDS_FLAG)
    }

    fn read_after_tag(reader: &mut impl io::Read, tag: u8) -> io::Result<Self> {
        if tag & !ALL_FLAGS != TERMS_TAG {
            return Err(create_data_error(format_args!(
                "byte {tag} starts neither grant terms nor a zone bitmap"
            )));
        }
        let end = read_flagged(tag & END_FLAG != 0, reader)?;
        let zone_ends: Vec<(WallTime, ZoneSet)> = match tag & ZONE_ENDS_FLAG {
            0 => Vec::new(),
            _ => read_list(reader)?,
        };
        let is_canonical = zone_ends.is_sorted_by(|left, right| left.0 < right.0)
            && zone_ends.iter().all(|(_, zones)| !zones.is_empty())
            && ZoneSet::from_iter(zone_ends.iter().flat_map(|(_, zones)| zones.iter())).len()
                == zone_ends
                    .iter()
                    .map(|(_, zones)| zones.len())
                    .sum::<usize>();
        let terms = Self::default().update_values(|values| {
            *values = TermValues {
                is_proxied: tag & PROXIED_FLAG != 0,
                end,
                zone_ends,
            }
        });
        if !is_canonical || terms.get_tag() != tag {
            return Err(create_data_error("grant terms are not in canonical form"));
        }
        Ok(terms)
    }
}

impl Admission {
    /// Adds the zones of `other`. Each gets the own end that it has there, or none.
    #[must_use]
    pub fn add_zones(mut self, other: &Self) -> Self {
        self.zones.extend(other.zones.iter());
        self.terms = self.terms.with_zone_end(&other.zones, None);
        for (end, zones) in other.terms.get_zone_ends() {
            self.terms = self.terms.with_zone_end(zones, Some(*end));
        }
        self
    }
}

impl From<ZoneSet> for Admission {
    fn from(zones: ZoneSet) -> Self {
        Self {
            zones,
            terms: GrantTerms::default(),
        }
    }
}

impl FromIterator<ZoneId> for Admission {
    fn from_iter<I: IntoIterator<Item = ZoneId>>(zones: I) -> Self {
        ZoneSet::from_iter(zones).into()
    }
}

/// A tag with a flag for each value, and then the values that are present.
impl BorshSerialize for GrantTerms {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.get_tag().serialize(writer)?;
        write_flagged(&self.get_end(), writer)?;
        match self.get_zone_ends() {
            [] => Ok(()),
            zone_ends => write_list(zone_ends, writer),
        }
    }
}

impl BorshDeserialize for GrantTerms {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let tag = u8::deserialize_reader(reader)?;
        Self::read_after_tag(reader, tag)
    }
}

impl BorshSerialize for Admission {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.terms.write_admission(&self.zones, writer)
    }
}

impl BorshDeserialize for Admission {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first_byte = u8::deserialize_reader(reader)?;
        if first_byte <= TERMS_TAG {
            return ZoneSet::read_bitmap(reader, first_byte).map(Self::from);
        }
        Ok(Self {
            terms: GrantTerms::read_after_tag(reader, first_byte)?,
            zones: ZoneSet::deserialize_reader(reader)?,
        })
    }
}

const _: () = assert!(crate::grant::ZONE_COUNT_MAX / 8 <= TERMS_TAG as usize);
