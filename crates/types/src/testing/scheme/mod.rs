//! Reservations, the settlement agent, the calendar, alerts and the directory in plain maps, for the
//! ledger's property test and the lab's checker. It shares no code with the ledger.

mod liquidity;
mod reservations;

use std::collections::{BTreeMap, BTreeSet};

use self::liquidity::LiquidityModel;
use super::ReferenceModel;
use crate::Rejection::{InvalidArgument, NotAuthorized, UnknownAccount};
use crate::{
    AcceptanceRule, Access, AccountId, AgentId, AlertRule, BankAction, BankId, CompactRequest,
    ConsortiumAction, Day, Entry, EntryPosition, Genesis, Height, Micros, Operation, Outcome,
    PublicKey, Rejection, SECOND,
};

/// The accounts, keys and references of the model that owns a [`SchemeModel`].
pub trait ModelHost {
    fn get_balance(&self, account: AccountId) -> Option<u64>;
    /// Of one bank, or of all.
    fn sum_balances(&self, bank: Option<BankId>) -> u64;
    fn change_balance(&mut self, account: AccountId, change: i128);
    /// Returns the net position and the debit cap.
    fn get_position(&self, bank: BankId) -> (i128, Option<u64>);
    fn change_position(&mut self, bank: BankId, change: i128);
    fn is_frozen(&self, account: AccountId) -> bool;
    fn is_suspended(&self, bank: BankId) -> bool;
    fn can_be_agent(&self, key: &PublicKey) -> bool;
    /// Returns the day to which the current block belongs.
    fn get_day(&self) -> Day;
    fn get_references(&mut self) -> &mut ReferenceModel;
}

#[derive(Clone, Default)]
pub struct SchemeModel {
    time: Micros,
    /// The current day, and its first block.
    day_start: (Day, Height),
    /// Whether the previous block's rules would have recorded the debit caps at a close.
    records_caps: bool,
    opening_caps: Vec<Option<u64>>,
    pub agents: BTreeMap<AgentId, AccountId>,
    acceptance_rules: BTreeMap<BankId, AcceptanceRule>,
    /// Each open reservation's request and deadline.
    pub reservations: BTreeMap<EntryPosition, (CompactRequest, Micros)>,
    deadlines: BTreeSet<(Micros, EntryPosition)>,
    account_holds: foldhash::HashMap<AccountId, u64>,
    /// The amount and the count.
    bank_holds: BTreeMap<BankId, (u64, u32)>,
    liquidity: LiquidityModel,
}

fn find_rejection<const COUNT: usize>(checks: [(bool, Rejection); COUNT]) -> Option<Rejection> {
    checks.into_iter().find_map(|(applies, rejection)| applies.then_some(rejection))
}

