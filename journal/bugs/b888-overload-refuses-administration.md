# B888: a bank's overload refused its administration

**Found by** a model that tested the core on real processes and had not written the code.

**Symptom.** While a terminal flooded transfers from another bank's account, one in eight of its bank's admin commands got `busy`.

**Cause.** The early refusal finds the bank by the named account, so this flood passed it. The signer's queue then stayed at its limit, and dropped its oldest requests, whoever had signed them.

**Fix.** The administrative requests of a bank's admin key have their own entry queue, and do not use the bank's rate at other replicas. No kind of flood by its terminals reaches either.

**Cost.** A bank that floods with both kinds of key gets two turns in each round.

**Tests.** `administration_overtakes_the_backlog_of_its_banks_terminals`, `terminals_cannot_use_up_the_rate_of_their_banks_administration`.

## Other banks waited for up to 23 s

The same model saw that in one of three overloads, with `cluster_requests_per_s = 400`, and suspected the SDK. The simulator showed it with a burst of 5,000 requests: up to two thirds of another bank's were refused.

**Cause.** A lane's grant counts bytes, but its quota for forwards follows its request rate. With a low request rate, a grant held a minute of requests. A replica forwarded its whole entry queue, the targets declined it,
and it then waited in the forwarder. That queue goes first, and has neither shares for banks nor a limit on its delay. One forward of 64 requests also occupied a lane for 0.6 s.

**Fix.** A sender keeps each target's quota too, and sends nothing beyond it, whatever the target grants. A forward, and the queue for the next, hold at most 50 ms of a lane's request rate.
In three seeds, the other banks' refusals fell from 422, 68 and 447 to 132, 0 and 108 with the first change, and to none with both.

**Cost.** None at the default rates, where 50 ms exceed a full forward. Only senders change, so it works beside 0.5.0, whose replicas keep the bug.

**Test.** `flood_above_a_low_request_rate_limit_delays_no_other_bank`.
