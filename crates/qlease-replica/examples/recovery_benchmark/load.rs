//! Background traffic, and how well the cluster serves it.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use qlease_client::Client;
use qlease_clock::read_wall_time;
use qlease_cluster::{LocalCluster, Node};
use qlease_core::feed::{FEED_MESSAGE_SIZE_MAX, FeedMessage, FeedRequest};
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{SiteId, TrustBundle, VerifiedAttestation, WallTime, codec};
use qlease_net::{Endpoint, Link, LinkConfig, LinkEvent, Protocol, ServerKey};

use crate::history::{Fleet, format_site_name};

#[derive(Default)]
struct Samples {
    /// `Duration::MAX` for a decision that was not acknowledged.
    acknowledgement_times: Vec<Duration>,
    /// The age of a site's fifth-freshest attestation, just before each new one arrives.
    quorum_ages: Vec<Duration>,
}

#[derive(Clone, Default)]
pub(crate) struct Load(Arc<Mutex<Samples>>);

impl Load {
    /// Subscribes to every site on every replica, and submits decisions in an open loop.
    pub(crate) fn start(
        cluster: &LocalCluster,
        client: &Client,
        fleet: Fleet,
        decisions_per_second: u32,
    ) -> Self {
        let load = Self::default();
        let bundle = cluster.get_trust_bundle();
        let addresses: Vec<_> = bundle
            .replica_ids()
            .map(|id| cluster.get_address(Node::Replica(id.0)).to_string())
            .collect();
        for site in (0..fleet.site_count).map(|index| SiteId::from_name(&format_site_name(index))) {
            tokio::spawn(
                load.clone()
                    .follow_site(site, bundle.clone(), addresses.clone()),
            );
        }
        tokio::spawn(load.clone().submit_decisions(
            client.clone(),
            fleet,
            Duration::from_secs(1) / decisions_per_second,
        ));
        load
    }

    /// Describes the samples since the last call.
    pub(crate) fn take_summary(&self) -> String {
        let samples = std::mem::take(&mut *self.0.lock().unwrap());
        format!(
            "acknowledgement {}; attestation age {}",
            summarize_durations(samples.acknowledgement_times),
            summarize_durations(samples.quorum_ages)
        )
    }

    async fn submit_decisions(self, client: Client, fleet: Fleet, period: Duration) {
        let mut interval = tokio::time::interval(period);
        loop {
            let scheduled_at: Instant = interval.tick().await.into();
            let (load, client) = (self.clone(), client.clone());
            tokio::spawn(async move {
                let result = client
                    .submit_command(
                        fleet.create_removal(u64::from_le_bytes(generate_random_bytes())),
                        "load",
                    )
                    .await;
                load.0
                    .lock()
                    .unwrap()
                    .acknowledgement_times
                    .push(result.map_or(Duration::MAX, |_| scheduled_at.elapsed()));
            });
        }
    }

    async fn follow_site(self, site: SiteId, bundle: TrustBundle, addresses: Vec<String>) {
        let (sender, mut events) = tokio::sync::mpsc::channel(64);
        let spawn_link = |(index, address)| {
            let endpoint = Endpoint {
                address,
                protocol: Protocol::Feed,
                server_key: ServerKey::Unverified,
                identity: None,
            };
            Link::spawn(
                LinkConfig {
                    endpoint,
                    max_frame_bytes: FEED_MESSAGE_SIZE_MAX,
                    max_queue_bytes: 4096,
                },
                index,
                sender.clone(),
            )
        };
        let links: Vec<_> = addresses.into_iter().enumerate().map(spawn_link).collect();
        let mut attestations: Vec<Option<VerifiedAttestation>> = vec![None; links.len()];
        while let Some((index, event)) = events.recv().await {
            let frame = match event {
                LinkEvent::Frame(frame) => frame,
                _ => {
                    links[index]
                        .try_send(
                            codec::encode(&FeedRequest::Subscribe {
                                site,
                                epoch: bundle.epoch,
                            })
                            .into(),
                        )
                        .ok();
                    continue;
                }
            };
            let mut expiries: Vec<WallTime> = attestations
                .iter()
                .flatten()
                .map(VerifiedAttestation::get_expiry)
                .collect();
            expiries.sort_unstable();
            if let Some(expiry) = expiries.iter().nth_back(bundle.quorum_size() - 1) {
                let age = read_wall_time()
                    .saturating_duration_since(*expiry - bundle.timing.lease_duration());
                self.0.lock().unwrap().quorum_ages.push(age);
            }
            match codec::decode(&frame, FEED_MESSAGE_SIZE_MAX).unwrap() {
                FeedMessage::Attestation {
                    header_hash,
                    attestation,
                } => attestations[index] = Some(attestation.verify(&bundle, header_hash).unwrap()),
                FeedMessage::Extension(extension) => attestations[index]
                    .as_mut()
                    .unwrap()
                    .apply_extension(extension)
                    .unwrap(),
                _ => {}
            }
        }
    }
}

fn summarize_durations(mut durations: Vec<Duration>) -> String {
    durations.sort_unstable();
    let get_millis = |percent: usize| {
        durations
            .get(durations.len().saturating_sub(1) * percent / 100)
            .map_or(0, Duration::as_millis)
    };
    format!(
        "p50/p99/max {}/{}/{} ms of {}",
        get_millis(50),
        get_millis(99),
        get_millis(100),
        durations.len()
    )
}
