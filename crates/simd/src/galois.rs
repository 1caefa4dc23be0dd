//! The product of a matrix and rows of bytes, in GF(2^8) with the polynomial 0x11d.
//!
//! A shard has about 100 bytes, so a library's call for each weight costs more than its work.
// SAFETY: `multiply_rows` detects the instructions. Every transmutation is between arrays of
// integers of equal size.
#![allow(unsafe_code)]
#![cfg_attr(not(target_arch = "x86_64"), allow(unused))]

#[cfg(target_arch = "x86_64")]
use std::{arch::x86_64::*, mem::transmute};

/// A row is a whole number of these.
pub type Chunk = [u8; 64];

const fn multiply_bytes(mut left: u8, mut right: u8) -> u8 {
    let mut product = 0;
    while right > 0 {
        product ^= left * (right & 1);
        (left, right) = ((left << 1) ^ (0x1d * (left >> 7)), right >> 1);
    }
    product
}

/// What the instructions need to multiply by one weight.
#[derive(Clone, Copy)]
struct Multiplier {
    /// Byte 7 - i selects the input bits whose parity is bit i of the product.
    matrix: u64,
    /// The products with each low and each high half of a byte.
    tables: [[u8; 16]; 2],
}

static MULTIPLIERS: [Multiplier; 256] = {
    let mut multipliers = [Multiplier { matrix: 0, tables: [[0; 16]; 2] }; 256];
    let mut counter = 0;
    while counter < 256 * 64 {
        let (weight, index) = ((counter / 64) as u8, counter % 64);
        let multiplier = &mut multipliers[weight as usize];
        let bit = multiply_bytes(weight, 1 << (index % 8)) >> (7 - index / 8) & 1;
        multiplier.matrix |= (bit as u64) << index;
        let (half, digit) = (index / 16 % 2, index % 16);
        multiplier.tables[half][digit] = multiply_bytes(weight, (digit << (4 * half)) as u8);
        counter += 1;
    }
    multipliers
};

/// Sets row `i` of `outputs` to the sum of `weights[i][j]` × row `j` of `inputs`. Each row has
/// `row_length` chunks. Returns false, without effect, if the processor lacks the instructions.
#[must_use]
pub fn multiply_rows(
    weights: &[u8],
    inputs: &[Chunk],
    outputs: &mut [Chunk],
    row_length: usize,
) -> bool {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("gfni") {
        unsafe { multiply_with_gfni(weights, inputs, outputs, row_length) };
        return true;
    } else if is_x86_feature_detected!("avx2") {
        unsafe { multiply_with_avx2(weights, inputs, outputs, row_length) };
        return true;
    }
    false
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512bw,gfni")]
fn multiply_with_gfni(weights: &[u8], inputs: &[Chunk], outputs: &mut [Chunk], row_length: usize) {
    for (row, output) in
        weights.chunks(inputs.len() / row_length).zip(outputs.chunks_mut(row_length))
    {
        for (column, chunk) in output.iter_mut().enumerate() {
            let mut sum = _mm512_setzero_si512();
            for (index, &weight) in row.iter().enumerate() {
                let input =
                    unsafe { transmute::<Chunk, __m512i>(inputs[index * row_length + column]) };
                let matrix = _mm512_set1_epi64(MULTIPLIERS[usize::from(weight)].matrix as i64);
                sum = _mm512_xor_si512(sum, _mm512_gf2p8affine_epi64_epi8(input, matrix, 0));
            }
            *chunk = unsafe { transmute::<__m512i, Chunk>(sum) };
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn multiply_with_avx2(weights: &[u8], inputs: &[Chunk], outputs: &mut [Chunk], row_length: usize) {
    let low_bits = _mm256_set1_epi8(15);
    for (row, output) in
        weights.chunks(inputs.len() / row_length).zip(outputs.chunks_mut(row_length))
    {
        for (column, chunk) in output.iter_mut().enumerate() {
            let mut sums = [_mm256_setzero_si256(); 2];
            for (index, &weight) in row.iter().enumerate() {
                let halves = unsafe {
                    transmute::<Chunk, [__m256i; 2]>(inputs[index * row_length + column])
                };
                let tables = MULTIPLIERS[usize::from(weight)].tables;
                let [low, high] = unsafe { transmute::<[[u8; 16]; 2], [__m128i; 2]>(tables) };
                let (low, high) =
                    (_mm256_broadcastsi128_si256(low), _mm256_broadcastsi128_si256(high));
                for (sum, input) in sums.iter_mut().zip(halves) {
                    let low = _mm256_shuffle_epi8(low, _mm256_and_si256(input, low_bits));
                    let high_bits = _mm256_and_si256(_mm256_srli_epi16(input, 4), low_bits);
                    *sum = _mm256_xor_si256(
                        *sum,
                        _mm256_xor_si256(low, _mm256_shuffle_epi8(high, high_bits)),
                    );
                }
            }
            *chunk = unsafe { transmute::<[__m256i; 2], Chunk>(sums) };
        }
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use rustfs_erasure_codec::galois_8;

    use super::*;

    #[test]
    fn every_product_matches_the_library() {
        // Two rows, each with all 256 values, and every weight for both.
        let bytes = Vec::from_iter((0..=255u8).chain((0..=255).rev()));
        let weights = Vec::from_iter((0..=255u8).flat_map(|weight| [weight, weight ^ 0x35]));
        let compute_row = |row: &[u8]| {
            let compute_byte =
                |byte: u8| galois_8::mul(row[0], byte) ^ galois_8::mul(row[1], !byte);
            Vec::from_iter((0..=255).map(compute_byte))
        };
        let expected = Vec::from_iter(weights.chunks(2).flat_map(compute_row));
        if is_x86_feature_detected!("avx2") {
            let mut outputs = [[[1; 64]; 4 * 256]; 2];
            assert!(multiply_rows(&weights, bytes.as_chunks().0, &mut outputs[0], 4));
            unsafe { multiply_with_avx2(&weights, bytes.as_chunks().0, &mut outputs[1], 4) };
            assert!(outputs.iter().all(|output| output.as_flattened() == expected));
        }
    }
}
