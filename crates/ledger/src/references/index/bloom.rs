//! A Bloom filter in which a key has one cache line.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::hash::mix_bits;

pub(super) const LINE_BYTES: usize = 64;
/// Each takes 9 bits of one 64-bit hash.
const MAX_PROBE_COUNT: u64 = 7;

#[derive(Default)]
#[repr(align(64))]
struct Line([AtomicU64; LINE_BYTES / 8]);

/// One thread adds hashes while others look them up. A filter without lines contains every hash.
#[derive(Default)]
pub(super) struct BloomFilter {
    first_hash: u64,
    /// Maps the hashes to ascending lines, so that a sorted file fills the filter sequentially.
    lines_per_hash: u64,
    pub probe_count: u8,
    lines: Vec<Line>,
}

impl BloomFilter {
    /// `filter_size` is in 16ths of a bit for each entry.
    pub fn choose_probe_count(filter_size: u64) -> u8 {
        ((filter_size * 69 + 800) / 1_600).clamp(1, MAX_PROBE_COUNT) as u8
    }

    pub fn new(hashes: &Range<u64>, line_count: usize, probe_count: u8) -> Self {
        let lines_per_hash = ((line_count as u128) << 64) / u128::from(hashes.end - hashes.start);
        Self {
            first_hash: hashes.start,
            lines_per_hash: lines_per_hash.try_into().unwrap_or(u64::MAX),
            probe_count,
            lines: std::iter::repeat_with(Line::default).take(line_count).collect(),
        }
    }

    pub fn count_lines(&self) -> usize {
        self.lines.len()
    }

    fn get_line_index(&self, hash: u64) -> usize {
        ((u128::from(hash - self.first_hash) * u128::from(self.lines_per_hash)) >> 64) as usize
    }

    fn iterate_bits(&self, hash: u64) -> impl Iterator<Item = (&AtomicU64, u64)> {
        let (line, bits) = (self.lines.get(self.get_line_index(hash)), mix_bits(hash));
        (0..self.probe_count).map_while(move |probe| {
            let bit = bits >> (9 * probe);
            Some((&line?.0[(bit >> 6 & 7) as usize], 1 << (bit & 63)))
        })
    }

    pub fn add_hash(&self, hash: u64) {
        self.iterate_bits(hash)
            .for_each(|(word, mask)| word.store(word.load(Relaxed) | mask, Relaxed));
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        self.iterate_bits(hash).all(|(word, mask)| word.load(Relaxed) & mask != 0)
    }

    pub fn prefetch_hash(&self, hash: u64) {
        prefetch_index::prefetch_index(&self.lines, self.get_line_index(hash));
    }

    fn iterate_words(&self) -> impl Iterator<Item = &AtomicU64> {
        self.lines.iter().flat_map(|line| &line.0)
    }

    pub fn encode_lines(&self, bytes: &mut Vec<u8>) {
        self.iterate_words().for_each(|word| bytes.extend(word.load(Relaxed).to_le_bytes()));
    }

    pub fn decode_lines(&self, bytes: &[u8]) {
        for (word, encoding) in self.iterate_words().zip(bytes.as_chunks().0) {
            word.store(u64::from_le_bytes(*encoding), Relaxed);
        }
    }
}
