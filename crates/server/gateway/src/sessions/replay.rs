//! Sliding windows of sequence numbers, as in IPsec (RFC 4303, section 3.4.3).

use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::MonotonicTime;
use smallvec::SmallVec;

/// The addresses of one robot that have a window. A replay from an earlier address needs that
/// address's cookie, which expires after an hour.
const WINDOW_COUNT_MAX: usize = 8;

/// The most sets by which a forwarded one may be late.
const SET_COUNT_MAX: usize = 8;
/// How long sequences count after the last admitted set. The proofs of earlier sets have then expired,
/// and a robot whose clock was set back is heard again.
const SET_HISTORY_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
struct Window {
    address: SocketAddr,
    highest_sequence: u64,
    /// Bit `i` is set if `highest_sequence - i` was admitted.
    admitted_mask: u64,
}

/// Each address has its own window, so two machines with one key do not discard each other's datagrams.
#[derive(Debug, Default)]
pub(super) struct ReplayFilter {
    /// Least recently used first.
    windows: SmallVec<[Window; 1]>,
}

impl ReplayFilter {
    pub(super) fn get_highest_sequence(&self) -> u64 {
        let sequences = self.windows.iter().map(|window| window.highest_sequence);
        sequences.max().unwrap_or(0)
    }

    /// Records `sequence`, and returns whether it is new for `address`.
    pub(super) fn admit_sequence(&mut self, address: SocketAddr, sequence: u64) -> bool {
        let index = self
            .windows
            .iter()
            .position(|window| window.address == address);
        match index {
            Some(index) => self.windows[index..].rotate_left(1),
            None => {
                if self.windows.len() == WINDOW_COUNT_MAX {
                    self.windows.remove(0);
                }
                self.windows.push(Window {
                    address,
                    highest_sequence: sequence,
                    admitted_mask: 0,
                });
            }
        }
        let window = self
            .windows
            .last_mut()
            .expect("the window of address is last");
        let shift_left = |mask: u64, count: u64| mask.unbounded_shl(count.min(64) as u32);
        let advance = sequence.saturating_sub(window.highest_sequence);
        window.highest_sequence += advance;
        window.admitted_mask = shift_left(window.admitted_mask, advance);
        let new_bit = shift_left(1, window.highest_sequence - sequence) & !window.admitted_mask;
        window.admitted_mask |= new_bit;
        new_bit != 0
    }
}

/// Admits each of a robot's proof sets once, although the radio and the gateways reorder them.
#[derive(Debug, Default)]
pub(super) struct ForwardedSetFilter {
    /// The highest sequences, in ascending order.
    sequences: SmallVec<[u32; SET_COUNT_MAX]>,
    /// The sequence of the newest set that the robot has sent here itself.
    direct_sequence: Option<u32>,
    expiry: MonotonicTime,
}

impl ForwardedSetFilter {
    /// Records the sequence of a forwarded set, and returns whether it is new.
    pub(super) fn admit_sequence(&mut self, now: MonotonicTime, sequence: u32) -> bool {
        if now >= self.expiry {
            *self = Self::default();
        }
        let older_count = self
            .sequences
            .iter()
            .filter(|&&other| is_after(sequence, other))
            .count();
        let is_full = self.sequences.len() == SET_COUNT_MAX;
        if self.sequences.contains(&sequence) || is_full && older_count == 0 {
            return false;
        }
        if is_full {
            self.sequences.remove(0);
        }
        self.sequences
            .insert(older_count - usize::from(is_full), sequence);
        self.expiry = now + SET_HISTORY_DURATION;
        true
    }

    pub(super) fn record_direct_sequence(&mut self, now: MonotonicTime, sequence: u32) {
        (self.direct_sequence, self.expiry) = (Some(sequence), now + SET_HISTORY_DURATION);
    }

    /// Returns whether no set after `sequence` has arrived, forwarded or directly.
    pub(super) fn is_newest(&self, sequence: u32) -> bool {
        let mut newest = self
            .sequences
            .last()
            .into_iter()
            .chain(&self.direct_sequence);
        !newest.any(|&other| is_after(other, sequence))
    }
}

fn is_after(sequence: u32, other: u32) -> bool {
    sequence.wrapping_sub(other).cast_signed() > 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_address_admits_a_sequence_once_and_within_its_window() {
        let mut filter = ReplayFilter::default();
        for (port, sequence, expected) in [
            (1, 100, true),
            (1, 100, false),
            (1, 163, true),
            (1, 101, true),
            (1, 101, false),
            (1, 100, false),
            (1, 99, false),
            (2, 99, true),
            (1, u64::MAX, true),
            (1, 164, false),
            (2, 100, true),
        ] {
            let is_admitted = filter.admit_sequence(([192, 0, 2, 1], port).into(), sequence);
            assert_eq!(is_admitted, expected, "port {port}, sequence {sequence}");
        }
    }
}
