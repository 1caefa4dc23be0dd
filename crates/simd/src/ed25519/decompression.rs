//! Decodes points by ZIP-215: y may be at least p, and x = 0 may have either sign.

use std::sync::atomic::{AtomicU64, Ordering};

use super::backend::Backend;
use super::field::{D, Factor, ONE, ROOT_OF_MINUS_ONE, Term, ZERO, compute_root_powers};
use super::limbs::{LANE_COUNT, LaneMask, Words, create_mask, split_words};
use super::point::{AffineRow, create_affine_rows};

/// The roots whose computations are interleaved.
const GROUP_LENGTH: usize = 4 * LANE_COUNT;
/// 8 MiB, of which only the used pages are resident.
const HINT_COUNT: usize = 1 << 18;

#[repr(align(32))]
struct Hint([AtomicU64; 4]);

/// The x of recent keys, by the low bits of y. The curve's equation confirms each before its use,
/// so a collision or a torn entry costs only the square root that the hint would have saved.
static HINTS: [Hint; HINT_COUNT] = [const { Hint([const { AtomicU64::new(0) }; 4]) }; HINT_COUNT];

fn get_hint(encoding: &Words) -> &'static [AtomicU64; 4] {
    &HINTS[encoding[0] as usize % HINT_COUNT].0
}

/// Fills the lanes beyond `numbers` with its first element.
#[inline(always)]
fn fill_lanes(numbers: &[Words]) -> [Words; LANE_COUNT] {
    std::array::from_fn(|lane| *numbers.get(lane).unwrap_or(&numbers[0]))
}

#[inline(always)]
fn load_numbers<B: Backend>(numbers: &[Words]) -> Term<B> {
    Term::load_limbs(&split_words(&fill_lanes(numbers)))
}

/// Returns u and v of the curve's equation, v x² = u.
#[inline(always)]
fn compute_fraction<B: Backend>(encodings: &[Words]) -> (Factor<B>, Factor<B>) {
    let (square, one) =
        (load_numbers(encodings).to_factor().compute_square(), Term::repeat_words(ONE));
    (square - one, square.to_factor() * Factor::repeat_words(D) + one)
}

/// Returns the lanes whose element of `roots` is an x for that of `encodings`.
fn find_valid_lanes<B: Backend>(encodings: &[Words], roots: &[Words]) -> LaneMask {
    B::run_kernel(
        #[inline(always)]
        || {
            let (u, v) = compute_fraction::<B>(encodings);
            let square = load_numbers(roots).to_factor().compute_square();
            (square.to_factor() * v).find_equal_lanes(u.to_term())
        },
    )
}

/// Returns an x of either sign for each of `encodings`, or `None` if one has none.
fn compute_roots<B: Backend>(encodings: &[Words]) -> Option<Vec<Words>> {
    let mut roots = Vec::with_capacity(encodings.len());
    for group in encodings.chunks(GROUP_LENGTH) {
        B::run_kernel(
            #[inline(always)]
            || {
                let mut products = Vec::with_capacity(GROUP_LENGTH / LANE_COUNT);
                for chunk in group.chunks(LANE_COUNT) {
                    let (u, v) = compute_fraction::<B>(chunk);
                    products.push((u * v).to_factor());
                }
                for (chunk, power) in group.chunks(LANE_COUNT).zip(compute_root_powers(&products)) {
                    // If u / v is a square, then it is that of u (u v)^((p - 5) / 8), or its negative.
                    let candidate = compute_fraction(chunk).0 * power;
                    let rotated = candidate.to_factor() * Factor::repeat_words(ROOT_OF_MINUS_ONE);
                    let valid_lanes =
                        find_valid_lanes::<B>(chunk, &candidate.to_words()[..chunk.len()]);
                    let words = rotated.replace_lanes(valid_lanes, candidate).to_words();
                    if find_valid_lanes::<B>(chunk, &words[..chunk.len()]) != LaneMask::MAX {
                        return None;
                    }
                    roots.extend_from_slice(&words[..chunk.len()]);
                }
                Some(())
            },
        )?;
    }
    Some(roots)
}

/// Like [`compute_roots`], for points that are likely to recur.
fn look_up_roots<B: Backend>(encodings: &[Words]) -> Option<Vec<Words>> {
    let load_hint =
        |encoding| get_hint(encoding).each_ref().map(|word| word.load(Ordering::Relaxed));
    let mut roots: Vec<Words> = encodings.iter().map(load_hint).collect();
    let mut missed_indexes = Vec::new();
    for start in (0..encodings.len()).step_by(LANE_COUNT) {
        let indexes = start..encodings.len().min(start + LANE_COUNT);
        let valid_lanes =
            find_valid_lanes::<B>(&encodings[indexes.clone()], &roots[indexes.clone()]);
        missed_indexes.extend(indexes.filter(|index| valid_lanes >> (index - start) & 1 == 0));
    }
    let missed_encodings = Vec::from_iter(missed_indexes.iter().map(|&index| encodings[index]));
    for (index, root) in missed_indexes.into_iter().zip(compute_roots::<B>(&missed_encodings)?) {
        roots[index] = root;
        for (hint, word) in get_hint(&encodings[index]).iter().zip(root) {
            hint.store(word, Ordering::Relaxed);
        }
    }
    Some(roots)
}

fn append_rows<B: Backend>(encodings: &[Words], roots: &[Words], rows: &mut Vec<AffineRow>) {
    B::run_kernel(
        #[inline(always)]
        || {
            for (chunk, roots) in encodings.chunks(LANE_COUNT).zip(roots.chunks(LANE_COUNT)) {
                // A torn hint need not be below p, so the sign is that of its reduction.
                let root = load_numbers::<B>(roots);
                let (roots, lanes) = (root.to_words(), fill_lanes(chunk));
                let negated_lanes = create_mask(|lane| roots[lane][0] & 1 != lanes[lane][3] >> 63);
                let x =
                    root.replace_lanes(negated_lanes, (Term::repeat_words(ZERO) - root).to_term());
                rows.extend_from_slice(&create_affine_rows(x, load_numbers(chunk))[..chunk.len()]);
            }
        },
    )
}

/// Returns the points of `keys` and then those of `commitments`, or `None` if one is no point.
pub(super) fn decompress_points<B: Backend>(
    keys: &[Words],
    commitments: &[Words],
) -> Option<Vec<AffineRow>> {
    let mut rows = Vec::with_capacity(keys.len() + commitments.len());
    append_rows::<B>(keys, &look_up_roots::<B>(keys)?, &mut rows);
    append_rows::<B>(commitments, &compute_roots::<B>(commitments)?, &mut rows);
    Some(rows)
}
