# B839: A pacs.028 got another payment's `ACSC`

- **Found by** a model that tested the open leads, and had not written the code.
- **Symptom:** An enquiry about a rejected return got the status of a payment that was forwarded under the same UETR. One about a return that nobody had sent got that of a transfer with the same id.
- **Cause:** The enquiry kept one id, and compared nothing else.
- **Fix:** The entry is compared with every stated value, as for [B814](b814-return-of-another-credit.md). Without `OrgnlMsgNmId`, ids that do not confirm a transfer are tried as those of a return. An enquiry about a recall is refused.
- **Cost:** An enquiry with more than one value reads the receipt, in batches of 100. If that is pruned, a transfer gets the status of its record, and a return with further values `PDNG`.
- **Test:** `test_an_enquiry_about_a_return_gets_no_other_payments_status`.
