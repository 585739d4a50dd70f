//! Checked conversions of pointer arguments. `name` is the parameter to name in an error.

use std::ffi::{CStr, c_char};
use std::fmt::Display;
use std::ptr::NonNull;
use std::str::FromStr;

use crate::status::{QleaseStatus, record_error};

const SHORT_TEXT_SIZE_MAX: usize = 64;

#[inline]
pub(crate) fn require_pointer<T>(pointer: Option<T>, name: &str) -> Result<T, QleaseStatus> {
    pointer.ok_or_else(|| reject_argument(name, "pointer is null"))
}

pub(crate) fn reject_argument(name: &str, cause: impl Display) -> QleaseStatus {
    record_error(
        QleaseStatus::InvalidArgument,
        format_args!("{name}: {cause}"),
    )
}

#[inline]
pub(crate) unsafe fn read_text<'a>(
    pointer: *const c_char,
    name: &str,
) -> Result<&'a str, QleaseStatus> {
    require_pointer(NonNull::new(pointer.cast_mut()), name)?;
    // Names are short and ASCII, and the general functions below are seldom in the CPU's caches.
    for size in 0..=SHORT_TEXT_SIZE_MAX {
        // SAFETY: by the crate's contract, and because no earlier byte was NUL.
        match unsafe { pointer.add(size).read() } as u8 {
            0 => {
                // SAFETY: these bytes were read above, and are ASCII.
                return Ok(unsafe {
                    str::from_utf8_unchecked(std::slice::from_raw_parts(pointer.cast(), size))
                });
            }
            0x80.. => break,
            _ => {}
        }
    }
    // SAFETY: the pointer is not null, so the crate's contract makes it a NUL-terminated string.
    unsafe { CStr::from_ptr(pointer) }
        .to_str()
        .map_err(|error| reject_argument(name, error))
}

pub(crate) unsafe fn parse_text<T: FromStr<Err: Display>>(
    pointer: *const c_char,
    name: &str,
) -> Result<T, QleaseStatus> {
    // SAFETY: the crate's contract.
    unsafe { read_text(pointer, name) }?
        .parse()
        .map_err(|error| reject_argument(name, error))
}

/// An empty buffer may be null, as the data of an empty C++ vector is.
pub(crate) unsafe fn read_bytes<'a>(
    pointer: *const u8,
    size: usize,
    name: &str,
) -> Result<&'a [u8], QleaseStatus> {
    // SAFETY: the crate's contract.
    unsafe { read_array(pointer, size, name) }
}

/// Does [`read_bytes`] for `size` elements of any type.
pub(crate) unsafe fn read_array<'a, T>(
    pointer: *const T,
    size: usize,
    name: &str,
) -> Result<&'a [T], QleaseStatus> {
    if size == 0 {
        return Ok(&[]);
    }
    require_pointer(NonNull::new(pointer.cast_mut()), name)?;
    std::alloc::Layout::array::<T>(size)
        .map_err(|_| reject_argument(name, format_args!("size {size} exceeds PTRDIFF_MAX")))?;
    // SAFETY: the pointer is not null, so the crate's contract makes `size` elements readable.
    Ok(unsafe { std::slice::from_raw_parts(pointer, size) })
}

pub(crate) unsafe fn write_bytes(
    bytes: &[u8],
    pointer: *mut u8,
    capacity: usize,
    name: &str,
) -> Result<(), QleaseStatus> {
    if capacity < bytes.len() {
        return Err(record_error(
            QleaseStatus::BufferTooSmall,
            format_args!(
                "{name}: capacity is {capacity} bytes, expected at least {}",
                bytes.len()
            ),
        ));
    }
    require_pointer(NonNull::new(pointer), name)?;
    // SAFETY: the pointer is not null, so the crate's contract makes `capacity` bytes writable.
    unsafe { pointer.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
    Ok(())
}
