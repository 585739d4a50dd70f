//! Decodes frames and assigns them to the ledger or the attester.

use std::sync::Weak;

use qlease_core::codec::{self, DecodeError};
use qlease_core::feed::delta::DeltaRequest;
use qlease_core::feed::outline::KeyTag;
use qlease_core::feed::{FEED_REQUEST_SIZE_MAX, FeedFilter, FeedRequest};
use qlease_core::{Digest, Epoch, Height, MonotonicTime, ReplicaId, SiteId, WallTime};
use qlease_registry::{ClientRequest, REQUEST_SIZE_MAX, Request, VerifiedSignatures};

use crate::link::{ClientId, LinkId};
use crate::message::{PEER_MESSAGE_SIZE_MAX, PeerMessage};
use crate::unread_removal::UnreadRemoval;

#[derive(Debug)]
pub(crate) enum LedgerInput {
    PeerConnected(ReplicaId),
    Peer(ReplicaId, PeerMessage),
    MalformedFrame(ReplicaId, DecodeError),
    /// With what the network thread has verified of a submitted decision.
    Client(ClientId, ClientRequest, Option<VerifiedSignatures>),
    /// Part of an operator's large request has arrived.
    UploadProgress,
    Subscribe(LinkId, SiteId),
    Unsubscribe(LinkId),
}

impl LedgerInput {
    /// Returns whether this small input can cause a response, or expand to a block, of a megabyte.
    pub(crate) fn is_expensive(&self) -> bool {
        matches!(
            self,
            Self::Peer(
                _,
                PeerMessage::GetBlocks { .. }
                    | PeerMessage::GetChunk { .. }
                    | PeerMessage::GetDecisions(_)
                    | PeerMessage::GetEpochChanges(_)
                    | PeerMessage::GetProposal { .. }
                    | PeerMessage::CompactProposal(_)
                    | PeerMessage::GetCompactBlock { .. }
                    | PeerMessage::CompactBlock(..)
            ) | Self::Client(
                _,
                ClientRequest {
                    request: Request::Query(_),
                    ..
                },
                _
            )
        )
    }
}

#[derive(Debug)]
pub(crate) enum AttesterInput {
    PeerHeight(ReplicaId, Height),
    UnreadRemoval(Weak<UnreadRemoval>),
    ClockProbe {
        peer: ReplicaId,
        sent_at: MonotonicTime,
    },
    ClockReply {
        peer: ReplicaId,
        sent_at: MonotonicTime,
        time: WallTime,
    },
    Subscribe {
        link: LinkId,
        site: SiteId,
    },
    SetFilter(LinkId, FeedFilter),
    GetDelta(LinkId, DeltaRequest),
    GetEpochChange(LinkId, Epoch),
    GetKey(LinkId, KeyTag),
    GetSealedClosing(LinkId),
    GetClosing(LinkId),
    GetTime {
        link: LinkId,
        nonce_root: Digest,
    },
    Unsubscribe(LinkId),
}

/// What one network event means to each half of the replica.
#[derive(Debug, Default)]
pub(crate) struct Inputs {
    pub(crate) ledger: Option<LedgerInput>,
    pub(crate) attester: Option<AttesterInput>,
}

