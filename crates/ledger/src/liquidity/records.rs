//! What the state stores of alerts, the calendar and the settlement agent.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{AlertRule, BusinessCalendar, Date, Micros, SettlementAgent};

use crate::duplicates::Fingerprint;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct WatchedRule {
    pub(crate) rule: AlertRule,
    pub(crate) is_raised: bool,
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CalendarState {
    pub(crate) calendar: Option<Arc<BusinessCalendar>>,
    /// The date of the open day and the time of its close.
    pub(crate) open_day: Option<(Date, Micros)>,
    /// No two days get one date, whatever calendars follow each other.
    pub(crate) last_closed_date: Option<Date>,
}

pub(crate) type FundingFingerprint = Fingerprint;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AgentState {
    pub(crate) agent: Option<SettlementAgent>,
    /// In the open business day, by [`wulan_types::FundingDirection`].
    pub(crate) daily_amounts: [u64; 2],
    pub(crate) daily_count: u32,
}

impl AgentState {
    pub(crate) fn start_day(&mut self) {
        *self = Self { agent: self.agent, ..Self::default() };
    }
}
