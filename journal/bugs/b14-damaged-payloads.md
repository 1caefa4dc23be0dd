# B14: a damaged payload passed every check

- **Found by:** A model that tested the operator's tools and had not written them.
- **Symptom:** With one byte of a remittance changed, the feed failed, but the audit passed and nothing was logged.
- **Cause:** Invalid frames read as absent, the scrub skipped `.payloads`, and the audit's verdict ignored the bank's own requests.
- **Fix:** Reads and the scrub log damage once, copy the frame to the archive again, and make custody check the height. The audit exits with
  6 if a needed payload is missing beside damage, and with 5 if one is just missing. A request without a decodable remittance is stored as
  the proof of that, so a payer cannot fail its payee's audits.
- **Rejected:** Failing on any invalid frame: torn and repaired frames stay for ever.
- **Cost:** The scrub reads more. An audit is `incomplete` while the bank's copies trail by over 30 s.
- **Tests:** `the_scrub_reports_a_damaged_payload_once_and_copies_it_again`, `audit_reports_damaged_and_lost_remittances_of_its_bank`.
