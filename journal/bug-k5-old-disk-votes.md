# K5: an old disk voted and equivocated

- **Found by** the project's own review. A model that had not written the code showed it on real processes.
- **Symptom.** A replica on an old or truncated disk signed second batches and was barred. Two old disks of four paid a balance twice.
- **Cause.** The handshake ended with the first n − f − 1 answers and dropped later ones. Peers forgot a vote with its epoch, and a
  batch with their restart. The replica signed while it was still behind.
- **Fix.** A quorum's answers only let the replica follow. It signs once all peers have answered or 2 s have passed, and it has executed
  the highest certificate in an answer. Any unknown own batch, vote or header signature causes a rejoin, also in a late answer or a fetched block.
  A late vote is ignored once the replica has voted in its epoch or passed it, since this process may have signed it.
  Peers keep each member's last vote across epochs. One unproven claim never causes a rejoin, or one liar would halt a restarted cluster.
  A rejoin at every start was rejected, because nobody could order it after a common power loss.
- **What cannot be fixed.** Let only unreachable peers hold the lost statements. The replica then has the same disk and gets the same messages as in
  a run where it crashed before it signed them and those peers are down. In that run it may be needed for a quorum, and must sign. So it signs in both.
  Within the fault bound this costs at most an accusation. More than f such disks can fork the ledger. Only a counter outside the disk would tell the runs apart.
- **Not tried.** A replica that the quorum does not need could rejoin whenever a peer is silent. Every restart beside a member that is down would then
  use up the fault margin and rebuild its payloads.
- **Cost.** While a peer is down, a restarted replica signs 2 s later. A faulty peer that proves a block and withholds it adds up to 4 s.
  A replica that starts with new keys waits too, which delays the next key change. In `commit_certificate_of_retired_keys_commits_nothing`, it is
  `starting` for 0.7 s, until the member that was down returns. That member knows both changes 451 ms after its return (429 to 486 ms with seven other
  workload seeds). The test's bound had been raised to 1 s with this fix. The original 0.5 s holds, and is restored.
- **Tests.** `crates/lab/tests/simulation/old_disks.rs`. `old_disk_signs_nothing_while_the_only_peer_with_a_proof_is_unreachable` is expected to fail.
