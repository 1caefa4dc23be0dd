//! Referenced payments: what they sign, when two are the same, and how long the ledger accepts them.

mod calendar;
mod content;
mod limits;
mod status;
mod terms;

pub use calendar::{Date, TimeZone};
pub use content::{ContentRule, ContentTag, PaymentView, ReturnedCredit};
pub use limits::*;
pub use status::{PaymentStatus, ReferenceRules, StatusSubject};
pub use terms::*;
