//! AVX2: two halves of four lanes, with ten limbs of alternately 26 and 25 bits.
//!
//! The multiplier reads 32 bits, and one operand is multiplied by 19 first. So a limb of a factor
//! may be 3.3 times its radix, which holds a difference. A column then stays below 2^63.
// SAFETY: see the parent module. Every transmutation is between arrays of integers of equal size.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::Backend;
use crate::ed25519::limbs::{LANE_COUNT, LaneMask, Limbs, Line};

type Half = [__m256i; 10];

const ZERO: Half = unsafe { transmute([[0u64; 4]; 10]) };

#[derive(Clone, Copy)]
pub(in crate::ed25519) struct Avx2([Half; 2]);

const fn get_limb_mask(index: usize) -> i64 {
    (1 << (26 - index % 2)) - 1
}

/// Returns the limb at `index` within its radix, and the excess.
#[inline(always)]
fn split_limb(limb: __m256i, index: usize) -> (__m256i, __m256i) {
    unsafe {
        let carry = match index % 2 {
            0 => _mm256_srli_epi64(limb, 26),
            _ => _mm256_srli_epi64(limb, 25),
        };
        (_mm256_and_si256(limb, _mm256_set1_epi64x(get_limb_mask(index))), carry)
    }
}

/// Leaves limbs 1 and 5 at most 2^18 above their radix, and the others within it.
#[inline(always)]
fn carry_half(mut limbs: Half) -> Half {
    // Two chains run in parallel.
    for_each_index!([0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0], |index| unsafe {
        let (low, mut carry) = split_limb(limbs[index], index);
        if index == 9 {
            let triple = _mm256_add_epi64(carry, _mm256_add_epi64(carry, carry));
            carry = _mm256_add_epi64(triple, _mm256_slli_epi64(carry, 4));
        }
        limbs[index] = low;
        limbs[(index + 1) % 10] = _mm256_add_epi64(limbs[(index + 1) % 10], carry);
    });
    limbs
}

/// Adds `left` × `right` to `column`. The instruction is opaque to the compiler, which otherwise
/// computes all products first and spills them.
#[target_feature(enable = "avx2")]
#[inline]
fn add_product(column: &mut __m256i, left: __m256i, right: __m256i) {
    unsafe {
        std::arch::asm!(
            "vpmuludq {product}, {left}, {right}",
            "vpaddq {column}, {column}, {product}",
            product = lateout(ymm_reg) _,
            left = in(ymm_reg) left,
            right = in(ymm_reg) right,
            column = inout(ymm_reg) *column,
            options(nomem, nostack, preserves_flags),
        );
    }
}

/// Returns `limbs` times 19, for the terms above 2^255.
#[inline(always)]
fn wrap_limbs(mut limbs: Half) -> Half {
    for limb in &mut limbs {
        *limb = unsafe { _mm256_mul_epu32(*limb, _mm256_set1_epi64x(19)) };
    }
    limbs
}

#[inline(always)]
fn multiply_half(left: &Half, right: &Half) -> Half {
    let (wrapped, mut columns) = (wrap_limbs(*right), ZERO);
    for_each_pair!([0, 1, 2, 3, 4, 5, 6, 7, 8, 9], |i, j| unsafe {
        // Two odd limbs each start half a bit late.
        let first = if i % 2 + j % 2 == 2 { _mm256_add_epi64(left[i], left[i]) } else { left[i] };
        let second = if i + j < 10 { right[j] } else { wrapped[j] };
        add_product(&mut columns[(i + j) % 10], first, second);
    });
    carry_half(columns)
}

#[inline(always)]
fn square_half(limbs: &Half) -> Half {
    let (wrapped, mut columns) = (wrap_limbs(*limbs), ZERO);
    for_each_pair!([0, 1, 2, 3, 4, 5, 6, 7, 8, 9], |i, j| unsafe {
        if i <= j {
            let first = match usize::from(i < j) + usize::from(i % 2 + j % 2 == 2) {
                0 => limbs[i],
                1 => _mm256_slli_epi64(limbs[i], 1),
                _ => _mm256_slli_epi64(limbs[i], 2),
            };
            let second = if i + j < 10 { limbs[j] } else { wrapped[j] };
            add_product(&mut columns[(i + j) % 10], first, second);
        }
    });
    carry_half(columns)
}

// Inlined, the products of a point addition would not fit the processor's instruction caches.
#[target_feature(enable = "avx2")]
#[inline(never)]
fn multiply_halves(left: &Avx2, right: &Avx2) -> Avx2 {
    Avx2([multiply_half(&left.0[0], &right.0[0]), multiply_half(&left.0[1], &right.0[1])])
}

#[target_feature(enable = "avx2")]
#[inline(never)]
fn square_halves(limbs: &Avx2) -> Avx2 {
    Avx2([square_half(&limbs.0[0]), square_half(&limbs.0[1])])
}

