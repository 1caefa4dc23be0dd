//! The settlement agent, the calendar, alerts and reports. `docs/liquidity.md` has the rules.

mod alerts;
mod calendar;
mod funding;
mod report;

pub use self::alerts::WatchedRule;
pub use self::calendar::CalendarState;
pub(crate) use self::funding::FundingFingerprint;
pub use self::funding::{AgentState, MAX_DAILY_FUNDINGS};
