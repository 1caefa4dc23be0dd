//! AVX-512 IFMA: five limbs of 51 bits. The multiplier reads 52 bits, so factors must be carried.
//!
//! A limb of a product is below 267 × 2^52, and one of a sum or difference below 2^62.
// SAFETY: see the parent module. Every transmutation is between arrays of integers of equal size.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::Backend;
use crate::ed25519::limbs::{LANE_COUNT, LIMB_MASK, LaneMask, Limbs, Line};

#[derive(Clone, Copy)]
pub(in crate::ed25519) struct Ifma([__m512i; 5]);

impl Ifma {
    /// Folds the upper five of ten `columns` into the lower ones, since 2^255 = 19.
    #[inline(always)]
    fn fold_columns(columns: &[__m512i; 10]) -> Self {
        unsafe {
            let mut limbs = [_mm512_setzero_si512(); 5];
            for (index, limb) in limbs.iter_mut().enumerate() {
                let high = columns[index + 5];
                let triple = _mm512_add_epi64(high, _mm512_add_epi64(high, high));
                let low = _mm512_add_epi64(columns[index], _mm512_slli_epi64(high, 4));
                *limb = _mm512_add_epi64(low, triple);
            }
            Self(limbs)
        }
    }
}

#[inline(always)]
fn double_columns(columns: &mut [__m512i; 10]) {
    for column in columns {
        *column = unsafe { _mm512_add_epi64(*column, *column) };
    }
}

impl Backend for Ifma {
    const CARRIES_PRODUCTS: bool = false;

    #[inline(always)]
    fn run_kernel<T>(kernel: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512f,avx512ifma")]
        #[inline(never)]
        fn run_with_ifma<T>(kernel: impl FnOnce() -> T) -> T {
            kernel()
        }
        unsafe { run_with_ifma(kernel) }
    }

    #[inline(always)]
    fn load_limbs(limbs: &Limbs) -> Self {
        Self(unsafe { transmute::<Limbs, [__m512i; 5]>(*limbs) })
    }

    #[inline(always)]
    fn store_limbs(&self) -> Limbs {
        unsafe { transmute::<[__m512i; 5], Limbs>(self.0) }
    }

    #[inline(always)]
    fn transpose_lines(lines: [&Line; LANE_COUNT]) -> [Line; LANE_COUNT] {
        unsafe {
            let mut pairs = [_mm512_setzero_si512(); 8];
            for index in [0, 2, 4, 6] {
                let first = transmute::<Line, __m512i>(*lines[index]);
                let second = transmute::<Line, __m512i>(*lines[index + 1]);
                pairs[index] = _mm512_unpacklo_epi64(first, second);
                pairs[index + 1] = _mm512_unpackhi_epi64(first, second);
            }
            let mut quads = pairs;
            for index in [0, 1, 4, 5] {
                quads[index] = _mm512_shuffle_i64x2(pairs[index], pairs[index + 2], 0x88);
                quads[index + 2] = _mm512_shuffle_i64x2(pairs[index], pairs[index + 2], 0xdd);
            }
            let mut output = quads;
            for index in 0..4 {
                output[index] = _mm512_shuffle_i64x2(quads[index], quads[index + 4], 0x88);
                output[index + 4] = _mm512_shuffle_i64x2(quads[index], quads[index + 4], 0xdd);
            }
            transmute::<[__m512i; 8], [Line; LANE_COUNT]>(output)
        }
    }

    #[inline(always)]
    fn carry_limbs(&self) -> Self {
        unsafe {
            let mut limbs = self.0;
            for (index, limb) in limbs.iter_mut().enumerate() {
                let low = _mm512_and_si512(*limb, _mm512_set1_epi64(LIMB_MASK as i64));
                let carry = _mm512_srli_epi64(self.0[(index + 4) % 5], 51);
                *limb = match index {
                    0 => _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19)),
                    _ => _mm512_add_epi64(low, carry),
                };
            }
            Self(limbs)
        }
    }

    #[inline(always)]
    fn add_limbs(&self, other: &Self) -> Self {
        let mut sum = *self;
        for index in 0..5 {
            sum.0[index] = unsafe { _mm512_add_epi64(self.0[index], other.0[index]) };
        }
        sum
    }

    #[inline(always)]
    fn subtract_limbs(&self, other: &Self) -> Self {
        let mut difference = *self;
        for index in 0..5 {
            // Each limb of 1,024 p exceeds that of a product.
            let bias = (LIMB_MASK - if index == 0 { 18 } else { 0 }) << 10;
            difference.0[index] = unsafe {
                let biased = _mm512_add_epi64(self.0[index], _mm512_set1_epi64(bias as i64));
                _mm512_sub_epi64(biased, other.0[index])
            };
        }
        difference
    }

    #[inline(always)]
    fn multiply_limbs(&self, other: &Self) -> Self {
        unsafe {
            let mut columns = [_mm512_setzero_si512(); 10];
            for_each_pair!([0, 1, 2, 3, 4], |left, right| {
                let column = &mut columns[left + right + 1];
                *column = _mm512_madd52hi_epu64(*column, self.0[left], other.0[right]);
            });
            // A high half starts at bit 52, which is bit 1 of the next limb.
            double_columns(&mut columns);
            for_each_pair!([0, 1, 2, 3, 4], |left, right| {
                let column = &mut columns[left + right];
                *column = _mm512_madd52lo_epu64(*column, self.0[left], other.0[right]);
            });
            Self::fold_columns(&columns)
        }
    }

    #[inline(always)]
    fn square_limbs(&self) -> Self {
        unsafe {
            // The terms are added by their weight: 4, then 2, then 1.
            let (limbs, mut columns) = (self.0, [_mm512_setzero_si512(); 10]);
            for_each_pair!([0, 1, 2, 3, 4], |left, right| if left < right {
                let column = &mut columns[left + right + 1];
                *column = _mm512_madd52hi_epu64(*column, limbs[left], limbs[right]);
            });
            double_columns(&mut columns);
            for_each_pair!([0, 1, 2, 3, 4], |left, right| if left < right {
                let column = &mut columns[left + right];
                *column = _mm512_madd52lo_epu64(*column, limbs[left], limbs[right]);
            } else if left == right {
                let column = &mut columns[left + right + 1];
                *column = _mm512_madd52hi_epu64(*column, limbs[left], limbs[right]);
            });
            double_columns(&mut columns);
            for (index, limb) in limbs.into_iter().enumerate() {
                columns[2 * index] = _mm512_madd52lo_epu64(columns[2 * index], limb, limb);
            }
            Self::fold_columns(&columns)
        }
    }

    #[inline(always)]
    fn replace_lanes(&self, mask: LaneMask, other: &Self) -> Self {
        let mut result = *self;
        for index in 0..5 {
            result.0[index] = unsafe { _mm512_mask_mov_epi64(self.0[index], mask, other.0[index]) };
        }
        result
    }
}
