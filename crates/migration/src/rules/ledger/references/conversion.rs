//! Converts references, final rejections and returned credits to rules version 5.
//!
//! Old payments signed no date, but their retries will. So each record is extended to the latest day
//! that its payment can have, and the days whose records may have expired are refused.

use std::io;

use wulan_ledger::{
    BankPolicy, LifetimePolicy, ReferenceItem, ReferenceRecord, ReturnItem, Verdict,
    encode_reference_pages,
};
use wulan_types::{
    BankId, Chunk, ContentRule, DAY, Genesis, Lifetime, Micros, ReferenceLimits, SECOND, TimeZone,
};

use super::log::{Page, Record, decode_record};
use super::rejections::{CONTENT_BYTES, decode_content, implies_settlement};
use super::{KeyUsage, TableSnapshot};
use crate::rules::executor::SnapshotFiles;
use crate::rules::ledger::SnapshotChunk;
use crate::rules::ledger::snapshot::LedgerSnapshot;

/// How far the local date at which an old terminal paid can be ahead of UTC.
const MAX_ZONE_LEAD: Micros = 14 * 3_600 * SECOND;
/// Exceeds the time by which the conversion extends a record.
const MAX_EXTENSION: Micros = 2 * DAY;

type ConvertedItems = (Vec<ReferenceItem>, Vec<ReturnItem>);

/// Maps the times of one bank.
struct TimeConversion {
    ledger_time: Micros,
    window_us: Micros,
    shortest_window_us: Micros,
    horizon: Micros,
}

impl TimeConversion {
    /// Returns the `last_time` of a record. It never decreases with `expires_at`.
    fn convert_expiry(&self, expires_at: Micros) -> Micros {
        let latest_execution =
            expires_at.saturating_sub(self.shortest_window_us).min(self.ledger_time);
        let day_end = (latest_execution + MAX_ZONE_LEAD + 1).next_multiple_of(DAY);
        (day_end - 1).max(expires_at.saturating_sub(self.window_us)).max(self.horizon)
    }

    fn convert_record(&self, record: Record) -> ReferenceRecord {
        let Record { key, content, position, expires_at } = record;
        // No digest ends with 15 zero bytes.
        let (rule, content, verdict) = if content[CONTENT_BYTES..].iter().any(|&byte| byte != 0) {
            (ContentRule::REMITTANCE, content, Verdict::Settled)
        } else {
            let (reason, account_number) = decode_content(record);
            let verdict = if implies_settlement(reason) {
                Verdict::UnverifiedSettlement
            } else {
                Verdict::Rejected(reason)
            };
            (
                ContentRule::REFERENCE_ONLY,
                ReferenceRecord::encode_account_number(account_number),
                verdict,
            )
        };
        ReferenceRecord {
            key,
            rule,
            content,
            verdict,
            position,
            last_time: self.convert_expiry(expires_at),
        }
    }

    fn convert_usage(&self, old: KeyUsage) -> wulan_ledger::KeyUsage {
        let mut usage = wulan_ledger::KeyUsage::default();
        for (expiry, count) in old.expiries.into_iter().zip(old.counts).rev() {
            if expiry >= self.ledger_time {
                // Both counters add a third of the window to the end of a bucket.
                let last_time = self.convert_expiry(expiry.saturating_sub(self.window_us / 3));
                usage.add_records(count, last_time, self.horizon, self.window_us);
            }
        }
        usage
    }

    fn create_policy(&self, table: &TableSnapshot, instant_limits: ReferenceLimits) -> BankPolicy {
        // The capacity grows with the records' time, so that the bank sustains its rate.
        let added_capacity = u128::from(table.limits.capacity)
            * u128::from(MAX_EXTENSION.min(self.window_us))
            / u128::from(self.window_us);
        let capacity = table.limits.capacity.saturating_add(added_capacity as u32);
        let zone = TimeZone::default();
        BankPolicy {
            lifetimes: [ReferenceLimits { capacity, ..table.limits }, instant_limits].map(
                |limits| LifetimePolicy {
                    limits,
                    min_horizon: self.horizon,
                    earlier_records: None,
                },
            ),
            share_percent: table.share_percent,
            // A window of under two days must not stop the payments of the current day.
            min_date: zone
                .get_date(self.horizon + MAX_ZONE_LEAD + DAY)
                .min(zone.get_date(self.ledger_time)),
            converted_rejection_time: None,
            unrecorded_until: None,
        }
    }
}

impl LedgerSnapshot {
    /// Writes the new reference pages in order, and returns the items that follow them.
    pub fn convert_references(
        &self,
        genesis: &Genesis,
        files: &SnapshotFiles,
        write_chunk: &mut dyn FnMut(Chunk) -> io::Result<()>,
    ) -> io::Result<ConvertedItems> {
        let read_chunk = |SnapshotChunk { digest, bytes }| {
            bytes.map_or_else(|| files.read_chunk(&digest), |bytes| Ok(Chunk { bytes, digest }))
        };
        self.convert_tables(genesis, &read_chunk, write_chunk)
    }

    fn convert_tables(
        &self,
        genesis: &Genesis,
        read_chunk: &dyn Fn(SnapshotChunk) -> io::Result<Chunk>,
        write_chunk: &mut dyn FnMut(Chunk) -> io::Result<()>,
    ) -> io::Result<ConvertedItems> {
        let (ledger_time, mut items) = (self.totals.ledger_time, Vec::new());
        let read_records = |chunk| -> io::Result<Vec<Record>> {
            let (_, page) = Page::decode_chunk(&read_chunk(chunk)?).map_err(io::Error::other)?;
            Ok(page.get_encodings().iter().map(decode_record).collect())
        };
        for (bank, table) in BankId::enumerate_rows(&self.references) {
            let times = self.create_time_conversion(bank);
            let mut policy =
                times.create_policy(table, genesis.get_reference_limits(bank, Lifetime::Instant));
            itertools::process_results(table.encode_chunks().map(read_records), |pages| {
                let records = (pages.flatten().filter(|record| record.expires_at >= ledger_time))
                    .map(|record| times.convert_record(record))
                    .inspect(|record| {
                        if record.rule == ContentRule::REFERENCE_ONLY {
                            policy.converted_rejection_time = Some(record.last_time);
                        }
                    });
                encode_reference_pages(bank, Lifetime::Standard, records)
                    .try_for_each(&mut *write_chunk)
            })??;
            items.push(ReferenceItem::Policy(bank, policy));
        }
        for (key_row, (_, authority)) in (0..).zip(self.keys.iterate_rows()) {
            let old = self.key_usages.get_element(key_row as usize);
            if old.count_references(ledger_time) > 0 {
                let usage = self.create_time_conversion(authority.bank).convert_usage(old);
                items.push(ReferenceItem::KeyUsage {
                    lifetime: Lifetime::Standard,
                    key_row,
                    usage,
                });
            }
        }
        let returns = BankId::enumerate_rows(self.totals.returns.iter())
            .flat_map(|(bank, table)| table.convert_amounts(bank));
        Ok((items, returns.collect()))
    }

    fn create_time_conversion(&self, bank: BankId) -> TimeConversion {
        let (window_us, ledger_time) =
            (self.references[usize::from(bank)].limits.window_us, self.totals.ledger_time);
        let returns = &self.totals.returns[usize::from(bank)];
        TimeConversion {
            ledger_time,
            window_us,
            shortest_window_us: returns.find_shortest_window(window_us),
            horizon: returns.compute_horizon(window_us, ledger_time),
        }
    }
}

#[cfg(test)]
mod tests;
