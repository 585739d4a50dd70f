//! What generated robots send. The rates are those that gateways count for full robots in the reference
//! workload (`journal/gateway-throughput.md`). Key proofs have no tags, because a gateway cannot verify them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use qlease_core::exposure::{Completeness, ContactReport, RobotIdHash};
use qlease_core::radio::{LeaseQuery, Selection};
use qlease_core::session::{
    AccessPointId, KeyProof, LeaseRequest, PeerName, ProofItem, ProofKind, ProofSet, ProofStamp,
    RadioReport, RelayTimestamp, Sync, SyncKind, TaggedProofSet,
};
use qlease_core::status::{Report, RobotStatus};
use qlease_core::{Epoch, SiteVersion, WallTime};

use crate::session::RobotSession;

/// The request IDs of a renewal, and of the sync between two.
pub const RENEWAL_REQUEST_ID: u32 = 0;
const INTERMEDIATE_REQUEST_ID: u32 = 1;

/// A robot has this many peers on each side: ten neighbours, and as many that approach or have left.
const PEER_PAIR_COUNT: usize = 10;
/// One pair of peers is replaced in this time, which gives 2.5 new contacts a second.
const PEER_PAIR_INTERVAL_US: u64 = 800_000;
/// Makes peers distant, so that no proof finds its recipient in the CPU cache.
const PEER_STRIDE: usize = 104_729;
const ACCESS_POINT_ROBOT_COUNT: usize = 60;
/// The hashes in a contact report.
const REPORTED_CONTACT_COUNT: u64 = 85;

/// The intervals of a robot's other datagrams, in scheduled syncs.
pub const STATUS_SYNC_COUNT: usize = 10;
pub const IDLE_SYNC_COUNT: usize = 8;
pub const CONTACT_REPORT_SYNC_COUNT: usize = 30;

/// When robots learn of a contact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Contacts {
    /// 2 s ahead, so that most key proofs wait for a scheduled sync
    Announced,
    /// When the neighbour is near, so that most contacts need a request and an answer
    Unannounced,
}

impl Contacts {
    /// Counts the requests for a key proof that follow the scheduled sync with `sync_number`.
    pub fn count_requests(self, sync_number: usize) -> usize {
        usize::from(self == Self::Unannounced) + usize::from(sync_number.is_multiple_of(5))
    }
}

/// A server, and the session of each generated robot with it.
#[derive(Clone)]
pub struct Server {
    pub address: SocketAddr,
    pub sessions: Arc<[RobotSession]>,
}

/// A site, and the requests that its robots send.
#[derive(Clone)]
pub struct Target {
    pub servers: Vec<Server>,
    /// The robots that send, which are the first of the sessions.
    pub robot_count: usize,
    /// The query, except for its robot ID.
    pub query: LeaseQuery,
    pub table_version: SiteVersion,
    /// Whether every third robot omits what it holds, and so downloads a whole lease.
    pub is_mixed: bool,
    /// `None` if robots send no key proofs.
    pub contacts: Option<Contacts>,
}

impl Target {
    pub fn get_primary(&self, robot: usize) -> usize {
        robot % self.servers.len()
    }

    pub fn create_scheduled_sync(&self, robot: usize, is_renewal: bool, now: WallTime) -> Sync {
        // Consecutive robots have different primaries, so each gateway gets its share of the downloads.
        let holds_lease =
            !(is_renewal && self.is_mixed && (robot / self.servers.len()).is_multiple_of(3));
        let neighbours = self.iter_peers(robot, now).filter(|_| is_renewal);
        let lease = LeaseRequest {
            request_id: [INTERMEDIATE_REQUEST_ID, RENEWAL_REQUEST_ID][usize::from(is_renewal)],
            epoch: Epoch(0),
            expiry: self.query.expiry,
            attestations: match holds_lease {
                true => self.query.attestations.clone(),
                false => Vec::new(),
            },
            selection: [Selection::Nothing, Selection::All][usize::from(is_renewal)],
            contact_grants: neighbours
                .map(|peer| self.servers[0].sessions[peer].grant_index)
                .collect(),
            fragment_size: Default::default(),
        };
        let mut sync = self.create_sync(robot, SyncKind::Scheduled);
        sync.lease = Some(lease);
        if !holds_lease {
            sync.site_version = Default::default();
        }
        sync
    }

