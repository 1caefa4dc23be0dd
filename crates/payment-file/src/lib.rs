//! Pays lists of transfers. The ledger alone decides what is paid, so any copy of a list is safe to
//! run. See `journal/immutable-payment-files.md`.
//!
//! 1. [`read_csv`] or [`iso20022::read_message`] checks the input, and returns a [`PaymentList`].
//! 2. [`Plan`] reads each row's status from the [`Ledger`], and pays the rows without a verdict.
//! 3. [`OutputFiles`] writes the [`Report`] beside the input. [`check_new_list`] compares a new list
//!    with the results there.

mod amount;
mod csv_input;
pub mod iso20022;
mod list;
mod output;
mod payment;
pub mod spreadsheet;

pub use amount::AmountFormat;
pub use csv_input::{CsvOptions, read_csv, sheet};
pub use list::{ListOptions, MessageTimes, Payment, PaymentList, Row};
pub use output::{
    FileLock, OutputFiles, OutputPaths, WrittenFiles, archive_stale_outputs, check_new_list,
};
pub use payment::{
    Action, Answer, Claim, ClusterLedger, Code, DebitQuery, Derivation, Ledger, OfferedRow, Plan,
    Progress, Report, RowCounts, RowResult, RowStatus, StopReason, find_recorded_result, is_unpaid,
    pay_transaction, preview_statuses, renew_return_result,
};

/// Why a run paid nothing. Rows of earlier runs may be paid.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// The ledger did not tell which rows are paid.
    #[error(transparent)]
    Query(#[from] wulan_client::ClientError),
    #[error(transparent)]
    Other(#[from] anyhow::Error),
}
