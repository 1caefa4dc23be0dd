# B239: a restart of a member that has ever rejoined makes the upgrade wait

**Found by** a model that tested upgrades and had not written them.

**Symptom.** A member had replaced its disk under 0.2.0, and voted since. After one restart in the new release, the upgrade waited for a silent member although [no vote was open](k17-upgrade-waits.md).

**Cause.** The log repeats the end of the latest rejoin in each segment and checkpoint. `LoggedVotes` took each copy for a new loss of votes.

**Fix.** A record that repeats the previous end of a rejoin is ignored. The first one in the replayed range still counts, since its predecessor is unknown.
So the upgrade still waits if such a member has not voted since its last snapshot.

**Test.** `repeated_record_of_an_earlier_rejoin_does_not_make_the_upgrade_wait`.
