# Guarding the upgrade to 0.7.0

**Problem.** Release 0.7.0 rewrites the data path, and no test ran a real earlier binary. The rolling test patched the current tree into an imagined next release, so
a change that both ends shared could not fail it. No sample of format 6 existed. Of the 52 stored simulator plans, 50 ran under rules version 5.

| Guard | What it catches |
|---|---|
| `version-6.tar.xz`, written by 0.6.0 | A stored type that no longer opens. It has coded batches, pruned archives, a closed day, five kinds of reference and an open reservation. |
| The rolling test, on the real 573ed9d9 | A message, file or snapshot that 0.6.0 cannot read or computes differently, before the activation. It takes 25 s. |
| Golden vectors of `get_full_length`, `estimate_shard_record_bytes` and `compute_excess_rate` | A change of the replicated formulas. The lengths of the sample's batches must also add up to what 0.6.0 recorded in its decisions. |
| Sampled seeds that activate version 7 | Faults during the activation, and a dependence on messages that links of version 5 drop. Both ends run the new code, so they show nothing about 0.6.0 itself. |
| The stored plans under the latest rules | Old bugs that return in the new rules' code. |

**Building 0.6.0.** A target directory of its own would compile every dependency again. So the script renames the binary, and shares the directory. It also names a test target,
because `cargo build` alone selects other features than `cargo test` has compiled. The build cannot start before the Rust tests, whose `cargo` would wait for its lock.

## What only served 0.5.0

Deleted: the detection of its `status` command, both archive fallbacks, the writing of `has_created_at`, and the client's bookkeeping of which replicas search for
earlier credits. A refusal as `not_authorized` no longer counts as a denial. That ends B5200, B5203, B5400 and B5401, and their tests went with them.
So 0.5.0 now upgrades with one stop of all members, or through 0.6.0.

## Remaining

- The query for an earlier credit is still a form of `Credit`. Release 0.6.0 knows no other, so a new form would be a second one until the next release.
- The three formulas stay in their crates. The vectors freeze them there.
- `ten-members-withhold-metadata.json` runs only under its own rules. Under the rules of version 6 it passes on the data path of 0.6.0, but takes 230 s of an optimised build.
- Store a sample of format 7 once it is final, with a segment that links to log files.
