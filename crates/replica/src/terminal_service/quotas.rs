//! Decides whose rate limit a signed message counts against.
//!
//! Members see signed messages and can replay them, and a connection is not bound to a key. So a
//! message counts against its signer at most once, and every repeat against its connection.

use foldhash::HashMap;
use wulan_types::{
    BankId, IntervalLimit, Micros, PublicKey, Query, RateLimiter, Refusal, SECOND, compute_cost,
};

use crate::ConnectionId;
use crate::executor::Context;

const REVOKED_KEY_QUERIES_PER_S: u64 = 20;

/// A key and its bank.
#[derive(Clone, Copy)]
pub(super) struct Signer {
    pub terminal: PublicKey,
    pub bank: BankId,
    /// Whether the message is a request that no lane has ordered in time. What a member relays from
    /// a lane is not, so such requests have priority within their bank's rate.
    pub is_overdue: bool,
    /// Administration is exempt from its bank's rate, which the bank's terminals could use up.
    pub is_administration: bool,
}

#[derive(Default)]
struct BankQuota {
    all_messages: RateLimiter,
    overdue_requests: RateLimiter,
}

impl BankQuota {
    fn is_ready(&self, now: Micros, is_overdue: bool) -> bool {
        if is_overdue { &self.overdue_requests } else { &self.all_messages }.is_ready(now)
    }
}

/// One rate limit for each terminal, and one for each other bank.
#[derive(Default)]
pub(super) struct SignerQuotas {
    terminals: HashMap<PublicKey, RateLimiter>,
    banks: HashMap<BankId, BankQuota>,
}

impl SignerQuotas {
    /// A revoked key may be a thief's, so it has a low rate and does not count against its bank.
    pub fn charge_revoked_key(&mut self, now: Micros, key: PublicKey) -> Result<(), Refusal> {
        let cost = compute_cost(1, REVOKED_KEY_QUERIES_PER_S);
        self.terminals
            .entry(key)
            .or_default()
            .admit_cost(now, cost)
            .then_some(())
            .ok_or(Refusal::Busy)
    }

    /// Charges `signer` for `message_count` messages, if it has any capacity.
    pub fn charge_signer(
        &mut self,
        context: &Context,
        signer: Signer,
        message_count: usize,
    ) -> Result<(), Refusal> {
        let (now, config) = (context.now, &context.config);
        let terminal = self.terminals.entry(signer.terminal).or_default();
        let bank = (Some(signer.bank) != context.own_bank && !signer.is_administration)
            .then(|| self.banks.entry(signer.bank).or_default());
        if !terminal.is_ready(now)
            || bank.as_ref().is_some_and(|bank| !bank.is_ready(now, signer.is_overdue))
        {
            return Err(Refusal::Busy);
        }

        terminal.charge_cost(now, compute_cost(message_count, config.terminal_requests_per_s));
        if let Some(bank) = bank {
            let cost = compute_cost(message_count, config.foreign_bank_requests_per_s);
            bank.all_messages.charge_cost(now, cost);
            if signer.is_overdue {
                bank.overdue_requests.charge_cost(now, cost);
            }
        }
        Ok(())
    }
}

/// One rate limit for each connection that has recently sent a repeat.
#[derive(Default)]
pub(super) struct ConnectionQuotas {
    connections: HashMap<ConnectionId, RateLimiter>,
    pruning: IntervalLimit,
}

impl ConnectionQuotas {
    pub fn charge_connection(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        message_count: usize,
    ) -> Result<(), Refusal> {
        let now = context.now;
        if self.pruning.try_pass(now, SECOND) {
            self.connections.retain(|_, limit| limit.is_busy(now));
        }
        let limit = self.connections.entry(connection).or_default();
        let cost = compute_cost(message_count, context.config.terminal_requests_per_s);
        limit.admit_cost(now, cost).then_some(()).ok_or(Refusal::Busy)
    }
}

/// The creation time of each terminal's latest query. Only a later query is certainly no repeat.
#[derive(Default)]
pub(super) struct QueryTimes(HashMap<PublicKey, Micros>);

impl QueryTimes {
    pub fn may_be_repeat(&self, query: &Query) -> bool {
        self.0.get(&query.terminal).is_some_and(|&latest| query.created_at <= latest)
    }

    /// Requires that `query` is no repeat.
    pub fn record_query(&mut self, query: &Query) {
        self.0.insert(query.terminal, query.created_at);
    }
}
