# B4501: a forwarded proposal counted as an own vote

- **Found by** a model that tested the core and had not written it, by reading. A unit test confirmed it; it did not run on real processes.
- **Symptom.** A replica that had answered a fetch for a proposal took that for its own vote in the slot. A peer's certificate with its lost signature then caused no rejoin, since [a vote accounts for a masked signature](b560-masked-signature-causes-a-rejoin.md).
  That hid one proof of an old disk. It shortened no wait for the sync of a real vote, because the recorded count covered every earlier record.
- **Cause.** `Epochs::handle_output` recorded each proposal that was sent, whoever had signed it.
- **Fix.** It records only the replica's own votes.
- **Cost.** None.
- **Test.** `forwarded_proposal_accounts_for_no_masked_signature` fails without the fix.
