//! Tells a lost vote from one that the disk or this process accounts for.
//!
//! A running instance cannot: it may have passed the vote, or cast another in its place.

use std::collections::{BTreeMap, BTreeSet};

use wulan_consensus::{Setup, create_protocol};
use wulan_types::{Epoch, Vote};

/// A lost vote precedes the start, so only the first epochs of this process can hold one.
const MAX_FIRST_VOTE_COUNT: usize = 16_384;

#[derive(Default)]
pub(crate) struct OwnVotes {
    /// The instances that the log restored. The disk has finished all earlier epochs.
    restored_setups: BTreeMap<Epoch, Setup>,
    /// The first votes of this process.
    first_votes: BTreeSet<Vote>,
    /// The lowest epoch with a vote of this process that `first_votes` lacks.
    first_unrecorded_epoch: Option<Epoch>,
}

impl OwnVotes {
    pub fn new(restored_setups: BTreeMap<Epoch, Setup>) -> Self {
        Self { restored_setups, ..Self::default() }
    }

    pub fn record_vote(&mut self, vote: Vote) {
        if self.first_votes.len() < MAX_FIRST_VOTE_COUNT {
            self.first_votes.insert(vote);
        } else if self.first_unrecorded_epoch.is_none_or(|epoch| vote.epoch < epoch) {
            self.first_unrecorded_epoch = Some(vote.epoch);
        }
    }

    /// Returns whether an earlier process has signed `vote`, and the replayed log lacks it.
    pub fn is_lost(&self, vote: &Vote) -> bool {
        let may_be_new = self.first_votes.contains(vote)
            || self.first_unrecorded_epoch.is_some_and(|epoch| vote.epoch >= epoch);
        !may_be_new
            && match self.restored_setups.get(&vote.epoch) {
                Some(setup) => !create_protocol(setup.clone()).has_signed(vote),
                None => self.restored_setups.keys().all(|&epoch| epoch < vote.epoch),
            }
    }
}
