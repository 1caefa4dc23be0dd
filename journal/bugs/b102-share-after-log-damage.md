# B102: a member acknowledged shares that it had lost

**Found.** By a model that tested the operator's procedures and had not written them. After one damaged page of its log, a healthy
member lacked its share of up to 13 batches.

**Cause.** The replica logs the blocks after the damage again, with compact batches. A read did not wait for a height that was
already indexed, so custody saw the old entry with the share, and closed the duty.

**Fix.** A read waits until the running log has written the certificates that are queued for its height.

**Tests.** `payloads::read_waits_for_a_block_that_is_logged_again_without_its_share`.
