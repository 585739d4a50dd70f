//! Scripted robots with sessions. Robot `i` has the grant index and the source port `i`.

use std::net::SocketAddr;
use std::time::Duration;

use ml_kem::ml_kem_512::DecapsulationKey;
use ml_kem::{Decapsulate, KeyExport};
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::radio::{GatewayMessage, Selection};
use qlease_core::session::{
    Delivery, DeliveryItem, HandshakeReply, Hello, KeyProof, LeaseRequest, PeerName, ProofItem,
    ProofKind, ProofSet, ProofStamp, RelayTimestamp, SessionHeader, SessionKey, SessionReply,
    SessionRequest, Sync, SyncKind, TableReply, TaggedProofSet, decode_unverified_reply,
};
use qlease_core::{Epoch, Grant, GrantIndex, SiteVersion};
use qlease_fixtures::{TestCluster, create_grant};
use qlease_gateway::{AddressPair, Outbox, Outcome};

use crate::harness::{ALL, Harness, TestRobot};

/// The port of the other gateway.
pub(crate) const FORWARDING_PORT: u16 = 7000;

pub(crate) struct ScriptedFleet {
    pub(crate) harness: Harness,
    pub(crate) sessions: Vec<(SessionKey, SessionHeader)>,
    /// The fields of each sync apart from its proofs.
    pub(crate) template: Sync,
    /// How long before its arrival each sync was sent.
    pub(crate) uplink_delay: Duration,
    /// The sequence of the last proof set.
    pub(crate) sequence: u32,
    /// The datagrams for the other gateway.
    pub(crate) forwarded: Vec<Vec<u8>>,
    /// The deliveries that no call has returned yet, each with its recipient.
    pub(crate) deliveries: Vec<(u32, Delivery)>,
}

impl ScriptedFleet {
    /// Creates version 1 of a site in which every robot has sent an empty sync. The gateway knows no
    /// robot's primary, so it pushes every proof.
    pub(crate) fn new(robot_count: u32) -> Self {
        Self::with_seed(robot_count, 1)
    }

    /// Like [`Self::new`], but this gateway is each robot's primary for 2.5 s.
    pub(crate) fn with_primary(robot_count: u32) -> Self {
        let mut fleet = Self::new(robot_count);
        (0..robot_count).for_each(|index| fleet.send_kind(index, SyncKind::Scheduled));
        fleet.take_deliveries(0);
        fleet
    }

    pub(crate) fn with_seed(robot_count: u32, seed: u8) -> Self {
        let mut harness = Harness::with_seed(TestCluster::new(1), seed);
        let grants = (0..robot_count).map(|index| create_keyed_grant(index, index));
        let update = harness.commit_version(0..0, grants);
        harness.publish_update(ALL, &update);
        let mut fleet = Self {
            harness,
            sessions: Vec::new(),
            uplink_delay: Duration::ZERO,
            template: Sync {
                site_version: SiteVersion(1),
                ..Sync::default()
            },
            sequence: 0,
            forwarded: Vec::new(),
            deliveries: Vec::new(),
        };
        for index in 0..robot_count {
            let session = fleet.open_session(index, index).unwrap();
            fleet.sessions.push(session);
            let timestamp = RelayTimestamp::new(fleet.harness.now);
            fleet.send_sync(
                index,
                Sync {
                    timestamp,
                    site_version: SiteVersion(1),
                    ..Sync::default()
                },
            );
        }
        fleet
    }

    pub(crate) fn open_session(
        &mut self,
        index: u32,
        key_seed: u32,
    ) -> Option<(SessionKey, SessionHeader)> {
        let private_key = create_key(key_seed);
        let hello = Hello {
            request_id: 1,
            robot: create_grant(index).robot,
            public_key: Box::new(private_key.encapsulation_key().to_bytes().into()),
        };
        let (_, replies) = self.send_datagram(index, &hello.encode());
        assert!(replies.concat().len() < hello.encode().len());
        assert_eq!(replies.len(), 1);
        let Ok(HandshakeReply::Welcome {
            welcome,
            ciphertext,
            tag,
        }) = HandshakeReply::decode(&replies[0])
        else {
            assert!(matches!(
                GatewayMessage::decode(&replies[0]),
                Ok(GatewayMessage::Cookie(_))
            ));
            return None;
        };
        let key = SessionKey::new(&private_key.decapsulate(&(*ciphertext).into()).into());
        assert!(key.verify_welcome(&welcome, &tag));
        let header = SessionHeader {
            session_id: key.get_id(),
            instance_id: 0,
            sequence: welcome.last_sequence,
            cookie: welcome.cookie,
            destination: Default::default(),
        };
        Some((key, header))
    }

