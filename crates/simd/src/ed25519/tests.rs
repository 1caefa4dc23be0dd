//! Compares each backend with `curve25519-dalek` and with integer arithmetic. The tests of
//! `wulan-types` add the edge cases of ZIP-215.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::backend::serial::Serial;
use super::backend::{Backend, Instructions, run_with_backend};
use super::decompression::decompress_points;
use super::field::Term;
use super::limbs::{LANE_COUNT, LIMB_MASK, Limbs, parse_words};
use super::multiscalar::{SHORT_SCALAR_BITS, sum_multiples};
use super::{Equation, Verifier};

fn create_scalar(generator: &mut ChaCha8Rng) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&generator.random())
}

fn create_equation(generator: &mut ChaCha8Rng, secret: Scalar) -> Equation {
    let (nonce, challenge) = (create_scalar(generator), generator.random());
    Equation {
        key: EdwardsPoint::mul_base(&secret).compress().0,
        commitment: EdwardsPoint::mul_base(&nonce).compress().0,
        response: (nonce + Scalar::from_bytes_mod_order_wide(&challenge) * secret).to_bytes(),
        challenge,
    }
}

fn flip_random_bit(generator: &mut ChaCha8Rng, mut equation: Equation) -> Equation {
    let Equation { key, commitment, response, challenge } = &mut equation;
    let fields: [&mut [u8]; 4] = [key, commitment, response, challenge];
    fields[generator.random_range(0..4)][generator.random_range(0..32)] ^=
        1 << generator.random_range(0..8);
    equation
}

fn check_field<B: Backend>(lane_count: usize) {
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let modulus = (BigUint::from(1u8) << 255u32) - 19u8;
    let convert_limbs = |limbs: &Limbs, lane: usize| {
        limbs.iter().rev().fold(BigUint::ZERO, |sum, line| (sum << 51u32) + line[lane]) % &modulus
    };
    for round in 0..2_000 {
        // Carries go wrong at the extremes, which random limbs never reach.
        let mut create_limb = || {
            let extremes = [LIMB_MASK + (1 << 45), 0, LIMB_MASK, LIMB_MASK - 18, 1, 1 << 26];
            let index = generator.random_range(0..1 + round % 8);
            extremes.get(index).copied().unwrap_or_else(|| generator.random::<u64>() & LIMB_MASK)
        };
        let inputs = [(); 4].map(|_| [(); 5].map(|_| [(); LANE_COUNT].map(|_| create_limb())));
        let outputs = B::run_kernel(
            #[inline(always)]
            || {
                let [a, b, c, d] = inputs.each_ref().map(Term::<B>::load_limbs);
                let (product, square) = ((a - b) * (c - d), (a - d).compute_square());
                let chained = (product - square) * (product + square);
                [a, product, square, chained, (square - product).to_term()].map(Term::to_words)
            },
        );
        for lane in 0..lane_count {
            let [a, b, c, d] = inputs.each_ref().map(|limbs| convert_limbs(limbs, lane));
            let subtract = |left: &BigUint, right: &BigUint| left + &modulus - right % &modulus;
            let (product, square) = (subtract(&a, &b) * subtract(&c, &d), subtract(&a, &d).pow(2));
            let chained = subtract(&product, &square) * (&product + &square);
            let difference = subtract(&square, &product);
            for (output, expected) in outputs.iter().zip([a, product, square, chained, difference])
            {
                let actual =
                    BigUint::from_bytes_le(output[lane].map(u64::to_le_bytes).as_flattened());
                assert_eq!(actual, expected % &modulus, "round {round}, lane {lane}");
            }
        }
    }
}

#[test]
fn field_arithmetic_matches_integers_at_the_limits_of_the_limbs() {
    for instructions in Instructions::list_supported() {
        run_with_backend!(instructions, check_field(LANE_COUNT));
    }
    check_field::<Serial>(1);
}

fn check_decompression<B: Backend>() {
    let mut generator = ChaCha8Rng::seed_from_u64(2);
    for index in 0..400 {
        let mut encoding: [u8; 32] = generator.random();
        if index < 64 {
            // The values of y around p, with either sign.
            encoding = [0xff; 32];
            (encoding[0], encoding[31]) = (0xe0 + index as u8 / 2, 0x7f | (index as u8) << 7);
        }
        let expected = CompressedEdwardsY(encoding).decompress().is_some();
        // The second lookup of a key finds its hint.
        for _ in 0..2 {
            assert_eq!(decompress_points::<B>(&[parse_words(&encoding)], &[]).is_some(), expected);
        }
    }
}

#[test]
fn decompression_accepts_the_same_encodings_as_the_reference() {
    for instructions in Instructions::list_supported() {
        run_with_backend!(instructions, check_decompression());
    }
}

