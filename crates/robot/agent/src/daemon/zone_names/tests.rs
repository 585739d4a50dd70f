//! Downloads in virtual time from two gateways, of which the first may be Byzantine.

use qlease_core::radio::{Refusal, RefusalReason};
use qlease_fixtures::{TestCluster, create_document_reply};

use super::*;

const SITE: SiteId = SiteId(1);
const NAMES: [&str; 2] = ["dock", "lift"];
const SWAPPED_NAMES: [&str; 2] = ["lift", "dock"];
const STEP_DURATION: Duration = Duration::from_millis(10);
/// The remaining duration of the robot's lease, in steps.
const LEASE_STEP_COUNT: u32 = 100;

struct Harness<'a> {
    names: ZoneNames,
    robot: RobotState<'a>,
    now: MonotonicTime,
}

impl<'a> Harness<'a> {
    fn new(cluster: &'a TestCluster) -> Self {
        Self {
            names: ZoneNames::new(0),
            robot: RobotState {
                bundle: &cluster.bundle,
                site: SITE,
                gateways: [0, 1].map(|port| ([127, 0, 0, 1], port).into()).into(),
                lease_deadline: Some(MonotonicTime::ZERO),
                granted_zone_count: 1,
            },
            now: MonotonicTime::ZERO,
        }
    }

    fn run_minute(&mut self, tables: [Option<&ZoneTable>; 2]) -> usize {
        self.run_steps(6000, tables)
    }

    /// Returns the number of requests. Every third reply is lost, and the others arrive twice. A
    /// gateway without a table is silent.
    fn run_steps(&mut self, step_count: u32, tables: [Option<&ZoneTable>; 2]) -> usize {
        let mut request_count = 0;
        for _ in 0..step_count {
            self.now += STEP_DURATION;
            if let Some(deadline) = &mut self.robot.lease_deadline {
                *deadline = self.now + LEASE_STEP_COUNT * STEP_DURATION;
            }
            let Some(request) = self.names.poll_request(self.now, &self.robot) else {
                continue;
            };
            request_count += 1;
            if let Some(table) = tables[usize::from(request.gateway.port())]
                && request_count % 3 != 0
            {
                let zone_count_min = table.names.count_names() as u16 + 1;
                let mut reply = create_document_reply(
                    request.request_id,
                    request.selection,
                    &codec::encode(table),
                );
                if request.query == (DocumentQuery::ZoneTable { zone_count_min }) {
                    let (request_id, reason) = (request.request_id, RefusalReason::NotReady);
                    reply = vec![GatewayMessage::Refusal(Refusal { request_id, reason })];
                }
                for message in reply.iter().chain(&reply) {
                    self.names
                        .handle_reply(self.now, &self.robot, message.clone());
                }
            }
        }
        request_count
    }

    fn get_names(&self) -> Option<ZoneNameList> {
        self.names
            .get_names(self.robot.bundle.cluster, self.robot.site)
            .cloned()
    }
}

#[test]
fn gateway_with_two_byzantine_replicas_cannot_swap_names_or_block_the_download() {
    let cluster = TestCluster::new(1);
    let correct = cluster.sign_zone_table(SITE, &NAMES, [2, 3, 4]);
    let mut reordered = correct.clone();
    reordered.names.current.reverse();
    for forged in [
        None,
        Some(reordered),
        Some(cluster.sign_zone_table(SITE, &SWAPPED_NAMES, [0, 1])),
        Some(cluster.sign_zone_table(SITE, &SWAPPED_NAMES, [0, 1, 0])),
        Some(cluster.sign_zone_table(SITE, &SWAPPED_NAMES, [0, 1, 1])),
        Some(cluster.sign_zone_table(SiteId(2), &SWAPPED_NAMES, [2, 3, 4])),
        Some(TestCluster::new(2).sign_zone_table(SITE, &SWAPPED_NAMES, [2, 3, 4])),
    ] {
        let mut harness = Harness::new(&cluster);
        harness.run_minute([forged.as_ref(); 2]);
        assert_eq!(harness.get_names(), None);
        harness.run_minute([forged.as_ref(), Some(&correct)]);
        assert_eq!(harness.get_names(), Some(correct.names.clone()));
    }
}

#[test]
fn stored_table_needs_a_lease_and_three_signatures_but_no_download() {
    let cluster = TestCluster::new(1);
    let correct = cluster.sign_zone_table(SITE, &NAMES, [2, 3, 4, 5]);
    for (stored, is_valid) in [
        (correct.clone(), true),
        (cluster.sign_zone_table(SITE, &SWAPPED_NAMES, [0, 1]), false),
        (
            cluster.sign_zone_table(SiteId(2), &SWAPPED_NAMES, [2, 3, 4, 5]),
            false,
        ),
        (
            TestCluster::new(2).sign_zone_table(SITE, &SWAPPED_NAMES, [2, 3, 4, 5]),
            false,
        ),
    ] {
        let mut harness = Harness::new(&cluster);
        harness.names.stored = Some(stored);
        let deadline = harness.robot.lease_deadline.take();
        harness.run_minute([Some(&correct); 2]);
        assert_eq!(harness.get_names(), None);
        harness.robot.lease_deadline = deadline;
        assert_eq!(harness.run_minute([Some(&correct); 2]) == 0, is_valid);
        assert_eq!(harness.get_names(), Some(correct.names.clone()));
    }
}

