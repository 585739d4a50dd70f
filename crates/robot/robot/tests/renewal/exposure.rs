//! Contact reports, from real robot cores to real gateway cores.

use std::collections::BTreeSet;

use qlease_core::RobotId;
use qlease_core::exposure::{AgeRange, WitnessRecord, merge_ranges};
use qlease_core::session::{SessionRequest, decode_unverified_request};

use crate::fleet::{Datagram, Fleet, get_robot_address};
use crate::site::get_gateway_address;

fn is_contact_report(datagram: &Datagram) -> bool {
    let request = decode_unverified_request(&datagram.payload);
    matches!(request, Ok((_, SessionRequest::Contacts(_))))
}

/// Returns the ID of a robot that has no grant and sends nothing.
fn get_subject_id() -> RobotId {
    "subject".parse().unwrap()
}

/// Returns the records of both gateways for robot `index`.
fn list_records(fleet: &Fleet, index: u32, ages_s: [u32; 2]) -> Vec<WitnessRecord> {
    let [end_age_s, start_age_s] = ages_s;
    let period = AgeRange {
        end_age_s,
        start_age_s,
    };
    let robot_id = fleet.site.create_robot_config(index).robot_id;
    let gateways = fleet.site.gateways.iter();
    gateways
        .flat_map(|gateway| gateway.list_witnesses(fleet.now, &get_subject_id(), period))
        .filter_map(|(id, record)| (id == robot_id).then_some(record))
        .collect()
}

fn list_exposed_robots(fleet: &Fleet, ages_s: [u32; 2]) -> BTreeSet<u32> {
    let has_contact = |record: &WitnessRecord| !record.own_reports.is_empty();
    (0..fleet.robots.len() as u32)
        .filter(|&index| list_records(fleet, index, ages_s).iter().any(has_contact))
        .collect()
}

fn list_coverage(fleet: &Fleet, index: u32) -> Vec<AgeRange> {
    let records = list_records(fleet, index, [0, u32::MAX]);
    let mut ranges = Vec::from_iter(records.into_iter().flat_map(|record| record.coverage));
    merge_ranges(&mut ranges);
    ranges
}

#[test]
fn near_robots_are_listed_for_their_period_while_either_gateway_drops_reports() {
    for gateway in [0, 1] {
        let mut fleet = Fleet::boot(6);
        fleet.filter = Box::new(move |datagram| {
            datagram.destination != get_gateway_address(gateway) || !is_contact_report(datagram)
        });
        fleet.run_for(1000);
        let (now, subject, address) = (fleet.now, get_subject_id(), get_robot_address(99));
        // The subject approaches robots 0 to 3, and comes near 0 and 1. It leaves 0 and 2 at once.
        for (index, robot) in fleet.robots[..4].iter_mut().enumerate() {
            let handle = robot.begin_early_contact(now, &subject, address).unwrap();
            if index < 2 {
                robot.begin_contact(now, &subject, address).unwrap();
            }
            if index % 2 == 0 {
                robot.end_contact(handle);
            }
        }
        fleet.robots[4].record_unlocated_contact(&subject);
        fleet.run_for(110_000);
        assert_eq!(list_exposed_robots(&fleet, [0, 3600]), [0, 1, 4].into());
        assert_eq!(list_exposed_robots(&fleet, [0, 60]), [1].into());
        assert_eq!(list_exposed_robots(&fleet, [120, 3600]), [].into());
        for index in 0..6 {
            let [range] = list_coverage(&fleet, index)[..] else {
                panic!("the reports of robot {index} are not contiguous");
            };
            // The first 3 s after the boot are a gap.
            assert!(range.end_age_s <= 40 && (107..=108).contains(&range.start_age_s));
        }
    }
}

#[test]
fn delayed_reports_keep_their_time_and_discarded_ones_leave_a_gap() {
    let mut fleet = Fleet::boot(1);
    fleet.filter = Box::new(|datagram| !is_contact_report(datagram));
    // Six minutes at 2.5 contacts a second, with the subject after four.
    for index in 0..900 {
        let robot_id = match index {
            600 => get_subject_id(),
            _ => format!("peer-{index}").parse().unwrap(),
        };
        fleet.robots[0].record_unlocated_contact(&robot_id);
        fleet.run_for(400);
    }
    fleet.filter = Box::new(|_| true);
    fleet.run_for(100_000);
    assert_eq!(list_exposed_robots(&fleet, [219, 221]), [0].into());
    assert_eq!(list_exposed_robots(&fleet, [0, 180]), [].into());
    let coverage = list_coverage(&fleet, 0);
    assert_eq!(coverage.len(), 1);
    assert!(
        (300..400).contains(&coverage[0].start_age_s),
        "{coverage:?}"
    );
}

#[test]
fn truncated_report_is_not_coverage() {
    let mut fleet = Fleet::boot(1);
    fleet.run_for(35_000);
    while list_coverage(&fleet, 0)[0].end_age_s != 0 {
        fleet.run_for(100);
    }
    for index in 0..300 {
        fleet.robots[0].record_unlocated_contact(&format!("peer-{index}").parse().unwrap());
    }
    fleet.run_for(70_000);
    assert_eq!(list_coverage(&fleet, 0).len(), 2);
}

#[test]
fn every_gateway_gets_all_256_contacts_of_an_interval() {
    let mut fleet = Fleet::boot(1);
    fleet.run_for(35_000);
    let robot_ids = Vec::from_iter((0..256).map(|index| format!("peer-{index}").parse().unwrap()));
    for robot_id in &robot_ids {
        fleet.robots[0].record_unlocated_contact(robot_id);
    }
    fleet.run_for(40_000);
    let period = AgeRange {
        end_age_s: 0,
        start_age_s: 3600,
    };
    assert_eq!(fleet.site.gateways.len(), 2);
    for gateway in &fleet.site.gateways {
        for subject in &robot_ids {
            let witnesses = gateway.list_witnesses(fleet.now, subject, period);
            let has_contact = |record: &WitnessRecord| {
                record.own_reports.len() == 1 && record.coverage.len() == 1
            };
            assert!(
                witnesses.iter().any(|(_, record)| has_contact(record)),
                "{subject}"
            );
        }
    }
}

#[test]
fn directory_version_is_known_only_while_reports_are_acknowledged() {
    let mut fleet = Fleet::boot(1);
    let get_version = |fleet: &Fleet| fleet.robots[0].get_directory_version(fleet.now);
    assert_eq!(get_version(&fleet), None);
    fleet.run_for(35_000);
    fleet.run_steps(70_000, |fleet| assert_eq!(get_version(fleet), Some(0)));
    fleet.filter = Box::new(|datagram| !is_contact_report(datagram));
    fleet.run_for(36_000);
    assert_eq!(get_version(&fleet), None);
}
