# Upgrades without a stop

Every release up to 0.5.0 needed a stop of all banks. The rehearsal setting could not show that a later one would not: it ran one program, with one link format and one disk format.

## Decisions

- **A link negotiates its version by ALPN, and filters by it.** Asking the link for its version before encoding would race with a peer that restarts on another release. So each message names its versions, and the link drops the others.
- **The manifest guards the disk.** A release raises its version before it writes the first new record. Without that, the previous release would take an unknown frame for damage.
- **The ledger refuses an activation, not the command line.** Only the replicated state knows the advertised versions, and a check in one client binds nobody else. The value is fixed for each epoch:
  a block executes before its predecessors have updated the chain state, so a fresher one would differ between replicas. Requiring all members would make one dead bank need `--force`, which then also stops
  healthy ones unnoticed. So only lanes with a timestamp in the last two minutes count. A member that goes back between the proposal and the next decision still stops.
- **The second build is a patch.** A cargo feature would have put an invented release into four crates. The patch can break when its context changes, and the test then says so.

## Result

`test_rolling_upgrade.py` replaces seven members in turn, takes one back and forward, and activates version 6. In one run of a debug build on a busy machine, all 11,310 transfers settled, and the longest gap
between one bank's receipts was 0.18 s. `WULAN_TEST_MAX_GAP_S=1` turns that figure into a check. The last commit with `rehearses_next_rules` is f9392bee.

An independent test found that the runbook restarted no archive (B573). After the activation all archives then failed without exiting, and pruning stopped. An archive now exits at a newer format.
