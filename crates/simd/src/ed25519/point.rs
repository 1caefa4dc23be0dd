//! Eight points of the curve, with the complete formulas of Hisil, Wong, Carter and Dawson.

use super::backend::Backend;
use super::field::{D, Factor, HALF, ONE, Term, ZERO, compute_inverses};
use super::limbs::{LANE_COUNT, LaneMask, Limbs, Line};

/// The limbs of one point, in whole cache lines.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Row<const LINE_COUNT: usize>([Line; LINE_COUNT]);

/// An affine point as (y + x) / 2, (y - x) / 2 and d x y.
pub(super) type AffineRow = Row<2>;
/// A point as X, Y, Z and T.
pub(super) type ExtendedRow = Row<3>;

impl<const LINE_COUNT: usize> Row<LINE_COUNT> {
    #[inline(always)]
    fn split_lanes<B: Backend>(coordinates: &[Limbs]) -> [Self; LANE_COUNT] {
        let lines = coordinates.as_flattened();
        let mut rows = [Self([Line::default(); LINE_COUNT]); LANE_COUNT];
        for line_index in 0..LINE_COUNT {
            let mut block = [&[0; LANE_COUNT]; LANE_COUNT];
            for (slot, line) in block.iter_mut().zip(&lines[LANE_COUNT * line_index..]) {
                *slot = line;
            }
            for (row, line) in rows.iter_mut().zip(&B::transpose_lines(block)) {
                row.0[line_index] = *line;
            }
        }
        rows
    }

    #[inline(always)]
    fn join_lanes<B: Backend, const COUNT: usize>(rows: [&Self; LANE_COUNT]) -> [Limbs; COUNT] {
        let mut coordinates = [Limbs::default(); COUNT];
        for line_index in 0..LINE_COUNT {
            let block = B::transpose_lines(rows.map(|row| &row.0[line_index]));
            let lines = &mut coordinates.as_flattened_mut()[LANE_COUNT * line_index..];
            for (line, value) in lines.iter_mut().zip(&block) {
                *line = *value;
            }
        }
        coordinates
    }
}

#[inline(always)]
pub(super) fn create_affine_rows<B: Backend>(x: Term<B>, y: Term<B>) -> [AffineRow; LANE_COUNT] {
    let half = Factor::repeat_words(HALF);
    let product = (x.to_factor() * y.to_factor()).to_factor() * Factor::repeat_words(D);
    Row::split_lanes::<B>(&[
        ((y + x) * half).store_limbs(),
        ((y - x) * half).store_limbs(),
        product.store_limbs(),
    ])
}

/// Extended coordinates: x = X / Z, y = Y / Z and x y = T / Z.
#[derive(Clone, Copy)]
pub(super) struct Points<B> {
    x: Term<B>,
    y: Term<B>,
    z: Term<B>,
    t: Term<B>,
}

impl<B: Backend> Points<B> {
    #[inline(always)]
    pub fn create_identity() -> Self {
        let (zero, one) = (Term::repeat_words(ZERO), Term::repeat_words(ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[inline(always)]
    pub fn load_rows(rows: [&ExtendedRow; LANE_COUNT]) -> Self {
        let [x, y, z, t] = &Row::join_lanes::<B, 4>(rows);
        Self {
            x: Term::load_limbs(x),
            y: Term::load_limbs(y),
            z: Term::load_limbs(z),
            t: Term::load_limbs(t),
        }
    }

    #[inline(always)]
    pub fn store_rows(&self) -> [ExtendedRow; LANE_COUNT] {
        let Self { x, y, z, t } = self;
        Row::split_lanes::<B>(&[x.store_limbs(), y.store_limbs(), z.store_limbs(), t.store_limbs()])
    }

    #[inline(always)]
    fn multiply_out([e, f, g, h]: [Factor<B>; 4]) -> Self {
        Self { x: e * f, y: g * h, z: f * g, t: e * h }
    }

    /// Adds `rows[i]` to lane `i`, or subtracts it in the lanes of `negated_lanes`.
    #[inline(always)]
    pub fn add_affine_rows(&mut self, rows: [&AffineRow; LANE_COUNT], negated_lanes: LaneMask) {
        let [sum, difference, product] = &Row::join_lanes::<B, 3>(rows);
        let (sum, difference) = (Factor::load_limbs(sum), Factor::load_limbs(difference));
        let a = (self.y - self.x) * difference.replace_lanes(negated_lanes, sum);
        let b = (self.y + self.x) * sum.replace_lanes(negated_lanes, difference);
        let c = self.t.to_factor() * Factor::load_limbs(product);
        let (f, g) = (self.z - c, self.z + c);
        let (f, g) = (f.replace_lanes(negated_lanes, g), g.replace_lanes(negated_lanes, f));
        *self = Self::multiply_out([b - a, f, g, b + a]);
    }

    pub fn add_rows(&mut self, rows: [&ExtendedRow; LANE_COUNT]) {
        B::run_kernel(
            #[inline(always)]
            || {
                let other = Self::load_rows(rows);
                let a = (self.y - self.x) * (other.y - other.x);
                let b = (self.y + self.x) * (other.y + other.x);
                let scaled_t = (other.t + other.t) * Factor::repeat_words(D);
                let c = self.t.to_factor() * scaled_t.to_factor();
                let d = self.z.to_factor() * (other.z + other.z);
                *self = Self::multiply_out([b - a, d - c, d + c, b + a]);
            },
        )
    }

    /// Multiplies the points by 2 ^ `count`.
    pub fn double_points(&mut self, count: u32) {
        B::run_kernel(
            #[inline(always)]
            || {
                for remaining_count in (0..count).rev() {
                    let a = self.x.to_factor().compute_square();
                    let b = self.y.to_factor().compute_square();
                    let c = self.z.to_factor().compute_square();
                    let (g, h) = (a - b, a + b);
                    let e = h.to_term() - (self.x + self.y).compute_square();
                    let f = (c + c).to_term() + g.to_term();
                    (self.x, self.y, self.z) = (e * f, g * h, f * g);
                    // Only an addition reads T.
                    if remaining_count == 0 {
                        self.t = e * h;
                    }
                }
            },
        )
    }

    /// Like [`Self::store_rows`], outside a kernel.
    pub fn to_rows(self) -> [ExtendedRow; LANE_COUNT] {
        B::run_kernel(
            #[inline(always)]
            || self.store_rows(),
        )
    }

    /// Like [`Self::load_rows`], outside a kernel.
    pub fn from_rows(rows: [&ExtendedRow; LANE_COUNT]) -> Self {
        B::run_kernel(
            #[inline(always)]
            || Self::load_rows(rows),
        )
    }

    pub fn find_identity_lanes(&self) -> LaneMask {
        B::run_kernel(
            #[inline(always)]
            || self.x.find_equal_lanes(Term::repeat_words(ZERO)) & self.y.find_equal_lanes(self.z),
        )
    }
}

/// Returns x and y of each of `points`.
pub(super) fn normalize_points<B: Backend>(points: &[Points<B>]) -> Vec<[Term<B>; 2]> {
    B::run_kernel(
        #[inline(always)]
        || {
            let mut denominators = Vec::with_capacity(points.len());
            for point in points {
                denominators.push(point.z.to_factor());
            }
            let mut coordinates = Vec::with_capacity(points.len());
            for (point, inverse) in points.iter().zip(compute_inverses(&denominators)) {
                coordinates.push([point.x.to_factor() * inverse, point.y.to_factor() * inverse]);
            }
            coordinates
        },
    )
}
