//! What the ledger tells gateways, and what it knows of them.

use std::collections::BTreeSet;

use qlease_core::feed::FeedMessage;
use qlease_core::{Digest, SiteId};

use super::Ledger;
use crate::event::LedgerEvent;
use crate::link::{LinkId, Transmit};

impl Ledger {
    /// The snapshot leaves through the attester, in order with the updates that continue from it.
    pub(super) fn send_site_snapshot(&mut self, link: LinkId) {
        let message = self
            .create_snapshot_message(link)
            .unwrap_or(FeedMessage::UnknownSite);
        self.events
            .push_back(LedgerEvent::Forward(Transmit::new(link, &message)));
    }

    /// Returns whether the key with `key_hash` may read the feed of some site.
    pub(super) fn has_gateway_access(&self, key_hash: &Digest) -> bool {
        self.log.as_ref().is_some_and(|log| {
            let keys = log.state.registry.gateway_keys();
            !keys.is_required() || keys.contains_key(key_hash)
        })
    }

    /// Lists the site and key fingerprint of each subscription, whether it is served or refused.
    pub(super) fn list_subscriptions(&self) -> BTreeSet<(SiteId, Digest)> {
        self.gateway_sites
            .iter()
            .map(|(link, site)| (*site, link.get_key_hash()))
            .collect()
    }

    fn create_snapshot_message(&self, link: LinkId) -> Option<FeedMessage> {
        let (site, state) = (*self.gateway_sites.get(&link)?, &self.log.as_ref()?.state);
        match state
            .registry
            .gateway_keys()
            .check_access(&link.get_key_hash(), site)
        {
            Ok(()) => state.create_site_snapshot(site).map(FeedMessage::Snapshot),
            Err(refusal) => Some(FeedMessage::Refused(refusal)),
        }
    }
}
