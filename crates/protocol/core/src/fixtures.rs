//! Counts signature verifications, for tests and simulations.

use std::cell::Cell;

thread_local! {
    static VERIFICATION_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// Returns the number of signatures that this thread has verified since the previous call. A
/// simulation derives its CPU time from it.
pub fn take_verification_count() -> u32 {
    VERIFICATION_COUNT.take()
}

pub(crate) fn count_verification() {
    VERIFICATION_COUNT.set(VERIFICATION_COUNT.get().saturating_add(1));
}
