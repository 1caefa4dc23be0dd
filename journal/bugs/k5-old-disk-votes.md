# K5: an old disk voted and equivocated

- **Found by** the project's own review. A model that had not written the code showed it on real processes.
- **Symptom.** A replica on an old or truncated disk signed second batches and was barred. Two old disks of four paid a balance twice.
- **Cause.** The handshake ended with the first n − f − 1 answers and dropped later ones. Peers forgot a vote with its epoch, and a
  batch with their restart. The replica signed while it was still behind.

## Fix

- A quorum's answers only let the replica follow. It signs once all peers have answered or 2 s have passed, and it has executed
  the highest certificate in an answer. Any unknown own batch, vote or header signature causes a rejoin, also in a late answer or a fetched block.
- Peers keep each member's last vote across epochs. One unproven claim never causes a rejoin, or one liar would halt a restarted cluster.
- **A late vote** is compared with the log as it was at the start, and with the first 16,384 votes of the process. The first fix asked the running
  instance, which accepted any vote of an epoch that it had entered or passed. Votes are recorded where they are signed: a collector's
  own vote leaves only in a certificate, from which a liar could otherwise quote it as lost.
- **While a peer is silent**, the replica votes only in epochs that are decided after a batch or a [start marker](b184-restart-without-own-batch.md) of this process has executed. No earlier process can
  know such an epoch. It votes in older ones only when it is needed: fewer than a quorum of peers claim to vote, or no block has executed for 2 s.
- **A proof is retained.** A peer kept only each member's latest vote and batch, so new ones that preceded the handshake request replaced the proof.
  A model that reviewed the open bugs judged that fixable. A peer now retains both when the member has been silent for 1 s, and at each new link.
  A new process signs only after 2 s, so this also precedes what others relay. Answers include them until the member's `Progress` confirms one.
- **A skipped position.** The retained batch at first caused no rejoin: the fork's evidence had started an incarnation, so its position was below the latest
  signed one, and no batch of the process had it. Every position above the disk's is now compared with the batches of the process.

## A copy of the files

The proofs below assume that the old disk equals the one of a crashed replica. That holds for a restored volume, but not for a copy made with `cp`, `rsync` or `tar`: its files have new birth times.
So `data/origin` now holds its own birth time, and is [replaced every second](b3000-b3001-restored-copies.md). A replica that finds another value rejoins as soon as a quorum of its peers vote. Otherwise it signs only once every peer has answered without a proof.

- **Not the inode number.** A deletion followed by a copy often reuses it, and some network file systems change it. Without birth times nothing is detected, and no intact directory is suspected.
- **Not always a rejoin.** A consortium that continues from copies of one instant has no quorum to order them.
- **The rejoin is not logged** unless a loss is proven. A peer may fail just after it begins, and the operator of a directory that was only moved must be able to end it. `origin` is renewed only once the replica votes, so a restart keeps the doubt.

**Cost.** A moved directory rejoins once. If the quorum needs it while a member is down, payments wait for that member, or until the operator deletes `origin`. A continuation from copies needs all members, or that deletion, and takes 2 s more.

**Tests.** The three tests of file copies in `old_disks.rs`, whose twins without `restores_file_copies` fork or sign, and `test_copied_directories.py` on real processes.

## What cannot be fixed

This concerns restored volumes, and directories on which only 0.5.0 has run.

**A replica that is needed.** Let only unreachable peers hold the lost statements. The replica then has the same disk and gets the same messages as in
a run where it crashed before it signed them and those peers are down. In that run it must sign. So it signs in both. Liars that the
quorum needs can also force this, by stalling for 2 s. Within the fault bound it costs at most an accusation. More than f such disks can fork the ledger.
Only a counter outside the disk would tell the runs apart.

**The lane.** A batch does not become harmless with time: two headers of one position are evidence for as long as the incarnation lasts. So a
replica beside a silent peer has three choices.

