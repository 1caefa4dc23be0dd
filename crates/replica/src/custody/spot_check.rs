//! Asks random holders for a random request that they have acknowledged.

use std::ops::RangeInclusive;

use wulan_types::{Digest, Height, Micros, ReplicaId, SECOND, hash_value};

use super::sample::{Random, Sample};
use super::state::ACCUSATION_LIFETIME;
use crate::chain::ChainState;
use crate::context::Context;

pub(crate) const CHECK_INTERVAL: Micros = SECOND;
/// One failure may be a lost message, or one damaged block that the holder repairs by itself.
const MAX_FAILURE_COUNT: u32 = 3;

pub(super) struct SpotChecker {
    random: Random,
    /// `None` while a check runs.
    next_check_at: Option<Micros>,
    /// The holder that failed the previous check, with its count of consecutive failures.
    suspect: Option<(ReplicaId, u32)>,
}

impl SpotChecker {
    pub fn new(seed: Digest) -> Self {
        Self { random: Random(seed), next_check_at: Some(0), suspect: None }
    }

    /// Returns the next sample, if a check is due. This replica stores `stored_heights`.
    pub fn start_check(
        &mut self,
        context: &Context,
        chain: &ChainState,
        stored_heights: RangeInclusive<Height>,
    ) -> Option<Sample> {
        self.next_check_at.filter(|&time| time <= context.now)?;
        self.next_check_at = Some(context.now + CHECK_INTERVAL);
        let (state, own_id) = (&chain.custody, context.keyring.own_id);
        // An unresponsive holder becomes overdue instead. One that lacks history counts as faulty already.
        let is_candidate = |&id: &ReplicaId| {
            context.is_peer_live(id)
                && !context.peers.get_peer(id).progress.lacks_history
                && state.get_accusation_expiry(id, own_id)
                    < chain.ledger_time + ACCUSATION_LIFETIME / 2
        };
        let candidates: Vec<_> = context.keyring.get_peers().filter(is_candidate).collect();
        let index = self.random.generate_below(candidates.len() as u64) as usize;
        let suspect = self.suspect.take().filter(|(id, _)| is_candidate(id));
        let holder = suspect.map(|(id, _)| id).or(candidates.get(index).copied())?;
        let (ack, retained_height) =
            (state.get_ack(holder), state.get_retained_height(context.get_committee()));
        // Other members make up for the copies that it claims to have released.
        let holdings = context.peers.get_peer(holder).holdings.as_ref();
        let first = (holdings.map_or(0, |holdings| holdings.released_height))
            .max(retained_height)
            .max(*stored_heights.start());
        let heights = Some(first..=ack.named_height.min(*stored_heights.end()))
            .filter(|heights| !heights.is_empty())?;
        (self.next_check_at, self.suspect) = (None, suspect);
        Some(Sample {
            holder,
            heights,
            substitute_height: ack.substitute_height,
            replacements: state.get_replacements().clone(),
            random: Random(hash_value("spot-check-sample", &self.random.0)),
        })
    }

    /// Ends the check of `holder`. Returns whether to accuse it.
    pub fn finish_check(&mut self, now: Micros, holder: ReplicaId, has_failed: bool) -> bool {
        self.next_check_at = Some(now + CHECK_INTERVAL);
        let failure_count = 1 + self.suspect.take().map_or(0, |(_, count)| count);
        if has_failed && failure_count < MAX_FAILURE_COUNT {
            self.suspect = Some((holder, failure_count));
        }
        has_failed && failure_count == MAX_FAILURE_COUNT
    }
}
