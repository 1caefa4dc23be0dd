//! The references' part of a snapshot.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{BankId, Date, DecodeError, Lifetime, Micros, PublicKey, TimeZone};

use super::table::TableSnapshot;
use super::{BankPolicy, KeyUsage, TableId};
use crate::paged_array::PagedArray;
use crate::registry::Rows;
use crate::state::{Authority, State, Totals};

/// All that a snapshot holds of the references besides their pages.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ReferenceItem {
    Policy(BankId, BankPolicy),
    /// With its first date.
    TimeZone(Date, TimeZone),
    KeyUsage {
        lifetime: Lifetime,
        key_row: u32,
        usage: KeyUsage,
    },
    /// By bank. Only snapshots from rules version 6 on have it.
    RetentionHorizons(Vec<Micros>),
    /// Only snapshots from rules version 7 on have it.
    KeepsRecordsSince(Micros),
    /// Likewise.
    IgnoresSpacesSince(Micros),
}

pub(crate) struct ReferenceSnapshot {
    pub tables: Vec<TableSnapshot>,
    key_usages: [PagedArray<KeyUsage>; 2],
}

impl ReferenceSnapshot {
    /// Omits expired counters, whose presence in memory depends on local history.
    pub fn iterate_items(
        &self,
        totals: &Totals,
        keys: &Rows<PublicKey, Authority>,
    ) -> impl Iterator<Item = ReferenceItem> {
        let policy = &totals.reference_policy;
        let usages = (0..).zip(keys.iterate_rows()).flat_map(move |(key_row, (_, authority))| {
            Lifetime::ALL.into_iter().filter_map(move |lifetime| {
                let usage = self.key_usages[lifetime as usize].get_element(key_row as usize);
                let id = TableId { bank: authority.bank, lifetime };
                (usage.count_records(policy.get_share_horizon(id, totals.ledger_time)) > 0)
                    .then_some(ReferenceItem::KeyUsage { lifetime, key_row, usage })
            })
        });
        BankId::enumerate_rows(&policy.banks)
            .map(|(bank, policy)| ReferenceItem::Policy(bank, *policy))
            .chain(
                policy
                    .time_zones
                    .iter()
                    .map(|(start, zone)| ReferenceItem::TimeZone(*start, zone.clone())),
            )
            .chain(usages)
            .chain(
                Some(policy.retention_horizons.clone())
                    .filter(|horizons| !horizons.is_empty())
                    .map(ReferenceItem::RetentionHorizons),
            )
            .chain(policy.keeps_records_since.map(ReferenceItem::KeepsRecordsSince))
            .chain(policy.ignores_spaces_since.map(ReferenceItem::IgnoresSpacesSince))
    }
}

impl State {
    pub fn share_references(&self) -> ReferenceSnapshot {
        let tables = self.references.iterate_tables();
        ReferenceSnapshot {
            tables: tables
                .map(|table| {
                    table.create_snapshot(
                        self.get_retention_horizon(table.get_id()),
                        self.has_page_store(),
                    )
                })
                .collect(),
            key_usages: self.key_usages.clone(),
        }
    }

    /// A key's counter follows its key and its bank's policy.
    pub fn restore_reference_item(&mut self, item: ReferenceItem) -> Result<(), DecodeError> {
        let policy = Arc::make_mut(&mut self.totals.reference_policy);
        match item {
            ReferenceItem::Policy(bank, bank_policy) => {
                *(policy.banks.get_mut(usize::from(bank)))
                    .ok_or_else(|| DecodeError(format!("bank {bank} does not exist")))? =
                    bank_policy;
            }
            ReferenceItem::TimeZone(start, zone) => policy.insert_time_zone(start, zone),
            ReferenceItem::RetentionHorizons(horizons) => policy.retention_horizons = horizons,
            ReferenceItem::KeepsRecordsSince(time) => policy.keeps_records_since = Some(time),
            ReferenceItem::IgnoresSpacesSince(time) => policy.ignores_spaces_since = Some(time),
            ReferenceItem::KeyUsage { lifetime, key_row, usage } => {
                let bank = (key_row < self.keys.get_row_count())
                    .then(|| self.keys.get_row(key_row).1.bank)
                    .filter(|&bank| usize::from(bank) < policy.banks.len())
                    .ok_or_else(|| DecodeError(format!("key row {key_row} belongs to no bank")))?;
                let id = TableId { bank, lifetime };
                let horizon = self.get_horizon(id);
                self.references[id].record_key_usage(usage, horizon);
                self.key_usages[lifetime as usize].set_element(key_row as usize, usage);
            }
        }
        Ok(())
    }
}
