//! Two messages at once with the SHA extensions, since one alone waits for each instruction's result.
// SAFETY: `hash_pair` detects the instructions. Every transmutation is between arrays of integers
// of equal size.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{Block, INITIAL_STATE, Output, ROUND_CONSTANTS, finish_message};

/// The instructions keep the state as F, E, B, A and H, G, D, C.
const STATE_ORDER: [usize; 8] = [5, 4, 1, 0, 7, 6, 3, 2];

/// Appends the digests of the first two of `messages`, and returns 2, if that is possible.
pub(super) fn hash_pair(messages: &[&[Block]], digests: &mut Vec<Output>) -> Option<usize> {
    let pair = *messages.first_chunk::<2>()?;
    (is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")).then(|| {
        let shared_count = pair[0].len().min(pair[1].len());
        for (words, blocks) in unsafe { compress_blocks(pair) }.into_iter().zip(pair) {
            let mut state = [0; 8];
            STATE_ORDER.into_iter().zip(words).for_each(|(index, word)| state[index] = word);
            digests.push(finish_message(state, &blocks[shared_count..]));
        }
        pair.len()
    })
}

/// Returns both states after the blocks of the shorter message, in [`STATE_ORDER`].
#[target_feature(enable = "sha,ssse3")]
fn compress_blocks([first, second]: [&[Block]; 2]) -> [[u32; 8]; 2] {
    let initial_words = STATE_ORDER.map(|index| INITIAL_STATE[index]);
    let mut states = [unsafe { transmute::<[u32; 8], [__m128i; 2]>(initial_words) }; 2];
    let constants = unsafe { transmute::<[u32; 64], [__m128i; 16]>(ROUND_CONSTANTS) };
    let byte_order = _mm_set_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    for (first, second) in first.iter().zip(second) {
        let previous_states = states;
        let mut schedules =
            unsafe { transmute::<[Block; 2], [[__m128i; 4]; 2]>([*first, *second]) };
        for_each_index!([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15], |step| {
            for_each_index!([0, 1], |index| {
                let (words, [abef, cdgh]) = (&mut schedules[index], &mut states[index]);
                words[step % 4] = if step < 4 {
                    _mm_shuffle_epi8(words[step % 4], byte_order)
                } else {
                    let early = _mm_sha256msg1_epu32(words[step % 4], words[(step + 1) % 4]);
                    let middle = _mm_alignr_epi8(words[(step + 3) % 4], words[(step + 2) % 4], 4);
                    _mm_sha256msg2_epu32(_mm_add_epi32(early, middle), words[(step + 3) % 4])
                };
                let input = _mm_add_epi32(words[step % 4], constants[step]);
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, input);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32(input, 0x0e));
            });
        });
        for_each_pair!([0, 1], |index, half| {
            states[index][half] = _mm_add_epi32(states[index][half], previous_states[index][half]);
        });
    }
    unsafe { transmute(states) }
}
