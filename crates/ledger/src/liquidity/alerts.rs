//! Evaluates the banks' alert rules once after each block, so that they cost a payment nothing.

use std::sync::Arc;

use wulan_types::{Alert, AlertRule, BankId, Entry, LedgerEvent, MAX_ALERT_RULES, Rejection};

use super::records::WatchedRule;
use crate::limits::require_condition;
use crate::state::State;

impl State {
    pub fn get_watched_rules(&self, bank: BankId) -> &[WatchedRule] {
        self.totals.alert_rules.get(&bank).map_or(&[], Vec::as_slice)
    }

    /// A rule that the bank already has keeps its state, and so is not raised again.
    pub fn set_alert_rules(&mut self, bank: BankId, rules: &[AlertRule]) -> Result<(), Rejection> {
        require_condition(rules.len() <= MAX_ALERT_RULES, Rejection::InvalidArgument)?;
        for (index, rule) in rules.iter().enumerate() {
            let has_invalid_percent = matches!(rule, AlertRule::CapUsage { percent: 0 | 101.. });
            let is_valid = !has_invalid_percent && !rules[..index].contains(rule);
            require_condition(is_valid, Rejection::InvalidArgument)?;
            if let Some(account) = rule.get_account() {
                require_condition(account.bank == bank, Rejection::NotAuthorized)?;
                self.get_account(account)?;
            }
        }
        let previous = self.get_watched_rules(bank);
        let watched = Vec::from_iter(rules.iter().map(|&rule| WatchedRule {
            rule,
            is_raised: previous.iter().any(|own| own.rule == rule && own.is_raised),
        }));
        let all_rules = Arc::make_mut(&mut self.totals.alert_rules);
        _ = if rules.is_empty() {
            all_rules.remove(&bank)
        } else {
            all_rules.insert(bank, watched)
        };
        Ok(())
    }

    fn evaluate_rule(&self, bank: BankId, rule: AlertRule) -> Alert {
        let get_available = |account| self.find_available_balance(account).unwrap_or(0);
        let (value, is_raised) = match rule {
            AlertRule::Floor { account, amount } => {
                let available = get_available(account);
                (available, available < amount)
            }
            AlertRule::Ceiling { account, amount } => {
                let available = get_available(account);
                (available, available > amount)
            }
            AlertRule::CapUsage { percent } => {
                let (usage, cap) = (
                    self.get_cap_usage(bank).max(0),
                    self.totals.banks[usize::from(bank)].debit_cap,
                );
                let is_raised =
                    cap.is_some_and(|cap| 100 * usage >= i128::from(percent) * i128::from(cap));
                (usage.try_into().unwrap_or(u64::MAX), is_raised)
            }
        };
        Alert { bank, rule, is_raised, value }
    }

    /// Appends an entry for each rule whose condition has changed.
    pub fn report_alerts(&mut self, entries: &mut Vec<Entry>) {
        let mut changes = Vec::new();
        for (&bank, rules) in self.totals.alert_rules.iter() {
            for (index, watched) in rules.iter().enumerate() {
                let alert = self.evaluate_rule(bank, watched.rule);
                changes.extend((alert.is_raised != watched.is_raised).then_some((index, alert)));
            }
        }
        for (index, alert) in changes {
            let rules = Arc::make_mut(&mut self.totals.alert_rules).entry(alert.bank).or_default();
            rules[index].is_raised = alert.is_raised;
            entries.push(Entry::from_event(self.totals.ledger_time, LedgerEvent::Alert(alert)));
        }
    }
}