impl Backend for Avx2 {
    const CARRIES_PRODUCTS: bool = true;

    #[inline(always)]
    fn run_kernel<T>(kernel: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2")]
        #[inline(never)]
        fn run_with_avx2<T>(kernel: impl FnOnce() -> T) -> T {
            kernel()
        }
        unsafe { run_with_avx2(kernel) }
    }

    #[inline(always)]
    fn load_limbs(limbs: &Limbs) -> Self {
        unsafe {
            let lines = transmute::<Limbs, [[__m256i; 2]; 5]>(*limbs);
            let mut halves = [[_mm256_setzero_si256(); 10]; 2];
            for (index, line) in lines.iter().enumerate() {
                for (half, limb) in halves.iter_mut().zip(line) {
                    (half[2 * index], half[2 * index + 1]) = split_limb(*limb, 0);
                }
            }
            Self(halves)
        }
    }

    #[inline(always)]
    fn store_limbs(&self) -> Limbs {
        unsafe {
            let mut lines = [[_mm256_setzero_si256(); 2]; 5];
            for (index, line) in lines.iter_mut().enumerate() {
                for (half, limb) in self.0.iter().zip(line) {
                    let high = _mm256_slli_epi64(half[2 * index + 1], 26);
                    *limb = _mm256_add_epi64(half[2 * index], high);
                }
            }
            transmute::<[[__m256i; 2]; 5], Limbs>(lines)
        }
    }

    #[inline(always)]
    fn transpose_lines(lines: [&Line; LANE_COUNT]) -> [Line; LANE_COUNT] {
        unsafe {
            let mut output = [[_mm256_setzero_si256(); 2]; LANE_COUNT];
            for_each_pair!([0, 1], |row_half, column_half| {
                let mut rows = [_mm256_setzero_si256(); 4];
                for (index, row) in rows.iter_mut().enumerate() {
                    *row =
                        transmute::<Line, [__m256i; 2]>(*lines[4 * row_half + index])[column_half];
                }
                let low = [
                    _mm256_unpacklo_epi64(rows[0], rows[1]),
                    _mm256_unpacklo_epi64(rows[2], rows[3]),
                ];
                let high = [
                    _mm256_unpackhi_epi64(rows[0], rows[1]),
                    _mm256_unpackhi_epi64(rows[2], rows[3]),
                ];
                for (offset, [first, second]) in [(0, low), (1, high)] {
                    let index = 4 * column_half + offset;
                    output[index][row_half] = _mm256_permute2x128_si256(first, second, 0x20);
                    output[index + 2][row_half] = _mm256_permute2x128_si256(first, second, 0x31);
                }
            });
            transmute::<[[__m256i; 2]; LANE_COUNT], [Line; LANE_COUNT]>(output)
        }
    }

    #[inline(always)]
    fn carry_limbs(&self) -> Self {
        Self([carry_half(self.0[0]), carry_half(self.0[1])])
    }

    #[inline(always)]
    fn add_limbs(&self, other: &Self) -> Self {
        let mut sum = *self;
        for (limb, other) in sum.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()) {
            *limb = unsafe { _mm256_add_epi64(*limb, *other) };
        }
        sum
    }

    #[inline(always)]
    fn subtract_limbs(&self, other: &Self) -> Self {
        let mut difference = *self;
        for (half, other) in difference.0.iter_mut().zip(&other.0) {
            for index in 0..10 {
                // Each limb of 2p exceeds that of a carried value.
                let bias = 2 * (get_limb_mask(index) - if index == 0 { 18 } else { 0 });
                half[index] = unsafe {
                    let biased = _mm256_add_epi64(half[index], _mm256_set1_epi64x(bias));
                    _mm256_sub_epi64(biased, other[index])
                };
            }
        }
        difference
    }

    #[inline(always)]
    fn multiply_limbs(&self, other: &Self) -> Self {
        unsafe { multiply_halves(self, other) }
    }

    #[inline(always)]
    fn square_limbs(&self) -> Self {
        unsafe { square_halves(self) }
    }

    #[inline(always)]
    fn replace_lanes(&self, mask: LaneMask, other: &Self) -> Self {
        let mut result = *self;
        for (half_index, (half, other)) in result.0.iter_mut().zip(&other.0).enumerate() {
            unsafe {
                let bits = _mm256_setr_epi64x(1, 2, 4, 8);
                let mask = _mm256_set1_epi64x(i64::from(mask >> (4 * half_index)));
                let mask = _mm256_cmpeq_epi64(_mm256_and_si256(mask, bits), bits);
                for index in 0..10 {
                    half[index] = _mm256_blendv_epi8(half[index], other[index], mask);
                }
            }
        }
        result
    }
}
