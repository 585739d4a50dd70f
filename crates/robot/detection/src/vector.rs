//! Vectors in the plane.

use core::ops::{Add, Mul, Sub};

/// The x and the y component.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vector(pub f64, pub f64);

impl Vector {
    /// Computes the square of the length.
    #[inline]
    pub fn compute_squared_length(self) -> f64 {
        self.0 * self.0 + self.1 * self.1
    }

    /// Computes the Euclidean length.
    #[inline]
    pub fn compute_length(self) -> f64 {
        libm::sqrt(self.compute_squared_length())
    }
}

impl From<[f64; 2]> for Vector {
    #[inline]
    fn from([x, y]: [f64; 2]) -> Self {
        Self(x, y)
    }
}

impl Add for Vector {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0, self.1 + other.1)
    }
}

impl Sub for Vector {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0, self.1 - other.1)
    }
}

impl Mul<f64> for Vector {
    type Output = Self;

    #[inline]
    fn mul(self, factor: f64) -> Self {
        Self(self.0 * factor, self.1 * factor)
    }
}
