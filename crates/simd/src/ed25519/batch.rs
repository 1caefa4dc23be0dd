//! Checks a random linear combination of equations: 8 Σ z (R + k A - s B) = 0.

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use rand::RngExt;

use super::Equation;
use super::backend::Backend;
use super::decompression::decompress_points;
use super::limbs::parse_words;
use super::multiscalar::{SHORT_SCALAR_BITS, sum_multiples};

/// A sum of products that is reduced only once. Each has 379 bits, so it cannot overflow.
#[derive(Default)]
struct WideSum([u64; 8]);

impl WideSum {
    fn add_product(&mut self, short_factor: u128, long_factor: &[u8; 32]) {
        let words = parse_words(long_factor);
        for (offset, factor) in
            [short_factor as u64, (short_factor >> 64) as u64].into_iter().enumerate()
        {
            let mut carry = 0;
            for (index, sum) in self.0[offset..].iter_mut().enumerate() {
                (*sum, carry) =
                    factor.carrying_mul_add(*words.get(index).unwrap_or(&0), *sum, carry);
            }
        }
    }

    fn reduce_sum(&self) -> Scalar {
        let bytes = self.0.map(u64::to_le_bytes);
        Scalar::from_bytes_mod_order_wide(bytes.as_flattened().try_into().expect("8 words"))
    }
}

fn split_scalar(scalar: Scalar) -> [u128; 2] {
    let halves = scalar.as_bytes().as_chunks().0;
    [halves[1], halves[0]].map(u128::from_le_bytes)
}

pub(super) fn verify_batch<B: Backend>(equations: &[Equation]) -> bool {
    if !equations.iter().all(Equation::has_canonical_response) {
        return false;
    }
    let keys = equations.iter().map(|equation| &equation.key);
    let keys =
        Vec::from_iter(keys.chain([ED25519_BASEPOINT_COMPRESSED.as_bytes()]).map(parse_words));
    let commitments =
        Vec::from_iter(equations.iter().map(|equation| parse_words(&equation.commitment)));
    let Some(points) = decompress_points::<B>(&keys, &commitments) else { return false };

    let mut generator = rand::rng();
    let weights = equations.iter().map(|_| generator.random::<u128>() >> (128 - SHORT_SCALAR_BITS));
    let weights = Vec::from_iter(weights);
    let (mut key_scalars, mut response_sum) = (Vec::with_capacity(keys.len()), WideSum::default());
    for (equation, &weight) in equations.iter().zip(&weights) {
        let mut product = WideSum::default();
        product.add_product(weight, equation.reduce_challenge().as_bytes());
        key_scalars.push(split_scalar(product.reduce_sum()));
        response_sum.add_product(weight, &equation.response);
    }
    key_scalars.push(split_scalar(-response_sum.reduce_sum()));

    let mut total = sum_multiples::<B>(&points, &key_scalars, &weights);
    total.double_points(3);
    total.find_identity_lanes() & 1 == 1
}
