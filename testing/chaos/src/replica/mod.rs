//! A replica process: the product's replica in an environment that can fail and falsify frames.
//!
//! The core always runs the correct protocol. A Byzantine replica rewrites the core's frames and
//! signs the results with the replica's real keys.

mod disk;
mod faults;
mod transport;

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use qlease_byzantine::{
    Behaviour, Behaviours, ClientTraffic, ConsensusTraffic, Feed, Signer, rewrite_peer_message,
};
use qlease_config::{ConfigFile, ReplicaConfig, read_signing_key};
use qlease_consensus::{Message, Statement};
use qlease_core::feed::FeedRequest;
use qlease_core::{ClockReading, MonotonicTime, ReplicaId, WallTime, codec};
use qlease_registry::{ClientRequest, ClientResponse, Request};
use qlease_replica::compact_proposal::CompactProposal;
use qlease_replica::message::PeerMessage;
use qlease_replica::storage::StorageFile;
use qlease_replica::{Environment, LinkId, Router, SystemEnvironment};

use self::disk::FaultyDisk;
use self::faults::Faults;
use self::transport::Transport;
use crate::control::{Effect, ReplicaReport};

#[derive(clap::Args)]
pub(crate) struct ReplicaArguments {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Byzantine behaviours. Without any, the replica takes its faults from `qlease-chaos run`
    #[arg(long, value_delimiter = ',')]
    behaviours: Vec<Behaviour>,
    /// The Unix time until which the replica is correct
    #[arg(long, value_name = "SECONDS", requires = "behaviours")]
    start_at: Option<f64>,
}

/// Runs a replica until it is stopped.
pub(crate) fn run_replica(arguments: ReplicaArguments) -> anyhow::Result<()> {
    let config = &ReplicaConfig::load(&arguments.config)?;
    let bundle = config.read_trust_bundle()?;
    let identity_key = read_signing_key(&config.identity_key_file)?;
    // R11 erases the file at the first epoch change. From then on, forged attestations are invalid.
    let attestation_key =
        read_signing_key(&config.attestation_key_file).unwrap_or_else(|_| identity_key.clone());
    let faults = if arguments.behaviours.is_empty() {
        Faults::connect(bundle.cluster, config.id)
            .context("no `qlease-chaos run` controls this cluster; pass --behaviours")?
    } else {
        let start_at = WallTime((arguments.start_at.unwrap_or(0.0) * 1e6) as u64);
        Faults::schedule_behaviours(arguments.behaviours, start_at)
    };
    let environment = FaultyEnvironment {
        signer: Signer::new(config.id, bundle, identity_key, attestation_key),
        disk: FaultyDisk::new(Arc::clone(&faults)),
        faults,
        transport: OnceLock::new(),
        feeds: Mutex::default(),
        clients: Mutex::default(),
        consensus: Mutex::default(),
        last_reported_statement: Mutex::default(),
    };
    Ok(qlease_replica::run_with(config, Arc::new(environment))?)
}

struct FaultyEnvironment {
    signer: Signer,
    faults: Arc<Faults>,
    disk: Arc<FaultyDisk>,
    transport: OnceLock<Arc<Transport>>,
    feeds: Mutex<HashMap<LinkId, Feed>>,
    clients: Mutex<ClientTraffic>,
    consensus: Mutex<ConsensusTraffic>,
    last_reported_statement: Mutex<Option<Statement>>,
}

