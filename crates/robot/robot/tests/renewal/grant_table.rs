//! The grant table: its use, its download, and stale, damaged or false content.

use qlease_core::grant_table::GrantChange;
use qlease_core::session::{DeliveryItem, TableCursor, TablePart, TableReply};
use qlease_core::{Grant, GrantIndex, GrantTable, SiteVersion, ZoneId};
use qlease_fixtures::create_grant;

use crate::faulty_gateway::FaultyGateway;
use crate::fleet::Fleet;

/// Boots eight robots in a site of 48. Only robot 0 has a table.
fn boot_fleet(create_table: impl FnOnce(&mut Fleet) -> GrantTable) -> Fleet {
    let mut fleet = Fleet::boot(8);
    let table = create_table(&mut fleet);
    fleet.robots[0].enable_grant_table(table);
    fleet.run_for(2000);
    fleet
}

/// Lets robot 0 meet `peers` for `duration_ms`, and counts the grants that it got with a path.
#[track_caller]
fn meet_peers(fleet: &mut Fleet, peers: impl IntoIterator<Item = usize>, duration_ms: u64) -> u64 {
    let count_paths = |fleet: &Fleet| {
        let statistics = fleet.robots[0].get_peer_statistics();
        statistics.verified_grant_count - statistics.table_grant_count
    };
    let initial_count = count_paths(fleet);
    let handles = Vec::from_iter(peers.into_iter().map(|peer| fleet.begin_contact(0, peer)));
    fleet.run_for(duration_ms);
    for handle in handles {
        assert!(fleet.is_trusted(0, handle));
        fleet.robots[0].end_contact(handle);
    }
    count_paths(fleet) - initial_count
}

#[track_caller]
fn assert_current_table(fleet: &Fleet) {
    let (robot, header) = (&fleet.robots[0], fleet.site.get_header());
    assert_eq!(robot.get_grant_table_version(), Some(header.version));
    assert_eq!(
        robot.get_grant_table().map(GrantTable::get_root),
        Some(header.grant_root)
    );
}

fn widen_grant(table: &GrantTable, index: u32) -> GrantChange {
    let mut grant: Grant = table.find_grant(GrantIndex(index)).unwrap().clone();
    grant.zones.insert(ZoneId(9));
    GrantChange::Set(grant)
}

#[test]
fn stored_table_saves_every_path_and_a_revocation_needs_no_download() {
    let mut fleet = boot_fleet(|fleet| fleet.site.create_table());
    assert_eq!(meet_peers(&mut fleet, 1..3, 1000), 0);
    fleet.site.change_grants(fleet.now, [], [3]);
    fleet.run_for(2500);
    fleet.site.restart_gateway(fleet.now, 0);
    fleet.site.restart_gateway(fleet.now, 1);
    fleet.run_for(5000);
    assert_eq!(meet_peers(&mut fleet, 4..8, 1000), 0);
    assert_eq!(
        fleet.robots[0].get_grant_table_version(),
        Some(SiteVersion(1))
    );
}

#[test]
fn r10_table_gives_no_grant_that_a_later_header_has_removed() {
    for is_removed_before_boot in [false, true] {
        let mut fleet = Fleet::boot(8);
        let table = fleet.site.create_table();
        fleet.run_for(2000);
        if !is_removed_before_boot {
            fleet.robots[0].enable_grant_table(table.clone());
        }
        fleet.site.change_grants(fleet.now, [], [1]);
        fleet.run_for(2500);
        if is_removed_before_boot {
            fleet.robots[0].enable_grant_table(table);
            fleet.site.change_grants(fleet.now, [50], []);
            fleet.run_for(2500);
        }
        for (peer, expected_count) in [(1, 0), (2, 1)] {
            fleet.begin_contact(0, peer);
            assert_eq!(
                fleet.robots[0].get_peer_statistics().table_grant_count,
                expected_count
            );
        }
    }
}

#[test]
fn r10_missed_header_suspends_the_table() {
    let mut fleet = boot_fleet(|fleet| fleet.site.create_table());
    fleet.filter = Box::new(|_| false);
    fleet.site.change_grants(fleet.now, [], [1]);
    for _ in 0..600 {
        fleet.site.change_grants(fleet.now, [47], []);
        fleet.run_for(50);
    }
    fleet.filter = Box::new(|_| true);
    fleet.run_for(5000);
    assert_eq!(fleet.robots[0].get_grant_table_version(), None);
    fleet.begin_contact(0, 1);
    assert_eq!(meet_peers(&mut fleet, [2], 3000), 1);
    assert_current_table(&fleet);
    assert_eq!(fleet.robots[0].get_peer_statistics().table_grant_count, 0);
}