impl Inputs {
    pub(crate) fn from_frame(link: LinkId, frame: &[u8]) -> Result<Self, DecodeError> {
        let size_max = get_frame_size_max(link);
        Ok(match link {
            LinkId::Replica(peer) => match codec::decode(frame, size_max) {
                Ok(PeerMessage::ClockProbe { sent_at }) => {
                    AttesterInput::ClockProbe { peer, sent_at }.into()
                }
                Ok(reply @ PeerMessage::ClockReply { sent_at, time }) => Self {
                    attester: Some(AttesterInput::ClockReply {
                        peer,
                        sent_at,
                        time,
                    }),
                    ledger: Some(LedgerInput::Peer(peer, reply)),
                },
                Ok(PeerMessage::Heartbeat(heartbeat)) => Self {
                    attester: Some(AttesterInput::PeerHeight(peer, heartbeat.height)),
                    ledger: Some(LedgerInput::Peer(peer, PeerMessage::Heartbeat(heartbeat))),
                },
                Ok(message) => LedgerInput::Peer(peer, message).into(),
                Err(error) => LedgerInput::MalformedFrame(peer, error).into(),
            },
            LinkId::Gateway(_) => match codec::decode(frame, size_max)? {
                FeedRequest::Subscribe { site } => Self {
                    ledger: Some(LedgerInput::Subscribe(link, site)),
                    attester: Some(AttesterInput::Subscribe { link, site }),
                },
                FeedRequest::GetDelta(request) => AttesterInput::GetDelta(link, request).into(),
                FeedRequest::GetTime { nonce_root } => {
                    AttesterInput::GetTime { link, nonce_root }.into()
                }
                // The transport applies the route.
                FeedRequest::Configure(settings) => {
                    AttesterInput::SetFilter(link, settings.filter).into()
                }
                FeedRequest::GetEpochChange(epoch) => {
                    AttesterInput::GetEpochChange(link, epoch).into()
                }
                FeedRequest::GetSealedClosing => AttesterInput::GetSealedClosing(link).into(),
                FeedRequest::GetClosing => AttesterInput::GetClosing(link).into(),
                FeedRequest::GetKey(tag) => AttesterInput::GetKey(link, tag).into(),
            },
            LinkId::Client(client) => {
                LedgerInput::Client(client, codec::decode(frame, size_max)?, None).into()
            }
        })
    }

    pub(crate) fn from_disconnection(link: LinkId) -> Self {
        let is_gateway = matches!(link, LinkId::Gateway(_));
        Self {
            ledger: is_gateway.then_some(LedgerInput::Unsubscribe(link)),
            attester: is_gateway.then_some(AttesterInput::Unsubscribe(link)),
        }
    }
}

impl From<LedgerInput> for Inputs {
    fn from(input: LedgerInput) -> Self {
        Self {
            ledger: Some(input),
            attester: None,
        }
    }
}

impl From<AttesterInput> for Inputs {
    fn from(input: AttesterInput) -> Self {
        Self {
            ledger: None,
            attester: Some(input),
        }
    }
}

/// Returns the size in bytes of the largest frame that `link` may send.
fn get_frame_size_max(link: LinkId) -> usize {
    match link {
        LinkId::Replica(_) => PEER_MESSAGE_SIZE_MAX,
        LinkId::Gateway(_) => FEED_REQUEST_SIZE_MAX,
        LinkId::Client(_) => REQUEST_SIZE_MAX,
    }
}

#[cfg(test)]
mod tests {
    use qlease_consensus::{Block, Claim, SignedStatement, Statement};
    use qlease_core::{Height, Signature};

    use super::*;
    use crate::compact_block::{CompactBlock, CompactProposal};

    #[test]
    fn compact_proposal_is_expensive_and_a_vote_is_not() {
        let (height, peer) = (Height(1), ReplicaId(0));
        let signed = SignedStatement {
            statement: Statement {
                height,
                round: 0,
                signer: peer,
                claim: Claim::Prevote(Some(Digest::ZERO)),
            },
            signature: Signature::from_bytes(&[]),
        };
        let compact = PeerMessage::CompactProposal(CompactProposal {
            proposal: signed.clone(),
            block: CompactBlock {
                partial_block: Block {
                    height,
                    parent: Digest::ZERO,
                    author: peer,
                    payload: Vec::new(),
                },
                omitted: vec![(0, Digest::ZERO)],
            },
        });
        let vote = PeerMessage::Consensus(qlease_consensus::Message::Vote(signed));
        assert_eq!(
            [compact, vote].map(|message| LedgerInput::Peer(peer, message).is_expensive()),
            [true, false]
        );
    }
}
