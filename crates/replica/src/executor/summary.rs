//! What the orderer knows of the ledger.

use std::sync::Arc;

use wulan_ledger::Ledger;
use wulan_types::{
    BankId, BarredBank, Committee, KeyTable, Lifetime, Micros, Participants, PublicKey,
    ReferenceUsage, RulesVersion,
};

use crate::plaintext::EncryptionReports;

pub(crate) struct LedgerSummary {
    pub participants: Arc<Participants>,
    /// The ledger time from which a block has an entry even without a request.
    pub next_event_time: Option<Micros>,
    pub approved_rules_version: RulesVersion,
    pub barred_banks: Vec<BarredBank>,
    /// By the index of the bank's member.
    pub member_banks: Vec<BankSummary>,
    pub encryption_reports: EncryptionReports,
    pub new_keys: Option<NewKeys>,
}

pub(crate) struct BankSummary {
    pub is_suspended: bool,
    pub references: ReferenceUsage,
    pub instant_references: ReferenceUsage,
}

/// The keys that were committed since the previous summary.
pub(crate) struct NewKeys {
    /// Of all committed keys.
    pub table: KeyTable,
    /// In order of their rows.
    pub keys: Vec<(PublicKey, BankId)>,
}

#[derive(Default)]
pub(super) struct Summarizer {
    key_count: u32,
    pub encryption_reports: EncryptionReports,
}

impl Summarizer {
    pub fn create_summary(&mut self, ledger: &Ledger, committee: &Committee) -> LedgerSummary {
        let summarize_bank = |bank| BankSummary {
            is_suspended: ledger.is_suspended(bank),
            references: ledger.get_reference_usage(bank, Lifetime::Standard),
            instant_references: ledger.get_reference_usage(bank, Lifetime::Instant),
        };
        let banks = committee.get_ids().map(|id| committee.get_bank(id));
        LedgerSummary {
            participants: ledger.get_participants().clone(),
            next_event_time: ledger.get_next_event_time(),
            approved_rules_version: ledger.get_approved_rules_version(),
            barred_banks: ledger.list_barred_banks(),
            member_banks: banks.map(summarize_bank).collect(),
            encryption_reports: self.encryption_reports,
            new_keys: self.take_new_keys(ledger),
        }
    }

    fn take_new_keys(&mut self, ledger: &Ledger) -> Option<NewKeys> {
        let (key_count, table) = ledger.view_committed().share_keys(self.key_count)?;
        let rows = std::mem::replace(&mut self.key_count, key_count)..key_count;
        let keys = rows.filter_map(|row| (table.0)(row));
        let keys = keys.map(|key| (key, ledger.get_owner(&key).unwrap_or_default())).collect();
        Some(NewKeys { table, keys })
    }
}
