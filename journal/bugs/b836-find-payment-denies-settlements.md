# B836: `find-payment` denied settled payments

**Found by.** A model that tested storage and the offline commands and had not written them.

**Symptom.** It exited with 3 for up to 58% of payments that had just got their receipts, for several seconds beside a replica that was cut off, for a UETR in upper case, and for funding orders.

**Cause.** It ended the period at the height in one status, although a current replica may lag by 5 s, and the status by any time while the core thread is held up. Messages store a UETR in lower case. No index lists the references of funding orders.

**Fix.** Before exit code 3, the end comes from a current status 6 s after the start, and a status that was published over 1 s ago is no longer current. The search adds a UETR's lower case. For funding orders it reads the last chunks of the latest certified snapshot, whose table has each order's reference for ever, and then verifies the blocks after that snapshot, or the whole period if the order exists. A new index key would have changed the format, and reading the bank's index would have made each denial read the whole history. [An expired list's references](b836-references-of-expired-list.md) have their own entry.

**Cost.** A denial takes 6 s, unless `--until` or `--until-height` ends the period in stored blocks, and verifies the blocks since the last snapshot. Finding a funding order verifies the whole period.

**Test.** `crates/cli/tests/commands/payment_search.rs`.