| Choice | Effect |
|---|---|
| Seal nothing | One member that is down keeps every restarted bank's lane closed. |
| Start an incarnation, as a rejoin does | That voids its acks and pending batches. With one member down, every restart would use the fault margin. |
| Seal (chosen) | If the disk is old, the silent peer can later get its lane closed for 30 s. A forked lane does not fork the ledger. |

An incarnation that keeps the acks would be a further choice. It needs a new control record and a change of the model, and was not built.

**A witness that restarts** forgot the votes that it had received, since it logs only the batches that it acks. A model that tested known issues showed that on real processes:
an old disk lacked its votes for a settled payment, and was `healthy` without a rejoin. A witness now writes the retained and the latest votes to the file `votes` when a member's vote
has gone 100 to 200 ms without a later batch, and quotes them after its restart. Running lanes therefore cause no write. The cost is two syncs a write, at most once a second after a burst of four.

A witness that loses power before that write now also quotes the votes in the certificates of its log: its locks, and under HotStuff-2 the parents' certificates. That needs no further write.
It still forgets a vote that is in none of them, or whose epoch has ended. Syncing every vote before it is counted would close that, at one more sync on the path of each payment, and would not help while the witness is down.
Once it has lost the vote, no fix is possible: every process is then in the state of a run in which the old disk crashed before it signed, and must sign in both.

A rejoin at every start was rejected, because nobody could order it after a common power loss.

## The marker

`storage.marker_file` is that counter outside the disk. It holds the highest synced block, the highest epoch, and the count of that epoch's consensus records.

- **Not a log offset.** Offsets restart in an empty directory, and repeat after a rollback. Epochs and heights compare across directories, so the marker never has to decrease.
- **Not the epoch alone.** An epoch lasts through a stall, and a copy from its start would pass.
- **Not the own lane's position.** A thief may have signed any position, which a later disk might never reach. A forked lane does not fork the ledger.
- **After the log's sync, on its own thread.** A marker that ran ahead would make every member rejoin after a common power loss. Holding each vote for a second sync would close
  the window of 100 ms, but put the second volume on the path of every payment.
- **A damaged marker stops the start.** A rejoin of all members could not be undone, and the path may name another file.

With two old disks of four and the witness down, the simulator forks without markers, and stops with them. In the first 200 seeds with markers, two stalled: new keys
started on an empty directory beside the old marker, and rejoined while one of four members was down. The runbook now deletes the marker with the old keys.

## Cost

While a peer is down, a restarted replica seals 2 s later, and votes up to two epochs after that unless it is needed. Its state is `starting` meanwhile.
A liar that claims to vote can stall the ledger once for 2 s in that time. A faulty peer that proves a block and withholds it adds up to 4 s.
A replica that starts with new keys waits too, which delays the next key change. In `commit_certificate_of_retired_keys_commits_nothing`, it is
`starting` for 0.7 s, until the member that was down returns. That member knows both changes 451 ms after its return (429 to 486 ms with seven other
workload seeds). The test's bound had been raised to 1 s with this fix. The original 0.5 s holds, and is restored.

`Progress` gains a set of members, and an answer up to eight retained batches and votes.

## Tests

`crates/lab/tests/simulation/old_disks.rs`. `late_proof_of_a_vote_causes_a_rejoin_in_its_epoch_and_after_it` and
`replica_that_the_quorum_does_not_need_votes_only_in_new_epochs` fail with the first fix alone.
`new_votes_of_an_old_disk_do_not_replace_the_proof` and `new_batches_of_an_old_disk_do_not_replace_the_proof` fail without retention.
On four real processes, a truncated disk whose witness first got its new batches from the others did not rejoin within 15 s. Now it does, and an intact one does not.
`old_disk_signs_nothing_while_the_only_peer_with_a_proof_is_unreachable` is expected to fail. `lost_vote_causes_a_rejoin_after_its_only_witness_has_restarted` was too, before the file of votes.
`lost_vote_in_a_logged_certificate_causes_a_rejoin_after_all_witnesses_have_lost_power` covers the log, and `lost_vote_causes_a_rejoin_after_its_only_witness_has_lost_power_at_once` is expected to fail.
