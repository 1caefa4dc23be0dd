//! SHA-256 of many independent messages.

#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod extensions;
#[cfg(test)]
mod tests;

pub type Block = [u8; 64];
pub type Output = [u8; 32];

const INITIAL_STATE: [u32; 8] = compute_constants(2);
#[cfg(target_arch = "x86_64")]
const ROUND_CONSTANTS: [u32; 64] = compute_constants(3);

/// Returns the first 32 fractional bits of the roots of `degree` of the first primes.
const fn compute_constants<const COUNT: usize>(degree: u32) -> [u32; COUNT] {
    let (mut constants, mut index, mut number) = ([0; COUNT], 0, 2u128);
    while index < COUNT {
        let mut divisor = 2;
        while number % divisor != 0 {
            divisor += 1;
        }
        if divisor == number {
            let (mut root, mut bit) = (0u128, 1 << 36);
            while bit > 0 {
                if (root | bit).pow(degree) <= number << (32 * degree) {
                    root |= bit;
                }
                bit /= 2;
            }
            constants[index] = root as u32;
            index += 1;
        }
        number += 1;
    }
    constants
}

/// Pads the message at `bytes[start..]`, where `start` is a multiple of the block length.
#[inline]
pub fn pad_message(bytes: &mut Vec<u8>, start: usize) {
    let (end, bit_count) = (bytes.len(), 8 * (bytes.len() - start) as u64);
    let padded_end = (end + 9).next_multiple_of(size_of::<Block>());
    // A constant length needs no call.
    bytes.extend_from_slice(&[0; size_of::<Block>() + 8]);
    bytes.truncate(padded_end);
    bytes[end] = 0x80;
    bytes[padded_end - 8..].copy_from_slice(&bit_count.to_be_bytes());
}

/// Returns the digests of `messages`, which [`pad_message`] has padded.
pub fn hash_messages(messages: &[&[Block]]) -> Vec<Output> {
    if messages.is_sorted_by(|left, right| left.len() >= right.len()) {
        return hash_in_order(messages);
    }
    // A group takes as long as its longest message.
    let mut indexes = Vec::from_iter(0..messages.len());
    indexes.sort_unstable_by_key(|&index| std::cmp::Reverse(messages[index].len()));
    let outputs = hash_in_order(&Vec::from_iter(indexes.iter().map(|&index| messages[index])));
    let mut digests = vec![Output::default(); messages.len()];
    indexes.into_iter().zip(outputs).for_each(|(index, output)| digests[index] = output);
    digests
}

fn hash_in_order(mut messages: &[&[Block]]) -> Vec<Output> {
    let mut digests = Vec::with_capacity(messages.len());
    while let Some(first) = messages.first() {
        #[cfg(target_arch = "x86_64")]
        let hashed_count = avx512::hash_group(messages, &mut digests)
            .or_else(|| extensions::hash_pair(messages, &mut digests));
        #[cfg(not(target_arch = "x86_64"))]
        let hashed_count = None;
        let hash_first = || {
            digests.push(finish_message(INITIAL_STATE, first));
            1
        };
        messages = &messages[hashed_count.unwrap_or_else(hash_first)..];
    }
    digests
}

/// Returns the digest of a message that has led to `state`, and ends with `blocks`.
fn finish_message(mut state: [u32; 8], blocks: &[Block]) -> Output {
    if !blocks.is_empty() {
        sha2::block_api::compress256(&mut state, blocks);
    }
    state.map(u32::to_be_bytes).as_flattened().try_into().expect("8 words have 32 bytes")
}
