//! Limits the copies of late requests for which there is no evidence of a faulty replica.

use wulan_types::{Digest, Micros, SECOND};

/// Each submission earns one token, so at most 5% of them are hedged without success.
const HEDGE_COST: u32 = 20;
const MAX_TOKEN_COUNT: u32 = 4 * HEDGE_COST;
/// Longer than the time between two rounds of a search.
const SEARCH_LEASE_DURATION: Micros = 7 * SECOND;
/// The time between searches while receipts arrive.
const SEARCH_INTERVAL: Micros = 20 * SECOND;

#[derive(Default)]
pub(crate) struct HedgeBudget {
    spent_token_count: u32,
    /// The one submission that may go to any number of replicas, and the end of its lease.
    search: Option<(Digest, Micros)>,
    next_search_at: Micros,
}

impl HedgeBudget {
    pub fn record_submission(&mut self) {
        self.spent_token_count = self.spent_token_count.saturating_sub(1);
    }

    /// A hedge to a replica that has redirected the terminal takes the whole budget. Thousands of
    /// terminals would otherwise each send it a burst whenever the cluster slows down.
    pub fn claim_hedge(&mut self, has_target_redirected: bool) -> bool {
        let cost = if has_target_redirected { MAX_TOKEN_COUNT } else { HEDGE_COST };
        let is_allowed = self.spent_token_count + cost <= MAX_TOKEN_COUNT;
        self.spent_token_count += if is_allowed { cost } else { 0 };
        is_allowed
    }

    /// Returns the tokens of a hedge whose receipt came first.
    pub fn refund_hedge(&mut self) {
        self.spent_token_count = self.spent_token_count.saturating_sub(HEDGE_COST);
    }

    /// Starts or continues the search of the submission `digest`. `is_served` says that receipts
    /// of other requests are arriving.
    pub fn claim_search(&mut self, now: Micros, digest: Digest, is_served: bool) -> bool {
        let is_allowed = match self.search {
            Some((holder, expires_at)) if now < expires_at => holder == digest,
            _ => !is_served || now >= self.next_search_at,
        };
        if is_allowed {
            self.search = Some((digest, now + SEARCH_LEASE_DURATION));
            self.next_search_at = now + SEARCH_INTERVAL;
        }
        is_allowed
    }

    pub fn release_search(&mut self, digest: Digest) {
        self.search.take_if(|(holder, _)| *holder == digest);
    }
}
