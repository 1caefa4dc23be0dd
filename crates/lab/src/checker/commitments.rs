//! Computes each block's `summary_digest` from the wire format's description, without the
//! replicas' code for it.

use wulan_types::{
    BankId, BlockHeader, Digest, Entry, Height, Operation, Outcome, encode_into, hash_bytes,
    hash_value,
};

use crate::records::BlockRecord;

const GROUP_BYTES: usize = 64 * (4 + 32);

/// The height and the index after a bank's last row, and its running hash.
type Head = (Height, u32, Digest);

const FIRST_HEAD: Head = (1, 0, Digest([0; 32]));

fn adds_bank(entry: &Entry) -> bool {
    entry.outcome == Outcome::Applied
        && matches!(&entry.operation, Operation::Consortium(request)
            if matches!(request.proposal.action, wulan_types::ConsortiumAction::AddBank { .. }))
}

fn compute_root(nodes: &[Digest]) -> Digest {
    match nodes {
        [] => Digest::default(),
        [node] => *node,
        _ => {
            let (left, right) = nodes.split_at(nodes.len().next_power_of_two() / 2);
            hash_value("node", &(compute_root(left), compute_root(right)))
        }
    }
}

fn list_parties(entry: &Entry, bank_count: usize) -> Vec<BankId> {
    let endpoints = entry.operation.get_endpoints().map(|(from, to, _)| vec![from.bank, to.bank]);
    let mut banks = match (&entry.operation, entry.outcome, entry.get_alert()) {
        (Operation::Resolution(_), ..)
        | (_, Outcome::Reserved { .. }, _)
        | (Operation::Recall(_), Outcome::Applied, _) => endpoints.unwrap_or_default(),
        (.., Some(alert)) => vec![alert.bank],
        _ if entry.get_closed_day().is_some() => BankId::list_first(bank_count).collect(),
        _ => entry.get_moved_accounts().map(|account| account.bank).collect(),
    };
    banks.dedup();
    banks
}

pub(super) struct CommitmentModel {
    heads: Vec<Head>,
    /// The leaf count and the root of each perfect subtree over the headers.
    subtrees: Vec<(u64, Digest)>,
}

impl CommitmentModel {
    pub fn new(bank_count: usize) -> Self {
        Self { heads: vec![FIRST_HEAD; bank_count], subtrees: Vec::new() }
    }

    /// Returns the heads that it has replaced.
    fn extend_heads(&mut self, header: &BlockHeader, entries: &[Entry]) -> Vec<(u16, Head)> {
        let mut bank_rows = vec![(0, Vec::new()); self.heads.len()];
        for (index, entry) in (0u32..).zip(entries) {
            let leaf = hash_value("leaf", entry);
            for BankId(bank) in list_parties(entry, self.heads.len()) {
                if let Some((end_index, bytes)) = bank_rows.get_mut(usize::from(bank)) {
                    *end_index = index + 1;
                    encode_into(bytes, &(index, leaf));
                }
            }
        }
        let mut previous_heads = Vec::new();
        for ((bank, head), (end_index, bytes)) in (0..).zip(&mut self.heads).zip(bank_rows) {
            if !bytes.is_empty() {
                previous_heads.push((bank, *head));
                let groups = bytes.chunks(GROUP_BYTES).map(|group| hash_bytes("feed rows", group));
                let link = (*head, header.height, header.ledger_time, Vec::from_iter(groups));
                *head = (header.height, end_index, hash_value("feed", &link));
            }
        }
        previous_heads
    }

    /// Returns the peaks.
    fn append_header(&mut self, digest: Digest) -> Vec<Digest> {
        let mut subtree = (1, digest);
        while let Some((leaf_count, left)) = self.subtrees.pop_if(|last| last.0 == subtree.0) {
            subtree = (2 * leaf_count, hash_value("node", &(left, subtree.1)));
        }
        self.subtrees.push(subtree);
        self.subtrees.iter().map(|&(_, root)| root).collect()
    }

    /// Adds the next block, and returns whether its header has the expected `summary_digest`.
    pub fn check_block(&mut self, block: &BlockRecord, entries: &[Entry]) -> bool {
        let new_banks = entries.iter().filter(|entry| adds_bank(entry));
        self.heads.extend(new_banks.map(|_| FIRST_HEAD));
        let previous_heads = self.extend_heads(&block.header, entries);
        let peaks = self.append_header(block.header.parent);
        let (Some(positions), Some((batches, oldest_height))) =
            (&block.net_positions, &block.summary_inputs)
        else {
            return true;
        };
        let heights: (Height, Height) = (1, *oldest_height);
        let salt = hash_value("block salt", &(heights, &self.heads, previous_heads, &peaks));
        let leaves = (0u16..).zip(&self.heads).map(|(bank, head)| {
            hash_value("feed leaf", &(head, hash_value("feed salt", &(salt, bank))))
        });
        let history_root =
            peaks.into_iter().rev().reduce(|right, left| hash_value("node", &(left, right)));
        let summary = (
            heights,
            self.heads.len() as u32,
            compute_root(&Vec::from_iter(leaves)),
            history_root.unwrap_or_default(),
            hash_value("positions", &(batches, positions, salt)),
        );
        block.header.summary_digest == hash_value("block summary", &summary)
    }
}
