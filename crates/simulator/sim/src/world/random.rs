//! Random values that are pure functions of the seed, so that any shard can compute any of them.

use qlease_detection::Vector;

/// Separates the uses of one seed.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    ClockOffset,
    ClockRate,
    BootTime,
    AdmittedZones,
    CurrentZone,
    ZonePhase,
    ContactDistance,
    ContactStart,
    ContactDuration,
    Decisions,
    ContactModel,
    CachedPairKey,
    Routes,
    Noise,
    Victims,
    Proxied,
}

/// A counter-based generator: SplitMix64's finalizer applied to each coordinate in turn.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RandomField(u64);

impl RandomField {
    pub(crate) fn new(seed: u64) -> Self {
        Self(mix_bits(seed))
    }

    pub(crate) fn sample_u64(self, stream: Stream, first: u64, second: u64) -> u64 {
        [stream as u64, first, second]
            .into_iter()
            .fold(self.0, |state, word| mix_bits(state ^ word))
    }

    /// Returns a value that is uniform in `[0, 1)`.
    pub(crate) fn sample_fraction(self, stream: Stream, first: u64, second: u64) -> f64 {
        (self.sample_u64(stream, first, second) >> 11) as f64 / (1u64 << 53) as f64
    }
}

/// Consecutive values of one part of a [`RandomField`].
#[derive(Debug)]
pub(crate) struct RandomStream(u64);

impl RandomStream {
    pub(super) fn new(field: RandomField, stream: Stream, first: u64, second: u64) -> Self {
        Self(field.sample_u64(stream, first, second))
    }

    /// Returns a value that is uniform in `[0, 1)`.
    pub(crate) fn sample_fraction(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        (mix_bits(self.0) >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns two independent standard normal values, by the Box-Muller transform.
    pub(crate) fn sample_normal_pair(&mut self) -> Vector {
        let radius = (-2.0 * (1.0 - self.sample_fraction()).ln()).sqrt();
        let (sine, cosine) = (self.sample_fraction() * std::f64::consts::TAU).sin_cos();
        Vector(cosine, sine) * radius
    }
}

fn mix_bits(input: u64) -> u64 {
    let mut value = input.wrapping_add(0x9e37_79b9_7f4a_7c15);
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// The inverse distribution function of a Zipf distribution over ranks from zero.
#[derive(Clone, Debug)]
pub(crate) struct ZipfTable {
    cumulative_weights: Vec<f64>,
}

impl ZipfTable {
    /// `rank_count` must be at least 1.
    pub(crate) fn new(rank_count: usize, exponent: f64) -> Self {
        let mut total = 0.0;
        let add_rank = |rank| {
            total += (rank as f64).powf(-exponent);
            total
        };
        Self {
            cumulative_weights: (1..=rank_count).map(add_rank).collect(),
        }
    }

    /// Maps a uniform `fraction` in `[0, 1)` to a rank.
    pub(crate) fn find_rank(&self, fraction: f64) -> usize {
        let last = self.cumulative_weights.len() - 1;
        let target = fraction * self.cumulative_weights[last];
        self.cumulative_weights
            .partition_point(|&weight| weight <= target)
            .min(last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zipf_frequency_is_inversely_proportional_to_rank() {
        let (field, table) = (RandomField::new(1), ZipfTable::new(10, 1.0));
        let mut counts = [0.0f64; 10];
        for index in 0..200_000 {
            counts[table.find_rank(field.sample_fraction(Stream::Decisions, index, 0))] += 1.0;
        }
        for (rank, count) in counts.iter().enumerate() {
            let ratio = count * (rank + 1) as f64 / counts[0];
            assert!((0.95..1.05).contains(&ratio), "rank {rank}: ratio {ratio}");
        }
    }
}
