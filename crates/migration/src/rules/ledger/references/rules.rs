//! What execution asks of the reference tables.
//!
//! An answer may need an extent that is not loaded. It is then added to `missing_reads`, the request
//! gets a provisional rejection, and `Ledger::execute_block` undoes the whole block. So one attempt
//! finds the reads of all requests, and no outcome depends on what is loaded.

use wulan_types::{BankId, EntryPosition, Rejection};

use super::{PaymentDigests, ReferenceReads, ReferenceStatus};
use crate::rules::ledger::operations::require_condition;
use crate::rules::ledger::state::{State, Undo};

impl State {
    pub(super) fn defer_block(&mut self, reads: ReferenceReads) -> Rejection {
        self.missing_reads.add_reads(reads);
        Rejection::ReferenceTableFull
    }

    pub fn get_reference_status(
        &mut self,
        payment: PaymentDigests,
    ) -> Result<ReferenceStatus, Rejection> {
        self.references[usize::from(payment.bank)]
            .look_up_key(payment.key, self.totals.ledger_time)
            .compare_content(payment.content, &self.loaded_extents)
            .map_err(|reads| self.defer_block(reads))
    }

    pub fn require_reference_capacity(
        &mut self,
        bank: BankId,
        key_row: u32,
    ) -> Result<(), Rejection> {
        let (table, ledger_time) = (&self.references[usize::from(bank)], self.totals.ledger_time);
        let key_count = self.key_usages.get_element(key_row as usize).count_references(ledger_time);
        let has_capacity = (table.has_capacity(key_count, ledger_time, &self.loaded_extents))
            .map_err(|reads| self.defer_block(reads))?;
        require_condition(has_capacity, Rejection::ReferenceTableFull)
    }

    /// Rules version 2 has no shares, so its references count towards no key.
    pub fn insert_reference(
        &mut self,
        key_row: u32,
        payment: PaymentDigests,
        position: EntryPosition,
    ) {
        let (table, ledger_time) =
            (&mut self.references[usize::from(payment.bank)], self.totals.ledger_time);
        let expires_at = table.insert_payment(payment, position, ledger_time);
        self.undo_log.push(Undo::Reference(payment.bank));
        if self.rules_version >= 3 {
            let mut usage = self.key_usages.get_element(key_row as usize);
            self.undo_log.push(Undo::KeyUsage(key_row, usage));
            usage.add_reference(ledger_time, expires_at, table.limits.window_us);
            self.key_usages.set_element(key_row as usize, usage);
        }
    }
}
