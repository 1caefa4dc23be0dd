//! A systematic Cauchy Reed-Solomon code over GF(2^16).
//!
//! Each parity shard is independent of how many are sent, so the links of a broadcast share one
//! encoding and each takes as many as its loss needs. The field arithmetic and SIMD kernels come
//! from `reed-solomon-simd`. Its own decoder has a fixed cost that is too high for one batch:
//! see `journal/erasure-coding.md`.

use reed_solomon_simd::engine::tables::get_exp_log;
use reed_solomon_simd::engine::utils::xor;
use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, GfElement};

/// Every shard length is a multiple of this.
pub const SHARD_ALIGNMENT: usize = 64;
/// Messages with more data shards get no parity.
pub const MAX_DATA_SHARDS: usize = 512;
pub const MAX_PARITY_SHARDS: usize = 64;

thread_local! {
    static ENGINE: DefaultEngine = DefaultEngine::new();
}

/// A parity shard as received.
pub struct ParityShard {
    /// Below [`MAX_PARITY_SHARDS`].
    pub index: usize,
    pub bytes: Vec<u8>,
}

/// Builds the multiplication tables, so that the first loss does not wait for them.
pub fn initialize_tables() {
    ENGINE.with(|_| ());
}

/// Computes parity shard `parity_index` of `data`, whose last shard is implicitly zero-padded.
pub fn encode_parity(data: &[u8], shard_bytes: usize, parity_index: usize) -> Vec<u8> {
    let mut parity = vec![0; shard_bytes];
    add_data_shards(&mut parity, parity_index, data.chunks(shard_bytes).enumerate());
    parity
}

/// Restores the shards `missing` of `data` from the same number of distinct parity shards.
/// The length of `data` is a multiple of `shard_bytes`.
pub fn restore_shards(
    data: &mut [u8],
    shard_bytes: usize,
    missing: &[usize],
    parity: Vec<ParityShard>,
) {
    let mut equations: Vec<Equation> = Vec::with_capacity(parity.len());
    for ParityShard { index, mut bytes } in parity {
        let known = data.chunks(shard_bytes).enumerate().filter(|(i, _)| !missing.contains(i));
        add_data_shards(&mut bytes, index, known);
        let coefficients =
            missing.iter().map(|i| invert_element(get_denominator(index, *i))).collect();
        equations.push(Equation { coefficients, shard: bytes });
    }
    solve_equations(&mut equations);
    for (index, equation) in missing.iter().zip(&equations) {
        data[index * shard_bytes..][..shard_bytes].copy_from_slice(&equation.shard);
    }
}

/// States that `shard` is the sum of the missing shards times `coefficients`.
#[derive(Clone)]
struct Equation {
    coefficients: Vec<GfElement>,
    shard: Vec<u8>,
}

impl Equation {
    fn scale(&mut self, factor: GfElement) {
        self.coefficients.iter_mut().for_each(|value| *value = multiply_elements(*value, factor));
        scale_shard(&mut self.shard, factor);
    }
}

/// Gauss-Jordan elimination. Every square submatrix of a Cauchy matrix is invertible, so no
/// pivot is zero.
fn solve_equations(equations: &mut [Equation]) {
    for pivot_index in 0..equations.len() {
        let factor = invert_element(equations[pivot_index].coefficients[pivot_index]);
        equations[pivot_index].scale(factor);
        for row_index in (0..equations.len()).filter(|index| *index != pivot_index) {
            let mut term = equations[pivot_index].clone();
            let row = &mut equations[row_index];
            term.scale(row.coefficients[pivot_index]);
            row.coefficients.iter_mut().zip(term.coefficients).for_each(|(sum, x)| *sum ^= x);
            add_shard(&mut row.shard, &term.shard);
        }
    }
}

/// Adds each data shard, divided by its denominator, to `sum`. The kernel multiplies only in
/// place, so `sum` is rescaled between the additions instead of copying each shard.
fn add_data_shards<'a>(
    sum: &mut [u8],
    parity_index: usize,
    shards: impl Iterator<Item = (usize, &'a [u8])>,
) {
    let mut scale = 1;
    for (data_index, shard) in shards {
        let denominator = get_denominator(parity_index, data_index);
        scale_shard(sum, multiply_elements(denominator, invert_element(scale)));
        add_shard(sum, shard);
        scale = denominator;
    }
    scale_shard(sum, invert_element(scale));
}

/// Returns the inverse of the Cauchy matrix's entry, which is never zero.
fn get_denominator(parity_index: usize, data_index: usize) -> GfElement {
    ((MAX_DATA_SHARDS + parity_index) ^ data_index) as GfElement
}

fn add_shard(sum: &mut [u8], shard: &[u8]) {
    let (blocks, remainder) = shard.as_chunks::<SHARD_ALIGNMENT>();
    let (sum_blocks, sum_remainder) = sum.split_at_mut(shard.len() - remainder.len());
    xor(sum_blocks.as_chunks_mut().0, blocks);
    sum_remainder.iter_mut().zip(remainder).for_each(|(sum, byte)| *sum ^= byte);
}

fn scale_shard(shard: &mut [u8], factor: GfElement) {
    let log_factor = get_exp_log().log[usize::from(factor)];
    match factor {
        0 => shard.fill(0),
        _ => ENGINE.with(|engine| engine.mul(shard.as_chunks_mut().0, log_factor)),
    }
}

fn multiply_elements(left: GfElement, right: GfElement) -> GfElement {
    let tables = get_exp_log();
    let log_right = tables.log[usize::from(right)];
    match right {
        0 => 0,
        _ => reed_solomon_simd::engine::tables::mul(left, log_right, &tables.exp, &tables.log),
    }
}

fn invert_element(value: GfElement) -> GfElement {
    let tables = get_exp_log();
    tables.exp[usize::from(GF_MODULUS - tables.log[usize::from(value)])]
}
