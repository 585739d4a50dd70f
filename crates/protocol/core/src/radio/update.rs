//! The difference between the lease that a robot holds and the gateway's freshest one.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, io};
use smallvec::SmallVec;

use super::attestations::{read_attestations, write_attestations};
use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::{self, DecodeError, read_bounded_vec};
use crate::session::CONTACT_GRANT_COUNT_MAX;
use crate::session::compact::{
    read_flagged, read_index, read_list, read_version, write_flagged, write_index, write_list,
    write_version,
};
use crate::{
    Attestation, AttestationStatement, Digest, Grant, GrantIndex, MerkleProof, RemovalSet,
    SiteHeader, SitePolicy, SiteVersion,
};

/// The most headers in an update. A robot that is further behind sees a gap (R10).
pub const HEADER_COUNT_MAX: usize = 512;
/// The most bytes of headers before the newest one, which leaves room in an object for the largest
/// certificate.
const OLDER_HEADERS_SIZE_MAX: usize = 64 * 1024;

/// Identifies an attestation in a request. A collision delays a renewal but cannot forge one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttestationTag(pub u64);

impl AttestationTag {
    /// Computes the tag of the attestation that signs `statement`.
    pub fn compute(statement: &AttestationStatement) -> Self {
        Self(u64::from_le_bytes(
            Digest::compute("qlease/attestation-tag", statement).get_prefix(),
        ))
    }
}

/// The object that answers a [`LeaseQuery`](super::LeaseQuery). The chain values are in the
/// [`Summary`](super::Summary), so that a retransmission delivers the newest ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaseUpdate {
    /// The certificate's attestations that the query does not list, without their anchors.
    #[borsh(
        serialize_with = "write_attestations",
        deserialize_with = "read_attestations"
    )]
    pub attestations: Vec<Attestation>,
    /// Present if the certificate's version differs from the query's.
    pub site_change: Option<SiteChange>,
}

/// Consecutive headers that end with the certified one, and the robot's grant under it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteChange {
    /// The version of the last header.
    #[borsh(serialize_with = "write_version", deserialize_with = "read_version")]
    pub site_version: SiteVersion,
    /// The headers, oldest first.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, HEADER_COUNT_MAX>")]
    pub headers: Vec<HeaderEntry>,
    /// The robot's grant in the last header.
    pub own_grant: OwnGrant,
}

/// What a robot needs, besides the headers, to prove its grant in the last of them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OwnGrant {
    /// Needs nothing that the robot holds.
    Complete {
        /// The `previous_hash` of the first header.
        previous_hash: Digest,
        /// The grant.
        grant: Grant,
        /// Its proof.
        proof: MerkleProof,
    },
    /// The headers follow the robot's, and its grant and the length of its proof are unchanged. The
    /// list has the proof's new siblings with their levels: one at most for each changed grant.
    Unchanged(
        #[borsh(serialize_with = "write_list", deserialize_with = "read_list")] Vec<(u8, Digest)>,
    ),
}

impl SiteChange {
    /// Returns the `previous_hash` of the first header, and the robot's grant in the last. `held` has
    /// the robot's header hash and grant. Returns `None` if the change needs others.
    pub fn resolve_own_grant(
        &self,
        held: Option<(Digest, &Membership)>,
    ) -> Option<(Digest, Membership)> {
        let (previous_hash, grant, proof) = match &self.own_grant {
            OwnGrant::Complete {
                previous_hash,
                grant,
                proof,
            } => (*previous_hash, grant, proof.clone()),
            OwnGrant::Unchanged(siblings) => {
                let held_version = self.site_version.0.checked_sub(self.headers.len() as u64)?;
                let (hash, held) = held.filter(|(_, held)| held.site_version.0 == held_version)?;
                let mut proof = held.proof.clone();
                for &(level, sibling) in siblings {
                    *proof.siblings.get_mut(usize::from(level))? = sibling;
                }
                (hash, &held.grant, proof)
            }
        };
        let membership = Membership {
            site_version: self.site_version,
            grant: grant.clone(),
            proof,
        };
        Some((previous_hash, membership))
    }
}

/// The fields of a [`SiteHeader`] that do not follow from the header before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeaderEntry {
    /// See [`SiteHeader::grant_root`].
    pub grant_root: Digest,
    /// See [`SiteHeader::removals`].
    pub removals: RemovalSet,
    /// The policy, unless it is that of the previous entry, or the default in the first entry.
    pub new_policy: Option<SitePolicy>,
}

