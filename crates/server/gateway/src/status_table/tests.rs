use ml_kem::ml_kem_512::DecapsulationKey;
use ml_kem::{Decapsulate, KeyExport};
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::status::{ObserveOnlyReport, Welcome};
use qlease_core::{Grant, GrantIndex, SiteId};
use qlease_fixtures::create_grant;

use super::*;
use crate::catalog::SiteTransition;

const NOW: MonotonicTime = MonotonicTime::ZERO;
const UNKNOWN_KEY: Option<StatusReply> = Some(StatusReply::UnknownKey { request_id: 0 });

/// A table and a site whose only robot has the key of seed 1.
struct Fixture {
    table: StatusTable,
    site: Site,
    robot: RobotId,
}

fn create_key(seed: u8) -> DecapsulationKey {
    DecapsulationKey::from_seed([seed; 64].into())
}

fn create_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self {
            table: StatusTable::new([0; 32]),
            site: Site::new(SiteId(0)),
            robot: create_grant(0).robot,
        };
        fixture.set_granted_key(Some(1));
        fixture
    }

    fn set_granted_key(&mut self, seed: Option<u8>) {
        let key_hash = seed
            .map(|seed| compute_robot_key_hash(&create_key(seed).encapsulation_key().to_bytes()));
        let changes = [(
            GrantIndex(0),
            key_hash.map(|key_hash| Grant {
                key_hash,
                ..create_grant(0)
            }),
        )]
        .into();
        self.site.apply_transition(
            NOW,
            SiteTransition {
                is_snapshot: false,
                changes,
                headers: Vec::new(),
                tree: Default::default(),
            },
        );
    }

    fn send_query(&mut self, port: u16, query: StatusQuery) -> Option<StatusReply> {
        self.table
            .handle_query(NOW, &self.site, create_address(port), None, 0, query)
    }

    fn open_session(&mut self, seed: u8) -> Option<(ReportKey, u64)> {
        let private_key = create_key(seed);
        let public_key = Box::new(private_key.encapsulation_key().to_bytes().into());
        let StatusReply::Welcome {
            welcome,
            ciphertext,
            tag,
        } = self.send_query(
            1,
            StatusQuery::Hello {
                robot: self.robot.clone(),
                public_key,
            },
        )?
        else {
            panic!("expected a welcome");
        };
        let key = ReportKey::new(private_key.decapsulate(&(*ciphertext).into()).into());
        assert!(key.verify_tag(&welcome, &tag));
        Some((key, welcome.last_sequence - Welcome::SESSION_SEQUENCE_MIN))
    }

    /// Sends a report whose `mode_duration_ms` equals `sequence`, which counts from the first welcome.
    fn send_report(&mut self, port: u16, key: &ReportKey, sequence: u64) -> Option<StatusReply> {
        let status = RobotStatus {
            conservative_reason: None,
            mode_duration_ms: sequence,
            site_version: None,
        };
        let report = Report {
            robot: self.robot.clone(),
            sequence: Welcome::SESSION_SEQUENCE_MIN + sequence,
            status,
        };
        self.send_query(
            port,
            StatusQuery::Report {
                tag: key.compute_tag(&report),
                report,
            },
        )
    }

    fn get_stored_sequence(&self) -> Option<u64> {
        self.table
            .list_reports(NOW, Some(&self.robot))
            .pop()
            .map(|(_, report)| report.status.mode_duration_ms)
    }

    fn locate_ports(&mut self) -> Vec<u16> {
        let Some(StatusReply::Location { addresses, .. }) = self.send_query(
            9,
            StatusQuery::Locate {
                robot: self.robot.clone(),
            },
        ) else {
            panic!("expected a location");
        };
        addresses.iter().map(SocketAddr::port).collect()
    }
}

#[test]
fn latest_report_says_whether_the_robot_is_observe_only() {
    let mut fixture = Fixture::new();
    let (key, _) = fixture.open_session(1).unwrap();
    let get_report = |fixture: &Fixture| fixture.table.list_reports(NOW, None)[0].1;
    fixture.send_report(1, &key, 1);
    let report = ObserveOnlyReport(Report {
        robot: fixture.robot.clone(),
        sequence: Welcome::SESSION_SEQUENCE_MIN + 2,
        status: get_report(&fixture).status,
    });
    let tag = key.compute_tag(&report);
    fixture.send_query(1, StatusQuery::ObserveOnlyReport { report, tag });
    assert!(get_report(&fixture).is_observe_only);
    fixture.send_report(1, &key, 3);
    assert!(!get_report(&fixture).is_observe_only);
}

#[test]
fn only_the_holder_of_the_granted_key_can_report() {
    let mut fixture = Fixture::new();
    assert!(fixture.open_session(2).is_none());
    let (key, _) = fixture.open_session(1).unwrap();
    assert_eq!(
        fixture.send_report(1, &ReportKey::new([0; 32]), 1),
        UNKNOWN_KEY
    );
    assert_eq!(fixture.get_stored_sequence(), None);
    assert_eq!(fixture.send_report(1, &key, 1), None);
    assert_eq!(fixture.get_stored_sequence(), Some(1));
}

#[test]
fn replayed_hello_and_reports_change_nothing() {
    let mut fixture = Fixture::new();
    let (key, _) = fixture.open_session(1).unwrap();
    fixture.send_report(1, &key, 5);
    assert_eq!(fixture.open_session(1).unwrap().1, 5);
    fixture.send_report(2, &key, 4);
    fixture.send_report(2, &key, 5);
    assert_eq!(
        (fixture.get_stored_sequence(), fixture.locate_ports()),
        (Some(5), vec![1])
    );
    fixture.send_report(1, &key, 6);
    assert_eq!(fixture.get_stored_sequence(), Some(6));
}

#[test]
fn session_survives_revocation_but_not_key_rotation() {
    let mut fixture = Fixture::new();
    let (key, _) = fixture.open_session(1).unwrap();
    fixture.set_granted_key(None);
    fixture.send_report(1, &key, 1);
    assert_eq!(
        (fixture.get_stored_sequence(), fixture.locate_ports()),
        (Some(1), vec![])
    );
    fixture.set_granted_key(Some(2));
    assert_eq!(fixture.send_report(1, &key, 2), UNKNOWN_KEY);
}

#[test]
fn unauthenticated_renewal_does_not_displace_the_reported_address() {
    let mut fixture = Fixture::new();
    let (key, _) = fixture.open_session(1).unwrap();
    fixture.send_report(1, &key, 1);
    fixture
        .table
        .record_renewal_source(NOW, &fixture.site, &fixture.robot, create_address(2));
    assert_eq!(fixture.locate_ports(), [1, 2]);
}