    pub(crate) fn encode_request(&mut self, index: u32, request: &SessionRequest) -> Vec<u8> {
        let (key, header) = &mut self.sessions[index as usize];
        header.sequence += 1;
        key.encode_request(*header, request)
    }

    /// Returns the replies other than deliveries.
    pub(crate) fn send_datagram(&mut self, port: u32, datagram: &[u8]) -> (Outcome, Vec<Vec<u8>>) {
        let (harness, mut outbox) = (&mut self.harness, Outbox::default());
        let outcome = harness.gateway.handle_datagram(
            harness.now,
            create_address(port),
            datagram,
            &mut outbox,
        );
        (outcome, self.receive_datagrams(&outbox))
    }

    /// Adds `sync` to the gateway's backlog.
    pub(crate) fn queue_sync(&mut self, index: u32, sync: Sync) {
        let datagram = self.encode_request(index, &SessionRequest::Sync(sync));
        let harness = &mut self.harness;
        harness
            .gateway
            .queue_datagram(harness.now, create_address(index), &datagram);
    }

    pub(crate) fn serve_backlog(&mut self, count_max: usize) -> Vec<Outcome> {
        let (harness, mut outbox) = (&mut self.harness, Outbox::default());
        let outcomes = harness
            .gateway
            .serve_backlog(harness.now, count_max, &mut outbox);
        self.receive_datagrams(&outbox);
        outcomes
    }

    pub(crate) fn send_request(&mut self, index: u32, request: &SessionRequest) -> Outcome {
        let datagram = self.encode_request(index, request);
        self.send_datagram(index, &datagram).0
    }

    /// Creates an extra sync of robot `index` from the template.
    pub(crate) fn create_sync(
        &mut self,
        index: u32,
        items: impl IntoIterator<Item = ProofItem>,
    ) -> Sync {
        self.sequence += 1;
        let set = ProofSet {
            sender: GrantIndex(index),
            sequence: self.sequence,
            is_primary: false,
            is_complete: false,
            stamp: ProofStamp::default(),
            pose: None,
            proofs: Vec::from_iter(items),
        };
        Sync {
            proofs: Some(TaggedProofSet {
                tags: Vec::new(),
                set,
            }),
            timestamp: RelayTimestamp::new(self.harness.now - self.uplink_delay),
            ..self.template.clone()
        }
    }

    pub(crate) fn send_sync(&mut self, index: u32, sync: Sync) -> Outcome {
        self.send_request(index, &SessionRequest::Sync(sync))
    }

    /// Sends a sync of `kind` without proofs, for which this gateway is the primary.
    pub(crate) fn send_kind(&mut self, index: u32, kind: SyncKind) {
        let mut sync = self.create_sync(index, []);
        (sync.kind, sync.proofs.as_mut().unwrap().set.is_primary) = (kind, true);
        self.send_sync(index, sync);
    }

    pub(crate) fn send_items(
        &mut self,
        index: u32,
        items: impl IntoIterator<Item = ProofItem>,
    ) -> Outcome {
        let sync = self.create_sync(index, items);
        self.send_sync(index, sync)
    }

    pub(crate) fn send_proof(&mut self, sender: u32, recipient: u32, kind: ProofKind) {
        self.send_items(sender, [create_proof_item(recipient, kind)]);
    }

    pub(crate) fn run_timers(&mut self, duration_ms: u64) {
        let outbox = self.harness.run_timers(duration_ms);
        self.receive_datagrams(&outbox);
    }

    pub(crate) fn take_deliveries(&mut self, duration_ms: u64) -> Vec<(u32, Delivery)> {
        self.run_timers(duration_ms);
        self.deliveries.sort_by_key(|(recipient, _)| *recipient);
        std::mem::take(&mut self.deliveries)
    }

    /// Runs for `duration_ms`, and compares each delivery's recipient and items with `expected`.
    #[track_caller]
    pub(crate) fn assert_deliveries(&mut self, duration_ms: u64, expected: &[&str]) {
        let deliveries = self.take_deliveries(duration_ms);
        let actual = Vec::from_iter(deliveries.iter().map(|(recipient, delivery)| {
            let items = Vec::from_iter(delivery.items.iter().filter_map(describe_item));
            format!("{recipient}: {}", items.join(", ").replace("robot-", ""))
        }));
        assert_eq!(actual, expected);
    }

