//! Measures the CPU time and radio bytes of robot cores in one site, in virtual time and without loss.
//!
//! All robots take turns on one thread, so each call finds the robot's state cold, as in the
//! simulator. The byte counts are deterministic. See `docs/performance/robot.md`.

#[allow(dead_code, reason = "the renewal tests use the rest")]
#[path = "../../../../crates/robot/robot/tests/renewal/site.rs"]
mod site;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use qlease_core::{ClockReading, DatagramType, Digest, MonotonicTime, ZoneId};
use qlease_fixtures::create_grant;
use qlease_robot::{PairKeyRecord, PeerHandle, Proximity, Robot, Transmit};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use site::{Reply, ScriptedSite, create_robot_key, get_gateway_address, get_true_time};

const ROBOT_COUNT: usize = 1000;
const WARM_UP_MS: u64 = 5000;
const MEASURED_MS: u64 = 60_000;
const CHECK_INTERVAL_MS: usize = 100;
const MEAN_CONTACT_MS: f64 = 4000.0;
/// A quarter of the reference workload's 50 decisions a minute.
const DECISION_INTERVAL_MS: u64 = 4800;
const LINK_DELAY_MS: u64 = 6;
const IP_AND_UDP_HEADER_BYTES: usize = 28;

enum Input {
    Datagram(SocketAddr, Vec<u8>),
    EndContact(PeerHandle),
}

#[derive(Default)]
struct Totals {
    cpu_times: BTreeMap<&'static str, Duration>,
    session_bytes: usize,
    download_bytes: usize,
    check_count: usize,
    trusted_count: usize,
}

struct Fleet {
    now_ms: u64,
    site: ScriptedSite,
    robots: Vec<Robot>,
    key_hashes: Vec<Digest>,
    handles: Vec<Vec<PeerHandle>>,
    timeouts: Vec<MonotonicTime>,
    inputs: BTreeMap<u64, Vec<(usize, Input)>>,
    totals: Totals,
}

impl Fleet {
    fn new() -> Self {
        let site = ScriptedSite::new(ROBOT_COUNT as u32, 2400);
        let create_robot = |index| {
            let (config, key) = (site.create_robot_config(index), create_robot_key(index));
            let key_hash = key.get_key_hash();
            let robot = Robot::new(config, key, key_hash.0, read_clocks(0)).unwrap();
            (robot, key_hash)
        };
        let (robots, key_hashes) = (0..ROBOT_COUNT as u32).map(create_robot).unzip();
        Self {
            now_ms: 0,
            site,
            robots,
            key_hashes,
            handles: vec![Vec::new(); ROBOT_COUNT],
            timeouts: vec![MonotonicTime::ZERO; ROBOT_COUNT],
            inputs: BTreeMap::new(),
            totals: Totals::default(),
        }
    }

    /// Charges `work` and the polling of its outputs to `category`, and routes the datagrams.
    fn call_robot<T>(
        &mut self,
        index: usize,
        category: &'static str,
        work: impl FnOnce(&mut Robot) -> T,
    ) -> T {
        let (robot, mut transmits) = (&mut self.robots[index], Vec::with_capacity(8));
        let start = Instant::now();
        let result = work(robot);
        transmits.extend(std::iter::from_fn(|| robot.poll_transmit()));
        while robot.poll_event().is_some() {}
        self.timeouts[index] = robot.poll_timeout();
        self.record_cpu_time(category, start.elapsed());
        for Transmit {
            destination,
            payload,
            ..
        } in transmits
        {
            let (source, receiver) = (get_robot_address(index), destination.port().into());
            let size = payload.len() + IP_AND_UDP_HEADER_BYTES;
            self.totals.session_bytes += size;
            let now = MonotonicTime::from_millis(self.now_ms);
            let replies = self.site.handle_datagram(now, receiver, source, &payload);
            self.route_replies(replies);
        }
        result
    }

    /// No call computes for 500 us, so a longer one was preempted and is not counted.
    fn record_cpu_time(&mut self, category: &'static str, elapsed: Duration) {
        if elapsed < Duration::from_micros(500) {
            *self.totals.cpu_times.entry(category).or_default() += elapsed;
        }
    }

    fn schedule_input(&mut self, delay_ms: u64, index: usize, input: Input) {
        let inputs = self.inputs.entry(self.now_ms + delay_ms).or_default();
        inputs.push((index, input));
    }

    fn route_replies(&mut self, replies: Vec<Reply>) {
        for (gateway_index, destination, payload) in replies {
            let size = payload.len() + IP_AND_UDP_HEADER_BYTES;
            if is_delivery(&payload) {
                self.totals.session_bytes += size;
            } else {
                self.totals.download_bytes += size;
            }
            let input = Input::Datagram(get_gateway_address(gateway_index), payload);
            self.schedule_input(LINK_DELAY_MS, destination.port().into(), input);
        }
    }

