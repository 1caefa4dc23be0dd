//! Kernels that process one independent input in each lane of a vector. See `journal/simd.md`.
//!
//! They see only public data, so none runs in constant time. Each detects its instructions at run
//! time, and general libraries serve every other processor.

/// Repeats `$body` for each index, since a loop that is not unrolled would spill its vectors.
macro_rules! for_each_index {
    ([$($value:literal),*], |$index:ident| $body:expr) => {
        $({
            let $index: usize = $value;
            $body;
        })*
    };
}

macro_rules! for_each_pair {
    ($values:tt, |$left:ident, $right:ident| $body:expr) => {
        for_each_index!($values, |$left| {
            for_each_index!($values, |$right| $body);
        })
    };
}

pub mod ed25519;
pub mod galois;
pub mod sha256;
