# B1021: exempt requests filled the quota of all banks

- **Found by** a model that tested the core and had not written it.
- **Symptom.** A read-only key sent `revoke_terminal` with a remittance of 125 kB. One a second was stored although it was rejected, and after 50 s every other bank got only `busy`.
- **Cause.** That of [B1012](b1012-quota-refuses-revocation.md). The exemption also counted requests, whatever their size.
- **Fix.** It needs an admin key and no remittance, and each 512 bytes use one turn.
- **Cost.** While its bank is refused, an admin key waits about 5 s after a proposal with 21 approvals.
- **Tests.** `request_with_a_remittance_is_not_exempt` and `large_exempt_request_delays_the_next_one`.
