//! Returns of credits. `journal/returns.md` has the alternatives.

mod rules;
mod table;

pub use self::table::{CreditKey, MAX_RETURNED_CREDITS, ReturnItem, ReturnedAmount};
pub(crate) use self::table::{ReturnTable, iterate_return_items};
