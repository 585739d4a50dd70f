//! Starts to load memory into the CPU cache, so that several cache misses overlap.

const CACHE_LINE_SIZE: usize = 64;

pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let misalignment = start.addr() % CACHE_LINE_SIZE;
    for offset in (0..misalignment + size_of_val(value)).step_by(CACHE_LINE_SIZE) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}
