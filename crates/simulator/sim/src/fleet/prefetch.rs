//! Loads the next robot's memory while the thread runs the current one.
//!
//! A thread's robots do not fit the CPU caches, and a robot's own loads depend on each other, so
//! they would miss one at a time. `journal/simulator.md` has the gain.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load `value`, but nothing that it points to, into the CPU caches.
#[inline]
pub(super) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(
    unsafe_code,
    reason = "the safe prefetch functions of `std` are unstable"
)]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address has no visible effect.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
