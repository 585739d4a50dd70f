//! Copies syncs to the site's other gateways, several to a datagram.
//!
//! A gateway behind NAT or on a wildcard address cannot tell which of the site's addresses is its
//! own. So each datagram has a keyed hash of its destination, and an address whose hash comes back is
//! skipped for a while. Another gateway sees only the hash of its own address, so by reflecting a
//! datagram it loses only its own copies.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::RwLock;
use qlease_core::session::ForwardingBuffer;
use qlease_core::{Digest, MonotonicTime};
use siphasher::sip::SipHasher24;

use crate::Outbox;

/// How long a copy without urgent items waits for others to share its datagram.
const COALESCING_DELAY: Duration = Duration::from_millis(2);

/// How long an own address is skipped. It may then have moved to another host.
const OWN_ADDRESS_LIFETIME: Duration = Duration::from_secs(5);

/// The most destinations: an IPv4 and an IPv6 address for each of a site's eight gateways.
const TARGET_COUNT_MAX: usize = 16;

#[derive(Clone, Copy, Debug)]
struct Target {
    address: SocketAddr,
    path_token: u64,
    skipped_until: MonotonicTime,
}

/// The addresses of the site's gateways, which all responders share.
#[derive(Debug)]
pub(crate) struct ForwardingTargets {
    token_key: SipHasher24,
    targets: RwLock<Vec<Target>>,
}

impl ForwardingTargets {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        let key = Digest::compute("qlease/path-token-key", &seed).get_prefix();
        Self {
            token_key: SipHasher24::new_with_key(&key),
            targets: RwLock::default(),
        }
    }

    /// Replaces the addresses, which may include this gateway's own.
    pub(crate) fn set_addresses(&self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let mut targets = self.targets.write();
        let previous = std::mem::take(&mut *targets);
        for address in addresses {
            let has_address = |target: &Target| target.address == address;
            if targets.len() < TARGET_COUNT_MAX && !targets.iter().any(has_address) {
                let known = previous.iter().copied().find(has_address);
                targets.push(known.unwrap_or_else(|| self.create_target(address)));
            }
        }
    }

    /// Returns whether this gateway sent the datagram with `path_token`, and if so skips its address.
    pub(crate) fn detect_loop(&self, now: MonotonicTime, path_token: u64) -> bool {
        let has_token = |target: &Target| target.path_token == path_token;
        let is_loop = self.targets.read().iter().any(has_token);
        if is_loop && let Some(target) = self.targets.write().iter_mut().find(|t| has_token(t)) {
            target.skipped_until = now + OWN_ADDRESS_LIFETIME;
        }
        is_loop
    }

    fn create_target(&self, address: SocketAddr) -> Target {
        let mut hasher = self.token_key;
        (address.ip(), address.port()).hash(&mut hasher);
        Target {
            address,
            path_token: hasher.finish(),
            skipped_until: MonotonicTime::ZERO,
        }
    }
}

/// The copies that one responder has not sent yet.
#[derive(Debug, Default)]
pub(crate) struct Forwarder {
    buffer: ForwardingBuffer,
    deadline: Option<MonotonicTime>,
}

impl Forwarder {
    pub(crate) fn queue_copy(&mut self, now: MonotonicTime, copy: &[u8], is_urgent: bool) {
        self.buffer.push_copy(copy);
        let deadline = now + COALESCING_DELAY * u32::from(!is_urgent);
        self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
    }

    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.deadline
    }

    pub(crate) fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        targets: &ForwardingTargets,
        outbox: &mut Outbox,
    ) {
        if self.deadline.take_if(|deadline| *deadline <= now).is_none() {
            return;
        }
        for target in targets.targets.read().iter() {
            if target.skipped_until <= now {
                outbox.write_burst(target.address.into(), |output| {
                    self.buffer.encode(target.path_token, output)
                });
            }
        }
        self.buffer.clear();
    }
}
