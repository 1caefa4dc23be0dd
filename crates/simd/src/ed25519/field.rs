//! Eight field elements. A product is a [`Term`], and a sum is a [`Factor`], so the types admit no
//! formula that overflows a limb.

use std::ops::{Add, Mul, Sub};

use super::backend::Backend;
use super::limbs::{LANE_COUNT, LaneMask, Limbs, Words, create_mask, join_limbs, split_words};

pub(super) const ZERO: Words = [0; 4];
pub(super) const ONE: Words = [1, 0, 0, 0];
pub(super) const HALF: Words = [u64::MAX - 8, u64::MAX, u64::MAX, u64::MAX >> 2];
/// The curve's d, which is -121665 / 121666.
pub(super) const D: Words =
    [0x75eb_4dca_1359_78a3, 0x0070_0a4d_4141_d8ab, 0x8cc7_4079_7779_e898, 0x5203_6cee_2b6f_fe73];
pub(super) const ROOT_OF_MINUS_ONE: Words =
    [0xc4ee_1b27_4a0e_a0b0, 0x2f43_1806_ad2f_e478, 0x2b4d_0099_3dfb_d7a7, 0x2b83_2480_4fc1_df0b];

/// May be added or subtracted.
#[derive(Clone, Copy)]
pub(super) struct Term<B>(B);

/// May be multiplied.
#[derive(Clone, Copy)]
pub(super) struct Factor<B>(B);

impl<B: Backend> Term<B> {
    #[inline(always)]
    pub fn load_limbs(limbs: &Limbs) -> Self {
        Self(B::load_limbs(limbs))
    }

    #[inline(always)]
    pub fn repeat_words(words: Words) -> Self {
        Self::load_limbs(&split_words(&[words; LANE_COUNT]))
    }

    #[inline(always)]
    pub fn store_limbs(self) -> Limbs {
        self.to_factor().0.store_limbs()
    }

    #[inline(always)]
    pub fn to_words(self) -> [Words; LANE_COUNT] {
        join_limbs(&self.store_limbs())
    }

    #[inline(always)]
    pub fn to_factor(self) -> Factor<B> {
        Factor(if B::CARRIES_PRODUCTS { self.0 } else { self.0.carry_limbs() })
    }

    #[inline(always)]
    pub fn find_equal_lanes(self, other: Self) -> LaneMask {
        let differences = (self - other).to_term().to_words();
        create_mask(|lane| differences[lane] == ZERO)
    }

    #[inline(always)]
    pub fn replace_lanes(self, mask: LaneMask, other: Self) -> Self {
        Self(self.0.replace_lanes(mask, &other.0))
    }
}

impl<B: Backend> Factor<B> {
    #[inline(always)]
    pub fn load_limbs(limbs: &Limbs) -> Self {
        Self(B::load_limbs(limbs))
    }

    #[inline(always)]
    pub fn repeat_words(words: Words) -> Self {
        Self(Term::repeat_words(words).0)
    }

    #[inline(always)]
    pub fn to_term(self) -> Term<B> {
        Term(if B::CARRIES_PRODUCTS { self.0.carry_limbs() } else { self.0 })
    }

    #[inline(always)]
    pub fn compute_square(self) -> Term<B> {
        Term(self.0.square_limbs())
    }

    #[inline(always)]
    pub fn replace_lanes(self, mask: LaneMask, other: Self) -> Self {
        Self(self.0.replace_lanes(mask, &other.0))
    }
}

impl<B: Backend> Add for Term<B> {
    type Output = Factor<B>;

    #[inline(always)]
    fn add(self, other: Self) -> Factor<B> {
        Self(self.0.add_limbs(&other.0)).to_factor()
    }
}

impl<B: Backend> Sub for Term<B> {
    type Output = Factor<B>;

    #[inline(always)]
    fn sub(self, other: Self) -> Factor<B> {
        Self(self.0.subtract_limbs(&other.0)).to_factor()
    }
}

impl<B: Backend> Mul for Factor<B> {
    type Output = Term<B>;

    #[inline(always)]
    fn mul(self, other: Self) -> Term<B> {
        Term(self.0.multiply_limbs(&other.0))
    }
}

/// Returns `bases[i]` ^ (2 ^ `square_count`) × `factors[i]`. Independent chains hide each
/// other's latency.
fn square_and_multiply<B: Backend>(
    bases: &[Factor<B>],
    square_count: usize,
    factors: &[Factor<B>],
) -> Vec<Factor<B>> {
    let mut powers = bases.to_vec();
    B::run_kernel(
        #[inline(always)]
        || {
            for _ in 0..square_count {
                for power in &mut powers {
                    *power = power.compute_square().to_factor();
                }
            }
            for (power, factor) in powers.iter_mut().zip(factors) {
                *power = (*power * *factor).to_factor();
            }
        },
    );
    powers
}

/// Raises each of `bases` to (p - 5) / 8 = 2^252 - 3.
pub(super) fn compute_root_powers<B: Backend>(bases: &[Factor<B>]) -> Vec<Factor<B>> {
    // The exponent of `ones_n` is 2^n - 1.
    let ones_2 = square_and_multiply(bases, 1, bases);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, bases);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_25 = square_and_multiply(&ones_20, 5, &ones_5);
    let ones_50 = square_and_multiply(&ones_25, 25, &ones_25);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(&ones_200, 50, &ones_50);
    square_and_multiply(&ones_250, 2, bases)
}

/// Raises each of `values` to p - 2 = 8 (2^252 - 3) + 3.
pub(super) fn compute_inverses<B: Backend>(values: &[Factor<B>]) -> Vec<Factor<B>> {
    square_and_multiply(&compute_root_powers(values), 3, &square_and_multiply(values, 1, values))
}
