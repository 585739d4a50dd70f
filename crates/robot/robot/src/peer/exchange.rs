//! The authenticated key exchange: one ML-KEM-512 encapsulation to each robot's long-term key.
//!
//! ```text
//! initiator                          responder
//!     | -- public key (request) -------> |
//!     | <------- public key (reply) ---- |
//!     | -- ciphertext (request) -------> |
//!     | <------- ciphertext (reply) ---- |
//! ```
//!
//! Each reply is as long as its request, so the responder amplifies nothing, and only the
//! initiator retransmits. Authentication is implicit: only the holders of both private keys can
//! derive the result. The result therefore stays *pending* until a tag verifies under it, and an
//! exchange made with somebody else's public key never replaces that robot's pair key.

use alloc::boxed::Box;
use alloc::collections::VecDeque;

use ml_kem::ml_kem_512::{DecapsulationKey, EncapsulationKey};
use ml_kem::{Decapsulate, Encapsulate};
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::{Digest, MonotonicTime};
use rand::Rng;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use super::PeerError;
use super::key::{PairKey, RobotKey, derive_secret, encode_public_key};
use super::message::{Ciphertext, ExchangeMessage, ExchangePayload, PublicKey, Timestamp};
use super::reply_limit::ReplyKind;
use super::route::Route;

/// Exchanges that a responder tracks at once, at about 1 KiB each. A source that sends at its rate
/// limit displaces its own exchange after 500 ms, and nobody else's.
const RESPONDER_COUNT_MAX: usize = 32;

/// The expanded form of the robot's own key.
pub(super) struct KemKeys {
    private_key: DecapsulationKey,
    public_key: PublicKey,
}

impl KemKeys {
    pub(super) fn new(key: &RobotKey) -> Self {
        let private_key = key.expand_private_key();
        Self {
            public_key: encode_public_key(&private_key),
            private_key,
        }
    }

    fn decapsulate_share(&self, ciphertext: &Ciphertext) -> Share {
        let secret = self.private_key.decapsulate(&(*ciphertext).into());
        Share {
            recipient: compute_robot_key_hash(&self.public_key),
            ciphertext: *ciphertext,
            secret: Zeroizing::new(secret.into()),
        }
    }
}

/// The initiator's side of one exchange.
pub(super) struct Initiator {
    pub(super) exchange_id: u64,
    state: InitiatorState,
}

enum InitiatorState {
    ExpectPublicKey,
    ExpectCiphertext(Box<Share>),
    Derived(Box<PairKey>),
}

impl Initiator {
    pub(super) fn new(rng: &mut ChaCha20Rng) -> Self {
        Self {
            exchange_id: rng.next_u64(),
            state: InitiatorState::ExpectPublicKey,
        }
    }

    /// Returns to the first step, for a responder that has lost its state.
    pub(super) fn restart_exchange(&mut self, rng: &mut ChaCha20Rng) {
        if !matches!(self.state, InitiatorState::ExpectPublicKey) {
            *self = Self::new(rng);
        }
    }

    /// Builds the request of the current step, or `None` once the key is derived.
    pub(super) fn build_request(
        &self,
        keys: &KemKeys,
        timestamp: Timestamp,
    ) -> Option<ExchangeMessage> {
        let payload = match &self.state {
            InitiatorState::ExpectPublicKey => {
                ExchangePayload::PublicKey(Box::new(keys.public_key))
            }
            InitiatorState::ExpectCiphertext(share) => {
                ExchangePayload::Ciphertext(Box::new(share.ciphertext))
            }
            InitiatorState::Derived(_) => return None,
        };
        Some(ExchangeMessage {
            exchange_id: self.exchange_id,
            timestamp,
            payload,
        })
    }

    /// Advances by one step. A reply to another step changes nothing.
    pub(super) fn handle_reply(
        &mut self,
        keys: &KemKeys,
        rng: &mut ChaCha20Rng,
        reply: &ExchangePayload,
    ) -> Result<(), PeerError> {
        self.state = match (&self.state, reply) {
            (InitiatorState::ExpectPublicKey, ExchangePayload::PublicKey(public_key)) => {
                InitiatorState::ExpectCiphertext(Box::new(encapsulate_share(
                    keys, public_key, rng,
                )?))
            }
            (InitiatorState::ExpectCiphertext(sent), ExchangePayload::Ciphertext(ciphertext)) => {
                let secret = combine_shares(sent, &keys.decapsulate_share(ciphertext));
                InitiatorState::Derived(Box::new(PairKey::new(sent.recipient, secret)))
            }
            _ => return Err(PeerError::UnexpectedMessage),
        };
        Ok(())
    }

    pub(super) fn get_pending_key(&self) -> Option<&PairKey> {
        match &self.state {
            InitiatorState::Derived(key) => Some(key),
            _ => None,
        }
    }
}

/// The responder's side of all exchanges in progress, oldest first.
#[derive(Default)]
pub(super) struct Responders(VecDeque<Responder>);

struct Responder {
    source: Route,
    exchange_id: u64,
    state: ResponderState,
    replied_at: MonotonicTime,
}

enum ResponderState {
    ExpectCiphertext(Box<PublicKey>),
    /// `reply` is retained so that a retransmitted request gets the same ciphertext.
    Derived {
        reply: Box<Ciphertext>,
        key: PairKey,
    },
}

impl Responders {
    /// Returns the kind of reply that `request` needs. A ciphertext without an exchange needs none, and
    /// so uses up no limit.
    pub(super) fn classify_request(
        &self,
        source: &Route,
        request: &ExchangeMessage,
    ) -> Result<ReplyKind, PeerError> {
        match request.payload {
            ExchangePayload::PublicKey(_) => Ok(ReplyKind::PublicKey),
            ExchangePayload::Ciphertext(_) => self
                .iter_exchanges(source)
                .any(|responder| responder.exchange_id == request.exchange_id)
                .then_some(ReplyKind::Ciphertext)
                .ok_or(PeerError::UnexpectedMessage),
        }
    }

