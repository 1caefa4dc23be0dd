//! Sixteen messages at once, one in each lane.
// SAFETY: `hash_group` detects the instructions. Every transmutation is between arrays of integers
// of equal size.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{Block, INITIAL_STATE, Output, ROUND_CONSTANTS};

const LANE_COUNT: usize = 16;
/// With fewer lanes in use, the SHA extensions are faster.
const MIN_USED_LANE_COUNT: usize = 8;

/// Appends the digests of the first of `messages`, which descend in length, and returns how many.
/// Returns `None` if that is impossible or slow.
pub(super) fn hash_group(messages: &[&[Block]], digests: &mut Vec<Output>) -> Option<usize> {
    let group = &messages[..messages.len().min(LANE_COUNT)];
    let block_count: usize = group.iter().map(|blocks| blocks.len()).sum();
    (block_count >= MIN_USED_LANE_COUNT * group[0].len().max(1)
        && is_x86_feature_detected!("avx512bw"))
    .then(|| {
        digests.extend_from_slice(&unsafe { hash_lanes(group) }[..group.len()]);
        group.len()
    })
}

#[inline(always)]
fn transpose_words(rows: &mut [__m512i; LANE_COUNT]) {
    let mut other = *rows;
    unsafe {
        for_each_index!([0, 2, 4, 6, 8, 10, 12, 14], |index| {
            other[index] = _mm512_unpacklo_epi32(rows[index], rows[index + 1]);
            other[index + 1] = _mm512_unpackhi_epi32(rows[index], rows[index + 1]);
        });
        for_each_index!([0, 4, 8, 12], |index| for offset in 0..2 {
            let (first, second) = (other[index + offset], other[index + offset + 2]);
            rows[index + 2 * offset] = _mm512_unpacklo_epi64(first, second);
            rows[index + 2 * offset + 1] = _mm512_unpackhi_epi64(first, second);
        });
        for_each_index!([0, 1, 2, 3, 8, 9, 10, 11], |index| {
            other[index] = _mm512_shuffle_i32x4(rows[index], rows[index + 4], 0x88);
            other[index + 4] = _mm512_shuffle_i32x4(rows[index], rows[index + 4], 0xdd);
        });
        for_each_index!([0, 1, 2, 3, 4, 5, 6, 7], |index| {
            rows[index] = _mm512_shuffle_i32x4(other[index], other[index + 8], 0x88);
            rows[index + 8] = _mm512_shuffle_i32x4(other[index], other[index + 8], 0xdd);
        });
    }
}

#[inline(always)]
fn swap_bytes(words: __m512i) -> __m512i {
    unsafe {
        _mm512_shuffle_epi8(
            words,
            _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203),
        )
    }
}

/// The exclusive or of two rotations and a third operation.
macro_rules! mix_bits {
    ($value:expr, $first:literal, $second:literal, $operation:ident, $third:literal) => {
        _mm512_ternarylogic_epi32(
            _mm512_ror_epi32($value, $first),
            _mm512_ror_epi32($value, $second),
            $operation($value, $third),
            0x96,
        )
    };
}

#[target_feature(enable = "avx512bw")]
#[inline]
fn run_rounds(mut state: [__m512i; 8], mut words: [__m512i; 16]) -> [__m512i; 8] {
    for (group_index, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        if group_index > 0 {
            for_each_index!([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15], |index| {
                let early = mix_bits!(words[(index + 1) % 16], 7, 18, _mm512_srli_epi32, 3);
                let late = mix_bits!(words[(index + 14) % 16], 17, 19, _mm512_srli_epi32, 10);
                let sum = _mm512_add_epi32(words[index], words[(index + 9) % 16]);
                words[index] = _mm512_add_epi32(_mm512_add_epi32(sum, early), late);
            });
        }
        for_each_index!([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15], |index| {
            let [a, b, c, d, e, f, g, h] = state;
            let input = _mm512_add_epi32(words[index], _mm512_set1_epi32(constants[index] as i32));
            let choice = _mm512_ternarylogic_epi32(e, f, g, 0xca);
            let first = _mm512_add_epi32(_mm512_add_epi32(h, input), choice);
            let first = _mm512_add_epi32(first, mix_bits!(e, 6, 11, _mm512_ror_epi32, 25));
            let majority = _mm512_ternarylogic_epi32(a, b, c, 0xe8);
            let second = _mm512_add_epi32(majority, mix_bits!(a, 2, 13, _mm512_ror_epi32, 22));
            state = [_mm512_add_epi32(first, second), a, b, c, _mm512_add_epi32(d, first), e, f, g];
        });
    }
    state
}

#[target_feature(enable = "avx512bw")]
fn hash_lanes(group: &[&[Block]]) -> [Output; LANE_COUNT] {
    let mut state = [_mm512_setzero_si512(); 8];
    for (vector, word) in state.iter_mut().zip(INITIAL_STATE) {
        *vector = _mm512_set1_epi32(word as i32);
    }
    let mut words = [_mm512_setzero_si512(); LANE_COUNT];
    for block_index in 0..group[0].len() {
        let mut used_lanes = 0;
        for_each_index!([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15], |lane| {
            let block = group.get(lane).and_then(|blocks| blocks.get(block_index));
            used_lanes |= u16::from(block.is_some()) << lane;
            words[lane] =
                swap_bytes(unsafe { transmute::<Block, __m512i>(*block.unwrap_or(&[0; 64])) });
        });
        transpose_words(&mut words);
        let mixed = run_rounds(state, words);
        for (vector, mixed) in state.iter_mut().zip(mixed) {
            *vector = _mm512_mask_add_epi32(*vector, used_lanes, *vector, mixed);
        }
    }
    for_each_index!([0, 1, 2, 3, 4, 5, 6, 7], |index| {
        words[index] = swap_bytes(state[index]);
        words[index + 8] = words[index];
    });
    transpose_words(&mut words);
    let mut outputs = [Output::default(); LANE_COUNT];
    for (output, row) in outputs.iter_mut().zip(words) {
        *output = unsafe { transmute::<__m512i, [Output; 2]>(row) }[0];
    }
    outputs
}
