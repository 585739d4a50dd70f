//! Finds the pair key under which a session message was sent.

use crate::peer::cache::EntryIndex;
use crate::peer::contact::Contact;
use crate::peer::key::PairKey;
use crate::peer::message::{Nonce, SessionMessage, Tag};
use crate::peer::route::Route;
use crate::peer::{PeerError, PeerSet};

/// A received session message in the form that its tag covers.
pub(super) struct TaggedBody<'a> {
    pub(super) message: &'a SessionMessage,
    pub(super) body: &'a [u8],
    pub(super) tag: Tag,
}

/// The result of verifying a session message.
pub(super) struct VerifiedSender {
    pub(super) entry: EntryIndex,
    pub(super) answered_nonce: Option<Nonce>,
}

impl PeerSet {
    /// Finds the pair key that verifies `tagged`. A pending key that does is confirmed and cached.
    pub(super) fn verify_sender(
        &mut self,
        source: &Route,
        tagged: &TaggedBody<'_>,
    ) -> Option<VerifiedSender> {
        let cache = &self.endpoint.cache;
        let verify_entry = |entry| {
            let contacts = self.contacts.iter().filter(|contact| {
                contact.get_entry() == Some(entry)
                    || contact.state.needs_key() && contact.is_at(source)
            });
            let answered_nonce = self
                .verify_tag(cache[entry].get_key(), contacts, tagged)
                .ok()?;
            Some(VerifiedSender {
                entry,
                answered_nonce,
            })
        };
        let key_id = tagged.message.key_id;
        let linked_entry = self.contacts.find_entry_by_key_id(key_id);
        let sender = linked_entry.and_then(verify_entry).or_else(|| {
            cache
                .find_by_key_id(&key_id.to_le_bytes())
                .filter(|entry| Some(*entry) != linked_entry)
                .find_map(verify_entry)
        });
        if sender.is_some() {
            return sender;
        }
        let iter_contacts = || self.contacts.iter().filter(|contact| contact.is_at(source));
        let (key, answered_nonce) = iter_contacts()
            .filter_map(Contact::get_pending_key)
            .chain(self.endpoint.responders.iter_pending_keys(source))
            .find_map(|key| {
                Some((
                    key.clone(),
                    self.verify_tag(key, iter_contacts(), tagged).ok()?,
                ))
            })?;
        self.endpoint.responders.remove_exchanges(source);
        self.endpoint.statistics.key_exchange_count += 1;
        // The robot at `source` has a new long-term key, so its contact tests the previous one now.
        for contact in self.contacts.iter_at_mut(source) {
            let linked_key = contact
                .get_entry()
                .map(|entry| self.endpoint.cache[entry].get_key());
            if linked_key.is_some_and(|linked| linked.peer_key_hash != key.peer_key_hash) {
                contact.schedule_key_test();
            }
        }
        Some(VerifiedSender {
            entry: self.endpoint.cache.insert_key(key),
            answered_nonce,
        })
    }

    /// Verifies `tagged` under `key`. For an answer, returns the nonce of `contacts` that it answers.
    fn verify_tag<'a>(
        &self,
        key: &PairKey,
        contacts: impl Iterator<Item = &'a Contact>,
        tagged: &TaggedBody<'_>,
    ) -> Result<Option<Nonce>, PeerError> {
        let own_key_hash = self.endpoint.own_key.key.get_key_hash();
        let is_valid =
            |nonce: &[u8]| key.verify_tag(&own_key_hash, &[tagged.body, nonce], &tagged.tag);
        if tagged.message.echo.is_none() {
            return is_valid(&[]).then_some(None).ok_or(PeerError::InvalidTag);
        }
        let nonce = contacts
            .flat_map(|contact| contact.session.nonces.iter())
            .map(|issued| &issued.nonce)
            .find(|nonce| is_valid(*nonce));
        Ok(Some(*nonce.ok_or(PeerError::InvalidTag)?))
    }
}