fn check_sums<B: Backend>() {
    let mut generator = ChaCha8Rng::seed_from_u64(3);
    let fill_bytes = |byte| u128::from_le_bytes([byte; 16]);
    let extremes = [0, 1, u128::MAX, fill_bytes(0x7f), fill_bytes(0x80), fill_bytes(0x77)];
    for (count, round) in
        [1, 2, 9, 30, 70, 300].into_iter().flat_map(|count| (0..4).map(move |round| (count, round)))
    {
        let points = (0..2 * count).map(|_| EdwardsPoint::mul_base(&create_scalar(&mut generator)));
        let mut points: Vec<_> = points.collect();
        // Equal and opposite points meet the cases that incomplete formulas get wrong.
        points[count] = if round % 2 == 0 { points[0] } else { -points[0] };
        let mut create_half = || match generator.random_range(0..3) < round {
            true => extremes[generator.random_range(0..extremes.len())],
            false => generator.random(),
        };
        let mut long_scalars =
            Vec::from_iter((0..count).map(|_| [create_half() >> 3, create_half()]));
        let short_scalars =
            Vec::from_iter((0..count).map(|_| create_half() >> (128 - SHORT_SCALAR_BITS)));
        let shift = Scalar::from(u128::MAX) + Scalar::ONE;
        let scalars =
            (long_scalars.iter().copied().chain(short_scalars.iter().map(|&low| [0, low])))
                .map(|[high, low]| Scalar::from(high) * shift + Scalar::from(low));
        points.insert(0, -EdwardsPoint::vartime_multiscalar_mul(scalars, &points));
        let encodings = Vec::from_iter(points.iter().map(|point| parse_words(&point.compress().0)));
        let rows = decompress_points::<B>(&encodings[..count], &encodings[count..]).unwrap();
        long_scalars.insert(0, [0, 1]);
        assert_eq!(
            sum_multiples::<B>(&rows, &long_scalars, &short_scalars).find_identity_lanes(),
            0xff
        );
        long_scalars[1][1] ^= 1;
        assert_eq!(
            sum_multiples::<B>(&rows, &long_scalars, &short_scalars).find_identity_lanes(),
            0
        );
    }
}

#[test]
fn sums_of_multiples_match_the_reference_in_every_layout() {
    for instructions in Instructions::list_supported() {
        run_with_backend!(instructions, check_sums());
    }
}

#[test]
fn one_altered_bit_fails_a_batch_at_any_index() {
    let mut generator = ChaCha8Rng::seed_from_u64(4);
    let secrets = Vec::from_iter((0..200).map(|_| create_scalar(&mut generator)));
    let equations =
        Vec::from_iter(secrets.iter().map(|&secret| create_equation(&mut generator, secret)));
    for verifier in Verifier::list_supported() {
        assert!(verifier.verify_batch(&[]));
        for count in (1..=35).chain([200]) {
            assert!(verifier.verify_batch(&equations[..count]), "{count} equations");
            for index in (0..count).rev().step_by(1 + count / 12) {
                let mut altered = equations[..count].to_vec();
                altered[index] = flip_random_bit(&mut generator, altered[index]);
                assert!(!verifier.verify_batch(&altered), "index {index} of {count}");
            }
        }
    }
}

#[test]
fn tables_accept_exactly_the_equations_that_hold_without_the_cofactor() {
    let mut generator = ChaCha8Rng::seed_from_u64(5);
    let secret = create_scalar(&mut generator);
    for (verifier, torsion) in
        Verifier::list_supported().flat_map(|verifier| EIGHT_TORSION.map(|point| (verifier, point)))
    {
        let key = EdwardsPoint::mul_base(&secret) + torsion;
        let table = verifier.create_table(&key.compress().0).unwrap();
        for count in [0, 1, 8, 11, 40] {
            let (equations, expected): (Vec<_>, Vec<_>) = (0..count)
                .map(|_| {
                    let equation = Equation {
                        key: key.compress().0,
                        ..create_equation(&mut generator, secret)
                    };
                    match generator.random_bool(0.3) {
                        true => flip_random_bit(&mut generator, equation),
                        false => equation,
                    }
                })
                .map(|equation| {
                    let response = Scalar::from_canonical_bytes(equation.response).into_option();
                    let is_valid = response.is_some_and(|response| {
                        let point =
                            EdwardsPoint::mul_base(&response) - equation.reduce_challenge() * key;
                        point.compress().0 == equation.commitment
                            && equation.key == key.compress().0
                    });
                    ((&table, equation), is_valid)
                })
                .unzip();
            assert_eq!(verifier.verify_each(&equations), expected);
        }
    }
}

#[test]
fn a_key_that_is_not_canonical_has_no_table() {
    let mut identity_above_p = [0xff; 32];
    (identity_above_p[0], identity_above_p[31]) = (0xee, 0x7f);
    assert!(
        Verifier::list_supported()
            .all(|verifier| verifier.create_table(&identity_above_p).is_none())
    );
}