/// The most removals that an entry lists as short numbers. A count of one more announces a [`RemovalSet`].
const SHORT_REMOVAL_COUNT_MAX: u8 = 32;
/// Set in an entry's removal count if a policy follows.
const POLICY_FLAG: u8 = 0x80;

/// A [`HeaderEntry`] by reference.
struct HeaderEntryView<'a>(&'a Digest, &'a RemovalSet, Option<SitePolicy>);

/// An update has up to 22 entries in an incident, and most have one or two removals.
impl BorshSerialize for HeaderEntryView<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self(grant_root, removals, new_policy) = self;
        let count = removals.len().min(usize::from(SHORT_REMOVAL_COUNT_MAX) + 1) as u8;
        (grant_root, count | new_policy.map_or(0, |_| POLICY_FLAG)).serialize(writer)?;
        if count > SHORT_REMOVAL_COUNT_MAX {
            removals.serialize(writer)?;
        } else {
            removals
                .iter()
                .try_for_each(|index| write_index(&index, writer))?;
        }
        write_flagged(new_policy, writer)
    }
}

impl BorshSerialize for HeaderEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        HeaderEntryView(&self.grant_root, &self.removals, self.new_policy).serialize(writer)
    }
}

impl BorshDeserialize for HeaderEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (grant_root, flagged_count) = <(Digest, u8)>::deserialize_reader(reader)?;
        let count = flagged_count & !POLICY_FLAG;
        let removals = if count > SHORT_REMOVAL_COUNT_MAX {
            let removals = RemovalSet::deserialize_reader(reader)?;
            let is_long = removals.len() > SHORT_REMOVAL_COUNT_MAX.into();
            (is_long && count == SHORT_REMOVAL_COUNT_MAX + 1).then_some(removals)
        } else {
            let indexes: Vec<_> = (0..count)
                .map(|_| read_index(reader))
                .collect::<io::Result<_>>()?;
            let is_ascending = indexes.is_sorted_by(|left, right| left < right);
            is_ascending.then(|| indexes.into_iter().collect())
        };
        Ok(Self {
            grant_root,
            removals: removals
                .ok_or_else(|| codec::create_data_error("removals are not in canonical form"))?,
            new_policy: read_flagged(flagged_count & POLICY_FLAG != 0, reader)?,
        })
    }
}

/// The unverified claim that a grant is in one version of a site.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    /// The version for which `proof` was made.
    pub site_version: SiteVersion,
    /// The grant.
    pub grant: Grant,
    /// The proof of `grant` under that version's root.
    pub proof: MerkleProof,
}

/// Decodes a [`LeaseUpdate`] and the contacts' grants that follow it in a session. An empty `object`
/// is an empty update.
///
/// Decoding of the grants stops at the first malformed one, because a grant that changes between two
/// transmissions of an object must not cost the lease.
pub fn decode_lease_object(object: &[u8]) -> Result<(LeaseUpdate, Vec<Membership>), DecodeError> {
    struct Grants(Vec<Membership>);

    impl BorshDeserialize for Grants {
        fn deserialize_reader<R: borsh::io::Read>(reader: &mut R) -> borsh::io::Result<Self> {
            let mut grants = Vec::new();
            while grants.len() < CONTACT_GRANT_COUNT_MAX
                && let Ok(mut membership) = Membership::deserialize_reader(reader)
            {
                let shared_siblings = find_shared_siblings(&grants, membership.grant.index);
                membership.proof.siblings.extend_from_slice(shared_siblings);
                grants.push(membership);
            }
            while reader.read(&mut [0; 256])? > 0 {}
            Ok(Self(grants))
        }
    }

    if object.is_empty() {
        return Ok(Default::default());
    }
    let (update, Grants(grants)) = codec::decode(object, super::OBJECT_SIZE_MAX)?;
    Ok((update, grants))
}

