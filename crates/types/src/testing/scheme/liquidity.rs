//! The model of the settlement agent, the calendar, alerts and reports.

use std::collections::BTreeMap;

use super::{ModelHost, SchemeModel, find_rejection};
use crate::Rejection::{
    AccountFrozen, AgentLimitExceeded, BankSuspended, InsufficientFunds, InvalidAmount,
    LimitReached, NotAuthorized, ReferenceConflict, UnknownAccount,
};
use crate::testing::ReferenceModel;
use crate::{
    Access, AccountId, Alert, AlertRule, BankId, BankLiquidity, BusinessCalendar, CompactRequest,
    Date, Day, Entry, FundingDirection, FundingOrder, LedgerEvent, LiquidityReport, Micros,
    Operation, Outcome, PageScope, PublicKey, Rejection, SettlementAgent,
};

#[derive(Clone, Default)]
pub(super) struct LiquidityModel {
    pub agent: Option<SettlementAgent>,
    pub appointed_keys: Vec<PublicKey>,
    orders: Vec<(Day, FundingOrder)>,
    pub calendar: Option<BusinessCalendar>,
    pub open_day: Option<(Date, Micros)>,
    closed_dates: Vec<Date>,
    alert_rules: BTreeMap<BankId, Vec<AlertRule>>,
    raised_alerts: Vec<(BankId, AlertRule)>,
}

impl LiquidityModel {
    pub fn get_alert_rules(&self, bank: BankId) -> &[AlertRule] {
        self.alert_rules.get(&bank).map_or(&[], |rules| rules)
    }

    pub fn set_alert_rules(&mut self, bank: BankId, rules: &[AlertRule]) {
        self.raised_alerts.retain(|(owner, rule)| *owner != bank || rules.contains(rule));
        self.alert_rules.insert(bank, rules.to_vec());
    }

    /// Tries every date since 1970.
    fn open_next_day(&mut self, references: &ReferenceModel, min_time: Micros) {
        self.open_day = self.calendar.as_ref().and_then(|calendar| {
            let dates = std::iter::successors(Some(Date::MIN), |date| Some(date.add_days(1)));
            (dates.filter(|date| {
                calendar.is_business_day(*date) && Some(date) > self.closed_dates.last()
            }))
            .map(|date| (date, calendar.get_close_time(date, references.get_zone(date))))
            .find(|(_, time)| *time > min_time)
        });
    }

    pub fn set_calendar(
        &mut self,
        references: &ReferenceModel,
        calendar: Option<BusinessCalendar>,
        time: Micros,
    ) {
        self.calendar = calendar;
        let is_kept = self.open_day.is_some_and(|(date, closes_at)| {
            closes_at <= time
                || self.calendar.as_ref().is_some_and(|own| {
                    own.is_business_day(date)
                        && own.get_close_time(date, references.get_zone(date)) <= time
                })
        });
        if !is_kept {
            self.open_next_day(references, time);
        }
    }
}

impl SchemeModel {
    fn get_available(&self, host: &impl ModelHost, account: AccountId) -> Option<u64> {
        Some(host.get_balance(account)? - self.get_account_hold(account))
    }

    pub(super) fn apply_funding(
        &mut self,
        host: &mut impl ModelHost,
        bank: BankId,
        key: PublicKey,
        order: &FundingOrder,
    ) -> Outcome {
        let (FundingOrder { direction, account, amount, .. }, orders) =
            (order.clone(), &self.liquidity.orders);
        if self.liquidity.appointed_keys.contains(&key) && orders.iter().any(|own| own.1 == *order)
        {
            return Outcome::AlreadyApplied;
        }
        let daily_orders =
            Vec::from_iter(orders.iter().filter(|own| own.0 == host.get_day()).map(|own| &own.1));
        let amounts = daily_orders
            .iter()
            .filter(|own| own.direction == direction)
            .map(|own| u128::from(own.amount));
        let limit = self
            .liquidity
            .agent
            .filter(|agent| agent.key == key)
            .map(|agent| u128::from(agent.daily_limit));
        let (is_funding, available) =
            (direction == FundingDirection::Fund, self.get_available(host, account));
        let rejection = find_rejection([
            (limit.is_none(), NotAuthorized),
            (orders.iter().any(|(_, other)| other.reference == order.reference), ReferenceConflict),
            (host.is_suspended(bank) || host.is_suspended(account.bank), BankSuspended),
            (host.is_frozen(account), AccountFrozen),
            (Some(amounts.sum::<u128>() + u128::from(amount)) > limit, AgentLimitExceeded),
            (daily_orders.len() == 10_000, LimitReached),
            (amount == 0, InvalidAmount),
            (available.is_none(), UnknownAccount),
            (is_funding && host.sum_balances(None).checked_add(amount).is_none(), InvalidAmount),
            (!is_funding && available < Some(amount), InsufficientFunds),
        ]);
        if rejection.is_none() {
            host.change_balance(account, i128::from(amount) * if is_funding { 1 } else { -1 });
            self.liquidity.orders.push((host.get_day(), order.clone()));
        }
        rejection.map_or(Outcome::Applied, Outcome::Rejected)
    }

