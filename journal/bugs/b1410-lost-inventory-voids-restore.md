# B1410: a restore reported intact blocks as missing after the inventory was lost

**Found by** the script of a model that damaged archives at random, and had not written them.

**Symptom.** `inventory.json` was emptied beside a running archive. `archive restore --verify` then exited with 5, and listed most heights as missing. A second run succeeded.

**Cause.** The process noticed the loss up to a second later, during the check, and discarded what that had verified.

**Fix.** A check first reads the inventory. That costs one read.

**Test.** `check_begins_with_an_inventory_that_was_lost_while_the_process_ran`.
