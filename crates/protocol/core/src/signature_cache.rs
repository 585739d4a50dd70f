//! Lets the robot cores of one process verify each signature once.

use alloc::boxed::Box;
use std::sync::{Mutex, OnceLock};

use crate::{Digest, SignatureSuite};

/// The signatures of about 200 certificates.
const ENTRY_COUNT: usize = 1024;

/// The digests of recent valid signatures, each with its key and message.
static ENTRIES: OnceLock<Box<[Mutex<Option<Digest>>]>> = OnceLock::new();

/// Makes this process remember valid signatures. It shortens the start of a proxy's 2,000 cores, which
/// all verify the same ones. It is off because it only adds a hash for a single core, and would hide the
/// cost of each simulated robot. See `journal/vehicle-proxy.md`.
pub fn enable_signature_cache() {
    ENTRIES.get_or_init(|| (0..ENTRY_COUNT).map(|_| Mutex::default()).collect());
}

/// Returns the result of `verify`, which must depend only on `inputs`: suite, key, message and signature.
pub(crate) fn verify_once(
    inputs: (SignatureSuite, &[u8], &[u8], &[u8]),
    verify: impl FnOnce() -> bool,
) -> bool {
    let Some(entries) = ENTRIES.get() else {
        return verify();
    };
    let digest = Digest::compute("qlease/verified-signature", &inputs);
    let entry = &entries[usize::from(u16::from_le_bytes(digest.get_prefix())) % ENTRY_COUNT];
    if entry.lock().is_ok_and(|entry| *entry == Some(digest)) {
        return true;
    }
    let is_valid = verify();
    if is_valid && let Ok(mut entry) = entry.lock() {
        *entry = Some(digest);
    }
    is_valid
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_valid_inputs_skip_the_verification() {
        enable_signature_cache();
        let check_inputs = |[key, message, signature]: [&[u8]; 3], result| {
            verify_once((SignatureSuite::MlDsa44, key, message, signature), || {
                result
            })
        };
        assert!(check_inputs([b"ab", b"c", b"d"], true));
        assert!(check_inputs([b"ab", b"c", b"d"], false));
        for inputs in [
            [&b"a"[..], b"bc", b"d"],
            [b"ab", b"c", b"e"],
            [b"ab", b"c", b"e"],
        ] {
            assert!(!check_inputs(inputs, false));
        }
    }
}