#[test]
fn gateway_that_answers_slowly_is_left_after_two_seconds() {
    let cluster = TestCluster::new(1);
    let Harness {
        mut names,
        robot,
        mut now,
    } = Harness::new(&cluster);
    while let Some(request) = names.poll_request(now, &robot) {
        assert_eq!(request.gateway, robot.gateways[0]);
        now += Duration::from_millis(250);
        let document = [0; ZONE_TABLE_SIZE_MAX];
        for message in create_document_reply(request.request_id, request.selection, &document) {
            names.handle_reply(now, &robot, message);
        }
        now = names.poll_timeout();
    }
    assert_eq!(now, MonotonicTime::from_millis(2000));
    let request = names.poll_request(names.poll_timeout(), &robot).unwrap();
    assert_eq!(request.gateway, robot.gateways[1]);
}

#[test]
fn table_is_downloaded_again_only_for_a_new_zone_or_site() {
    let cluster = TestCluster::new(1);
    let names = Vec::from_iter((0..1024).map(|index| format!("{index:064}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let [first, second, largest] =
        [1, 2, 1024].map(|count| cluster.sign_zone_table(SITE, &names[..count], [0, 1, 2]));
    let mut harness = Harness::new(&cluster);
    harness.run_minute([Some(&first); 2]);
    assert_eq!(harness.run_minute([Some(&second); 2]), 0);

    harness.robot.granted_zone_count = 2;
    harness.run_minute([Some(&first), Some(&second)]);
    assert_eq!(harness.get_names(), Some(second.names));

    // A client keeps naming the zone, while the attempt timeout grows to fit the lossy link.
    for _ in 0..3 {
        harness.names.request_refresh(harness.now);
        harness.run_minute([Some(&largest); 2]);
    }
    assert_eq!(harness.run_minute([Some(&largest); 2]), 0);
    assert_eq!(harness.get_names(), Some(largest.names));

    harness.robot.site = SiteId(2);
    assert_eq!(harness.get_names(), None);
}

#[test]
fn r11_table_is_not_accepted_while_the_bundle_may_name_replaced_replicas() {
    let cluster = TestCluster::new(1);
    let table = cluster.sign_zone_table(SITE, &NAMES, [0, 1, 2]);
    let mut harness = Harness::new(&cluster);
    harness.robot.lease_deadline = None;
    assert_eq!(harness.run_minute([Some(&table); 2]), 0);
    assert_eq!(harness.get_names(), None);
}

/// Returns the next epoch of `TestCluster::new(1)`, in which replica 2 has another identity key.
fn replace_third_replica() -> TestCluster {
    let mut cluster = TestCluster::new(1);
    cluster.advance_epoch();
    cluster.bundle.replicas[2] = TestCluster::new(2).bundle.replicas[2].clone();
    cluster
}

#[test]
fn r11_table_that_a_replaced_replica_signed_ends_with_the_last_lease_of_its_epoch() {
    let (cluster, next) = (TestCluster::new(1), replace_third_replica());
    let forged = cluster.sign_zone_table(SITE, &["lift", "dock", "yard"], [0, 1, 2]);
    let correct = next.sign_zone_table(SITE, &NAMES, [3, 4, 5]);
    let mut harness = Harness::new(&cluster);
    harness.run_minute([Some(&forged); 2]);
    assert_eq!(harness.get_names(), Some(forged.names.clone()));

    harness.robot.bundle = &next.bundle;
    harness.run_steps(LEASE_STEP_COUNT, [Some(&forged); 2]);
    assert_eq!(harness.get_names(), None);
    harness.run_minute([Some(&forged), Some(&correct)]);
    assert_eq!(harness.get_names(), Some(correct.names));
}

#[test]
fn epoch_change_does_not_interrupt_a_correct_table() {
    let (cluster, replaced) = (TestCluster::new(1), replace_third_replica());
    let mut rotated = TestCluster::new(1);
    rotated.advance_epoch();
    for (next, needs_download) in [(&rotated, false), (&replaced, true)] {
        let mut harness = Harness::new(&cluster);
        harness.run_minute([Some(&cluster.sign_zone_table(SITE, &NAMES, [0, 1, 2])); 2]);
        harness.robot.bundle = &next.bundle;
        let table = next.sign_zone_table(SITE, &NAMES, [3, 4, 5]);
        let mut request_count = 0;
        for _ in 0..2 * LEASE_STEP_COUNT {
            request_count += harness.run_steps(1, [Some(&table); 2]);
            assert_eq!(harness.get_names(), Some(table.names.clone()));
        }
        assert_eq!(request_count > 0, needs_download);
    }
}

#[test]
fn spare_signature_outlasts_successive_replacements_without_a_download_in_time() {
    let (cluster, first, mut second) = (
        TestCluster::new(1),
        replace_third_replica(),
        replace_third_replica(),
    );
    second.bundle.epoch = second.bundle.epoch.next();
    second.bundle.replicas[0] = TestCluster::new(2).bundle.replicas[0].clone();
    let table = cluster.sign_zone_table(SITE, &NAMES, [0, 1, 2, 3]);
    let mut harness = Harness::new(&cluster);
    harness.run_minute([Some(&table); 2]);

    harness.robot.bundle = &first.bundle;
    harness.run_minute([None; 2]);
    assert_eq!(harness.get_names(), Some(table.names.clone()));
    let renewed = cluster.sign_zone_table(SITE, &NAMES, [0, 1, 3, 4]);
    harness.run_steps(12_000, [Some(&renewed); 2]);
    assert_eq!(harness.run_steps(24_000, [Some(&renewed); 2]), 0);

    harness.robot.bundle = &second.bundle;
    harness.run_minute([None; 2]);
    assert_eq!(harness.get_names(), Some(table.names));
}
