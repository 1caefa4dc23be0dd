# B129: An old delivery of a settled return got RJCT

**Found by.** A model that tested the clients' fixes and had not written them.

**Symptom.** A settled pacs.004 arrived again after the window, when another payment held its reference. It got a final `RJCT AM05`.

**Cause.** A conflict was final unless the row's own requests were too old. The file's age was checked only for rows to send.

**Fix.** In a file that is too old, a conflict decides no row, so the run stops and asks for `--allow-old-file`.

**Cost.** None.

**Test.** `an_old_copy_is_not_rejected_because_a_later_payment_reuses_its_reference`.
