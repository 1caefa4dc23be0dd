//! Referenced payments: what they sign, when two are the same, and how long the ledger accepts them.

mod calendar;
mod capacity;
mod content;
mod limits;
mod status;
mod terms;

pub use calendar::{Date, TimeZone};
pub use content::{ContentRule, ContentTag, PaymentView, ReturnedCredit, TAG_GENERATION_COUNT};
pub use limits::*;
pub use status::{
    ContentFingerprint, PaymentStatus, RecordedContent, ReferenceRules, StatusSubject,
};
pub use terms::*;