    /// Returns whether the same step of the same exchange was answered after `time`.
    pub(super) fn has_replied_since(
        &self,
        source: &Route,
        request: &ExchangeMessage,
        time: MonotonicTime,
    ) -> bool {
        let is_first_step = matches!(request.payload, ExchangePayload::PublicKey(_));
        self.iter_exchanges(source).any(|responder| {
            responder.exchange_id == request.exchange_id
                && responder.replied_at > time
                && (is_first_step || matches!(responder.state, ResponderState::Derived { .. }))
        })
    }

    /// Returns the reply to `request`.
    pub(super) fn handle_request(
        &mut self,
        now: MonotonicTime,
        keys: &KemKeys,
        rng: &mut ChaCha20Rng,
        source: &Route,
        request: ExchangeMessage,
    ) -> Result<ExchangeMessage, PeerError> {
        let ExchangeMessage {
            exchange_id,
            timestamp,
            payload,
        } = request;
        let mut existing = self
            .0
            .iter_mut()
            .find(|responder| responder.source == *source && responder.exchange_id == exchange_id);
        if let Some(responder) = &mut existing {
            responder.replied_at = now;
        }
        let payload = match (payload, existing) {
            (ExchangePayload::PublicKey(public_key), existing) => {
                if existing.is_none() {
                    self.insert_exchange(Responder {
                        source: source.clone(),
                        exchange_id,
                        state: ResponderState::ExpectCiphertext(public_key),
                        replied_at: now,
                    });
                }
                ExchangePayload::PublicKey(Box::new(keys.public_key))
            }
            (ExchangePayload::Ciphertext(ciphertext), Some(responder)) => {
                ExchangePayload::Ciphertext(responder.handle_ciphertext(keys, rng, &ciphertext)?)
            }
            (ExchangePayload::Ciphertext(_), None) => return Err(PeerError::UnexpectedMessage),
        };
        Ok(ExchangeMessage {
            exchange_id,
            timestamp,
            payload,
        })
    }

    pub(super) fn iter_pending_keys(&self, source: &Route) -> impl Iterator<Item = &PairKey> {
        self.iter_exchanges(source)
            .filter_map(|responder| match &responder.state {
                ResponderState::Derived { key, .. } => Some(key),
                ResponderState::ExpectCiphertext(_) => None,
            })
    }

    pub(super) fn remove_exchanges(&mut self, source: &Route) {
        self.0.retain(|responder| responder.source != *source);
    }

    fn iter_exchanges(&self, source: &Route) -> impl Iterator<Item = &Responder> {
        self.0
            .iter()
            .filter(move |responder| responder.source == *source)
    }

    /// A source can be forged, so a request does not replace another from the same source. A full
    /// table drops the oldest exchange of the source that has the most.
    fn insert_exchange(&mut self, responder: Responder) {
        if self.0.len() == RESPONDER_COUNT_MAX {
            let count_exchanges =
                |&index: &usize| self.iter_exchanges(&self.0[index].source).count();
            let index = (0..RESPONDER_COUNT_MAX).rev().max_by_key(count_exchanges);
            self.0.remove(index.unwrap_or(0));
        }
        self.0.push_back(responder);
    }
}

impl Responder {
    fn handle_ciphertext(
        &mut self,
        keys: &KemKeys,
        rng: &mut ChaCha20Rng,
        ciphertext: &Ciphertext,
    ) -> Result<Box<Ciphertext>, PeerError> {
        let public_key = match &self.state {
            ResponderState::ExpectCiphertext(public_key) => public_key,
            ResponderState::Derived { reply, .. } => return Ok(reply.clone()),
        };
        let sent = encapsulate_share(keys, public_key, rng)?;
        let secret = combine_shares(&keys.decapsulate_share(ciphertext), &sent);
        let reply = Box::new(sent.ciphertext);
        self.state = ResponderState::Derived {
            reply: reply.clone(),
            key: PairKey::new(sent.recipient, secret),
        };
        Ok(reply)
    }
}

/// One encapsulation: a secret that only its sender and the holder of `recipient` know.
struct Share {
    recipient: Digest,
    ciphertext: Ciphertext,
    secret: Zeroizing<[u8; 32]>,
}

fn encapsulate_share(
    keys: &KemKeys,
    public_key: &PublicKey,
    rng: &mut ChaCha20Rng,
) -> Result<Share, PeerError> {
    // With equal key hashes the two directions would share their tags.
    if *public_key == keys.public_key {
        return Err(PeerError::InvalidPublicKey);
    }
    let (ciphertext, secret) = EncapsulationKey::new(&(*public_key).into())
        .map_err(|_| PeerError::InvalidPublicKey)?
        .encapsulate_with_rng(rng);
    Ok(Share {
        recipient: compute_robot_key_hash(public_key),
        ciphertext: ciphertext.into(),
        secret: Zeroizing::new(secret.into()),
    })
}

/// Derives the pair secret from both encapsulated secrets and the whole transcript.
fn combine_shares(to_responder: &Share, to_initiator: &Share) -> Zeroizing<[u8; 32]> {
    let secrets = Zeroizing::new([*to_responder.secret, *to_initiator.secret]);
    derive_secret(
        secrets.as_flattened(),
        &[
            b"qlease pair key v1",
            &to_responder.recipient.0,
            &to_initiator.recipient.0,
            &to_responder.ciphertext,
            &to_initiator.ciphertext,
        ],
    )
}
