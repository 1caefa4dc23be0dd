# B259: a timeout in the search for a late return was reported as pruned blocks

**Found by** a model that tested payment files and had not written them.

**Symptom.** On a loaded machine, 85 to 1,222 of 1,500 late returns were `PDNG` with a message about pruned blocks, although none was pruned. Each rerun decided more of them.

**Cause.** Each late return searches its account's rows within one query timeout, and a run starts hundreds of searches at once. `Settlement::Inconclusive` does not say why one failed, and the message named only pruning.

**Fix.** The message names both causes, and advises a rerun first. `PDNG` was right. The timeouts remain: one search for all returns of an account would avoid them, and was not built.

**Test.** None, since only the text changed.

**Cost.** None.
