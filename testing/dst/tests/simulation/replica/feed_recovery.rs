//! A gateway core that follows the replica cores over slow, stalled and interrupted connections.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::{Digest, MonotonicTime, ReplicaId, SiteId, codec};
use qlease_dst::{ALL, ReplicaCluster};
use qlease_fixtures::{create_grant, create_site_enrolment};
use qlease_gateway::{Gateway, Outbox};
use qlease_registry::{Command, ConfigurationChange, GatewayKey, GatewayKeyChange};
use qlease_replica::{ClientId, ConnectionId, LinkId};

use super::create_revocation;

const GATEWAY_KEY: Digest = Digest([1; 32]);
const STEP_MS: u64 = 10;
const FAST_RATE_KBIT_S: usize = 100_000;
const GRANT_COUNT: u32 = 4000;

const LARGE_IMPORT: Range<u32> = GRANT_COUNT..GRANT_COUNT + 4200;

/// Attestations and chain values arrive at once, as datagrams do beside a busy connection.
struct Site {
    cluster: ReplicaCluster,
    gateway: Gateway,
    now: MonotonicTime,
    /// The queued messages of each connection, with the bytes that each still lacks.
    queues: [VecDeque<(FeedMessage, usize)>; 7],
    feed_rates_kbit_s: [usize; 7],
    /// The busy connections get equal shares of it.
    uplink_rate_kbit_s: usize,
    /// The replicas that were asked for a delta, in order of their first request.
    sources: Vec<usize>,
    /// The bytes of the updates and deltas that have arrived.
    received_size: usize,
    /// The attestations and chain values that have arrived.
    value_count: usize,
}

impl Site {
    fn start() -> Self {
        let (mut cluster, site_id) = (ReplicaCluster::start(), SiteId::from_name("north"));
        let key = GatewayKey {
            site_id,
            name: "second".into(),
            fingerprint: GATEWAY_KEY,
        };
        cluster.submit_command(
            &ALL,
            Command::ChangeGatewayKeys(GatewayKeyChange::Add(vec![key])),
        );
        cluster.decide_command(create_site_enrolment("north", 1..GRANT_COUNT));
        let mut site = Self {
            gateway: Gateway::new(site_id, cluster.bundle.clone(), [1; 32]),
            cluster,
            now: MonotonicTime::from_millis(1_000_000),
            queues: Default::default(),
            feed_rates_kbit_s: [FAST_RATE_KBIT_S; 7],
            uplink_rate_kbit_s: FAST_RATE_KBIT_S,
            sources: Vec::new(),
            received_size: 0,
            value_count: 0,
        };
        site.connect_feeds();
        site.measure_recovery_ms(|_| {});
        // The gateway downloads the next rotation once, which is no part of a recovery.
        let preview = qlease_core::radio::DocumentQuery::EpochPreview(None);
        (0..5000 / STEP_MS).for_each(|_| site.run_step());
        assert!(site.gateway.find_document(preview).is_some());
        site.sources.clear();
        site.received_size = 0;
        site
    }

    fn restart_gateway(&mut self) {
        let bundle = self.cluster.bundle.clone();
        self.gateway = Gateway::new(SiteId::from_name("north"), bundle, [2; 32]);
        self.connect_feeds();
    }

    fn connect_feeds(&mut self) {
        for index in ALL {
            self.queues[index].clear();
            self.cluster.outputs[index].subscriber_messages.clear();
            self.gateway.handle_connected(ReplicaId(index as u8));
        }
    }

    /// Decides each of `commands` while the gateway is disconnected for longer than a lease.
    fn run_outage(&mut self, commands: impl IntoIterator<Item = Command>) {
        let start_time = self.cluster.get_time();
        for command in commands {
            self.cluster.decide_command(command);
        }
        self.cluster.run_millis(4000);
        self.now += self
            .cluster
            .get_time()
            .saturating_duration_since(start_time);
        assert!(self.gateway.check_readiness(self.now).is_err());
        self.connect_feeds();
    }

    /// Returns the time until the gateway serves leases. It calls `adjust_links` before each step.
    fn measure_recovery_ms(&mut self, adjust_links: impl Fn(&mut Self)) -> u64 {
        let mut durations_ms = (STEP_MS..120_000).step_by(STEP_MS as usize);
        let duration_ms = durations_ms.find(|_| {
            adjust_links(self);
            self.run_step();
            self.gateway.check_readiness(self.now).is_ok()
        });
        duration_ms.expect("the gateway serves leases within 120 s")
    }

    fn run_step(&mut self) {
        self.gateway
            .handle_timeout(self.now, &mut Outbox::default());
        while let Some((replica, request)) = self.gateway.poll_feed_request() {
            if let FeedRequest::GetDelta(_) = request
                && !self.sources.contains(&replica.0.into())
            {
                self.sources.push(replica.0.into());
            }
            let link = LinkId::Gateway(ClientId {
                connection: ConnectionId(100),
                key_hash: GATEWAY_KEY,
            });
            self.cluster
                .deliver_message(replica.0.into(), link, &request);
        }
        self.cluster.run_millis(STEP_MS);
        self.now += Duration::from_millis(STEP_MS);
        let busy_count = self.queues.iter().filter(|queue| !queue.is_empty()).count();
        for index in ALL {
            let rate_kbit_s =
                self.feed_rates_kbit_s[index].min(self.uplink_rate_kbit_s / busy_count.max(1));
            self.transfer_messages(index, rate_kbit_s * STEP_MS as usize / 8);
        }
    }

