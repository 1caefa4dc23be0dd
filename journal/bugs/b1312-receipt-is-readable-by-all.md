# B1312: Every local user could read a saved receipt's decrypted text

**Found by.** A model that went through the manual's defaults, and had not written the code.

**Symptom.** Under the usual umask, `--receipt` and `disclose-remittance --output` wrote a payment's names and IBANs with mode 644. Key files and statements have 600.

**Cause.** Receipts were written like the public files of a cluster, as they had been before they held a decrypted text.

**Fix.** A receipt with a `disclosure` has mode 600.

**Cost.** Another account that collects such receipts needs a `chmod`.

**Test.** `test_only_the_owner_reads_a_receipt_with_a_decrypted_remittance`.
