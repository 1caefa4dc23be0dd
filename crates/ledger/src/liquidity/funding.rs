//! The orders of the settlement agent.

use borsh::BorshDeserialize;
use wulan_types::{
    FundingDirection, FundingOrder, Outcome, PublicKey, Reference, Rejection, SettlementAgent,
    hash_value,
};

use crate::duplicates::{Fingerprint, get_fingerprint};
use crate::limits::{increment_count, require_condition};
use crate::snapshot::Item;
use crate::state::{Authority, Role, State, Undo};

/// References of orders never expire, so this bounds the growth of every member's memory.
pub const MAX_DAILY_FUNDINGS: u32 = 10_000;

/// The table of orders also has a row for each key that has ever been the agent.
fn hash_appointment(key: PublicKey) -> Fingerprint {
    get_fingerprint(&hash_value("funding agent", &key))
}

fn hash_reference(reference: &Reference) -> Fingerprint {
    get_fingerprint(&hash_value("funding reference", reference))
}

/// Returns whether a snapshot has an order under one of `references`. `chunks` start with its last
/// one. `None` means that they end too early, or do not decode.
pub fn has_funding_order(
    chunks: impl Iterator<Item = impl AsRef<[u8]>>,
    references: &[Reference],
) -> Option<bool> {
    let fingerprints = Vec::from_iter(references.iter().map(hash_reference));
    for chunk in chunks {
        let (mut rest, mut has_all_orders) = (chunk.as_ref(), false);
        while !rest.is_empty() {
            match Item::deserialize(&mut rest).ok()? {
                Item::Funding(own, _) if fingerprints.contains(&own) => return Some(true),
                // Every snapshot has this item, before the orders.
                Item::ApprovedRulesVersion(_) => has_all_orders = true,
                _ => {}
            }
        }
        if has_all_orders {
            return Some(false);
        }
    }
    None
}

impl State {
    pub fn set_settlement_agent(
        &mut self,
        agent: Option<SettlementAgent>,
    ) -> Result<(), Rejection> {
        let is_eligible = agent.is_none_or(|agent| {
            self.find_authority(&agent.key).is_some_and(|own| {
                own.role != Role::Revoked
                    && !(self.rules.requires_revocable_agent && own.role == Role::Admin)
            })
        });
        require_condition(is_eligible, Rejection::InvalidArgument)?;
        self.totals.settlement_agent.agent = agent;
        if let Some(agent) = agent {
            let change = self.fundings.set_value(hash_appointment(agent.key), Default::default());
            self.undo_log.push(Undo::Funding(change.into()));
        }
        Ok(())
    }

    pub fn apply_funding(
        &mut self,
        key: PublicKey,
        authority: Authority,
        order: &FundingOrder,
    ) -> Result<Outcome, Rejection> {
        let was_appointed = self.fundings.find_row(&hash_appointment(key)).is_some();
        require_condition(was_appointed, Rejection::NotAuthorized)?;
        let FundingOrder { direction, account, amount, ref reference } = *order;
        let reference = hash_reference(reference);
        let content = get_fingerprint(&hash_value("funding", order));
        let recorded = self.fundings.find_row(&reference).map(|(_, content)| content);
        // An order that has taken effect is not rejected, even after the dismissal of its agent.
        if recorded == Some(content) {
            return Ok(Outcome::AlreadyApplied);
        }
        let mut state = self.totals.settlement_agent;
        let agent = state.agent.filter(|agent| agent.key == key).ok_or(Rejection::NotAuthorized)?;
        require_condition(recorded.is_none(), Rejection::ReferenceConflict)?;
        self.require_active_bank(authority.bank)?;
        self.require_active_bank(account.bank)?;
        require_condition(!self.accounts.is_frozen(account), Rejection::AccountFrozen)?;
        let daily_amount = &mut state.daily_amounts[direction as usize];
        *daily_amount = (daily_amount.checked_add(amount))
            .filter(|&total| total <= agent.daily_limit)
            .ok_or(Rejection::AgentLimitExceeded)?;
        increment_count(&mut state.daily_count, MAX_DAILY_FUNDINGS)?;
        match direction {
            FundingDirection::Fund => self.issue_funds(account, amount),
            FundingDirection::Defund => self.withdraw_funds(account, amount),
        }?;
        self.totals.settlement_agent = state;
        self.undo_log.push(Undo::Funding(self.fundings.set_value(reference, content).into()));
        Ok(Outcome::Applied)
    }
}
