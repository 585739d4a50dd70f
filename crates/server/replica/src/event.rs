//! What the ledger tells the attester. Events arrive in order, and nothing flows back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qlease_core::feed::SiteUpdate;
use qlease_core::{
    Closing, Epoch, GrantIndex, GrantTree, Height, MonotonicTime, SigningKey, SiteId, SiteVersion,
    TrustBundle,
};
use qlease_registry::{ClientResponse, DecisionRecord, GatewayKeys, ReplicaStatus, Response};

use crate::link::{ClientId, LinkId, Transmit};

/// R8: how long a revocation may stay uncommitted before the replica stops attesting its site.
pub(crate) const REVOCATION_DEADLINE: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) enum LedgerEvent {
    /// The replica has recovered (R6) up to `height`, and its epoch is certified (R11).
    Activated {
        height: Height,
        bundle: Arc<TrustBundle>,
        attestation_key: Option<SigningKey>,
    },
    /// The replica must sign nothing until the next [`Self::Activated`].
    Suspended,
    /// Blocks with `decision_count` decisions are durable up to `height`. Their site versions follow.
    Stored {
        height: Height,
        decision_count: usize,
    },
    /// The durable gateway keys. They precede the site versions of their blocks, so a withdrawn key
    /// reads none of those.
    GatewayKeys(Arc<GatewayKeys>),
    /// A key may have lost access to gateways' reports, at this durable log sequence or before it.
    ReadersChanged(u64),
    /// The next durable version of a site. Each is an event of its own, so that its frames leave
    /// while the attester signs those of the block's later sites.
    SiteChanged(CommittedVersion),
    /// The log is durable up to `height`. R2: every site version up to it has preceded this event.
    Committed { height: Height },
    /// R8: the times from which the attester must leave out a site.
    Deadlines(Deadlines),
    /// R12: the grants that new pending decisions revoke, each with its site's version.
    RevocationsPending(Vec<(SiteId, SiteVersion, GrantIndex)>),
    /// The encoded feed message of the change that ends `closed_epoch` (R11).
    EpochChanged { closed_epoch: Epoch, frame: Bytes },
    /// The bundle that a key rotation would now produce.
    KeysRegistered(TrustBundle),
    /// This replica's closing, and the bundle that it names. It follows a [`Self::Suspended`] (R11).
    EpochClosed(TrustBundle, Closing),
    /// A client waits for the receipt of a durable decision (R2).
    ReceiptRequested(Requester, Arc<DecisionRecord>),
    /// A client waits for the status, to which the attester adds its part.
    StatusRequested(Requester, Box<ReplicaStatus>),
    /// A frame that must not leave before the attester has handled all earlier events.
    Forward(Transmit),
}

#[derive(Debug)]
pub(crate) struct CommittedVersion {
    pub(crate) update: SiteUpdate,
    /// Whether the version was loaded from storage, so that `update` has all of its grants.
    pub(crate) is_loaded: bool,
    /// The resulting tree, if hashing `update` would delay the attester.
    pub(crate) tree: Option<GrantTree>,
}

#[derive(Debug, Default)]
pub(crate) struct Deadlines {
    /// `by_site` covers every decision that the ledger had read before this time.
    pub(crate) computed_at: MonotonicTime,
    pub(crate) by_site: BTreeMap<SiteId, MonotonicTime>,
}

/// The sender of a client request that has not been answered completely.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Requester {
    pub(crate) client: ClientId,
    pub(crate) request_id: u64,
}

impl Requester {
    pub(crate) fn create_response(self, response: Response) -> Transmit {
        Transmit::new(
            LinkId::Client(self.client),
            &ClientResponse {
                id: self.request_id,
                response,
            },
        )
    }
}
