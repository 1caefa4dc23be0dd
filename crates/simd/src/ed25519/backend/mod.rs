//! Arithmetic modulo p = 2^255 - 19 on eight elements, for each set of instructions.
//!
//! The methods of a vector backend are sound only on a processor that has its instructions. So only
//! [`run_with_backend`] names one, and it needs a value from [`Instructions::list_supported`].

#[cfg(target_arch = "x86_64")]
pub(super) mod avx2;
#[cfg(target_arch = "x86_64")]
pub(super) mod ifma;
pub(super) mod serial;

use super::limbs::{LANE_COUNT, LaneMask, Limbs, Line};

/// Eight field elements. [`super::field`] keeps their limbs within the bounds stated here.
pub(super) trait Backend: Copy {
    /// Whether products are carried, and a sum or difference of two carried values may be
    /// multiplied. Otherwise a factor must be carried, and products may be added as they are.
    const CARRIES_PRODUCTS: bool;

    /// Calls `kernel` with the instructions enabled. It is fast only if all of it is inlined.
    fn run_kernel<T>(kernel: impl FnOnce() -> T) -> T;
    /// Returns a carried value.
    fn load_limbs(limbs: &Limbs) -> Self;
    /// Requires a carried value.
    fn store_limbs(&self) -> Limbs;
    fn transpose_lines(lines: [&Line; LANE_COUNT]) -> [Line; LANE_COUNT];
    fn carry_limbs(&self) -> Self;
    fn add_limbs(&self, other: &Self) -> Self;
    fn subtract_limbs(&self, other: &Self) -> Self;
    fn multiply_limbs(&self, other: &Self) -> Self;
    fn square_limbs(&self) -> Self;
    /// Returns `other` in the lanes of `mask`, and `self` elsewhere.
    fn replace_lanes(&self, mask: LaneMask, other: &Self) -> Self;
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Instructions {
    #[cfg(target_arch = "x86_64")]
    Ifma,
    #[cfg(target_arch = "x86_64")]
    Avx2,
}

impl Instructions {
    pub fn list_supported() -> impl Iterator<Item = Self> {
        let candidates: [Option<Self>; _] = [
            #[cfg(target_arch = "x86_64")]
            (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma"))
                .then_some(Self::Ifma),
            #[cfg(target_arch = "x86_64")]
            is_x86_feature_detected!("avx2").then_some(Self::Avx2),
        ];
        candidates.into_iter().flatten()
    }
}

/// Calls a function whose type parameter is the backend of `$instructions`.
macro_rules! run_with_backend {
    ($instructions:expr, $($path:ident)::+($($argument:expr),*)) => {
        match $instructions {
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma => {
                $($path)::+::<crate::ed25519::backend::ifma::Ifma>($($argument),*)
            }
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => {
                $($path)::+::<crate::ed25519::backend::avx2::Avx2>($($argument),*)
            }
        }
    };
}
pub(super) use run_with_backend;
