# The upgrade to version 5

## Problem

Until f09f054 the replica executed four versions of the rules, through about 40 comparisons, and held a second agreement protocol for versions 1 and 2.
Data of 0.3.0 simply continued under its own rules, so that upgrade needed only a quorum. Once the main path executes only version 5, the members must agree
on a last old block for every release. [The existing agreement](upgrade-boundary.md) waits for all members, which would have been a regression for 0.3.0 and 0.4.0.

## Options

| Option | Why not |
|---|---|
| Keep the longest valid log, as before | One silent member stalls it, since it may be a receipt's only correct signer |
| Ship the old binary, and let it finish an epoch | `cargo install` must yield one program |
| Run the old protocols until they commit a marker | It freezes the consensus and mempool crates, about 12,000 lines, or ties the live ones to old records |
| Recover only the cuts, and execute them under version 5 | A receipt signs the header, which covers the old ledger time and decision. The block would differ |

Chosen: one last view change. Each member reports its logged votes, and the safe-value rule selects the cuts. Six protocols share that rule and HotStuff-2 has
its own, which takes about 200 lines together. The price is a frozen copy of the old ledger, chain state and learner. The audit needs that learner anyway,
because the current one has lost `partial`.

## Details that decided the design

- **Different quorums of reports yield different last blocks**, all of them safe. So an agreement is still needed. It decides once, with locks and a rotating leader.
  Its whole state is one repeated message, so it needs no retransmission, and a restart reads one file.
- **A quorum may include a member that is far behind.** It cannot execute the cuts, so it prepares what f + 1 others have prepared, and later fetches the snapshot.
- **A fast-path cut can rest on one correct vote**, whose member holds one shard. So a member decodes every coded batch before it supports a block. With the reports
  of all correct members, any selected cut has f + 1 correct voters, so that wait ends.
- **A member that has finished must still answer.** The f + 1 signatures of the new snapshot prove the result to anyone, so it keeps only those.
- **An empty disk must not execute old blocks.** The first version did, whenever block 1 arrived before the offer of a snapshot.
  Under an old genesis it now downloads block 1 only if f + 1 peers have no snapshot.
- **Frozen code must own its constants.** `Replication::ALL` shrank while the learner was being copied. Only an array's length made that a compile error.

## Mistakes that the tests found

A member that found its own logged block invalid removed it, and so could not serve it: its peers reported a fetch, and not the fault. A member that was far behind
told its operator to declare all others absent. Requests were first repeated only with each search, twice a second, so three blocks took over 5 s.

## Runs

These used a debug build and six replicas, on a machine at a load of 50 to 100. `scripts/check_upgrade.py` passed once from each release with 5,000 rows. After three kills
of the new processes, the replicas were ready in 0.6 s (0.1.0) and 3.3 s (0.2.0). With only a quorum, which excluded the longest log, they took 8.7 s (0.3.0) and 2.3 s (0.4.0).
In the slowest run that quorum needed a member that was far behind. From 0.4.0 it also passed under `zyzzyva`, `hotstuff2` and `leaderless`, in 2.5 to 3.3 s.
Neither 31 members nor a large state has been measured.

When members ignored their own commit, the randomized test of the agreement found three decisions at seed 1. When locks were ignored, both samples lost the silent member's blocks.
