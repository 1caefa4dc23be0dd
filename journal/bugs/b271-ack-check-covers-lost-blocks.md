# B271: the simulator applies an ack to blocks that it excludes

- **Found by** a sweep of the simulator: seed 1404006293 with `--replicas 4`, at 0341eb46.
- **Symptom.** "replica 3 acknowledged block 36 without" its share.
- **Cause.** An error in the check. All four disks were replaced within 3 s, without waiting for the rebuilds, so no member stored
  blocks 1 to 50. A replica then starts its ack above them, with `oldest_height`. The check read only `named_height`.
  [B273](b273-late-response-delays-history-fill.md) had kept one member from fetching those blocks in time.
- **Fix.** The check skips a batch only if it is below the ack's `oldest_height`, and the simulator has itself found it lost while more
  than f members were faulty. A false `oldest_height` therefore excuses nothing.
- **Test.** `acks_resume_above_the_blocks_that_all_members_have_lost` failed with the same violation before the fix.
- **Cost.** None.
