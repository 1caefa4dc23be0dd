//! Compares what each bank has read from its feed with the log.

use wulan_types::{BlockHeader, Entry, EntryPosition};

use super::{ViolationKind, Witness};
use crate::feed_digest::FeedDigest;
use crate::statistics::FeedStatistics;

/// Adds the rows of a block to `feeds`, which has an element for each bank, or none.
pub(super) fn add_block(feeds: &mut [FeedDigest], header: &BlockHeader, entries: &[Entry]) {
    for (index, entry) in (0..).zip(if feeds.is_empty() { &[] } else { entries }) {
        let mut previous_bank = None;
        for bank in entry.get_moved_accounts().map(|account| usize::from(account.bank)) {
            if previous_bank.replace(bank) != Some(bank)
                && let Some(feed) = feeds.get_mut(bank)
            {
                feed.add_row(
                    EntryPosition { height: header.height, index },
                    header.ledger_time,
                    entry,
                );
            }
        }
    }
    feeds.iter_mut().for_each(|feed| feed.complete_height(header.height));
}

pub fn check_feeds(witness: &mut Witness, feeds: &[FeedStatistics]) {
    for FeedStatistics { bank, digest, unreadable_count, .. } in feeds {
        let logged = witness.feeds.get(usize::from(*bank));
        if let Some(height) = logged.and_then(|logged| logged.find_difference(digest)) {
            witness.violations.add_violation(ViolationKind::WrongFeed, || {
                format!("the feed of bank {bank} differs from the log up to height {height}")
            });
        }
        if *unreadable_count > 0 {
            witness.violations.add_violation(ViolationKind::WrongFeed, || {
                format!(
                    "{unreadable_count} rows of the feed of bank {bank} lack a readable remittance"
                )
            });
        }
    }
}
