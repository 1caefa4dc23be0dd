# B4300, B4301: Two tests of the commands failed on a slow disk

**Found by** runs of the tests beside a build. In both, the system answered rightly, and the test assumed a speed.

## B4300: `idle_cluster_proves_an_expiry_that_its_ledger_time_has_not_reached`

**Symptom.** Its lookup got `unknown` instead of `never_executed`.

**Cause.** An absence needs a certified block after the expiry. An idle replica orders one, and holds the lookup for at most 2 s. An active replica whose blocks are late does not hold it. Both then answer `undecided`, which is true and not final.
With a preloaded library that delayed each sync of four real replicas, the first lookup got the proof in 3 of 3 tries at 1 ms, and in 1 of 11 at 300 ms to 2 s. The others got `unknown` after 0.1 to 3.8 s.
The queue of speculative plans is not involved, since it holds only payment statuses.

**Fix.** The process test repeats the lookup while it is `unknown`, as the message says, and fails at any other result. That alone would pass through the next idle heartbeat.
So the simulator's new `first_lookup_proves_an_expiry_that_idle_ledger_time_has_not_reached` requires the proof from one lookup within 2 s of virtual time, under each protocol. It fails if the replica does not hold the lookup, and if it orders no block for it.

A second reader found the process test weaker, and it has [changed again](../weakened-tests.md#tests-changed-for-slow-disks-and-the-last-fixes).

**Result.** Both tests passed in four runs with random delays of up to 300 to 600 ms for each sync.

**Limit.** The process test still needs an idle cluster. With 800 ms for every sync, one wait for that had not ended after 40 s; the test allows 90 s.

## B4301: `a_terminal_gets_neither_the_salt_of_a_block_nor_its_inputs`

**Symptom.** Its control failed: no answer had the digest of the payment's block.

**Cause.** Only a feed page that ends at that block has its summary. The test read one page from block 1, and a page covers at most 128 recent blocks.
With a pause of 14 s before the payment, that was in block 236, the page ended after block 128, and the same assertion failed.

**Fix.** It reads all pages up to that block, and searches them all. It then passed with that pause.
