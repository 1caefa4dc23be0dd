//! Finds the settlements of a reference in a range of blocks, by the indexes or by reading every block.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use rangemap::RangeInclusiveSet;
use rayon::prelude::*;
use wulan_storage::history::{IndexKey, ReadError};
use wulan_types::{
    BankId, Block, BlockCertificate, CertifiedBlock, EntryPosition, Height, Operation, Outcome,
    Receipt, Reference, ReferencedTransfer, Signable,
};

use super::fundings::locate_funding;
use crate::history::stored_history::StoredHistory;

/// The searched heights are split among this many threads, which mostly wait for reads.
const THREAD_COUNT: usize = 16;

#[derive(Default)]
pub struct Findings {
    /// The settlements, funding orders, reservations and releases, oldest first. A reference can settle again once
    /// its record has expired.
    pub receipts: Vec<Receipt>,
    /// The searched heights that are pruned, missing or damaged.
    pub missing_heights: RangeInclusiveSet<Height>,
}

fn is_funding_order(receipt: &Receipt) -> bool {
    matches!(receipt.proof.entry.operation, Operation::Funding(_))
}

impl Findings {
    pub fn merge_findings(&mut self, other: Self) {
        self.receipts.extend(other.receipts);
        self.missing_heights.extend(other.missing_heights);
        self.receipts.sort_by_key(Receipt::get_position);
        self.receipts.dedup_by_key(|receipt| receipt.get_position());
    }

    /// Lists the settled transfers and returns.
    pub fn list_settlements(&self) -> Vec<Receipt> {
        let is_settlement = |receipt: &&Receipt| {
            !is_funding_order(receipt) && receipt.proof.entry.outcome == Outcome::Settled
        };
        self.receipts.iter().filter(is_settlement).cloned().collect()
    }

    /// The references of funding orders are the settlement agent's, and belong to no bank.
    pub fn list_funding_orders(&self) -> Vec<Receipt> {
        self.receipts.iter().filter(|receipt| is_funding_order(receipt)).cloned().collect()
    }

    /// Returns a reservation that no searched block ends.
    pub fn find_open_reservation(&self) -> Option<EntryPosition> {
        let operations = self.receipts.iter().map(|own| &own.proof.entry.operation);
        let ended =
            Vec::from_iter(operations.filter_map(|own| Some(own.get_resolution()?.reservation)));
        let mut reservations = self.receipts.iter().filter_map(Receipt::get_reservation_position);
        reservations.find(|position| !ended.contains(position))
    }
}

pub struct Search<'a> {
    pub history: &'a StoredHistory,
    pub bank: BankId,
    pub references: &'a [Reference],
    pub heights: RangeInclusive<Height>,
}

impl Search<'_> {
    /// Reads only the blocks that the indexes list. No certificate covers an index.
    pub fn search_indexes(&self) -> Result<Findings> {
        self.search_parts(|heights, findings| {
            findings.missing_heights.extend(self.history.list_unproven_heights(&heights)?);
            self.references.iter().try_for_each(|reference| {
                let key = IndexKey::Reference(self.bank, reference.clone());
                self.search_key(&key, heights.clone(), findings)
            })
        })
    }

    /// Adds the funding orders to `findings`. Unless one is known to exist, the blocks after the last
    /// snapshot are read only if nothing else has settled.
    pub fn search_fundings(&self, findings: &mut Findings) -> Result<()> {
        let (is_recorded, first_height) = locate_funding(self.history, self.references);
        if is_recorded || findings.list_settlements().is_empty() {
            let heights = first_height.max(*self.heights.start())..=*self.heights.end();
            findings.merge_findings(Search { heights, ..*self }.search_blocks()?);
        }
        Ok(())
    }

    /// Verifies every block, and that it is the parent of the next one.
    pub fn search_blocks(&self) -> Result<Findings> {
        let cluster_id = self.history.key_history.get_committee().cluster_id;
        self.search_parts(|heights, findings| {
            let (mut height, last_height) = heights.into_inner();
            let mut next_block = self.history.read_verified_block(height);
            while height <= last_height {
                let Some((block, certificate)) = next_block else {
                    height = self.skip_gap(height..=last_height, findings)?;
                    next_block = self.history.read_verified_block(height);
                    continue;
                };
                next_block = self.history.read_verified_block(height + 1);
                let digest = block.header.compute_digest(&cluster_id);
                if next_block.as_ref().is_some_and(|(child, _)| child.header.parent != digest) {
                    findings.missing_heights.insert(height..=height);
                }
                findings.receipts.extend(self.create_receipts(block, certificate));
                height += 1;
            }
            Ok(())
        })
    }

    fn search_parts(
        &self,
        search_part: impl Fn(RangeInclusive<Height>, &mut Findings) -> Result<()> + Sync,
    ) -> Result<Findings> {
        let (first_height, last_height) = self.heights.clone().into_inner();
        let length = last_height.saturating_sub(first_height) / THREAD_COUNT as u64 + 1;
        let starts = Vec::from_iter(self.heights.clone().step_by(length as usize));
        let searches = starts.into_par_iter().map(|height| {
            let mut findings = Findings::default();
            search_part(height..=last_height.min(height + length - 1), &mut findings)?;
            Ok(findings)
        });
        let pool = rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build()?;
        let mut all = Findings::default();
        for findings in pool.install(|| searches.collect::<Result<Vec<_>>>())? {
            all.merge_findings(findings);
        }
        Ok(all)
    }

    fn search_key(
        &self,
        key: &IndexKey,
        heights: RangeInclusive<Height>,
        findings: &mut Findings,
    ) -> Result<()> {
        let (mut height, last_height) = heights.into_inner();
        while height <= last_height {
            let matches = match self.history.reader.find_blocks(key, height..=last_height) {
                Ok(matches) => matches,
                Err(error @ ReadError::Unavailable { .. }) => return Err(error.into()),
                Err(_) => {
                    height = self.skip_gap(height..=last_height, findings)?;
                    continue;
                }
            };
            for candidate in matches.heights {
                match self.history.read_verified_block(candidate) {
                    Some((block, certificate)) => {
                        findings.receipts.extend(self.create_receipts(block, certificate))
                    }
                    None => findings.missing_heights.insert(candidate..=candidate),
                }
            }
            height = matches.next_height;
        }
        Ok(())
    }

    /// Records the gap with which `heights` begin, and returns the height after it.
    fn skip_gap(&self, heights: RangeInclusive<Height>, findings: &mut Findings) -> Result<Height> {
        let (height, last_height) = heights.into_inner();
        let next = self.history.reader.find_next_block(height + 1)?;
        let gap_end = next.map_or(last_height, |(next, _)| last_height.min(next - 1));
        findings.missing_heights.insert(height..=gap_end);
        Ok(gap_end + 1)
    }

    fn create_receipts(&self, block: Arc<Block>, certificate: BlockCertificate) -> Vec<Receipt> {
        let matches = (0..).zip(&block.entries).filter(|(_, entry)| {
            let is_match = |own: &ReferencedTransfer| {
                own.from.bank == self.bank && self.references.contains(&own.reference)
            };
            let is_funding = matches!(&entry.operation, Operation::Funding(order)
                if self.references.contains(&order.reference));
            (is_funding || entry.operation.get_referenced_transfer().is_some_and(is_match))
                && entry.classify_row().is_some()
        });
        let indexes = Vec::from_iter(matches.map(|(index, _)| index));
        if indexes.is_empty() {
            return Vec::new();
        }
        let certified = CertifiedBlock::new(block, certificate);
        indexes.into_iter().filter_map(|index| certified.create_receipt(index)).collect()
    }
}
