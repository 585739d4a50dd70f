//! The authenticated key exchange: one ML-KEM-512 encapsulation to each robot's long-term key.
//!
//! ```text
//! robot A              gateway              robot B
//!    | -- start --------> |                    |
//!    | <- B's public key  | A's public key --> |
//!    | <------------ ciphertexts ------------> |
//!    | <------------ key proofs -------------> |
//! ```
//!
//! Until it restarts, a robot always makes the same encapsulation to one public key. Exchanges that
//! cross, repeat or pass through different gateways therefore derive the same key, and need no IDs.
//!
//! Only the holders of both private keys can derive the result. It is a *candidate* until a fresh key
//! proof verifies under it and a verified grant has the hash of its public key.
//!
//! After a timeout, the exchange continues through the next gateway with only the item that is missing.
//! If it started again, a queue on the radio would double the traffic that causes the queue.

use alloc::boxed::Box;

use ml_kem::ml_kem_512::{DecapsulationKey, EncapsulationKey};
use ml_kem::{Decapsulate, Encapsulate};
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::session::ExchangeMessage;
use qlease_core::{Digest, MonotonicTime};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use super::Neighbour;
use crate::peer::cache::PeerCache;
use crate::peer::error::PeerError;
use crate::peer::key::{PairKey, PublicKey, RobotKey, derive_secret, encode_public_key};

/// An ML-KEM-512 ciphertext (FIPS 203).
type Ciphertext = [u8; 768];

/// The gateway supplies the public keys.
pub(in crate::peer) type OutboundMessage = ExchangeMessage<()>;

/// The expanded form of the robot's own key.
pub(in crate::peer) struct KemKeys {
    private_key: DecapsulationKey,
    public_key: PublicKey,
    /// New at every start, so that the long-term key does not reveal the robot's encapsulated secrets.
    encapsulation_seed: Zeroizing<[u8; 32]>,
}

impl KemKeys {
    pub(in crate::peer) fn new(key: &RobotKey, encapsulation_seed: &[u8; 32]) -> Self {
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

/// The exchange with one peer through one gateway.
#[derive(Default)]
pub(in crate::peer) struct Exchange {
    sent: Option<Share>,
    received: Option<Share>,
    candidate: Option<PairKey>,
    /// Until then the robot's ciphertext may be in transit, and is not sent again.
    ciphertext_timeout: MonotonicTime,
    pub(in crate::peer) last_used_at: MonotonicTime,
}

/// The present time, and the time by which the peer has a message that is sent now.
pub(in crate::peer) type ReplyWindow = core::ops::Range<MonotonicTime>;

impl Neighbour {
    /// Returns the candidate from `gateway`, or else another gateway's.
    pub(in crate::peer) fn get_candidate(
        &self,
        cache: &PeerCache,
        gateway: usize,
    ) -> Option<&PairKey> {
        self.iter_exchanges(cache, gateway)
            .find_map(|exchange| exchange.candidate.as_ref())
    }

    /// Returns the message that asks for the peer's ciphertext, and for its public key if that is missing
    /// or is not the one of its grant.
    pub(in crate::peer) fn request_exchange(
        &self,
        cache: &PeerCache,
        gateway: usize,
    ) -> OutboundMessage {
        let key_hash = self.entry.map(|entry| *cache[entry].key.get_key_hash());
        let exchange = self.iter_exchanges(cache, gateway).next();
        match exchange.and_then(|exchange| exchange.sent.as_ref()) {
            Some(sent) if key_hash.is_none_or(|hash| hash == sent.recipient) => {
                ExchangeMessage::Request
            }
            _ => ExchangeMessage::PublicKey(()),
        }
    }

    /// Handles `message` from `gateway` and returns the reply.
    pub(in crate::peer) fn handle_exchange_message(
        &mut self,
        cache: &PeerCache,
        keys: &KemKeys,
        gateway: usize,
        window: ReplyWindow,
        message: &ExchangeMessage,
    ) -> Result<Option<OutboundMessage>, PeerError> {
        let earlier = self.iter_exchanges(cache, gateway).next();
        let earlier = earlier.map(|exchange| (exchange.sent.clone(), exchange.ciphertext_timeout));
        let exchange = self.mailboxes[gateway].exchange.get_or_insert_default();
        (exchange.sent, exchange.ciphertext_timeout) = earlier.unwrap_or_default();
        exchange.last_used_at = window.start;
        match message {
            ExchangeMessage::PublicKey(key) => exchange.sent = Some(keys.encapsulate_share(key)?),
            ExchangeMessage::Request => {}
            ExchangeMessage::Ciphertext(ciphertext) => {
                exchange.received = Some(keys.decapsulate_share(ciphertext));
            }
        }
        let shares = exchange.sent.as_ref().zip(exchange.received.as_ref());
        exchange.candidate = shares.map(|(sent, received)| combine_shares(sent, received));
        Ok(match (message, &exchange.sent) {
            (ExchangeMessage::Ciphertext(_), _) => None,
            (_, None) => Some(ExchangeMessage::PublicKey(())),
            (_, Some(sent)) => (window.start >= exchange.ciphertext_timeout).then(|| {
                exchange.ciphertext_timeout = window.end;
                ExchangeMessage::Ciphertext(Box::new(sent.ciphertext))
            }),
        })
    }

    /// Iterates over the exchanges that have a public key, starting with that of `gateway`. Another
    /// gateway's counts only if the peer's grant has that key, so that a false key blocks nothing.
    fn iter_exchanges<'a>(
        &'a self,
        cache: &PeerCache,
        gateway: usize,
    ) -> impl Iterator<Item = &'a Exchange> + use<'a> {
        let key_hash = self.entry.map(|entry| *cache[entry].key.get_key_hash());
        (gateway..self.mailboxes.len())
            .chain(0..gateway)
            .filter_map(move |index| {
                let exchange = self.mailboxes[index].exchange.as_deref()?;
                let recipient = exchange.sent.as_ref()?.recipient;
                (index == gateway || Some(recipient) == key_hash).then_some(exchange)
            })
    }
}

/// One encapsulation: a secret that only its sender and the holder of `recipient` know.
#[derive(Clone)]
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
