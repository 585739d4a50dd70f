//! Handling of authenticated challenges, answers and proofs.

use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::MonotonicTime;

use super::authentication::VerifiedSender;
use crate::peer::PeerEventKind;
use crate::peer::cache::EntryIndex;
use crate::peer::contact::{Contact, KEY_PROOF_LIFETIME};
use crate::peer::message::{Challenge, ProofRequest, SessionMessage};
use crate::peer::set::{Endpoint, PeerContext, PeerSet};

/// An answer also carries a challenge if the own key proof ends within this time. The two robots
/// then renew together from there on, with three messages instead of four.
const JOINT_REFRESH_MARGIN: Duration = Duration::from_secs(2);

impl PeerSet {
    pub(super) fn handle_session(
        &mut self,
        context: &mut PeerContext<'_>,
        source: SocketAddr,
        sender: &VerifiedSender,
        mut message: SessionMessage,
    ) {
        let (now, entry) = (context.now, sender.entry);
        self.endpoint.cache[entry].record_use(now);
        for contact in self.contacts.iter_mut() {
            if contact.needs_key() && contact.session.address == source {
                contact.adopt_key(&mut self.endpoint.cache, Some(entry));
            }
        }
        if let Some(membership) = message
            .membership
            .as_mut()
            .filter(|_| message.omits_robot_id)
        {
            self.restore_robot_id(entry, &mut membership.grant);
        }
        let has_proof = message.membership.is_some();
        let has_new_grant = message
            .membership
            .take()
            .is_some_and(|membership| self.accept_grant(context, entry, membership));
        let endpoint = &mut self.endpoint;
        let mut own_challenge = None;
        for contact in self.contacts.iter_linked_mut(entry) {
            let was_authenticated =
                !has_new_grant && contact.get_zones(&endpoint.cache, now).is_ok();
            let is_answered = endpoint.accept_answer(now, contact, sender, &message);
            if (has_new_grant || is_answered) && contact.get_zones(&endpoint.cache, now).is_ok() {
                context.push_event(
                    contact,
                    if was_authenticated {
                        PeerEventKind::Renewed
                    } else {
                        PeerEventKind::Authenticated
                    },
                );
            }
            contact.session.announced_version_byte = Some(message.grant_version_byte);
            contact.session.is_mutual |= message.challenge.is_some();
            if is_answered || has_proof {
                contact.session.is_proof_outstanding = !has_proof;
            }
            // Only the answer to an opening challenge carries one, so an exchange ends after three
            // messages even if both robots lack proofs.
            let is_opening = message.challenge.is_some()
                && message.echo.is_none()
                && contact.session.address == source;
            if is_opening && own_challenge.is_none() && endpoint.is_challenge_due(context, contact)
            {
                own_challenge = Some(endpoint.issue_challenge(context, contact));
            } else if contact.attempt_count == 0 && !contact.needs_key() {
                endpoint.schedule_challenge(context, contact);
            }
        }
        if let Some(challenge) = message.challenge {
            self.answer_challenge(context, source, entry, &challenge, own_challenge);
        }
    }

    fn answer_challenge(
        &mut self,
        context: &mut PeerContext<'_>,
        source: SocketAddr,
        entry: EntryIndex,
        challenge: &Challenge,
        own_challenge: Option<Challenge>,
    ) {
        let membership = challenge.proof_request.and_then(|request| {
            let membership = context.select_proof(request);
            for contact in self.contacts.iter_linked_mut(entry) {
                contact.session.unanswered_request = membership.is_none().then_some(request);
            }
            // A proof is ten times the size of its request, and a request can be replayed.
            let sender = self
                .contacts
                .iter_linked_mut(entry)
                .find(|contact| contact.session.address == source);
            let membership = membership?;
            match sender {
                Some(contact) => contact.session.reply_limit.try_acquire(context.now),
                None => self.try_acquire_reply(context.now, source),
            }
            .then_some(membership)
        });
        self.endpoint.cache[entry].peer_nonce = Some(challenge.nonce);
        let answer = SessionMessage {
            echo: Some(challenge.timestamp),
            challenge: own_challenge,
            membership,
            omits_robot_id: challenge
                .proof_request
                .is_some_and(ProofRequest::permits_omitted_robot_id),
            ..SessionMessage::default()
        };
        self.endpoint.send_session(
            context,
            source,
            self.endpoint.cache[entry].get_key(),
            answer,
            Some(&challenge.nonce),
        );
    }
}

impl Endpoint {
    /// Extends the key proof of `contact` if `message` answers its pending nonce. The proof counts
    /// from the creation of the nonce, so delaying an answer gains nothing (R9).
    fn accept_answer(
        &mut self,
        now: MonotonicTime,
        contact: &mut Contact,
        sender: &VerifiedSender,
        message: &SessionMessage,
    ) -> bool {
        let answered = contact
            .session
            .pending_nonce
            .take_if(|issued| Some(issued.nonce) == sender.answered_nonce);
        let (Some(issued), Some(echo)) = (answered, message.echo) else {
            return false;
        };
        self.timer.record_round_trip(echo.compute_age(now));
        contact.key_proof_deadline = issued.created_at + KEY_PROOF_LIFETIME;
        contact.session.answered_nonces = [Some(issued), contact.session.answered_nonces[0].take()];
        contact.attempt_count = 0;
        true
    }

    /// Returns whether an answer to `contact` should also carry a challenge.
    fn is_challenge_due(&self, context: &PeerContext<'_>, contact: &Contact) -> bool {
        let is_in_flight = contact.attempt_count > 0
            && context.now < contact.session.last_sent_at + self.timer.compute_timeout(1) / 2;
        let is_useful = contact.key_proof_deadline < context.now + JOINT_REFRESH_MARGIN
            || self.build_proof_request(context, contact).is_some();
        is_useful && !is_in_flight && context.view.get_version().is_some()
    }
}
