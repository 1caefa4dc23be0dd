//! A small record of all rows of a feed, which two hosts can compare.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

use serde::{Deserialize, Serialize};
use wulan_types::{Entry, EntryPosition, Height, Micros, encode};

const MARK_INTERVAL: Height = 256;
const RECENT_BLOCK_COUNT: usize = 64;

/// Samples of a hash chain over one bank's rows.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FeedDigest {
    /// Every row up to this height has been added.
    height: Height,
    chain: u64,
    /// The chain after each multiple of `MARK_INTERVAL`.
    marks: Vec<u32>,
    /// The last blocks with rows, each with the chain before it.
    recent_blocks: VecDeque<(Height, u32)>,
}

impl FeedDigest {
    pub fn add_row(&mut self, position: EntryPosition, ledger_time: Micros, entry: &Entry) {
        self.complete_height(position.height.saturating_sub(1));
        if self.recent_blocks.back().is_none_or(|&(height, _)| height < position.height) {
            self.recent_blocks.push_back((position.height, self.chain as u32));
        }
        if self.recent_blocks.len() > RECENT_BLOCK_COUNT {
            self.recent_blocks.pop_front();
        }
        let mut hasher = DefaultHasher::new();
        (self.chain, position, ledger_time, encode(entry)).hash(&mut hasher);
        self.chain = hasher.finish();
    }

    /// Records that no further row has a height up to `height`.
    pub fn complete_height(&mut self, height: Height) {
        self.height = self.height.max(height);
        self.marks.resize((self.height / MARK_INTERVAL) as usize, self.chain as u32);
    }

    fn find_chain_after(&self, height: Height) -> Option<u32> {
        let index = self.recent_blocks.partition_point(|&(own, _)| own <= height);
        let chain = self.recent_blocks.get(index).map_or(self.chain as u32, |&(_, chain)| chain);
        (index > 0 || self.recent_blocks.len() < RECENT_BLOCK_COUNT).then_some(chain)
    }

    /// Returns a height up to which the rows differ. If one feed is over 64 blocks longer, the
    /// other's rows after its last mark are not compared.
    pub fn find_difference(&self, other: &Self) -> Option<Height> {
        let mark_index =
            self.marks.iter().zip(&other.marks).position(|(left, right)| left != right);
        let height = self.height.min(other.height);
        let chains = self.find_chain_after(height).zip(other.find_chain_after(height));
        (mark_index.map(|index| (index as Height + 1) * MARK_INTERVAL))
            .or(chains.filter(|(left, right)| left != right).map(|_| height))
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::create_transfer_entry;

    use super::*;

    /// `rows` are heights and amounts.
    fn create_digest(rows: &[(Height, u64)], last_height: Height) -> FeedDigest {
        let mut digest = FeedDigest::default();
        for &(height, amount) in rows.iter().filter(|row| row.0 <= last_height) {
            digest.add_row(
                EntryPosition { height, index: 0 },
                0,
                &create_transfer_entry(0, 1, amount),
            );
        }
        digest.complete_height(last_height);
        digest
    }

    #[test]
    fn a_missing_repeated_changed_or_reordered_row_is_a_difference() {
        let rows = Vec::from_iter((1..=300).map(|number| (2 * number, number)));
        let log = create_digest(&rows, 610);
        type AlterRows = fn(&mut Vec<(Height, u64)>, usize);
        let alterations: [AlterRows; 4] = [
            |rows, index| _ = rows.remove(index),
            |rows, index| rows.insert(index, rows[index]),
            |rows, index| rows[index].1 += 1,
            |rows, index| rows.swap(index - 1, index),
        ];
        for (index, last_height) in [(1, 300), (280, 591), (299, 605), (299, 900)] {
            assert_eq!(create_digest(&rows, last_height).find_difference(&log), None);
            for alter_rows in alterations {
                let mut altered = rows.clone();
                alter_rows(&mut altered, index);
                assert!(
                    create_digest(&altered, last_height).find_difference(&log)
                        >= Some(rows[index].0)
                );
            }
        }
    }
}
