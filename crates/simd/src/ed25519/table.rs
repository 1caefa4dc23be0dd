//! Verifies single equations without doublings, from precomputed multiples of the key.
//!
//! A scalar has 64 signed digits of 4 bits, and each lane adds the multiples for eight of them.

use std::sync::OnceLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use super::Equation;
use super::backend::Backend;
use super::decompression::decompress_points;
use super::limbs::{LANE_COUNT, Words, create_mask, parse_words};
use super::point::{AffineRow, ExtendedRow, Points, create_affine_rows, normalize_points};

const DIGIT_BITS: u32 = 4;
const DIGITS_PER_LANE: usize = 8;
const MAGNITUDE_COUNT: usize = 9;

/// The multiples of one key, in 72 KiB.
pub struct KeyTable {
    key: [u8; 32],
    /// Lane `i` of element `j` × [`MAGNITUDE_COUNT`] + `m` is m × 16^(8 i + j) × `key`.
    rows: Vec<[AffineRow; LANE_COUNT]>,
}

/// Returns the canonical encodings of `points`.
fn encode_points<B: Backend>(points: &[Points<B>]) -> Vec<Words> {
    B::run_kernel(
        #[inline(always)]
        || {
            let mut encodings = Vec::with_capacity(points.len() * LANE_COUNT);
            for [x, y] in normalize_points(points) {
                for (x, mut y) in x.to_words().into_iter().zip(y.to_words()) {
                    y[3] |= x[0] << 63;
                    encodings.push(y);
                }
            }
            encodings
        },
    )
}

/// Returns the sum of `steps` in each lane. A step has the lanes in which it is subtracted.
fn sum_steps<B: Backend>(steps: &[([AffineRow; LANE_COUNT], u8)]) -> [ExtendedRow; LANE_COUNT] {
    B::run_kernel(
        #[inline(always)]
        || {
            let mut sum = Points::<B>::create_identity();
            for (rows, negated_lanes) in steps {
                sum.add_affine_rows(rows.each_ref(), *negated_lanes);
            }
            sum.store_rows()
        },
    )
}

pub(super) fn create_table<B: Backend>(key: &[u8; 32]) -> Option<KeyTable> {
    let row = decompress_points::<B>(&[], &[parse_words(key)])?[0];
    let mut point = Points::<B>::from_rows(sum_steps::<B>(&[([row; LANE_COUNT], 0)]).each_ref());
    if encode_points(&[point])[0] != parse_words(key) {
        return None;
    }
    let mut bases: [ExtendedRow; LANE_COUNT] = std::array::from_fn(|_| {
        let row = point.to_rows()[0];
        point.double_points(DIGIT_BITS * DIGITS_PER_LANE as u32);
        row
    });
    let mut multiples = Vec::with_capacity(DIGITS_PER_LANE * MAGNITUDE_COUNT);
    for _ in 0..DIGITS_PER_LANE {
        let mut multiple = Points::<B>::create_identity();
        multiples.push(multiple);
        for _ in 1..MAGNITUDE_COUNT {
            multiple.add_rows(bases.each_ref());
            multiples.push(multiple);
        }
        multiple.double_points(1);
        bases = multiple.to_rows();
    }
    let create_rows = |[x, y]: [_; 2]| {
        B::run_kernel(
            #[inline(always)]
            || create_affine_rows::<B>(x, y),
        )
    };
    Some(KeyTable {
        key: *key,
        rows: normalize_points(&multiples).into_iter().map(create_rows).collect(),
    })
}

impl KeyTable {
    /// Lists the steps that sum to `scalar` × the key, or to its negative. `scalar` is below 2^253.
    fn list_steps(
        &self,
        scalar: &[u8; 32],
        is_negated: bool,
    ) -> impl Iterator<Item = ([AffineRow; LANE_COUNT], u8)> {
        // With 8 added to every digit, none is negative.
        let (mut chunks, mut carry) = ([0; LANE_COUNT], false);
        for (chunk, bytes) in chunks.iter_mut().zip(scalar.as_chunks().0) {
            (*chunk, carry) = u32::from_le_bytes(*bytes).carrying_add(0x8888_8888, carry);
        }
        self.rows.chunks(MAGNITUDE_COUNT).zip(0..).map(move |(multiples, index)| {
            let digits = chunks.map(|chunk| (chunk >> (DIGIT_BITS * index) & 15) as i8 - 8);
            // The copy lets the cache misses of all steps overlap.
            let rows = std::array::from_fn(|lane| {
                multiples[usize::from(digits[lane].unsigned_abs())][lane]
            });
            (rows, create_mask(|lane| (digits[lane] < 0) != is_negated))
        })
    }
}

pub(super) fn verify_each<B: Backend>(equations: &[(&KeyTable, Equation)]) -> Vec<bool> {
    static BASE_TABLE: OnceLock<KeyTable> = OnceLock::new();
    let base_table = BASE_TABLE.get_or_init(|| {
        create_table::<B>(ED25519_BASEPOINT_COMPRESSED.as_bytes()).expect("the base is a point")
    });
    let mut steps = Vec::with_capacity(2 * DIGITS_PER_LANE);
    let mut compute_parts = |(table, equation): &(&KeyTable, Equation)| {
        steps.clear();
        steps.extend(base_table.list_steps(&equation.response, false));
        steps.extend(table.list_steps(equation.reduce_challenge().as_bytes(), true));
        sum_steps::<B>(&steps)
    };
    let compute_commitments = |chunk: &[_]| {
        let parts = Vec::from_iter(chunk.iter().map(&mut compute_parts));
        // From here on each lane has one equation.
        let select_rows = |index| std::array::from_fn(|lane| &parts[lane % parts.len()][index]);
        let mut sum = Points::<B>::from_rows(select_rows(0));
        (1..LANE_COUNT).for_each(|index| sum.add_rows(select_rows(index)));
        sum
    };
    let commitments = Vec::from_iter(equations.chunks(LANE_COUNT).map(compute_commitments));
    let is_valid = |((table, equation), commitment): (&(&KeyTable, Equation), Words)| {
        table.key == equation.key
            && equation.has_canonical_response()
            && parse_words(&equation.commitment) == commitment
    };
    equations.iter().zip(encode_points(&commitments)).map(is_valid).collect()
}