    pub fn create_sync(&self, robot: usize, kind: SyncKind) -> Sync {
        Sync {
            kind,
            timestamp: RelayTimestamp::new(qlease_clock::read_monotonic_time()),
            spacing_ms: 20,
            radio: RadioReport {
                access_point: AccessPointId::from_name(
                    &(robot / ACCESS_POINT_ROBOT_COUNT).to_le_bytes(),
                ),
                ..RadioReport::default()
            },
            table_version: self.table_version,
            site_version: self.query.site_version.unwrap_or_default(),
            ..Sync::default()
        }
    }

    pub fn create_refreshes(&self, robot: usize, now: WallTime) -> Vec<ProofItem> {
        let peers = self.iter_peers(robot, now);
        peers
            .map(|peer| create_proof(self.get_name(peer), ProofKind::Refresh))
            .collect()
    }

    /// Creates a request to a robot that is no peer, and that differs for each `request_number`.
    pub fn create_request(&self, robot: usize, request_number: usize) -> ProofItem {
        let offset = 1 + request_number * 7919 % (self.robot_count - 1);
        create_proof(
            self.get_name((robot + offset) % self.robot_count),
            ProofKind::Request,
        )
    }

    pub fn create_proof_set(
        &self,
        robot: usize,
        sequence: u32,
        stamp: ProofStamp,
        proofs: Vec<ProofItem>,
    ) -> TaggedProofSet {
        let set = ProofSet {
            sender: self.servers[0].sessions[robot].grant_index,
            sequence,
            is_primary: true,
            is_complete: proofs.len() == 2 * PEER_PAIR_COUNT,
            stamp,
            pose: None,
            proofs,
        };
        let mut others = (0..self.servers.len())
            .filter(|&index| index != self.get_primary(robot))
            .peekable();
        let bytes = others
            .peek()
            .map(|_| borsh::to_vec(&set).expect("a set has an encoding"))
            .unwrap_or_default();
        let tags = others.map(|index| {
            self.servers[index].sessions[robot]
                .key
                .compute_forwarding_tag(&bytes)
        });
        TaggedProofSet {
            tags: tags.collect(),
            set,
        }
    }

    fn iter_peers(&self, robot: usize, now: WallTime) -> impl Iterator<Item = usize> {
        let (first_number, count) = ((now.0 / PEER_PAIR_INTERVAL_US) as usize, self.robot_count);
        let offsets = (first_number..first_number + PEER_PAIR_COUNT)
            .map(move |number| 1 + number * PEER_STRIDE % (count - 1));
        offsets
            .flat_map(move |offset| [offset, count - offset].map(|offset| (robot + offset) % count))
    }

    fn get_name(&self, robot: usize) -> PeerName {
        PeerName::Index(self.servers[0].sessions[robot].grant_index)
    }
}

pub fn create_proof(peer: PeerName, kind: ProofKind) -> ProofItem {
    let proof = KeyProof {
        kind,
        has_contact: true,
        echo: None,
        tag: [0; 8],
    };
    ProofItem {
        peer,
        needs_grant: false,
        proof,
    }
}

/// Creates a stamp with the time from which a proof's delay counts, and whether it is measured.
pub fn create_stamp(start: WallTime, is_measured: bool) -> ProofStamp {
    ProofStamp {
        time_ms: is_measured.into(),
        nonce: (start.0 as u32).to_le_bytes(),
        ..ProofStamp::default()
    }
}

/// Computes the age of a stamp from [`create_stamp`], if it is measured.
pub fn compute_stamp_age(stamp: ProofStamp, now: WallTime) -> Option<Duration> {
    let age_us = (now.0 as u32).wrapping_sub(u32::from_le_bytes(stamp.nonce));
    (stamp.time_ms == 1).then(|| Duration::from_micros(age_us.into()))
}

pub fn create_status_report() -> Report {
    let status = RobotStatus {
        conservative_reason: None,
        mode_duration_ms: 0,
        site_version: None,
    };
    Report {
        status,
        is_observe_only: false,
    }
}

pub fn create_contact_report(robot: usize, now: WallTime) -> ContactReport {
    let hashes = (0..REPORTED_CONTACT_COUNT)
        .map(|index| RobotIdHash(index << 57 | (robot as u64 * PEER_STRIDE as u64) << 8));
    ContactReport {
        report_id: (now.0 / 1_000_000) as u32,
        age_ms: 0,
        duration_ms: 30_000,
        completeness: Completeness::Complete,
        contacts: hashes.collect(),
    }
}