#[test]
fn new_robot_downloads_the_table_once_its_paths_have_cost_as_much() {
    let mut fleet = boot_fleet(|_| GrantTable::default());
    assert_eq!(meet_peers(&mut fleet, 1..3, 10_000), 2);
    assert!(fleet.robots[0].get_grant_table().is_none());
    assert_eq!(meet_peers(&mut fleet, [3], 10_000), 1);
    assert_current_table(&fleet);
    assert_eq!(meet_peers(&mut fleet, 4..8, 1000), 0);
}

#[test]
fn download_that_spans_versions_is_completed_by_a_second_pass() {
    let mut fleet = boot_fleet(|_| GrantTable::default());
    meet_peers(&mut fleet, 1..4, 1000);
    for index in 10..20 {
        fleet.site.change_grants(fleet.now, [], [index, 57 - index]);
        fleet.run_for(500);
    }
    assert_eq!(fleet.robots[0].get_grant_table_version(), None);
    assert_eq!(meet_peers(&mut fleet, [4], 3000), 1);
    assert_current_table(&fleet);
}

#[test]
fn one_path_of_a_changed_peer_pays_for_the_changes() {
    let mut fleet = boot_fleet(|fleet| {
        fleet.site.change_grants(fleet.now, [], [1, 2]);
        fleet.site.create_table()
    });
    fleet.site.change_grants(fleet.now, [1, 2], [20]);
    fleet.run_for(5000);
    assert_eq!(meet_peers(&mut fleet, [1], 3000), 1);
    assert_current_table(&fleet);
    assert_eq!(meet_peers(&mut fleet, [2], 1000), 0);
}

#[test]
fn outdated_table_is_current_before_the_first_lease() {
    let mut fleet = boot_fleet(|fleet| {
        let table = fleet.site.create_table();
        fleet.site.change_grants(fleet.now, 48..100, [20]);
        let robots = std::mem::take(&mut fleet.robots);
        fleet.run_for(5000);
        fleet.robots = robots;
        table
    });
    assert_current_table(&fleet);
    assert_eq!(meet_peers(&mut fleet, 1..8, 1000), 0);
}

#[test]
fn damaged_table_gives_no_grant_and_is_replaced() {
    for version in [1, 1000] {
        let mut fleet = boot_fleet(|fleet| {
            let mut table = fleet.site.create_table();
            table.apply_changes(&[widen_grant(&table, 1)]).unwrap();
            table.version = SiteVersion(version);
            table
        });
        // The gateway knows no changes after a version that it has not reached, and sends the whole table.
        let expected = (version == 1000).then_some(SiteVersion(1));
        assert_eq!(fleet.robots[0].get_grant_table_version(), expected);
        let handle = fleet.begin_contact(0, 1);
        fleet.run_for(1000);
        assert!(fleet.is_trusted(0, handle));
        assert!(
            !fleet.robots[0]
                .check_peer(fleet.now, handle, ZoneId(9))
                .is_trusted()
        );
        meet_peers(&mut fleet, 2..4, 10_000);
        assert_current_table(&fleet);
    }
}

#[test]
fn false_part_leaves_the_certified_table_in_use() {
    let (mut fleet, gateway) = FaultyGateway::boot_fleet(0);
    let table = fleet.site.create_table();
    fleet.robots[0].enable_grant_table(table.clone());
    fleet.site.change_grants(fleet.now, [], [1]);
    fleet.site.change_grants(fleet.now, [1], [5]);
    fleet.run_for(5000);
    // The path gives the robot credit, and the false part precedes the reply to its request.
    let handle = fleet.begin_contact(0, 1);
    let part = TablePart {
        cursor: TableCursor {
            base_version: table.version,
            index: GrantIndex(0),
        },
        site_version: fleet.site.get_header().version,
        is_last: true,
        changes: vec![widen_grant(&table, 1)],
    };
    for _ in 0..1000 {
        gateway.send_items(
            &mut fleet,
            0,
            &[DeliveryItem::Table(TableReply::Part(part.clone()))],
        );
        fleet.run_for(2);
    }
    assert!(fleet.is_trusted(0, handle));
    assert!(
        !fleet.robots[0]
            .check_peer(fleet.now, handle, ZoneId(9))
            .is_trusted()
    );
    assert_eq!(
        fleet.robots[0].get_grant_table().unwrap().get_root(),
        table.get_root()
    );
    assert_eq!(
        fleet.robots[0].get_grant_table_version(),
        Some(table.version)
    );
}

#[test]
fn table_of_ten_thousand_robots_fits_3_mib() {
    let mut table = GrantTable::default();
    let measurement = allocation_counter::measure(|| {
        table = GrantTable::from_grants(SiteVersion(1), (0..10_000).map(create_grant)).unwrap();
    });
    assert!(measurement.bytes_current <= 3 << 20, "{measurement:?}");
}
