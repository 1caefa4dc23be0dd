# Ledger time under wrong clocks

## The problem

Ledger time was the running maximum of the median batch timestamp. With three of four clocks a year ahead for 3 s, it stayed a
year ahead, every later request was too old, and a restart changed nothing. A second report: after a stall, a transfer settled
60 s after the time that the command had printed as its last, with a receipt dated 90 s earlier.

Replicas that restart a year later, and replicas that restart with clocks a year ahead, execute the same batches. No rule on
timestamps alone separates the two, so each option below adds some other evidence or accepts some loss.

## Options

| Option | Why not |
|---|---|
| Let ledger time go back | An `expired` receipt or a signed absence from the wrong year would stop being final. Keeping the skipped ids open instead leaves the requests of a real outage undecided. The store also searches blocks by time. |
| Limit its rate, say to twice the true one | An outage of three days would take three more. |
| Filter each clock against the monotonic one | A restart loses the reference, and a suspended virtual machine has a true step. Health uses this hint; the rule does not. |
| Only a fixed hold | Any jump longer than the hold is still fatal, and a long hold delays every recovery. |
| Only a terminal's agreement | A terminal on the same wrong time source, or a liar, would confirm a jump of 3 s. |
| Run on at the old time while a jump is pending | Payments would not pause. But after a real outage, old requests would execute with receipts dated days back. |

Only the chosen rule was built: a hold that grows with the jump, and a terminal's agreement, with no execution meanwhile.

- The terminal's time travels as a control record, because a lookup must confirm a jump too. Otherwise a bank that only wants the
  fate of its old payments would wait for somebody else to pay.
- A lane whose timestamps grew in small steps needs no confirmation, so a stall beside f + 1 running replicas costs nothing.
- The first design took the median of only the trusted lanes. With four members, one down and one clock ahead, that stopped
  the ledger, which had worked before. Ledger time is now the plain median, capped by what f + 1 trusted lanes have reached.
- Steps of up to 60 s pass unchecked. Their cost, once corrected, is the step minus the 30 s of validity.

## The first block

The first rule took the first block's median as it was, with 0 for lanes without a batch. A review found that with 16 of 31 lanes
executed, the median is their lowest timestamp. One faulty member, or one clock in 1970, then set ledger time to 1 µs, and the true
time was a jump with a hold of 25 hours. Ledger time now stays 0 until half of the clocks agree. Treating the start as a jump would
also cover a wrong majority, but a cluster without terminals would then never end an epoch, and an empty ledger is cheap to create again.

## Back-dating

After a stall, the lanes that were down held the median in the past. Taking the (f + 1)-th highest timestamp fixes that, but
lets f + 1 fast clocks expire every request. So the rule adds only the time that f + 1 lanes have *spent*, at most 3 s for each
batch. Without it, `request_that_waits_out_a_stall_is_not_back_dated` fails.

A cut that was proposed before the stall may have committed somewhere, so it must execute as it is, with its old time. That
case remains, and it is why no interface names a time after which paying again is safe.

## Measured

Four processes on loopback, debug build, clocks shifted with libfaketime, one run each.

| Case | Result |
|---|---|
| Three clocks a year ahead for 3 s | The next transfer settles, also after a restart. |
| All clocks an hour ahead for about 70 s, with a restart of all | A transfer sent at the correction settled after 7.9 s. |
| All stopped, and started three days later | Ready after 18.2 s. The first lookup was undecided and confirmed the jump, and a transfer then settled at once. |

## What remains

Most replicas and one terminal ahead together, for longer than the hold, still move ledger time for good.