    fn begin_contact(&mut self, index: usize, peer: usize, duration_ms: u64) {
        let now = MonotonicTime::from_millis(self.now_ms);
        let record = PairKeyRecord {
            owner_key_hash: self.key_hashes[index],
            robot_id: create_grant(peer as u32).robot,
            key_hash: self.key_hashes[peer],
            secret: Digest::compute("pair secret", &(index.min(peer), index.max(peer))).0,
        };
        let handle = self.call_robot(index, "contacts", |robot| {
            robot.import_pair_key(&record);
            robot
                .open_contact(now, &record.robot_id, Proximity::Near)
                .unwrap()
        });
        if !self.handles[index].contains(&handle) {
            self.handles[index].push(handle);
            self.schedule_input(duration_ms, index, Input::EndContact(handle));
        }
    }

    fn run_millisecond(&mut self) {
        let now = read_clocks(self.now_ms);
        let replies = self.site.run_step(now.monotonic);
        self.route_replies(replies);
        for (index, input) in self.inputs.remove(&self.now_ms).unwrap_or_default() {
            match input {
                Input::Datagram(source, payload) => {
                    let category = if is_delivery(&payload) {
                        "deliveries"
                    } else {
                        "renewals"
                    };
                    self.call_robot(index, category, |robot| {
                        robot.handle_datagram(now, source, &payload).ok()
                    });
                }
                Input::EndContact(handle) => {
                    self.handles[index].retain(|other| *other != handle);
                    self.call_robot(index, "contacts", |robot| robot.end_contact(handle));
                }
            }
        }
        for index in 0..ROBOT_COUNT {
            if self.timeouts[index] <= now.monotonic {
                self.call_robot(index, "timers", |robot| robot.handle_timeout(now));
            }
        }
        for index in
            (self.now_ms as usize % CHECK_INTERVAL_MS..ROBOT_COUNT).step_by(CHECK_INTERVAL_MS)
        {
            let (robot, handles) = (&self.robots[index], self.handles[index].clone());
            let start = Instant::now();
            for &handle in &handles {
                let verdict = robot.check_peer(now.monotonic, handle, ZoneId(0));
                self.totals.trusted_count += usize::from(verdict.is_trusted());
            }
            self.record_cpu_time("checks", start.elapsed());
            self.totals.check_count += handles.len();
        }
    }
}

fn is_delivery(datagram: &[u8]) -> bool {
    DatagramType::read(datagram) == Some(DatagramType::SessionReply)
}

fn read_clocks(now_ms: u64) -> ClockReading {
    let monotonic = MonotonicTime::from_millis(now_ms);
    ClockReading {
        monotonic,
        wall: get_true_time(monotonic),
    }
}

fn get_robot_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 2], index as u16))
}

fn print_totals(totals: &Totals) {
    let robot_seconds = ROBOT_COUNT as f64 * MEASURED_MS as f64 / 1e3;
    let total_time = totals.cpu_times.values().sum();
    for (category, time) in totals.cpu_times.iter().chain([(&"total", &total_time)]) {
        print!(
            "{category} {:.1}, ",
            time.as_secs_f64() * 1e6 / robot_seconds
        );
    }
    println!(
        "in us/s; syncs and deliveries {:.0} B/s, downloads {:.0} B/s; {:.2}% of checks trusted",
        totals.session_bytes as f64 / robot_seconds,
        totals.download_bytes as f64 / robot_seconds,
        100.0 * totals.trusted_count as f64 / totals.check_count as f64,
    );
}

fn main() {
    let (mut fleet, mut rng) = (Fleet::new(), ChaCha20Rng::seed_from_u64(1));
    let mut revoked = Vec::new();
    for now_ms in 1..WARM_UP_MS + MEASURED_MS {
        fleet.now_ms = now_ms;
        if now_ms == WARM_UP_MS {
            fleet.totals = Totals::default();
        }
        if now_ms % DECISION_INTERVAL_MS == 0 {
            let now = MonotonicTime::from_millis(now_ms);
            if revoked.len() < 2 {
                revoked.push(rng.random_range(0..ROBOT_COUNT as u32));
                fleet.site.change_grants(now, [], revoked.last().copied());
            } else {
                fleet.site.change_grants(now, [revoked.remove(0)], []);
            }
        }
        // 1.25 meetings a millisecond give each robot 2.5 a second.
        for _ in 0..1 + usize::from(now_ms % 4 == 0) {
            let first = rng.random_range(0..ROBOT_COUNT);
            let second = (first + rng.random_range(1..ROBOT_COUNT)) % ROBOT_COUNT;
            let duration_ms = 1 + (-MEAN_CONTACT_MS * rng.random::<f64>().ln()) as u64;
            fleet.begin_contact(first, second, duration_ms);
            fleet.begin_contact(second, first, duration_ms);
        }
        fleet.run_millisecond();
    }
    print_totals(&fleet.totals);
}
