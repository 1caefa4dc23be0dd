# B117: a restart during the upgrade hid an empty disk

- **Found by** a model that tested the operator's procedures and had not written them.
- **Symptom.** With one of four disks empty, declaring another member absent ended the upgrade. A transfer with a receipt was lost.
- **Cause.** Only the process knew that its disk had been empty. After the restart, the fetched blocks looked like its own log.
- **Fix.** An empty disk logs the start of a rejoin if f + 1 peers are upgrading. It does not do so in a cluster that has upgraded earlier:
  new keys with f members down would then lack a quorum for the rejoin.
- **Cost.** That member votes one epoch later.
- **Tests.** `an_empty_disk_still_counts_as_a_lost_log_after_a_restart`.
