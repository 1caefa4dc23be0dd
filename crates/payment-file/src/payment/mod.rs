//! Pays a list through the ledger, without any file.

mod added_rows;
mod attributes;
mod claims;
mod conflicts;
mod debits;
mod declaration;
mod dropped_records;
mod equal_lists;
mod ledger;
mod list_dates;
mod new_transactions;
mod old_lists;
mod payer;
mod plan;
mod request_window;
mod row_result;
mod single;
mod spaced_ids;
mod unpaid_rows;

pub(crate) use self::added_rows::find_added_rows;
pub use self::claims::{Claim, Derivation};
pub(crate) use self::claims::{SharedReference, create_claim_reference};
pub use self::debits::DebitQuery;
pub(crate) use self::declaration::EditedList;
pub(crate) use self::equal_lists::{
    PaymentClaim, describe_equal_list, describe_other_key, is_date_repeated,
};
pub(crate) use self::ledger::RECEIPT_CHUNK_LENGTH;
pub use self::ledger::{Answer, ClusterLedger, Ledger};
pub(crate) use self::list_dates::{ReusedId, record_refusal};
pub(crate) use self::old_lists::PossibleCopy;
pub use self::payer::{Progress, StopReason};
pub use self::plan::{Action, Plan, Report, preview_statuses};
pub use self::row_result::{Code, RowCounts, RowResult, RowStatus};
pub use self::single::{find_recorded_result, pay_transaction, renew_return_result};
pub use self::unpaid_rows::{OfferedRow, is_unpaid};

/// How often one run signs a row.
const MAX_ROUNDS: usize = 3;
