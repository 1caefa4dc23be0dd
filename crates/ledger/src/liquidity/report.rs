//! The ordered read of an account's or a bank's liquidity.

use wulan_types::{
    Access, AccountId, BankId, BankLiquidity, CompactRequest, Entry, Height, LedgerEvent,
    LiquidityReport, Operation, Outcome, PageScope, Rejection,
};

use crate::limits::require_condition;
use crate::state::State;

impl State {
    pub fn find_available_balance(&self, account: AccountId) -> Option<u64> {
        let balance = self.accounts.find_account(account)?.balance;
        Some(balance - self.reservations.get_account_hold(account))
    }

    /// Returns the net debit of the existing `bank`, if all its reservations were accepted.
    #[inline]
    pub fn get_cap_usage(&self, bank: BankId) -> i128 {
        i128::from(self.reservations.get_bank_hold(bank).amount)
            - self.totals.banks[usize::from(bank)].net_position
    }

    fn describe_bank(&self, bank: BankId) -> BankLiquidity {
        let totals = self.totals.banks[usize::from(bank)];
        let compute_headroom =
            |cap| (i128::from(cap) - self.get_cap_usage(bank)).clamp(0, u64::MAX.into()) as u64;
        let raised = self.get_watched_rules(bank).iter().filter(|own| own.is_raised);
        BankLiquidity {
            net_position: totals.net_position,
            debit_cap: totals.debit_cap,
            headroom: totals.debit_cap.map(compute_headroom),
            reservation_count: self.reservations.get_bank_hold(bank).count,
            raised_alerts: raised.map(|own| own.rule).collect(),
        }
    }

    /// An outcome is too small for the report, so it gets an entry of its own.
    pub fn report_liquidity(
        &mut self,
        access: Access,
        request: &CompactRequest,
        scope: PageScope,
        height: Height,
    ) -> Result<Outcome, Rejection> {
        require_condition(access.can_read_scope(scope), Rejection::NotAuthorized)?;
        let (balance, reserved, bank) = match scope {
            PageScope::Account(account) => (
                self.get_account(account)?.balance,
                self.reservations.get_account_hold(account),
                None,
            ),
            PageScope::Bank(bank) => {
                let totals = self.get_bank_totals(bank)?;
                let balance = (totals.base_balance + totals.net_position) as u64;
                (
                    balance,
                    self.reservations.get_bank_hold(bank).amount,
                    Some(self.describe_bank(bank)),
                )
            }
        };
        // A closed day includes the whole block of its close.
        let day = self.closed_days.get_row_count() + u32::from(!self.is_day_end(height));
        let (date, closes_at) = self.totals.calendar.open_day.unzip();
        let available = balance - reserved;
        let report =
            LiquidityReport { scope, balance, reserved, available, bank, day, date, closes_at };
        let operation = Operation::Event(LedgerEvent::Liquidity(report).into());
        self.generated_entries.push(Entry { operation, ..Entry::new(request, Outcome::Applied) });
        Ok(Outcome::Applied)
    }
}