    pub(super) fn create_report(
        &self,
        host: &impl ModelHost,
        access: Access,
        request: &CompactRequest,
        scope: PageScope,
    ) -> Result<Entry, Rejection> {
        let (balance, reserved, bank) = match scope {
            _ if !access.can_read_scope(scope) => return Err(NotAuthorized),
            PageScope::Account(account) => (
                host.get_balance(account).ok_or(UnknownAccount)?,
                self.get_account_hold(account),
                None,
            ),
            PageScope::Bank(bank) => {
                let ((reserved, reservation_count), (net_position, debit_cap)) =
                    (self.get_bank_hold(bank), host.get_position(bank));
                let headroom = debit_cap.map(|cap| {
                    let headroom = i128::from(cap) + net_position - i128::from(reserved);
                    headroom.max(0).try_into().unwrap_or(u64::MAX)
                });
                let mut raised_alerts = self.liquidity.get_alert_rules(bank).to_vec();
                raised_alerts.retain(|&rule| self.liquidity.raised_alerts.contains(&(bank, rule)));
                let figures = BankLiquidity {
                    net_position,
                    debit_cap,
                    headroom,
                    reservation_count,
                    raised_alerts,
                };
                (host.sum_balances(Some(bank)), reserved, Some(figures))
            }
        };
        let (available, day, (date, closes_at)) =
            (balance - reserved, host.get_day(), self.liquidity.open_day.unzip());
        let report =
            LiquidityReport { scope, balance, reserved, available, bank, day, date, closes_at };
        let operation = Operation::Event(LedgerEvent::Liquidity(report).into());
        Ok(Entry { operation, ..Entry::new(request, Outcome::Applied) })
    }

    /// Returns the entry that follows the block's requests, if the calendar closes `day` with it.
    pub fn close_due_day(&mut self, references: &ReferenceModel, day: Day) -> Option<Entry> {
        let (date, _) = self.liquidity.open_day.filter(|(_, closes_at)| *closes_at <= self.time)?;
        self.liquidity.closed_dates.push(date);
        self.liquidity.open_next_day(references, 0);
        Some(Entry::from_event(self.time, LedgerEvent::DayClose { day, date }))
    }

    /// Returns the last entries of a block. After a close, the host has reset the net positions.
    pub fn list_alerts(&mut self, host: &impl ModelHost) -> Vec<Entry> {
        let (mut entries, mut raised_alerts) = (Vec::new(), Vec::new());
        for (&bank, rules) in &self.liquidity.alert_rules {
            let (net_position, cap) = host.get_position(bank);
            let usage = (i128::from(self.get_bank_hold(bank).0) - net_position).max(0);
            for &rule in rules {
                let available =
                    rule.get_account().and_then(|account| self.get_available(host, account));
                let value = available.unwrap_or(usage.try_into().unwrap_or(u64::MAX));
                let is_raised = match rule {
                    AlertRule::Floor { amount, .. } => value < amount,
                    AlertRule::Ceiling { amount, .. } => value > amount,
                    AlertRule::CapUsage { percent } => {
                        cap.is_some_and(|cap| i128::from(cap) * i128::from(percent) <= usage * 100)
                    }
                };
                raised_alerts.extend(is_raised.then_some((bank, rule)));
                if is_raised != self.liquidity.raised_alerts.contains(&(bank, rule)) {
                    entries.push(Entry::from_event(
                        self.time,
                        LedgerEvent::Alert(Alert { bank, rule, is_raised, value }),
                    ));
                }
            }
        }
        self.liquidity.raised_alerts = raised_alerts;
        entries
    }
}
