# K12: a copy of another member's 0.1.0 directory was accepted

- **Found by** the project's own review.
- **Symptom.** The upgrade counted one member's log twice, and the lost log not as a fault.
- **Cause.** Release 0.1.0 stored no owner.
- **Fix.** Upgrading replicas exchange a hash of their directory's random id. Two that share it both stop, and name each other.
  The log cannot tell which is the owner: it holds the leader's proposals, and certificates of whichever replicas signed first. Swapped directories
  pass, and do no harm, since every log is counted once and the upgrade voids all votes.
- **Cost.** The rightful owner has to be started again.
- **Tests.** `copy_of_another_members_version_1_directory_stops_the_replica`.
