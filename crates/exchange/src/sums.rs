//! The numbers that an exchange adds up over the team, so that no reduction has to follow it.

use std::ops::{Add, AddAssign};

/// Numbers that are added place by place, and wrap around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sums(pub [u64; Self::COUNT]);

impl Sums {
    /// How many numbers there are.
    pub const COUNT: usize = 8;
    pub(crate) const BYTES: usize = Self::COUNT * size_of::<u64>();

    /// Takes up to [`Self::COUNT`] numbers. The rest are zero.
    pub fn of(numbers: impl IntoIterator<Item = u64>) -> Self {
        let mut sums = Self::default();
        numbers.into_iter().enumerate().for_each(|(at, number)| sums.0[at] = number);
        sums
    }

    pub(crate) fn to_bytes(self) -> [u8; Self::BYTES] {
        self.0.map(u64::to_le_bytes).as_flattened().try_into().expect("each number has eight bytes")
    }

    pub(crate) fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        Self::of(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes))
    }
}

impl Add for Sums {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at].wrapping_add(other.0[at])))
    }
}

impl AddAssign for Sums {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}
