//! The authenticated key exchange: one ML-KEM-512 encapsulation to each robot's long-term key.
//!
//! ```text
//! initiator                              responder
//!     | -- public key (request) -----------> |
//!     | <- public key (reply), ciphertext -- |
//!     | -- ciphertext, key proof ----------> |
//!     | <- key proof ----------------------- |
//! ```
//!
//! Until it restarts, a robot always makes the same encapsulation to one public key. Exchanges that
//! cross, repeat or pass through different gateways therefore derive the same key, and need no IDs.
//!
//! Only the holders of both private keys can derive the result. It is a *candidate* until a fresh key
//! proof verifies under it and a verified grant has the hash of its public key.

use alloc::boxed::Box;

use ml_kem::ml_kem_512::{DecapsulationKey, EncapsulationKey};
use ml_kem::{Decapsulate, Encapsulate};
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::session::ExchangeMessage;
use qlease_core::{Digest, MonotonicTime};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use super::PeerError;
use super::key::{PairKey, PublicKey, RobotKey, derive_secret, encode_public_key};

/// An ML-KEM-512 ciphertext (FIPS 203).
type Ciphertext = [u8; 768];

/// The gateway inserts the robot's public key.
pub(super) type OutboundMessage = ExchangeMessage<()>;

/// The expanded form of the robot's own key.
pub(super) struct KemKeys {
    private_key: DecapsulationKey,
    public_key: PublicKey,
    /// New at every start, so that the long-term key does not reveal the robot's encapsulated secrets.
    encapsulation_seed: Zeroizing<[u8; 32]>,
}

impl KemKeys {
    pub(super) fn new(key: &RobotKey, encapsulation_seed: &[u8; 32]) -> Self {
        let private_key = key.expand_private_key();
        Self {
            public_key: encode_public_key(&private_key),
            private_key,
            encapsulation_seed: Zeroizing::new(*encapsulation_seed),
        }
    }

    fn encapsulate_share(&self, public_key: &PublicKey) -> Result<Share, PeerError> {
        // With equal key hashes the two directions would share their tags.
        if *public_key == self.public_key {
            return Err(PeerError::InvalidPublicKey);
        }
        let recipient = compute_robot_key_hash(public_key);
        let seed = derive_secret(
            &*self.encapsulation_seed,
            &[b"qlease encapsulation v1", &recipient.0],
        );
        let (ciphertext, secret) = EncapsulationKey::new(&(*public_key).into())
            .map_err(|_| PeerError::InvalidPublicKey)?
            .encapsulate_with_rng(&mut ChaCha20Rng::from_seed(*seed));
        Ok(Share {
            recipient,
            ciphertext: ciphertext.into(),
            secret: Zeroizing::new(secret.into()),
        })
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

/// Either side of the exchange with one peer through one gateway.
#[derive(Default)]
pub(super) struct Exchange {
    sent: Option<Share>,
    received: Option<Share>,
    candidate: Option<PairKey>,
    has_sent_ciphertext: bool,
    /// Until then the robot's public key may be in transit, and is not sent again.
    public_key_timeout: MonotonicTime,
    pub(super) last_used_at: MonotonicTime,
}

/// The present time, and the time by which the peer answers a message that is sent now.
pub(super) type ReplyWindow = core::ops::Range<MonotonicTime>;

impl Exchange {
    pub(super) fn get_candidate(&self) -> Option<&PairKey> {
        self.candidate.as_ref()
    }

    /// Returns the message that starts the exchange, or continues it after a timeout.
    pub(super) fn continue_exchange(&mut self, window: ReplyWindow) -> Option<OutboundMessage> {
        match self.candidate {
            Some(_) => self.send_ciphertext(),
            None => self.request_exchange(window),
        }
    }

    pub(super) fn request_exchange(&mut self, window: ReplyWindow) -> Option<OutboundMessage> {
        self.send_public_key(window).map(ExchangeMessage::Request)
    }

    /// Handles `message` and returns the replies.
    pub(super) fn handle_message(
        &mut self,
        keys: &KemKeys,
        window: ReplyWindow,
        message: &ExchangeMessage,
    ) -> Result<[Option<OutboundMessage>; 2], PeerError> {
        match message {
            ExchangeMessage::Request(public_key) | ExchangeMessage::Reply(public_key) => {
                self.sent = Some(keys.encapsulate_share(public_key)?);
                self.has_sent_ciphertext = false;
            }
            ExchangeMessage::Ciphertext(ciphertext) => {
                self.received = Some(keys.decapsulate_share(ciphertext));
            }
        }
        if let (Some(sent), Some(received)) = (&self.sent, &self.received) {
            self.candidate = Some(combine_shares(sent, received));
        }
        Ok(match message {
            ExchangeMessage::Request(_) => [
                self.send_public_key(window).map(ExchangeMessage::Reply),
                self.send_ciphertext(),
            ],
            // The ciphertext waits for the candidate, so that the first key proof cannot overtake it.
            _ if self.candidate.is_some() && !self.has_sent_ciphertext => {
                [None, self.send_ciphertext()]
            }
            _ => [None, None],
        })
    }

    fn send_public_key(&mut self, window: ReplyWindow) -> Option<()> {
        (window.start >= self.public_key_timeout).then(|| {
            self.public_key_timeout = window.end;
        })
    }

    fn send_ciphertext(&mut self) -> Option<OutboundMessage> {
        self.has_sent_ciphertext = true;
        let ciphertext = Box::new(self.sent.as_ref()?.ciphertext);
        Some(ExchangeMessage::Ciphertext(ciphertext))
    }
}

/// One encapsulation: a secret that only its sender and the holder of `recipient` know.
struct Share {
    recipient: Digest,
    ciphertext: Ciphertext,
    secret: Zeroizing<[u8; 32]>,
}

/// Derives the pair key from both encapsulated secrets and the whole transcript.
fn combine_shares(sent: &Share, received: &Share) -> PairKey {
    let mut shares = [sent, received];
    shares.sort_unstable_by_key(|share| share.recipient.0);
    let [first, second] = shares;
    let secrets = Zeroizing::new([*first.secret, *second.secret]);
    let secret = derive_secret(
        secrets.as_flattened(),
        &[
            b"qlease pair key v2",
            &first.recipient.0,
            &second.recipient.0,
            &first.ciphertext,
            &second.ciphertext,
        ],
    );
    PairKey::new(sent.recipient, secret)
}
