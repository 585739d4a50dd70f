//! Report values that can be infinite.

use std::fmt;

use serde::{Serialize, Serializer};

/// A duration in a report.
///
/// JSON has no infinity, and `null` does not compare with a limit, so an infinite value is written
/// as the largest finite double.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Milliseconds(pub f64);

impl Serialize for Milliseconds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.0.min(f64::MAX))
    }
}

impl fmt::Display for Milliseconds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_finite() {
            write!(formatter, "{:.1} ms", self.0)
        } else {
            formatter.write_str("infinite")
        }
    }
}