impl SchemeModel {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            agents: genesis.parameters.agents.clone(),
            acceptance_rules: genesis.parameters.acceptance_rules.clone(),
            ..Self::default()
        }
    }

    /// Returns the outcome of an answer, a funding or a read of liquidity, and the entries that follow it.
    pub fn execute_request(
        &mut self,
        host: &mut impl ModelHost,
        access: Access,
        request: &CompactRequest,
        position: EntryPosition,
    ) -> (Outcome, Vec<Entry>) {
        let result = match &request.operation {
            Operation::AnswerReservations(answers) => {
                self.apply_answers(host, access, answers, position)
            }
            Operation::Funding(order) => {
                return (
                    self.apply_funding(host, access.bank, request.id.terminal, order),
                    Vec::new(),
                );
            }
            &Operation::ReadLiquidity { scope } => {
                self.create_report(host, access, request, scope).map(|own| vec![own])
            }
            operation => unreachable!("the host executes {operation:?}"),
        };
        result.map_or_else(
            |reason| (Outcome::Rejected(reason), Vec::new()),
            |own| (Outcome::Applied, own),
        )
    }

    pub fn find_bank_defect(
        &self,
        host: &impl ModelHost,
        bank: BankId,
        action: &BankAction,
    ) -> Option<Rejection> {
        match action {
            BankAction::SetAcceptance(Some(rule)) => find_rejection([
                (rule.first_account > rule.last_account, InvalidArgument),
                (rule.timeout_us < SECOND || rule.timeout_us > 300 * SECOND, InvalidArgument),
            ]),
            BankAction::SetAlertRules(rules) if rules.len() > 32 => Some(InvalidArgument),
            BankAction::SetAlertRules(rules) => rules.iter().enumerate().find_map(|(index, rule)| {
                let account = rule.get_account();
                find_rejection([
                    (matches!(*rule, AlertRule::CapUsage { percent } if percent == 0 || percent > 100), InvalidArgument),
                    (rules.iter().position(|other| other == rule) != Some(index), InvalidArgument),
                    (account.is_some_and(|own| own.bank != bank), NotAuthorized),
                    (account.is_some_and(|own| host.get_balance(own).is_none()), UnknownAccount),
                ])
            }),
            _ => None,
        }
    }

    /// Applies a valid action, if it concerns this model.
    pub fn apply_bank_action(&mut self, bank: BankId, action: &BankAction) {
        match action {
            &BankAction::SetAcceptance(Some(rule)) => _ = self.acceptance_rules.insert(bank, rule),
            BankAction::SetAcceptance(None) => _ = self.acceptance_rules.remove(&bank),
            BankAction::SetAlertRules(rules) => self.liquidity.set_alert_rules(bank, rules),
            _ => {}
        }
    }

    pub fn get_agent_key(&self) -> Option<PublicKey> {
        self.liquidity.agent.map(|agent| agent.key)
    }

    pub fn is_in_effect(&self, bank: BankId, action: &BankAction) -> bool {
        match action {
            BankAction::SetAcceptance(rule) => self.acceptance_rules.get(&bank) == rule.as_ref(),
            BankAction::SetAlertRules(rules) => self.liquidity.get_alert_rules(bank) == rules,
            _ => false,
        }
    }

    pub fn find_consortium_defect(
        &self,
        host: &impl ModelHost,
        action: &ConsortiumAction,
    ) -> Option<Rejection> {
        match action {
            ConsortiumAction::UpdateAgents(updates) => find_rejection([
                (updates.is_empty() || updates.len() > 24, InvalidArgument),
                (
                    updates
                        .iter()
                        .filter_map(|own| own.account)
                        .any(|own| host.get_balance(own).is_none()),
                    UnknownAccount,
                ),
            ]),
            ConsortiumAction::SetSettlementAgent(Some(agent)) => {
                (!host.can_be_agent(&agent.key)).then_some(InvalidArgument)
            }
            ConsortiumAction::SetCalendar(Some(calendar)) => find_rejection([
                (calendar.close_second == 0 || calendar.close_second > 86_400, InvalidArgument),
                (calendar.weekdays == [false; 7] || calendar.holidays.len() > 400, InvalidArgument),
            ]),
            ConsortiumAction::CloseDay { .. } => {
                self.liquidity.open_day.map(|_| Rejection::DayHasCalendar)
            }
            _ => None,
        }
    }

    /// Applies a valid action, if it concerns this model. `references` has applied it.
    pub fn apply_consortium_action(
        &mut self,
        references: &ReferenceModel,
        action: &ConsortiumAction,
    ) {
        match action {
            ConsortiumAction::UpdateAgents(updates) => {
                for update in updates {
                    self.agents.remove(&update.agent);
                    self.agents
                        .extend(update.account.map(|account| (update.agent.clone(), account)));
                }
            }
            &ConsortiumAction::SetSettlementAgent(agent) => {
                self.liquidity.agent = agent;
                self.liquidity.appointed_keys.extend(agent.map(|own| own.key));
            }
            ConsortiumAction::SetCalendar(calendar) => {
                self.liquidity.set_calendar(references, calendar.clone(), self.time)
            }
            ConsortiumAction::SetTimeZone(_) if references.rules.moves_close_with_zone => {
                self.liquidity.set_calendar(references, self.liquidity.calendar.clone(), self.time)
            }
            _ => {}
        }
    }
}