    /// Advances the first message of the connection to the replica `index` by `size` bytes.
    fn transfer_messages(&mut self, index: usize, size: usize) {
        let (replica, queue) = (ReplicaId(index as u8), &mut self.queues[index]);
        let mut arrivals = Vec::new();
        for (_, message) in self.cluster.outputs[index].subscriber_messages.drain(..) {
            let size = codec::encode(&message).len();
            match message {
                FeedMessage::Attestation { .. }
                | FeedMessage::Extension(_)
                | FeedMessage::OverlapExtension(..) => {
                    self.value_count += 1;
                    arrivals.push(message)
                }
                _ => queue.push_back((message, size)),
            }
        }
        if let Some((_, remaining_size)) = queue.front_mut().filter(|_| size > 0) {
            self.received_size += size.min(*remaining_size);
            *remaining_size = remaining_size.saturating_sub(size);
            if *remaining_size == 0 {
                arrivals.extend(queue.pop_front().map(|(message, _)| message));
            }
        }
        for message in arrivals {
            self.gateway
                .handle_feed_message(self.now, replica, message)
                .unwrap();
        }
    }
}

#[test]
fn stalled_connection_beside_two_stopped_replicas_repeats_no_download() {
    for stalled_index in 0..5 {
        let mut site = Site::start();
        site.cluster.kill_nodes(&[5, 6]);
        site.feed_rates_kbit_s[stalled_index] = 0;
        for start in (GRANT_COUNT..).step_by(200).take(5) {
            site.cluster
                .submit_command(&ALL, create_site_enrolment("north", start..start + 200));
            for _ in 0..1000 / STEP_MS {
                site.run_step();
                site.gateway.check_readiness(site.now).unwrap();
            }
        }
        let size = site.received_size;
        assert!(
            (1000 * 50..1000 * 70).contains(&size),
            "received {size} bytes"
        );
    }
}

#[test]
fn two_slow_sources_do_not_prolong_the_outage_of_a_fast_uplink() {
    let mut site = Site::start();
    site.run_outage([create_site_enrolment("north", LARGE_IMPORT)]);
    site.restart_gateway();
    let duration_ms = site.measure_recovery_ms(|site| {
        for &index in site.sources.iter().take(2) {
            site.feed_rates_kbit_s[index] = 200;
        }
    });
    assert_eq!(site.sources.len(), 3);
    assert!(
        duration_ms <= 1000,
        "leases returned after {duration_ms} ms"
    );
}

/// A restarted gateway needs every grant before it serves any.
#[test]
fn download_of_a_whole_site_takes_less_than_twice_the_time_of_its_bytes() {
    let size = (0..GRANT_COUNT).map(|index| codec::encode(&create_grant(index)).len());
    let size: usize = size.sum();
    for rate_kbit_s in [250, 500, 2000] {
        let mut site = Site::start();
        site.uplink_rate_kbit_s = rate_kbit_s;
        site.restart_gateway();
        let (duration_ms, minimum_ms) = (site.measure_recovery_ms(|_| {}), size * 8 / rate_kbit_s);
        println!("{rate_kbit_s} kbit/s: {duration_ms} ms for {minimum_ms} ms of grants");
        assert!(duration_ms as usize <= 2 * minimum_ms);
    }
}

#[test]
fn long_download_pauses_chain_values_and_survives_a_key_rotation() {
    let mut site = Site::start();
    site.uplink_rate_kbit_s = 250;
    site.restart_gateway();
    let mut value_counts = Vec::new();
    while value_counts.last() != Some(&0) {
        site.value_count = 0;
        (0..500 / STEP_MS).for_each(|_| site.run_step());
        value_counts.push(site.value_count);
        assert!(
            site.gateway.check_readiness(site.now).is_err(),
            "values in each 500 ms of the download: {value_counts:?}"
        );
    }
    let rotation = Command::Configure {
        expected_version: 0,
        change: ConfigurationChange::RotateAttestationKeys,
    };
    site.cluster.submit_command(&ALL, rotation);
    assert!(site.measure_recovery_ms(|_| {}) <= 10_000);
    assert_eq!(site.gateway.get_bundle().epoch.0, 1);
}

#[test]
fn missed_updates_end_the_outage_of_a_thin_uplink_within_a_renewal() {
    let mut site = Site::start();
    site.uplink_rate_kbit_s = 250;
    site.run_outage((0..3).map(create_revocation));
    let duration_ms = site.measure_recovery_ms(|_| {});
    assert!(duration_ms <= 300, "leases returned after {duration_ms} ms");
}

#[test]
fn outage_with_a_large_import_ends_as_soon_as_a_restart_would() {
    let [outage_ms, restart_ms] = [false, true].map(|should_restart| {
        let mut site = Site::start();
        site.uplink_rate_kbit_s = 2000;
        site.run_outage([create_site_enrolment("north", LARGE_IMPORT)]);
        if should_restart {
            site.restart_gateway();
        }
        site.measure_recovery_ms(|_| {})
    });
    assert!(
        outage_ms <= restart_ms * 3 / 2,
        "{outage_ms} ms, and {restart_ms} ms with a restart"
    );
}
