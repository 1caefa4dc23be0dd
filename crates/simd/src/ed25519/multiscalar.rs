//! The sum of many multiples of points, by Pippenger's method with one window in each lane.
//!
//! Lane `i` has bits 16 i to 16 i + 15 of one half of every scalar. For each window it adds the
//! points in descending order of their digit's magnitude. The running sum at the end of magnitude
//! m contains every point whose digit is at least m, so the sum of those running sums is the result.

use super::backend::Backend;
use super::backend::serial::Serial;
use super::limbs::{LANE_COUNT, create_mask};
use super::point::{AffineRow, ExtendedRow, Points};

const CHUNK_BITS: u32 = 16;
/// The ways to divide a chunk into windows, most significant first.
const LAYOUTS: [&[u32]; 3] = [&[4, 4, 4, 4], &[5, 5, 6], &[8, 8]];
const MAX_MAGNITUDE: usize = 128;

/// A short scalar and a bias together fit 128 bits.
pub(super) const SHORT_SCALAR_BITS: u32 = 126;

/// Returns the widths for which `point_count` points cost the least.
fn select_layout(point_count: usize) -> &'static [u32] {
    // Summing a magnitude costs about as much as adding a point.
    let compute_cost = |widths: &&[u32]| {
        widths.iter().map(|width| point_count + (1 << (width - 1))).sum::<usize>()
    };
    LAYOUTS.into_iter().min_by_key(compute_cost).expect("there are layouts")
}

/// Returns the number that has the top bit of every window. After it is added to a scalar, the
/// signed digit of a window is its bits less that bit.
fn compute_bias(widths: &[u32]) -> u128 {
    let widths = widths.iter().cycle().take(LANE_COUNT * widths.len());
    widths.fold(0, |bias, width| bias << width | 1 << (width - 1))
}

/// What one lane adds in one step.
#[derive(Clone, Copy, Default)]
struct Step {
    point_index: u32,
    digit: i8,
}

/// The buffers of one window, which the next one reuses.
#[derive(Default)]
struct Scratch {
    steps: Vec<[Step; LANE_COUNT]>,
    /// By magnitude and lane.
    running_sums: Vec<[ExtendedRow; LANE_COUNT]>,
}

/// Orders the points of each lane by descending magnitude, and returns the count of each magnitude.
fn sort_steps(
    digits: &[[i8; LANE_COUNT]],
    max_magnitude: usize,
    steps: &mut Vec<[Step; LANE_COUNT]>,
) -> [[u32; LANE_COUNT]; MAX_MAGNITUDE + 1] {
    let mut counts = [[0; LANE_COUNT]; MAX_MAGNITUDE + 1];
    for lanes in digits {
        for (lane, digit) in lanes.iter().enumerate() {
            counts[usize::from(digit.unsigned_abs())][lane] += 1;
        }
    }
    let mut offsets = [[0; LANE_COUNT]; MAX_MAGNITUDE + 1];
    for magnitude in (0..max_magnitude).rev() {
        offsets[magnitude] =
            std::array::from_fn(|lane| offsets[magnitude + 1][lane] + counts[magnitude + 1][lane]);
    }
    steps.resize(digits.len(), Default::default());
    for (lanes, point_index) in digits.iter().zip(0..) {
        for (lane, &digit) in lanes.iter().enumerate() {
            let offset = &mut offsets[usize::from(digit.unsigned_abs())][lane];
            steps[*offset as usize][lane] = Step { point_index, digit };
            *offset += 1;
        }
    }
    counts
}

/// Adds the sum of `digits[j][i]` × `points[j]` to lane `i` of `total`.
fn add_window<B: Backend>(
    total: &mut Points<B>,
    points: &[AffineRow],
    digits: &[[i8; LANE_COUNT]],
    width: u32,
    Scratch { steps, running_sums }: &mut Scratch,
) {
    let max_magnitude = 1 << (width - 1);
    let counts = sort_steps(digits, max_magnitude, steps);
    let identity = B::run_kernel(
        #[inline(always)]
        || {
            let mut sum = Points::<B>::create_identity();
            let identity = sum.store_rows();
            if running_sums.len() <= max_magnitude {
                running_sums.resize(max_magnitude + 1, identity);
            }
            for lanes in &*steps {
                let rows = std::array::from_fn(|lane| &points[lanes[lane].point_index as usize]);
                sum.add_affine_rows(rows, create_mask(|lane| lanes[lane].digit < 0));
                // The last store for a magnitude remains. This is cheaper than a branch.
                for (lane, row) in sum.store_rows().iter().enumerate() {
                    running_sums[usize::from(lanes[lane].digit.unsigned_abs())][lane] = *row;
                }
            }
            identity
        },
    );
    let mut rows = identity.each_ref();
    for magnitude in (1..=max_magnitude).rev() {
        for lane in (0..LANE_COUNT).filter(|&lane| counts[magnitude][lane] > 0) {
            rows[lane] = &running_sums[magnitude][lane];
        }
        total.add_rows(rows);
    }
}

/// Returns the sum for each chunk of `halves`, which have the bias of `widths`.
fn sum_chunks<B: Backend>(
    points: &[AffineRow],
    halves: &[u128],
    widths: &[u32],
    scratch: &mut Scratch,
) -> [ExtendedRow; LANE_COUNT] {
    let (mut total, mut shift) = (Points::<B>::create_identity(), CHUNK_BITS);
    for &width in widths {
        total.double_points(if shift == CHUNK_BITS { 0 } else { width });
        shift -= width;
        let compute_digits = |half: &u128| {
            let bytes = half.to_le_bytes();
            let chunks = bytes.as_chunks().0;
            std::array::from_fn(|lane| {
                let bits = u16::from_le_bytes(chunks[lane]) >> shift & ((1 << width) - 1);
                bits.wrapping_sub(1 << (width - 1)) as i8
            })
        };
        let digits = Vec::from_iter(halves.iter().map(compute_digits));
        add_window(&mut total, points, &digits, width, scratch);
    }
    total.to_rows()
}

/// Returns the sum of scalar `j` × `points[j]`. The first scalars are `long_scalars`,
/// as their high and low half, and below 2^253. The others are `short_scalars`, below 2^126.
pub(super) fn sum_multiples<B: Backend>(
    points: &[AffineRow],
    long_scalars: &[[u128; 2]],
    short_scalars: &[u128],
) -> Points<Serial> {
    let (high_widths, low_widths) =
        (select_layout(long_scalars.len()), select_layout(points.len()));
    let (high_bias, low_bias) = (compute_bias(high_widths), compute_bias(low_widths));
    let add_bias = |&[high, low]: &[u128; 2]| {
        let (low, carry) = low.overflowing_add(low_bias);
        (high + high_bias + u128::from(carry), low)
    };
    let (high_halves, mut low_halves): (Vec<_>, Vec<_>) = long_scalars.iter().map(add_bias).unzip();
    low_halves.extend(short_scalars.iter().map(|scalar| scalar + low_bias));
    let scratch = &mut Scratch::default();
    let low_sums = sum_chunks::<B>(points, &low_halves, low_widths, scratch);
    let high_sums = sum_chunks::<B>(points, &high_halves, high_widths, scratch);
    let mut total = Points::from_rows([&high_sums[LANE_COUNT - 1]; LANE_COUNT]);
    for row in low_sums.iter().chain(&high_sums).rev().skip(1) {
        total.double_points(CHUNK_BITS);
        total.add_rows([row; LANE_COUNT]);
    }
    total
}
