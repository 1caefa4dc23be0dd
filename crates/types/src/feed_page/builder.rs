//! Builds a [`FeedPage`] from stored blocks. Only the omitted rows of a partial block are hashed.

use super::{FeedBlock, FeedPage, FeedQuery, FeedRow, OmittedRows, RemittanceSearch, hash_rows};
use crate::commitments::running_hash::{GROUP_ROW_COUNT, hash_groups};
use crate::{
    Block, BlockCertificate, CertifiedSummary, EntryPosition, FeedHead, Height,
    MAX_SERVER_MESSAGE_BYTES,
};

/// A page ends with the row that reaches this size, which leaves room for that row and the proof.
const MAX_ROW_BYTES: usize = MAX_SERVER_MESSAGE_BYTES / 2;
/// A page also ends once it has loaded this much from earlier blocks, for rows in any order.
const MAX_EARLIER_BYTES: usize = 8 * MAX_ROW_BYTES;

pub struct FeedPageBuilder {
    query: FeedQuery,
    row_count: usize,
    byte_count: usize,
    previous_head: Option<FeedHead>,
    leading: OmittedRows,
    blocks: Vec<FeedBlock>,
    trailing: OmittedRows,
}

impl FeedPageBuilder {
    pub fn new(query: FeedQuery) -> Self {
        let (leading, blocks, trailing) = Default::default();
        Self { query, row_count: 0, byte_count: 0, previous_head: None, leading, blocks, trailing }
    }

    pub fn is_full(&self) -> bool {
        self.row_count == self.query.get_row_limit() || self.byte_count >= MAX_ROW_BYTES
    }

    /// Adds the bank's rows in `block`. The caller passes every block that has any, in order, until
    /// the page is full. Returns the added rows, which leave room for their sharded remittances.
    /// `find_remittances` gets the height of each block that has requests of the rows.
    pub fn append_block(
        &mut self,
        block: &Block,
        mut find_remittances: impl FnMut(Height, &mut RemittanceSearch),
    ) -> &[FeedRow] {
        let (FeedQuery { bank, start, .. }, height) = (self.query, block.header.height);
        let mut heads = block.commitments.iter().flat_map(|own| &own.previous_heads);
        // A close is no row of a bank that was added later.
        let Some(&(_, previous_head)) = heads.find(|(own, _)| *own == bank) else { return &[] };
        let entries = (0..).zip(&block.entries).filter(|(_, entry)| entry.has_party(bank));
        let entries = Vec::from_iter(entries);
        let first = entries.partition_point(|&(index, _)| EntryPosition { height, index } < start);
        let candidates = entries[first..].iter().take(self.query.get_row_limit() - self.row_count);
        let mut rows =
            Vec::from_iter(candidates.map(|&(index, own)| FeedRow::new(index, own.clone())));
        if rows.is_empty() {
            return &[];
        }
        let row_count = self.fill_rows(&mut rows, height, &mut find_remittances);
        rows.truncate(row_count);
        if first > 0 {
            // One row always stays outside the groups, since its index shows that they precede `start`.
            let mut grouped = hash_rows(entries[..first].iter().copied());
            let rows = grouped.split_off((first - 1) / GROUP_ROW_COUNT * GROUP_ROW_COUNT);
            self.leading = OmittedRows { rows, groups: hash_groups(&grouped).collect() };
        }
        let end = first + rows.len();
        if end < entries.len() {
            let mut rows = hash_rows(entries[end..].iter().copied());
            let boundary = end.next_multiple_of(GROUP_ROW_COUNT).min(entries.len());
            let groups = hash_groups(&rows.split_off(boundary - end)).collect();
            self.trailing = OmittedRows { rows, groups };
        }
        self.previous_head.get_or_insert(previous_head);
        self.blocks.push(FeedBlock { height, ledger_time: block.header.ledger_time, rows });
        self.blocks.last().map_or(&[], |block| &block.rows)
    }

    /// Loads remittances in the order of the `rows` of block `height`, until the page is full.
    /// Returns the number of rows that it takes, which is at least one.
    fn fill_rows(
        &mut self,
        rows: &mut [FeedRow],
        height: Height,
        find_remittances: &mut impl FnMut(Height, &mut RemittanceSearch),
    ) -> usize {
        let measure_row = |row: &FeedRow| borsh::object_length(row).unwrap_or(MAX_ROW_BYTES);
        let indexes = Vec::from_iter(rows.iter().map(|row| row.index));
        // `None` until the row's group is loaded.
        let mut row_lengths = Vec::from_iter(rows.iter().map(|row| {
            (!self.query.with_remittances || row.entry.has_empty_remittance())
                .then(|| measure_row(row))
        }));
        let searched_rows = rows.iter_mut().take_while(|_| self.query.with_remittances);
        let mut groups = Vec::from_iter(FeedRow::group_by_request_block(searched_rows, height));
        groups.sort_by_key(|(_, group)| std::cmp::Reverse(group[0].index));
        let mut earlier_bytes = 0;
        for offset in 0..indexes.len() {
            if row_lengths[offset].is_none() && earlier_bytes >= MAX_EARLIER_BYTES {
                self.byte_count = MAX_ROW_BYTES;
                return offset;
            }
            if let Some((request_height, mut group)) =
                groups.pop_if(|_| row_lengths[offset].is_none())
            {
                let mut search = RemittanceSearch::new(group.iter_mut().map(|row| &mut **row));
                find_remittances(request_height, &mut search);
                let missing_lengths = search.into_missing_lengths();
                for row in group {
                    let length =
                        measure_row(row) + missing_lengths.get(&row.entry.id).unwrap_or(&0);
                    row_lengths[indexes.partition_point(|&index| index < row.index)] = Some(length);
                    earlier_bytes += if request_height < height { length } else { 0 };
                }
            }
            self.byte_count += row_lengths[offset].unwrap_or(0);
            self.row_count += 1;
            if self.is_full() {
                return offset + 1;
            }
        }
        indexes.len()
    }

    /// `anchor` is the last appended block, or a later one if the bank has no row in between.
    /// Returns `None` if it has no commitments.
    pub fn finish_page(self, anchor: &Block, certificate: BlockCertificate) -> Option<FeedPage> {
        let head_proof = anchor.commitments.as_ref()?.create_head_proof(self.query.bank);
        let head_proof = head_proof.unwrap_or_else(crate::HeadProof::create_empty);
        Some(FeedPage {
            previous_head: self.previous_head.unwrap_or(head_proof.head),
            leading: self.leading,
            blocks: self.blocks,
            trailing: self.trailing,
            head_proof,
            anchor: CertifiedSummary::new(anchor, certificate)?,
            anchor_proof: None,
            is_complete: false,
        })
    }
}
