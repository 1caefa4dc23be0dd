# K19: `leaderless` makes thousands of empty blocks under a low load

**Found by** the models that wrote the learner, when a test of the audit timed out. That test was then pinned to another policy.

**Symptom.** 90 transfers in 45 s took about 17,000 blocks on loopback.

**Cause.** Rounds continued for 500 ms after each request, to save the next one a message delay. With four members on short links, that is 400 rounds.

**Fix.** They continue for at most 16 block intervals. The audit's test runs under the default policy again.

**Cost.** A request that follows a longer pause takes one more message delay. With 31 members that pause is 150 to 300 ms instead of 500.

**Test.** `leaderless_rounds_stop_between_rare_requests` (3,350 blocks for 18 requests before the fix).
