//! Decides whose rate limit a signed message counts against.
//!
//! Members see signed messages and can replay them, and a connection is not bound to a key. So a
//! message counts against its signer at most once, and every repeat against its connection.

use foldhash::HashMap;
use wulan_types::{
    IntervalLimit, Micros, PublicKey, RateLimiter, Refusal, ReplicaId, SECOND, compute_cost,
};

use crate::ConnectionId;
use crate::context::Context;

const REVOKED_KEY_QUERIES_PER_S: u64 = 20;

/// A key and its bank.
#[derive(Clone, Copy)]
pub(super) struct Signer {
    pub terminal: PublicKey,
    pub bank: ReplicaId,
}

/// One rate limit for each terminal, and one for each other bank.
#[derive(Default)]
pub(super) struct SignerQuotas {
    terminals: HashMap<PublicKey, RateLimiter>,
    banks: HashMap<ReplicaId, RateLimiter>,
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

    /// Runs `admit` if `signer` has capacity, and charges `signer` if it succeeds.
    pub fn charge_signer(
        &mut self,
        context: &Context,
        signer: Signer,
        admit: impl FnOnce() -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let (now, config) = (context.now, &context.config);
        let terminal = self.terminals.entry(signer.terminal).or_default();
        let bank = (signer.bank != context.keyring.own_id)
            .then(|| self.banks.entry(signer.bank).or_default());
        if !terminal.is_ready(now) || bank.as_ref().is_some_and(|bank| !bank.is_ready(now)) {
            return Err(Refusal::Busy);
        }
        admit()?;
        terminal.charge_cost(now, compute_cost(1, config.terminal_requests_per_s));
        if let Some(bank) = bank {
            bank.charge_cost(now, compute_cost(1, config.foreign_bank_requests_per_s));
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
    ) -> Result<(), Refusal> {
        let now = context.now;
        if self.pruning.try_pass(now, SECOND) {
            self.connections.retain(|_, limit| limit.is_busy(now));
        }
        let limit = self.connections.entry(connection).or_default();
        let cost = compute_cost(1, context.config.terminal_requests_per_s);
        limit.admit_cost(now, cost).then_some(()).ok_or(Refusal::Busy)
    }
}

/// The creation time of each terminal's latest query. Only a later query is certainly no repeat.
#[derive(Default)]
pub(super) struct QueryTimes(HashMap<PublicKey, Micros>);

impl QueryTimes {
    /// Records `created_at`, and returns whether it is the latest of `terminal` so far.
    pub fn record_query(&mut self, terminal: PublicKey, created_at: Micros) -> bool {
        let latest = self.0.entry(terminal).or_default();
        let is_latest = created_at > *latest;
        *latest = created_at.max(*latest);
        is_latest
    }
}