impl Environment for FaultyEnvironment {
    fn read_clocks(&self) -> ClockReading {
        let reading = SystemEnvironment.read_clocks();
        let (mut drift_us, mut total_step_us) = (0, 0);
        self.faults.visit_faults(|fault| {
            if let Effect::ClockError {
                step_us,
                rate_ppm,
                since,
            } = fault.effect
            {
                drift_us += (reading.wall.saturating_duration_since(since).as_secs_f64()
                    * f64::from(rate_ppm)) as i64;
                total_step_us += step_us;
                self.faults
                    .add_evidence(fault.index, "false_clock_readings", 1);
            }
        });
        ClockReading {
            monotonic: MonotonicTime(reading.monotonic.0.saturating_add_signed(drift_us)),
            wall: WallTime(
                reading
                    .wall
                    .0
                    .saturating_add_signed(drift_us + total_step_us),
            ),
        }
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn StorageFile>> {
        self.disk.open_file(path)
    }

    fn attach_router(&self, router: Router) {
        self.transport
            .get_or_init(|| Transport::start(router, Arc::clone(&self.faults)));
    }

    fn filter_inbound(&self, link: LinkId, frame: Bytes) -> Option<Bytes> {
        let behaviours = self.faults.select_behaviours(None);
        match link {
            LinkId::Gateway(_) => {
                if let Some(FeedRequest::Subscribe { site, epoch }) = decode_frame(&frame) {
                    self.feeds
                        .lock()
                        .entry(link)
                        .or_insert_with(|| Feed::new(site, epoch));
                }
            }
            _ if behaviours.is_empty() => {}
            LinkId::Replica(_) => {
                if let Some(PeerMessage::Consensus(Message::Proposal { block, .. })) =
                    self.decode_peer_frame(&frame)
                {
                    self.consensus.lock().observe_block(block);
                }
            }
            LinkId::Client(_) => {
                if let Some(ClientRequest {
                    id,
                    request: Request::Submit(decision),
                }) = decode_frame(&frame)
                {
                    let response =
                        self.clients
                            .lock()
                            .handle_submission(decision, &behaviours, &self.signer);
                    let frames =
                        encode_frames(response.map(|response| ClientResponse { id, response }));
                    self.transport
                        .get()?
                        .send_frames(link, None, frames, &behaviours);
                }
            }
        }
        Some(frame)
    }

    fn filter_outbound(&self, link: LinkId, frame: Bytes) -> Option<Bytes> {
        let site = self.feeds.lock().get(&link).map(|feed| feed.site);
        let behaviours = self.faults.select_behaviours(site);
        let replacements = match link {
            LinkId::Gateway(_) => self.rewrite_feed_frame(link, &frame, &behaviours),
            LinkId::Replica(peer) => self.rewrite_peer_frame(peer, &frame, &behaviours),
            LinkId::Client(_) if behaviours.is_empty() => None,
            LinkId::Client(_) => decode_frame(&frame).map(|response| {
                encode_frames(self.clients.lock().rewrite_response(
                    response,
                    &behaviours,
                    &self.signer,
                ))
            }),
        };
        let Some(frames) = replacements else {
            return Some(frame);
        };
        self.transport
            .get()?
            .send_frames(link, site, frames, &behaviours);
        None
    }
}

/// Each method reports `frame` to the runner, and returns its replacements if the replica is Byzantine.
impl FaultyEnvironment {
    fn rewrite_feed_frame(
        &self,
        link: LinkId,
        frame: &[u8],
        behaviours: &Behaviours<'_>,
    ) -> Option<Vec<Bytes>> {
        let message = decode_frame(frame)?;
        let mut feeds = self.feeds.lock();
        let feed = feeds.get_mut(&link)?;
        if let Some(report) = feed.observe_message(qlease_clock::read_wall_time(), &message) {
            self.faults.send_report(&ReplicaReport::Feed(report));
        }
        (!behaviours.is_empty())
            .then(|| encode_frames(feed.rewrite_message(message, behaviours, &self.signer)))
    }

    fn rewrite_peer_frame(
        &self,
        peer: ReplicaId,
        frame: &[u8],
        behaviours: &Behaviours<'_>,
    ) -> Option<Vec<Bytes>> {
        let message = self.decode_peer_frame(frame)?;
        if let PeerMessage::CompactProposal(CompactProposal {
            proposal: signed, ..
        })
        | PeerMessage::Consensus(
            Message::Proposal {
                proposal: signed, ..
            }
            | Message::Vote(signed),
        ) = &message
            && self
                .last_reported_statement
                .lock()
                .replace(signed.statement)
                != Some(signed.statement)
        {
            self.faults
                .send_report(&ReplicaReport::Statement(signed.statement));
        }
        let create_false_decisions = || {
            self.clients
                .lock()
                .create_false_decisions(behaviours, &self.signer)
        };
        (!behaviours.is_empty()).then(|| match message {
            PeerMessage::Consensus(message) => {
                let messages = self.consensus.lock().rewrite_message(
                    peer,
                    message,
                    create_false_decisions,
                    behaviours,
                    &self.signer,
                );
                encode_frames(messages.into_iter().map(PeerMessage::Consensus))
            }
            other => encode_frames(rewrite_peer_message(
                other,
                create_false_decisions,
                behaviours,
            )),
        })
    }

    /// Expands a compact proposal from the observed submissions, so that behaviours see its block.
    fn decode_peer_frame(&self, frame: &[u8]) -> Option<PeerMessage> {
        let message = decode_frame(frame)?;
        if let PeerMessage::CompactProposal(compact) = &message
            && let clients = self.clients.lock()
            && let Ok(expanded) = compact.expand(|digest| clients.find_submission(digest))
        {
            return Some(PeerMessage::Consensus(expanded));
        }
        Some(message)
    }
}

fn decode_frame<T: BorshDeserialize>(frame: &[u8]) -> Option<T> {
    codec::decode(frame, frame.len()).ok()
}

fn encode_frames<T: BorshSerialize>(messages: impl IntoIterator<Item = T>) -> Vec<Bytes> {
    messages
        .into_iter()
        .map(|message| codec::encode(&message).into())
        .collect()
}
