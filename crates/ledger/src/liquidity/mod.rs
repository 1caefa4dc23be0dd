//! The settlement agent, the calendar, alerts and reports. `docs/liquidity.md` has the rules.

mod alerts;
mod calendar;
mod funding;
mod records;
mod report;

pub use self::funding::{MAX_DAILY_FUNDINGS, has_funding_order};
pub use records::AgentState;
pub use records::CalendarState;
pub(crate) use records::FundingFingerprint;
pub use records::WatchedRule;
