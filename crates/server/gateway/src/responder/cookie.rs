//! Stateless address validation, so that a spoofed request cannot direct a large reply at a victim.
//!
//! A cookie is the low byte of its period's number and 56 bits of SipHash-2-4 over that number and
//! the source address, much as in DNS server cookies.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::radio::Cookie;
use qlease_core::{Digest, MonotonicTime};
use siphasher::sip::SipHasher24;

/// The length of a period in microseconds: 5 minutes.
const PERIOD_MICROS: u64 = 300_000_000;

/// The number of periods for which a cookie is accepted. An hour usually spares a robot the extra
/// round trip when it returns to its other gateway.
const VALID_PERIOD_COUNT: u8 = 12;

/// The number of periods before a cookie is replaced, which costs a frame.
const CURRENT_PERIOD_COUNT: u8 = VALID_PERIOD_COUNT / 2;

pub(crate) const COOKIE_LIFETIME_MAX: Duration =
    Duration::from_micros(PERIOD_MICROS * VALID_PERIOD_COUNT as u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CookieStatus {
    Current,
    /// Valid, but due for replacement.
    Outdated,
    Invalid,
}

#[derive(Debug)]
pub(super) struct CookieKey(SipHasher24);

impl CookieKey {
    pub(super) fn new(seed: [u8; 32]) -> Self {
        Self(SipHasher24::new_with_key(
            &Digest::compute("qlease/cookie-key", &seed).get_prefix(),
        ))
    }

    pub(super) fn create_cookie(&self, now: MonotonicTime, address: SocketAddr) -> Cookie {
        self.compute_cookie(now.as_micros() / PERIOD_MICROS, address)
    }

    pub(super) fn check_cookie(
        &self,
        now: MonotonicTime,
        address: SocketAddr,
        cookie: Cookie,
    ) -> CookieStatus {
        let period = now.as_micros() / PERIOD_MICROS;
        let age = (period as u8).wrapping_sub(cookie.0[0]);
        let expected = self.compute_cookie(period.wrapping_sub(age.into()), address);
        // One integer comparison takes constant time.
        match (
            u64::from_le_bytes(cookie.0) == u64::from_le_bytes(expected.0),
            age,
        ) {
            (true, ..CURRENT_PERIOD_COUNT) => CookieStatus::Current,
            (true, CURRENT_PERIOD_COUNT..VALID_PERIOD_COUNT) => CookieStatus::Outdated,
            _ => CookieStatus::Invalid,
        }
    }

    fn compute_cookie(&self, period: u64, address: SocketAddr) -> Cookie {
        let mut hasher = self.0;
        (period, address.ip(), address.port()).hash(&mut hasher);
        Cookie((hasher.finish() << u8::BITS | period & 0xff).to_le_bytes())
    }
}
