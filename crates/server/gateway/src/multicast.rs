//! Sends each certificate's attestations to all robots at once, if `multicast_group` is set.
//!
//! Nothing is acknowledged or repeated. A robot's next lease update has the attestations that it missed.

use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::radio::{AttestationTag, MulticastAttestation};

use crate::catalog::{Candidate, Catalog, Offer};

/// The least time between two certificates. Each takes 6 ms of every access point at 6 Mbit/s.
const CERTIFICATE_SPACING: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(crate) struct MulticastSender {
    /// The quorum that a robot holds if it has received every datagram.
    sent_tags: Vec<AttestationTag>,
    next_send_time: MonotonicTime,
}

impl MulticastSender {
    /// Returns when [`Self::take_datagrams`] next has one, unless the catalog changes.
    pub(crate) fn poll_timeout(&self, catalog: &Catalog) -> Option<MonotonicTime> {
        let mut signers = self.iter_signers(catalog.get_newest_offer()?);
        let has_unsent = signers.any(|candidate| !self.sent_tags.contains(&candidate.tag));
        has_unsent.then_some(self.next_send_time)
    }

    pub(crate) fn take_datagrams(&mut self, now: MonotonicTime, catalog: &Catalog) -> Vec<Vec<u8>> {
        let is_due = self.poll_timeout(catalog).is_some_and(|time| time <= now);
        let Some(offer) = catalog.get_newest_offer().filter(|_| is_due) else {
            return Vec::new();
        };
        let signers = Vec::from_iter(self.iter_signers(offer));
        let tags = signers.iter().map(|candidate| candidate.tag).collect();
        let sent_tags = std::mem::replace(&mut self.sent_tags, tags);
        self.next_send_time = now + CERTIFICATE_SPACING;
        let header = catalog.site.headers(offer.version..=offer.version).next();
        let unsent = signers
            .iter()
            .filter(|signer| !sent_tags.contains(&signer.tag));
        let encode_datagram = |signer: &&Candidate| {
            let message = MulticastAttestation {
                site: catalog.site.id,
                header_hash: header?.compute_hash(),
                attestation: signer.attestation.clone(),
            };
            message.encode()
        };
        unsent.filter_map(encode_datagram).collect()
    }

    /// Keeps the signers that were sent while they are offered. Otherwise each lag of a replica would
    /// cost a datagram, although only the robots that renew during it need another signer.
    fn iter_signers<'a>(&self, offer: &'a Offer) -> impl Iterator<Item = &'a Candidate> + use<'a> {
        let signers = offer.find_held_signers(&self.sent_tags);
        offer.candidates(signers.unwrap_or_else(|| offer.choose_signers(&self.sent_tags)))
    }
}
