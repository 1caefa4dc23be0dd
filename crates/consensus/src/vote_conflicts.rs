//! Turns two prepare or commit votes of one member, for one view and slot, into evidence.

use wulan_types::{
    Evidence, MILLISECOND, Micros, NO_LEADER, Recipients, ReplicaId, Signed, Vote, VoteKind,
};

use crate::context::{Context, send_at_once};
use crate::votes::Votes;
use crate::{Ballot, Host, Message, Output};

/// The least time between two relayed votes of one member.
const RELAY_INTERVAL: Micros = 100 * MILLISECOND;

/// Each verified conflict ends in evidence or a ban, so this bounds the verifications.
fn needs_check(context: &Context, voter: ReplicaId) -> bool {
    context.accepts_sender(voter) && !context.vote_conflicts.reported_voters.contains(voter)
}

/// Reports `vote`, which `from` has sent, if it conflicts with its signer's latest or that in `votes`.
pub fn check_vote(
    context: &mut Context,
    host: &mut dyn Host,
    from: ReplicaId,
    vote: &Signed<Vote>,
    votes: Option<&Votes>,
) {
    let (voter, Vote { kind, digest, .. }) = (vote.signer, vote.value);
    if kind == VoteKind::Proposal || !needs_check(context, voter) {
        return;
    }
    let counted = votes.and_then(|votes| votes.find_vote(context, voter, kind));
    let is_conflicting = |first: &Signed<Vote>| {
        first.value.digest != digest && Vote { digest, ..first.value } == vote.value
    };
    let mut earlier_votes = counted.into_iter().chain(context.get_latest_vote(voter));
    let Some(first) = earlier_votes.find(is_conflicting) else { return };
    if !context.get_committee().verify_signed(vote) {
        context.ban_peer(from);
    } else if !context.get_committee().verify_signed(&first) {
        context.ban_peer(voter);
    } else {
        context.vote_conflicts.reported_voters.insert(voter);
        host.emit(Output::Evidence(Evidence::Votes(first, vote.clone())));
    }
}

/// Shows all peers the `votes` of `kind` for another value than `proposal` in its view. Their
/// signers may have sent some peers a vote for the proposal.
pub fn relay_dissenting_votes(
    context: &mut Context,
    host: &mut dyn Host,
    votes: &Votes,
    kind: VoteKind,
    proposal: &Ballot,
) {
    // Correct members can derive different cuts for a round.
    if context.get_leader(proposal.view) == NO_LEADER {
        return;
    }
    for ballot in votes.list_ballots(proposal.view).filter(|ballot| ballot != proposal) {
        for voter in votes.get_voters(context, &ballot).list_members() {
            let limit = context.vote_conflicts.relay_limits.entry(voter).or_default();
            if limit.try_pass(host.get_time(), RELAY_INTERVAL)
                && needs_check(context, voter)
                && let Some(vote) = votes.find_vote(context, voter, kind)
                && context.get_committee().verify_signed(&vote)
            {
                send_at_once(host, Recipients::AllPeers, Message::RelayedVote(vote));
            }
        }
    }
}