/// Appends `memberships`, which are all of one site version, to the encoded [`LeaseUpdate`] in
/// `object`. Each proof omits the siblings that it shares with an earlier one. Stops
/// before the first that would exceed [`OBJECT_SIZE_MAX`](super::OBJECT_SIZE_MAX).
pub fn encode_contact_grants(memberships: &[Membership], object: &mut Vec<u8>) {
    for (index, mut membership) in memberships.iter().cloned().enumerate() {
        let offset = object.len();
        let shared_siblings = find_shared_siblings(&memberships[..index], membership.grant.index);
        let siblings = &mut membership.proof.siblings;
        siblings.truncate(siblings.len().saturating_sub(shared_siblings.len()));
        membership
            .serialize(object)
            .expect("writing to a Vec cannot fail");
        if object.len() > super::OBJECT_SIZE_MAX {
            return object.truncate(offset);
        }
    }
}

/// Returns the upper siblings of the proof for `index`: those from its lowest common ancestor with
/// any of `earlier` to the root.
fn find_shared_siblings(earlier: &[Membership], index: GrantIndex) -> &[Digest] {
    let suffixes = earlier.iter().filter_map(|other| {
        let ancestor_level = u32::BITS - (other.grant.index.0 ^ index.0).leading_zeros();
        other.proof.siblings.get(ancestor_level as usize..)
    });
    suffixes
        .max_by_key(|suffix| suffix.len())
        .unwrap_or_default()
}

/// Appends the encoding of a [`LeaseUpdate`] to `output` without cloning its large parts. Appends
/// nothing if the update is empty.
///
/// `site_change` holds consecutive headers, oldest first, and the robot's grant and proof under the
/// last. The oldest headers are omitted if there are too many. `held` is that grant in the robot's
/// version, if the update may depend on it.
pub fn encode_lease_update<'a>(
    attestations: impl IntoIterator<Item = &'a Attestation>,
    site_change: Option<(
        impl DoubleEndedIterator<Item = &'a SiteHeader>,
        &Grant,
        &MerkleProof,
    )>,
    held: Option<&Membership>,
    output: &mut Vec<u8>,
) {
    let attestations: SmallVec<[_; REPLICA_COUNT_MAX]> = attestations.into_iter().collect();
    let site_change = site_change.and_then(|(mut headers, grant, proof)| {
        let newest = headers.next_back()?;
        let mut included = Vec::from([newest]);
        let mut older_headers_size = 0;
        for header in headers.rev().take(HEADER_COUNT_MAX - 1) {
            let successor_policy = included[included.len() - 1].policy;
            let new_policy = (successor_policy != header.policy).then_some(successor_policy);
            let entry = HeaderEntryView(&header.grant_root, &header.removals, new_policy);
            older_headers_size += borsh::object_length(&entry).ok()?;
            if older_headers_size > OLDER_HEADERS_SIZE_MAX {
                break;
            }
            included.push(header);
        }
        let own_grant = create_own_grant(included.last()?, grant, proof, held);
        let mut policy = SitePolicy::default();
        let entries = Vec::from_iter(included.iter().rev().map(|header| {
            let is_new = core::mem::replace(&mut policy, header.policy) != header.policy;
            HeaderEntryView(
                &header.grant_root,
                &header.removals,
                is_new.then_some(policy),
            )
        }));
        Some((newest.version, (entries, own_grant)))
    });
    if attestations.is_empty() && site_change.is_none() {
        return;
    }
    output.push(codec::FORMAT_VERSION);
    let write_update = || -> io::Result<()> {
        write_attestations(attestations, output)?;
        site_change.is_some().serialize(output)?;
        site_change.map_or(Ok(()), |(version, other_fields)| {
            write_version(&version, output)?;
            other_fields.serialize(output)
        })
    };
    write_update().expect("verified attestations and proofs have an encoding");
}

fn create_own_grant(
    first_header: &SiteHeader,
    grant: &Grant,
    proof: &MerkleProof,
    held: Option<&Membership>,
) -> OwnGrant {
    let held = held.filter(|held| {
        held.site_version.next() == first_header.version
            && held.grant == *grant
            && held.proof.siblings.len() == proof.siblings.len()
    });
    let Some(held) = held else {
        return OwnGrant::Complete {
            previous_hash: first_header.previous_hash,
            grant: grant.clone(),
            proof: proof.clone(),
        };
    };
    let siblings = (0..).zip(proof.siblings.iter().copied());
    let is_new =
        |&(level, sibling): &(u8, Digest)| held.proof.siblings[usize::from(level)] != sibling;
    OwnGrant::Unchanged(siblings.filter(is_new).collect())
}