    fn receive_datagrams(&mut self, outbox: &Outbox) -> Vec<Vec<u8>> {
        let mut others = Vec::new();
        for (destination, _, datagram) in outbox.iter_chunks(1) {
            let index = destination.remote.port();
            if index == FORWARDING_PORT {
                self.forwarded.push(datagram.to_vec());
                continue;
            }
            assert_eq!(destination, create_address(index.into()));
            if let Ok(SessionReply::Delivery(delivery)) = decode_unverified_reply(datagram) {
                assert!(
                    self.sessions[usize::from(index)]
                        .0
                        .verify_datagram(datagram)
                );
                self.deliveries.push((index.into(), delivery));
            } else {
                others.push(datagram.to_vec());
            }
        }
        others
    }
}

pub(crate) fn create_keyed_grant(index: u32, key_seed: u32) -> Grant {
    Grant {
        key_hash: compute_robot_key_hash(&create_key(key_seed).encapsulation_key().to_bytes()),
        ..create_grant(index)
    }
}

pub(crate) fn create_proof_item(recipient: u32, kind: ProofKind) -> ProofItem {
    ProofItem {
        peer: PeerName::Index(GrantIndex(recipient)),
        needs_grant: false,
        proof: KeyProof {
            kind,
            has_contact: true,
            echo: None,
            tag: [7; 8],
        },
    }
}

pub(crate) fn create_lease_request(robot: &TestRobot) -> LeaseRequest {
    LeaseRequest {
        request_id: 7,
        epoch: Epoch(0),
        expiry: robot.query.expiry,
        attestations: robot.query.attestations.clone(),
        selection: Selection::All,
        contact_grants: Vec::new(),
        fragment_size: Default::default(),
    }
}

fn create_key(seed: u32) -> DecapsulationKey {
    DecapsulationKey::from_seed([seed as u8; 64].into())
}

/// Each robot uses another local address of the gateway, from which its datagrams must leave.
fn create_address(port: u32) -> AddressPair {
    AddressPair {
        remote: SocketAddr::from(([127, 0, 0, 1], port as u16)),
        local_ip: Some([192, 0, 2, port as u8].into()),
    }
}

/// Marks a name that is a grant index with `#`.
fn describe_item(item: &DeliveryItem) -> Option<String> {
    Some(match item {
        DeliveryItem::Proof(delivered) => match (&delivered.peer, delivered.proof.kind) {
            (PeerName::Id(robot), kind) => format!("{kind:?} {robot}"),
            (PeerName::Index(index), kind) => format!("{kind:?} #{}", index.0),
        },
        DeliveryItem::Exchange { peer, .. } => format!("Exchange {peer}"),
        DeliveryItem::Grant(membership) => format!(
            "Grant {} v{}",
            membership.grant.robot, membership.site_version
        ),
        DeliveryItem::Removed {
            peer,
            site_version,
            is_pending,
        } => format!(
            "Removed {peer} v{site_version}{}",
            if *is_pending { " pending" } else { "" }
        ),
        DeliveryItem::Table(TableReply::Declined(count)) => format!("Declined {count}"),
        DeliveryItem::Table(TableReply::Part(part)) => format!(
            "Table v{}..v{} {:?}",
            part.cursor.base_version,
            part.site_version,
            Vec::from_iter(part.changes.iter().map(|change| change.get_index().0))
        ),
        DeliveryItem::CopyRequest => "CopyRequest".into(),
        DeliveryItem::Summary(_) => "Summary".into(),
        DeliveryItem::Refusal(refusal) => format!("{:?}", refusal.reason),
        DeliveryItem::ChainValues {
            site_version,
            links,
        } => format!(
            "ChainValues v{site_version} {:?}",
            Vec::from_iter(links.iter().map(|(replica, _)| replica.0))
        ),
        DeliveryItem::DownloadSpread(spread) => {
            format!("DownloadSpread {:?}", spread.to_duration())
        }
        DeliveryItem::QueueDelay(delay) => format!("QueueDelay {:?}", delay.to_duration()),
        DeliveryItem::Schedule(schedule) if schedule.outage_ms == 0 => return None,
        DeliveryItem::Schedule(schedule) => format!("Outage {}", schedule.outage_ms),
        DeliveryItem::Introductions(indexes) => format!(
            "Introductions {:?}",
            Vec::from_iter(indexes.iter().map(|index| index.0))
        ),
    })
}
