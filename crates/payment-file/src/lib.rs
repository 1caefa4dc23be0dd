//! Pays a file of transfers, so that no rerun pays a row twice. See `journal/payment-file-reruns.md`.
//!
//! 1. A reader, such as [`read_csv`], passes each row to a [`ListBuilder`]. No later stage depends
//!    on the file's format.
//! 2. [`Plan`] reconciles the [`PaymentList`] with the earlier results and the [`Ledger`].
//! 3. [`Run`] syncs the results, pays the plan's unpaid rows, and writes the results again.

mod amount;
mod batch;
mod conflicts;
mod csv_reader;
mod deadlines;
mod file_lock;
pub mod iso20022;
mod journal;
mod leading_zeros;
mod ledger;
mod list;
mod payer;
mod plan;
mod reconciliation;
mod request_window;
mod results;
mod row_result;
mod run;
mod sheet;
pub mod spreadsheet;

pub use amount::AmountFormat;
pub use batch::BatchId;
pub use csv_reader::{CsvOptions, read_csv};
pub use ledger::{Answer, ClusterLedger, Ledger, SettledTransfer};
pub use list::{ListBuilder, ListId, ListOptions, Payment, PaymentList, Row};
pub use payer::StopReason;
pub use plan::{Action, Plan, RerunOptions};
pub use row_result::{Code, RowCounts, RowResult, RowStatus};
pub use run::{Progress, Report, Run};

/// Why a run sent nothing. Rows of earlier runs may be paid.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// The ledger did not tell which rows are paid.
    #[error(transparent)]
    Query(#[from] wulan_client::ClientError),
    /// The rerun rule stopped the run. [`RerunOptions::new_list`] overrides it.
    #[error(
        "{description}. Restore the earlier rows and their references or batch id. If the new and changed rows are to be paid in addition to those, pass --new-list {list_id}"
    )]
    ListChanged { description: String, list_id: ListId },
    #[error(transparent)]
    Other(#[from] anyhow::Error),
}
