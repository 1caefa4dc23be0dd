# B3101: An activation expired while it waited for a long epoch

**Found by** a model that tested the fix of [B1575](b1575-activation-after-a-downgrade.md) and had not written it. That fix caused it.

**Symptom.** With epochs of 50 s, `admin submit` of `propose rules` exited with 4, `too_old`.

**Cause.** The wait had moved from the command into the client, which gets a request that is already signed.

**Fix.** The client waits for at most half of the request's remaining validity, and then sends it. If epochs can last longer, the command waits before it signs.

**Cost.** With such epochs the command waits twice, and an SDK's caller must wait itself: Rust has `Client::wait_for_next_epoch`.

**Test.** `an_activation_does_not_expire_in_an_epoch_that_exceeds_its_validity`. Without the fix it fails with `too_old`.
