//! Field elements in memory, in the one form that all backends share: five limbs of 51 bits.

pub(super) const LANE_COUNT: usize = 8;
pub(super) const LIMB_MASK: u64 = (1 << 51) - 1;

/// A number of 256 bits, least significant word first.
pub(super) type Words = [u64; 4];
/// One word of each lane, or eight words of one lane.
pub(super) type Line = [u64; LANE_COUNT];
/// Eight elements, indexed by limb and then by lane. Each limb is below 2^51 + 2^45.
pub(super) type Limbs = [Line; 5];
/// Has bit `i` for lane `i`.
pub(super) type LaneMask = u8;

#[inline(always)]
pub(super) fn parse_words(bytes: &[u8; 32]) -> Words {
    let chunks = bytes.as_chunks().0;
    std::array::from_fn(|index| u64::from_le_bytes(chunks[index]))
}

/// Ignores bit 255 of each number.
#[inline(always)]
pub(super) fn split_words(numbers: &[Words; LANE_COUNT]) -> Limbs {
    let mut limbs = Limbs::default();
    for (lane, words) in numbers.iter().enumerate() {
        limbs[0][lane] = words[0] & LIMB_MASK;
        limbs[1][lane] = (words[0] >> 51 | words[1] << 13) & LIMB_MASK;
        limbs[2][lane] = (words[1] >> 38 | words[2] << 26) & LIMB_MASK;
        limbs[3][lane] = (words[2] >> 25 | words[3] << 39) & LIMB_MASK;
        limbs[4][lane] = words[3] >> 12 & LIMB_MASK;
    }
    limbs
}

/// Returns the representative below p of each element.
#[inline(always)]
pub(super) fn join_limbs(limbs: &Limbs) -> [Words; LANE_COUNT] {
    let mut numbers = [Words::default(); LANE_COUNT];
    for (lane, words) in numbers.iter_mut().enumerate() {
        let mut own = [0; 5];
        // An element is below 2p, and at least p exactly if adding 19 carries into bit 255.
        let mut carry = 19;
        for line in limbs {
            carry = (line[lane] + carry) >> 51;
        }
        carry *= 19;
        for (limb, line) in own.iter_mut().zip(limbs) {
            (*limb, carry) = ((line[lane] + carry) & LIMB_MASK, (line[lane] + carry) >> 51);
        }
        *words = [
            own[0] | own[1] << 51,
            own[1] >> 13 | own[2] << 38,
            own[2] >> 26 | own[3] << 25,
            own[3] >> 39 | own[4] << 12,
        ];
    }
    numbers
}

#[inline(always)]
pub(super) fn create_mask(contains_lane: impl Fn(usize) -> bool) -> LaneMask {
    (0..LANE_COUNT).fold(0, |mask, lane| mask | LaneMask::from(contains_lane(lane)) << lane)
}
