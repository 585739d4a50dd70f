//! Authentication of the application's own messages, such as positions and intents.
//!
//! An authenticator covers the receiver's latest nonce, so a message cannot be delayed past that
//! nonce's 3 s or replayed into another contact, and no clocks are compared.

use qlease_core::MonotonicTime;

use super::{DistrustReason, KEY_PROOF_LIFETIME, MessageError, PeerHandle, PeerSet};

/// Length of the truncated HMAC-SHA-256: 128 bits, the strength of ML-KEM-512.
const TAG_BYTES: usize = 16;
type Tag = [u8; TAG_BYTES];

/// Its first byte differs from the format version that starts a session message.
const MESSAGE_DOMAIN: &[u8] = b"qlease/message\0";

/// What the application sends with a message: a sequence number and a tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MessageAuthenticator(pub [u8; Self::SIZE]);

impl MessageAuthenticator {
    /// The length in bytes.
    pub const SIZE: usize = size_of::<u64>() + TAG_BYTES;

    fn from_parts(sequence: [u8; 8], tag: &Tag) -> Self {
        let mut bytes = [0; Self::SIZE];
        bytes[..8].copy_from_slice(&sequence);
        bytes[8..].copy_from_slice(tag);
        Self(bytes)
    }

    fn to_parts(self) -> ([u8; 8], Tag) {
        (
            core::array::from_fn(|index| self.0[index]),
            core::array::from_fn(|index| self.0[8 + index]),
        )
    }
}

impl PeerSet {
    pub(super) fn authenticate_message(
        &mut self,
        now: MonotonicTime,
        handle: PeerHandle,
        payload: &[u8],
    ) -> Result<MessageAuthenticator, MessageError> {
        let contact = self.contacts.get(handle).ok_or(DistrustReason::NoContact)?;
        let endpoint = &mut self.endpoint;
        let entry = &endpoint.cache[contact.get_entry().ok_or(MessageError::NoPeerNonce)?];
        // Whoever answers at the contact's address is linked to it, and may be another robot.
        match entry.get_robot_id() {
            Some(robot_id) if *robot_id == contact.robot_id => {}
            Some(_) => return Err(DistrustReason::IdentityMismatch.into()),
            None => return Err(DistrustReason::NoGrant.into()),
        }
        let confirmed_nonce = contact.session.peer_nonces.get_confirmed(now);
        let nonce = confirmed_nonce
            .or(entry.peer_nonce)
            .ok_or(MessageError::NoPeerNonce)?;
        // Following the clock keeps the sequence increasing across a restart of the process.
        endpoint.last_message_sequence = now
            .as_micros()
            .max(endpoint.last_message_sequence.saturating_add(1));
        let sequence = endpoint.last_message_sequence.to_le_bytes();
        let tag = entry.get_key().compute_tag(
            &endpoint.own_key.key.get_key_hash(),
            &[MESSAGE_DOMAIN, &nonce, &sequence, payload],
        );
        Ok(MessageAuthenticator::from_parts(sequence, &tag))
    }

    pub(super) fn verify_message(
        &mut self,
        now: MonotonicTime,
        handle: PeerHandle,
        payload: &[u8],
        authenticator: MessageAuthenticator,
    ) -> Result<(), MessageError> {
        let contact = self
            .contacts
            .get_mut(handle)
            .ok_or(DistrustReason::NoContact)?;
        let key =
            self.endpoint.cache[contact.get_entry().ok_or(DistrustReason::NoKeyProof)?].get_key();
        let own_key_hash = self.endpoint.own_key.key.get_key_hash();
        let (sequence, tag) = authenticator.to_parts();
        let nonces = &mut contact.session.nonces;
        let issued = nonces
            .iter()
            .filter(|issued| now < issued.created_at + KEY_PROOF_LIFETIME)
            .find(|issued| {
                key.verify_tag(
                    &own_key_hash,
                    &[MESSAGE_DOMAIN, &issued.nonce, &sequence, payload],
                    &tag,
                )
            })
            .ok_or(MessageError::InvalidAuthenticator)?;
        let sequence = u64::from_le_bytes(sequence);
        if sequence <= issued.highest_sequence {
            return Err(MessageError::Replayed);
        }
        // An earlier message may be bound to another nonce. A future nonce starts from zero again,
        // because the sequence of a peer that has rebooted is lower.
        for issued in nonces.iter_mut() {
            issued.highest_sequence = issued.highest_sequence.max(sequence);
        }
        Ok(())
    }
}
