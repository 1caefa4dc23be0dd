//! Tables by height that are small enough to send between hosts.

use serde::{Deserialize, Serialize};
use wulan_types::Height;

use super::{ViolationKind, Violations};

const MIN_PREFIX_BITS: u32 = 8;

/// A prefix of the header digest at each known height. Zero stands for an unknown height.
///
/// Headers form a hash chain, so a fork differs at every later height, and short prefixes find it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct HeaderTable {
    dropped_bits: u32,
    prefixes: Vec<u64>,
}

impl HeaderTable {
    pub fn get_bit_count(&self) -> u32 {
        u64::BITS.saturating_sub(self.dropped_bits)
    }

    /// Returns false if the table has another header at `height`.
    pub fn insert_prefix(&mut self, height: Height, prefix: u64) -> bool {
        self.insert_stored(height as usize, (prefix >> self.dropped_bits).max(1))
    }

    fn insert_stored(&mut self, index: usize, prefix: u64) -> bool {
        if self.prefixes.len() <= index {
            self.prefixes.resize(index + 1, 0);
        }
        let stored = &mut self.prefixes[index];
        if *stored == 0 {
            *stored = prefix;
        }
        *stored == prefix
    }

    pub fn find_first_height(&self) -> Option<Height> {
        self.prefixes.iter().position(|&prefix| prefix != 0).map(|index| index as Height)
    }

    pub fn shorten_prefixes(&mut self) {
        self.drop_bits(u64::BITS - (self.get_bit_count() / 2).max(MIN_PREFIX_BITS));
    }

    fn drop_bits(&mut self, dropped_bits: u32) {
        let shift = dropped_bits.saturating_sub(self.dropped_bits);
        self.dropped_bits += shift;
        for prefix in self.prefixes.iter_mut().filter(|prefix| **prefix != 0) {
            *prefix = prefix.unbounded_shr(shift).max(1);
        }
    }

    fn align_precision(&mut self, other: &mut Self) {
        self.drop_bits(other.dropped_bits);
        other.drop_bits(self.dropped_bits);
    }

    /// Adds the heights of `other`. Returns the first height at which the tables differ.
    pub fn merge_table(&mut self, mut other: Self) -> Option<Height> {
        self.align_precision(&mut other);
        let known = other.prefixes.into_iter().enumerate().filter(|&(_, prefix)| prefix != 0);
        let conflicts = known.filter(|&(index, prefix)| !self.insert_stored(index, prefix));
        conflicts.map(|(index, _)| index as Height).min()
    }

    /// Removes the heights that `other` knows. Returns the first at which the tables differ.
    pub fn subtract_table(&mut self, other: &Self) -> Option<Height> {
        let mut other = other.clone();
        self.align_precision(&mut other);
        let mut conflict = None;
        for (index, (prefix, other_prefix)) in
            self.prefixes.iter_mut().zip(other.prefixes).enumerate()
        {
            if other_prefix != 0 && ![0, other_prefix].contains(&std::mem::take(prefix)) {
                conflict = conflict.or(Some(index as Height));
            }
        }
        conflict
    }
}

/// The last send time and the first answer time of the receipts in each group of heights.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct OrderTable {
    stride_bits: u32,
    groups: Vec<Option<(u32, u32)>>,
}

impl OrderTable {
    pub fn get_stride(&self) -> u64 {
        1u64.unbounded_shl(self.stride_bits)
    }

    /// `sent_ms` is rounded down and `answered_ms` up, so that rounding yields no violation.
    pub fn insert_receipt(&mut self, height: Height, sent_ms: u32, answered_ms: u32) {
        let index = height.unbounded_shr(self.stride_bits) as usize;
        if self.groups.len() <= index {
            self.groups.resize(index + 1, None);
        }
        let (last_sent, first_answered) = self.groups[index].get_or_insert((sent_ms, answered_ms));
        *last_sent = sent_ms.max(*last_sent);
        *first_answered = answered_ms.min(*first_answered);
    }

    fn list_groups(&self) -> impl Iterator<Item = (Height, u32, u32)> {
        self.groups.iter().enumerate().filter_map(|(index, group)| {
            group.map(|(sent, answered)| (index as Height * self.get_stride(), sent, answered))
        })
    }

    pub fn double_stride(&mut self) {
        self.merge_table(Self { stride_bits: self.stride_bits + 1, groups: Vec::new() });
    }

    pub fn merge_table(&mut self, other: Self) {
        let stride_bits = self.stride_bits.max(other.stride_bits);
        let own = std::mem::replace(self, Self { stride_bits, groups: Vec::new() });
        for (height, sent_ms, answered_ms) in own.list_groups().chain(other.list_groups()) {
            self.insert_receipt(height, sent_ms, answered_ms);
        }
    }

    /// Checks that no request was sent after a receipt of its own or a later block had arrived.
    pub fn check_order(&self, tolerance_ms: u32, violations: &mut Violations) {
        let mut latest_send = (0, 0);
        for (height, sent_ms, answered_ms) in self.list_groups() {
            // The order within a group of several heights is unknown.
            if self.stride_bits == 0 {
                latest_send = latest_send.max((sent_ms, height));
            }
            let (latest_sent_ms, earlier_height) = latest_send;
            if latest_sent_ms > answered_ms.saturating_add(tolerance_ms) {
                violations.add_violation(ViolationKind::RealTimeOrder, || {
                    format!(
                        "a request sent at {latest_sent_ms} ms is at height {earlier_height}, but a receipt of height {height} had arrived at {answered_ms} ms"
                    )
                });
            }
            latest_send = latest_send.max((sent_ms, height));
        }
    }
}
