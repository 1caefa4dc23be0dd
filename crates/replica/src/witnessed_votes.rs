//! Stores the peers' latest votes, so that they prove an old disk also after this replica's restart.
//!
//! The log has the batches that this replica acks, and a running lane seals ten a second. So a vote
//! needs the file only if no batch follows it, as in an idle cluster or when its signer has failed.

use std::collections::BTreeMap;

use wulan_types::{
    MILLISECOND, Micros, NANOS_PER_SECOND, RateLimiter, ReplicaId, SECOND, Signed, Vote, decode,
    encode,
};

use crate::context::Context;
use crate::handshake::MAX_RETAINED_STATEMENTS;
use crate::job::Task;
use crate::message::LatestStatements;

/// How long a vote waits for a batch, after the sample that has found it.
const BATCH_TIMEOUT: Micros = 100 * MILLISECOND;
/// The writes that may exceed the rate of one a second.
const BURST_COUNT: u64 = 4;

#[derive(Default)]
struct Member {
    /// As of the latest write or new batch.
    covered: LatestStatements,
    uncovered_since: Option<Micros>,
}

pub(crate) struct WitnessedVotes {
    members: Vec<Member>,
    write_limit: RateLimiter,
    is_writing: bool,
}

impl Default for WitnessedVotes {
    fn default() -> Self {
        Self {
            members: Vec::new(),
            write_limit: RateLimiter::new(BURST_COUNT * SECOND),
            is_writing: false,
        }
    }
}

impl WitnessedVotes {
    /// Samples the `latest` statements of each member, and starts a write if one is due.
    pub fn observe_statements(&mut self, context: &mut Context, latest: Vec<LatestStatements>) {
        let now = context.now;
        self.members.resize_with(latest.len(), Member::default);
        for (member, statements) in self.members.iter_mut().zip(&latest) {
            if member.covered.0 != statements.0 {
                *member = Member { covered: statements.clone(), uncovered_since: None };
            } else if member.covered.1 != statements.1 {
                member.uncovered_since.get_or_insert(now);
            }
        }
        let is_due = |member: &Member| {
            member.uncovered_since.is_some_and(|time| now >= time + BATCH_TIMEOUT)
        };
        if self.is_writing
            || !self.members.iter().any(is_due)
            || !self.write_limit.admit_cost(now, NANOS_PER_SECOND)
        {
            return;
        }
        let mut votes = Vec::new();
        for (id, (member, covered)) in (0..).zip(self.members.iter_mut().zip(latest)) {
            let retained = context.peers.get_peer(id).retained_statements.iter();
            votes.extend(retained.chain([&covered]).filter_map(|(_, vote)| vote.clone()));
            *member = Member { covered, uncovered_since: None };
        }
        votes.dedup();
        self.is_writing = true;
        context.run_task(Task::WriteVotes(encode(&votes)));
    }

    pub fn finish_write(&mut self) {
        self.is_writing = false;
    }
}

pub(crate) fn restore_votes(context: &mut Context, bytes: &[u8]) {
    retain_votes(context, decode::<Vec<_>>(bytes).unwrap_or_default(), MAX_RETAINED_STATEMENTS / 2);
}

/// Retains each member's last one of the `votes` that the log has, beside those of the file.
pub(crate) fn restore_logged_votes(
    context: &mut Context,
    votes: impl Iterator<Item = Signed<Vote>>,
) {
    let latest = BTreeMap::from_iter(votes.map(|vote| (vote.signer, vote)));
    retain_votes(context, latest.into_values(), MAX_RETAINED_STATEMENTS / 2 + 1);
}

/// Retains stored `votes` for the handshakes. Their signers verify them.
fn retain_votes(
    context: &mut Context,
    votes: impl IntoIterator<Item = Signed<Vote>>,
    max_count: usize,
) {
    let member_count = context.get_committee().get_size() as ReplicaId;
    for vote in votes.into_iter().filter(|vote| vote.signer < member_count) {
        let retained = &mut context.peers.get_peer_mut(vote.signer).retained_statements;
        // The rest stays free for what this process sees.
        if retained.len() == max_count {
            retained.pop();
        }
        retained.push((None, Some(vote)));
    }
}
