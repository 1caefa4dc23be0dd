# B66: conflicting prepare and commit votes left no evidence

**Found by** a model that tested consensus and had not written it, with one patched replica.

**Symptom.** After over 900 pairs of conflicting votes, their signer had no offence and was `healthy`.

**Cause.** The vote counter dropped a member's second vote in a view without comparing it with the first.

**Fix.** Every protocol compares them, verifies both, and emits evidence once for each member and epoch. A member could still have sent its two votes
to different peers. So a replica relays a vote that differs from the leader's proposal, in the new message `RelayedVote`, which no tally counts.

**Cost.** One more lookup for each vote, and at most one broadcast for each dissenting member in 100 ms. Evidence still needs both votes at one correct replica
while it keeps the slot. Votes in a round of `leaderless` are not relayed, since correct members differ there too.

**Tests.** `conflicting_votes_are_evidence_also_if_different_members_receive_them`, `conflicting_vote_is_evidence_only_with_two_valid_signatures`.
