//! Decodes a replica's frames, reports what they sign, and applies the Byzantine behaviours.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use qlease_byzantine::{
    Behaviours, ClientTraffic, ConsensusTraffic, Feed, Signer, rewrite_peer_message,
};
use qlease_consensus::{Message, Statement};
use qlease_core::feed::FeedRequest;
use qlease_core::{ReplicaId, SiteId, WallTime, codec};
use qlease_registry::{ClientRequest, ClientResponse, Request};
use qlease_replica::LinkId;
use qlease_replica::compact_block::CompactProposal;
use qlease_replica::message::PeerMessage;

use crate::control::ReplicaReport;

pub(crate) struct FrameRewriter {
    signer: Signer,
    send_report: Box<dyn Fn(ReplicaReport) + Send + Sync>,
    feeds: Mutex<HashMap<LinkId, Feed>>,
    clients: Mutex<ClientTraffic>,
    consensus: Mutex<ConsensusTraffic>,
    last_reported_statement: Mutex<Option<Statement>>,
}

impl FrameRewriter {
    pub(crate) fn new(
        signer: Signer,
        send_report: impl Fn(ReplicaReport) + Send + Sync + 'static,
    ) -> Self {
        Self {
            signer,
            send_report: Box::new(send_report),
            feeds: Mutex::default(),
            clients: Mutex::default(),
            consensus: Mutex::default(),
            last_reported_statement: Mutex::default(),
        }
    }

    /// Returns the site of a gateway's `link`.
    pub(crate) fn find_site(&self, link: LinkId) -> Option<SiteId> {
        self.feeds.lock().get(&link).map(|feed| feed.site)
    }

    /// Sees a frame for the core, and returns the frames with which a Byzantine replica answers it.
    pub(crate) fn observe_inbound(
        &self,
        link: LinkId,
        frame: &[u8],
        behaviours: &Behaviours<'_>,
    ) -> Option<Vec<Bytes>> {
        match link {
            LinkId::Gateway(_) => {
                if let FeedRequest::Subscribe { site } = decode_frame(frame)? {
                    self.feeds
                        .lock()
                        .entry(link)
                        .or_insert_with(|| Feed::new(site));
                }
            }
            _ if behaviours.is_empty() => {}
            LinkId::Replica(_) => {
                if let PeerMessage::Consensus(Message::Proposal { block, .. }) =
                    self.decode_peer_frame(frame)?
                {
                    self.consensus.lock().observe_block(block);
                }
            }
            LinkId::Client(_) => {
                if let ClientRequest {
                    id,
                    request: Request::Submit(decision),
                } = decode_frame(frame)?
                {
                    let mut clients = self.clients.lock();
                    let response = clients.handle_submission(decision, behaviours, &self.signer)?;
                    return Some(encode_frames([ClientResponse { id, response }]));
                }
            }
        }
        None
    }

    /// Reports the core's `frame`, and returns its replacements if the replica is Byzantine.
    pub(crate) fn rewrite_outbound(
        &self,
        now: WallTime,
        link: LinkId,
        frame: &[u8],
        behaviours: &Behaviours<'_>,
    ) -> Option<Vec<Bytes>> {
        match link {
            LinkId::Gateway(_) => self.rewrite_feed_frame(now, link, frame, behaviours),
            LinkId::Replica(peer) => self.rewrite_peer_frame(peer, frame, behaviours),
            LinkId::Client(_) if behaviours.is_empty() => None,
            LinkId::Client(_) => {
                let (response, mut clients) = (decode_frame(frame)?, self.clients.lock());
                let responses = clients.rewrite_response(response, behaviours, &self.signer);
                Some(encode_frames(responses))
            }
        }
    }

    fn rewrite_feed_frame(
        &self,
        now: WallTime,
        link: LinkId,
        frame: &[u8],
        behaviours: &Behaviours<'_>,
    ) -> Option<Vec<Bytes>> {
        let message = decode_frame(frame)?;
        let mut feeds = self.feeds.lock();
        let feed = feeds.get_mut(&link)?;
        if let Some(report) = feed.observe_message(now, &message) {
            (self.send_report)(ReplicaReport::Feed(report));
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
            (self.send_report)(ReplicaReport::Statement(signed.statement));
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
