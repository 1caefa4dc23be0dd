# B1626: An enquiry with a rejected payment's own date stayed `PDNG`

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** The instant payment had yesterday's `IntrBkSttlmDt`, which the enquiry repeated beside the right `AccptncDtTm`.
- **Cause:** That date prevailed, and only a message has it.
- **Fix:** That of [B1623](b1623-enquiry-gets-rejection-of-next-day.md).
- **Cost:** Without `AccptncDtTm`, such an enquiry is still `PDNG`. A repeat of the payment gets its result.
- **Test:** `test_the_acceptance_time_of_an_enquiry_prevails_over_its_date`.
