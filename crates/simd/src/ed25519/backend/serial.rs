//! One element in 64-bit registers, for points that are equal in all lanes. It needs no special
//! instructions.

use super::Backend;
use crate::ed25519::limbs::{LANE_COUNT, LIMB_MASK, LaneMask, Limbs, Line};

#[derive(Clone, Copy)]
pub(in crate::ed25519) struct Serial([u64; 5]);

impl Serial {
    /// Factors have limbs below 2^53, so each of `columns` is below 2^113.
    #[inline(always)]
    fn carry_columns(columns: [u128; 5]) -> Self {
        let carry_limb = |index: usize| {
            let carry = (columns[(index + 4) % 5] >> 51) as u64;
            // The last column has no term that was multiplied by 19.
            (columns[index] as u64 & LIMB_MASK) + if index == 0 { 19 * carry } else { carry }
        };
        Self(std::array::from_fn(carry_limb)).carry_limbs()
    }
}

impl Backend for Serial {
    const CARRIES_PRODUCTS: bool = true;

    fn run_kernel<T>(kernel: impl FnOnce() -> T) -> T {
        kernel()
    }

    #[inline(always)]
    fn load_limbs(limbs: &Limbs) -> Self {
        Self(limbs.map(|line| line[0]))
    }

    #[inline(always)]
    fn store_limbs(&self) -> Limbs {
        self.0.map(|limb| [limb; LANE_COUNT])
    }

    #[inline(always)]
    fn transpose_lines(lines: [&Line; LANE_COUNT]) -> [Line; LANE_COUNT] {
        std::array::from_fn(|index| lines.map(|line| line[index]))
    }

    #[inline(always)]
    fn carry_limbs(&self) -> Self {
        Self(std::array::from_fn(|index| {
            let carry = self.0[(index + 4) % 5] >> 51;
            (self.0[index] & LIMB_MASK) + if index == 0 { 19 * carry } else { carry }
        }))
    }

    #[inline(always)]
    fn add_limbs(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] + other.0[index]))
    }

    #[inline(always)]
    fn subtract_limbs(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| {
            self.0[index] + 2 * (LIMB_MASK - if index == 0 { 18 } else { 0 }) - other.0[index]
        }))
    }

    #[inline(always)]
    fn multiply_limbs(&self, other: &Self) -> Self {
        let mut columns = [0; 5];
        for_each_pair!([0, 1, 2, 3, 4], |i, j| {
            let second = if i + j < 5 { other.0[j] } else { 19 * other.0[j] };
            columns[(i + j) % 5] += u128::from(self.0[i]) * u128::from(second);
        });
        Self::carry_columns(columns)
    }

    #[inline(always)]
    fn square_limbs(&self) -> Self {
        let mut columns = [0; 5];
        for_each_pair!([0, 1, 2, 3, 4], |i, j| if i <= j {
            let second = if i + j < 5 { self.0[j] } else { 19 * self.0[j] };
            columns[(i + j) % 5] += u128::from(self.0[i] << u32::from(i < j)) * u128::from(second);
        });
        Self::carry_columns(columns)
    }

    #[inline(always)]
    fn replace_lanes(&self, mask: LaneMask, other: &Self) -> Self {
        if mask & 1 == 1 { *other } else { *self }
    }
}
