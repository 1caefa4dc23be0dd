# B268: stale denials raised the fault margin

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** With n = 7, two members rebuilt their payloads from the only source, which stopped for 2 minutes. After its return they were `healthy`,
it was `missing_payloads`, and the margin was 1. Replacing its disk lost the remittances.

**Cause.** A height that all but f peers had denied stayed denied until its repair, although the remaining peer delivered again.

**Fix.** A peer's return removes the denials that it has not confirmed, and a fetch that delivers a payload records no denial.
The first change alone lost the remittances in 2 of 2 runs: the status was right for 24 and 32 s, and then wrong again during the rate-limited rebuild.
With both changes, the tester's script passed 2 of 2 runs, each with all 1,000 remittances.

Another tester then showed the same loss if the returned source still lacked history of its own, because it did not count as returned. Being heard again now
suffices. `denied_payload_is_owed_again_although_its_returned_source_lacks_history` fails without that.

**Cost.** A liar that keeps returning, or sending invalid payloads, can make each member that awaits it count as a fault.

**Open.** The margin is still too high during the outage, for up to about 2 s after it, and by the code after a retry that the source refuses entirely.

**Test.** `denied_payload_is_owed_again_once_its_only_source_returns` covers the first change. A model that had not written it saw it fail without the call of `remove_stale_denials`.
Only the script covers the second change. `denied_payload_is_owed_while_its_only_source_is_down` is an expected failure: during the outage,
the waiting member clears `lacks_history`, from which its peers compute the margin.

**In 0.5.0** [one agreed retention](../agreed-retention.md) has replaced this mechanism.
