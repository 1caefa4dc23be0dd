//! A sliding-window erasure code over GF(2^8), in the manner of RFC 8681.
//!
//! A parity symbol is a linear combination of source symbols among the preceding [`WINDOW_LENGTH`]
//! packet numbers. Symbols are implicitly padded with zeros. The field arithmetic and the SIMD
//! kernels come from `rustfs-erasure-codec`. `journal/erasure-coding.md` has the alternatives.

use std::collections::BTreeMap;

use rustfs_erasure_codec::galois_8;

pub const WINDOW_LENGTH: u64 = SourceMask::BITS as u64;
/// The decoder keeps the sources of this many packet numbers, and the equations that lack them.
const HISTORY_LENGTH: u64 = 4 * WINDOW_LENGTH;
const MAX_EQUATION_COUNT: usize = 24;
/// Updating one coefficient takes about as long as multiplying this many bytes.
const COEFFICIENT_WORK_BYTES: usize = 512;

/// Bit `i` names the packet `i + 1` numbers before the parity packet.
pub type SourceMask = u32;

/// Computes the parity symbol of packet `number` from numbered `sources` within its window.
pub fn encode_parity<'a>(
    number: u64,
    sources: impl Iterator<Item = (u64, &'a [u8])>,
) -> (SourceMask, Vec<u8>) {
    let (mut mask, mut symbol) = (0, Vec::new());
    let terms = sources.map(|(source_number, source)| {
        mask |= 1 << (number - source_number - 1);
        (get_coefficient(number - source_number), source)
    });
    add_terms(&mut symbol, terms);
    (mask, symbol)
}

/// States that `sum` is the sum of the missing sources times their coefficients.
struct Equation {
    /// By packet number. The first is the pivot.
    coefficients: BTreeMap<u64, u8>,
    sum: Vec<u8>,
}

impl Equation {
    /// Removes the pivot of `other` from this equation, and returns the bytes multiplied.
    fn eliminate_pivot(&mut self, other: &Equation) -> usize {
        let pivot = other.coefficients.keys().next();
        let Some(&factor) = pivot.and_then(|pivot| self.coefficients.get(pivot)) else { return 0 };
        for (number, coefficient) in &other.coefficients {
            *self.coefficients.entry(*number).or_default() ^= galois_8::mul(*coefficient, factor);
        }
        self.coefficients.retain(|_, coefficient| *coefficient != 0);
        add_terms(&mut self.sum, [(factor, other.sum.as_slice())].into_iter())
            + COEFFICIENT_WORK_BYTES * self.coefficients.len().max(other.coefficients.len())
    }
}

/// Restores lost sources by Gauss-Jordan elimination, as soon as the symbols determine them.
#[derive(Default)]
pub struct Decoder {
    /// Indexed by packet number modulo `HISTORY_LENGTH`. Empty until the first symbol.
    sources: Vec<(Option<u64>, Vec<u8>)>,
    highest_number: u64,
    /// In reduced row echelon form.
    equations: Vec<Equation>,
    /// Bytes multiplied since [`Self::take_work_bytes`].
    work_bytes: usize,
}

impl Decoder {
    pub fn insert_source(&mut self, number: u64, symbol: &[u8]) {
        self.store_source(number, symbol);
        if self.equations.iter().any(|equation| equation.coefficients.contains_key(&number)) {
            let sum = symbol.to_vec();
            self.insert_equation(Equation { coefficients: [(number, 1)].into(), sum });
        }
    }

    pub fn insert_parity(&mut self, number: u64, mask: SourceMask, symbol: &[u8]) {
        self.advance_history(number);
        if self.highest_number - number > HISTORY_LENGTH - WINDOW_LENGTH {
            return;
        }
        let numbers = (1..=WINDOW_LENGTH.min(number))
            .filter(|distance| mask >> (distance - 1) & 1 == 1)
            .map(|distance| (number - distance, get_coefficient(distance)));
        let coefficients: BTreeMap<_, _> =
            numbers.clone().filter(|(number, _)| self.get_source(*number).is_none()).collect();
        if coefficients.is_empty() {
            return;
        }
        let known = numbers.filter_map(|(number, factor)| Some((factor, self.get_source(number)?)));
        let mut sum = Vec::new();
        self.work_bytes += add_terms(&mut sum, known.chain([(1, symbol)]));
        self.insert_equation(Equation { coefficients, sum });
    }

    /// Returns a source that the symbols so far determine, with its zero padding.
    pub fn pop_restored_source(&mut self) -> Option<(u64, Vec<u8>)> {
        let index = self.equations.iter().position(|equation| equation.coefficients.len() == 1)?;
        let Equation { coefficients, sum } = self.equations.remove(index);
        let number = coefficients.into_keys().next()?;
        self.store_source(number, &sum);
        Some((number, sum))
    }

    pub fn take_work_bytes(&mut self) -> usize {
        std::mem::take(&mut self.work_bytes)
    }

    fn get_source(&self, number: u64) -> Option<&[u8]> {
        let (stored_number, symbol) = self.sources.get((number % HISTORY_LENGTH) as usize)?;
        (*stored_number == Some(number)).then_some(symbol)
    }

    fn store_source(&mut self, number: u64, symbol: &[u8]) {
        self.sources.resize_with(HISTORY_LENGTH as usize, Default::default);
        let (stored_number, stored) = &mut self.sources[(number % HISTORY_LENGTH) as usize];
        *stored_number = Some(number);
        symbol.clone_into(stored);
        self.advance_history(number);
    }

    /// Drops old equations, which bounds the unknowns of the others.
    fn advance_history(&mut self, number: u64) {
        self.highest_number = self.highest_number.max(number);
        let first_number = self.highest_number.saturating_sub(HISTORY_LENGTH);
        self.equations
            .retain(|equation| equation.coefficients.keys().next() >= Some(&first_number));
    }

    fn insert_equation(&mut self, mut equation: Equation) {
        for other in &self.equations {
            self.work_bytes += equation.eliminate_pivot(other);
        }
        let Some(&pivot_coefficient) = equation.coefficients.values().next() else { return };
        let factor = galois_8::div(1, pivot_coefficient);
        for coefficient in equation.coefficients.values_mut() {
            *coefficient = galois_8::mul(*coefficient, factor);
        }
        let unscaled_sum = std::mem::take(&mut equation.sum);
        add_terms(&mut equation.sum, [(factor, unscaled_sum.as_slice())].into_iter());
        if self.equations.len() == MAX_EQUATION_COUNT {
            self.equations.remove(0);
        }
        for other in &mut self.equations {
            self.work_bytes += other.eliminate_pivot(&equation);
        }
        self.equations.push(equation);
    }
}

/// Returns the coefficient of the source `distance` packets before a parity packet. The values
/// form a scaled Cauchy matrix, so parity symbols that cover the same sources are independent.
fn get_coefficient(distance: u64) -> u8 {
    galois_8::div(1, 1 ^ galois_8::exp(2, distance as usize))
}

/// Adds each symbol times its factor to `sum`, and returns the bytes multiplied.
fn add_terms<'a>(sum: &mut Vec<u8>, terms: impl Iterator<Item = (u8, &'a [u8])>) -> usize {
    let add_term = |(factor, symbol): (u8, &[u8])| {
        sum.resize(sum.len().max(symbol.len()), 0);
        galois_8::mul_slice_xor(factor, symbol, &mut sum[..symbol.len()]);
        symbol.len()
    };
    terms.map(add_term).sum()
}
