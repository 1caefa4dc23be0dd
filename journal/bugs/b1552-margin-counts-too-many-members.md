# B1552: Two partly cut-off members made the fault margin negative

**Found by.** A model that tested the core and had not written it.

**Symptom.** Of seven members, 0 did not hear 5 and 6, and 1 did not hear 4 and 6. The status counted three members as `link_broken`, for a margin of −1, while payments settled. Two liars could claim the same.

**Cause.** The fix of [B846](b846-margin-ignores-broken-link.md) covered the broken links greedily, from the member with the most. That is no minimum cover.

**Fix.** A branch-and-bound search finds a minimum one.

**Cost.** The search runs on the core thread, so it ends after 1,000 steps with the best cover so far. The margin can then be too low, but never too high. Without a broken link it does no work.

**Test.** `broken_links_of_two_members_cost_two_faults`, `the_cover_of_every_graph_of_six_members_is_a_minimum_one` and `the_claims_of_ten_liars_cost_at_most_ten_members`.
