//! Pays a list through the ledger, without any file.

mod conflicts;
mod declaration;
mod ledger;
mod payer;
mod plan;
mod request_window;
mod row_result;
mod single;

pub(crate) use self::ledger::RECEIPT_CHUNK_LENGTH;
pub use self::ledger::{Answer, ClusterLedger, Ledger};
pub use self::payer::{Progress, StopReason};
pub use self::plan::{Action, Plan, Report, preview_statuses};
pub use self::row_result::{Code, RowCounts, RowResult, RowStatus};
pub use self::single::{find_recorded_result, pay_transaction};

/// How often one run signs a row.
const MAX_ROUNDS: usize = 3;
