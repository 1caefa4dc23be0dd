# Encoding messages in the simulator

The simulator passed parsed values between replicas. A batch carries its parsed requests beside its bytes, so a compact form that
decoded to other requests looked correct in every run, and [only a review found that fork](partial-replication.md#equal-digests-did-not-imply-equal-requests).

Three things were missing, and the fault needs all of them:

1. Receivers must get the decoded bytes. A message is encoded and decoded once, and its receivers share the result.
2. A terminal must choose the value. The adversary's terminals now combine `created_at` and `nonce` from eight extreme values.
3. A lane must carry the request. A correct gateway refuses it as too early, and a correct lane declines it as a forward. The fault
   `skip_admission` orders it anyway.

## Cost

Encoding every message cost 8 to 10% of a sweep's CPU time (120 seeds, identical runs, two pairs on a busy machine: 43.0 against 47.3 s
and 45.9 against 49.5 s). Most messages are votes, acks and heartbeats, whose encoding is derived and has fixed fields. One in 13 of those is
now encoded, by a counter and not by the random generator, so runs did not change. All other messages are always encoded.

What remains, with the new checks, is 6%. Fifteen stored plans, 16 times each, took 53.8 to 57.8 s of user time before (median 55.9) and 57.0 to
64.6 s after (median 59.4), in four alternating runs of the dev profile on an idle 32-core AMD EPYC.

Log records still stay parsed: a restart would have to decode its whole log. Batches have passed a link before a peer logs them, and each
new block's entries are encoded and compared once.

## The ack check

The check that an ack follows its sync had exempted every full form whose compact form was synced. That hid the case that matters: the
first acks of a batch, which stand for a verified full copy. The exemption now needs a repeated ack, or f + 1 members that may have acked the
batch or voted for it.

## Does it find the faults?

`wulan lab simulate --replicas 7 --seeds 0..300`:

| Code | Failing seeds | First |
|---|---|---|
| Unchanged | 0 | |
| Without `has_unambiguous_encoding` | 13 | 10 |
| An ack does not wait for the full form that replaces a compact one | 10 | 12 |

In all 13, a correct holder serves a compact form that does not decode. The variant that decodes to other requests needs a searched
digest, which no seed produces; the same comparison would report it. One plan of each row is stored as a test.
