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

## The detailed rules at bcc580e8

[The manual](../docs/ledger-time.md) has the outline. These are the constants and special cases, for 31 members.

### Ledger time

Every block has a ledger time. It decides when a request expires, and it runs every replicated timer. It never decreases.
Each batch carries its owner's clock, and ledger time is the median, over all lanes, of the latest executed timestamp. Up to
15 of 31 members can have wrong clocks, or lie, without moving it outside the range of the others. A new signing key
lowers its lane's timestamp to ledger time, so a repaired member is not among those 15.

### The cut's timestamp

A lane's owner chooses what it carries, so the median can be old. Each cut therefore has a timestamp: the median of the members' clocks, as its proposer
hears them. Under `leaderless` it is the median over the round's headers. **A block with requests is at most 1 s behind its cut's timestamp.** If the
timestamp is over 60 s ahead of the lanes, as in a jump, the requests get no entry instead.

A replica votes for a fresh cut only if the timestamp is at most 1 s ahead of the median that it hears itself, so no minority of the clocks can move ledger time ahead.
It may be behind by 1 s plus the censorship timeout. So a member that holds a request back cannot have it dated at its creation.

### An idle cluster

Without load, lanes seal a batch only every 30 s, so the latest block can be that old. Each replica instead
sends its peers a signed *reading* of its clock twice a second, which nobody stores. The first batch with a request carries the
latest readings, and they count like the timestamps of batches:

```
12:00:00  block 900   31 heartbeats                      ledger time 12:00:00.0
12:00:17  block 901   1 batch: 1 request, 30 readings    ledger time 12:00:16.8
```

So a receipt's ledger time is at most about a second behind. A lookup of a request that has expired by the clock waits for such a block.

These readings count only in sets of f + 1, and a faulty member can omit them. In any case, **no request executes more than 2 s before
its creation time**, whoever orders it. Idle replicas answer a block that is over 1 s behind with heartbeats, and the replica that got the request orders it again.
If ledger time lags for another cause, such as a stall or a slow clock, that replica orders the request again every 2 s, and answers `busy` only after 10 s.
A terminal whose clock is 2.5 to 10 s ahead of its replica's gets `busy` until ledger time is that near.

That second is no guarantee: a block that had its votes before a stall keeps its time.

### Lanes that lag

A lane's heartbeats queue behind its requests. If half of the lanes are down or queue, their old timestamps are the median. So a replica also sends readings while its lane and ledger time are both over 0.5 s behind another lane and its own clock, or behind f + 1 lanes.
Batches with requests carry them, up to four times a second. Such a reading counts alone, and although older batches of its lane have executed since.
It raises its lane only to the time that f + 1 lanes have reached, with their readings counted up to the timestamp of the batch that carries them.
It stays usable for 60 s, so a clock that was ahead counts as wrong for that long after its correction.

### Jumps

A step of more than 60 s by most clocks is a *jump*. An outage of most replicas looks the same. Ledger time follows a jump when
both of these hold:

| Condition | Value |
|---|---|
| f + 1 clocks have kept the new time for the *hold* | 5 s, plus 4.3 s for each day of the jump (26 minutes for a year) |
| A request or query of an enrolled terminal agrees with them | Within 60 s |

Until then the jump is *pending*: ledger time stands still, so nothing expires, and no request executes. Replicas still accept
requests, and the terminals' retries get them executed afterwards. `wulan status` reports `clock_jump`.

| Event | Effect |
|---|---|
| Most replicas' clocks jump ahead, and return | Payments pause. They resume at once, or after 5 s if the pause exceeded 60 s. Restarts change nothing. |
| Most clocks step ahead by 30 to 60 s, and return | Requests expire for up to 30 s. |
| Most clocks fall behind | Ledger time stands still. From 2 s behind, requests wait or get `busy`, and from 10 s `too_early`. |
| A stall of any length, during which f + 1 replicas run | None: their heartbeats cover the gap. |
| An outage that ends over 60 s after the latest block, during which fewer run | Payments resume after the hold. |

**One case cannot be repaired:** most replicas' clocks *and* one terminal's clock are ahead by the same amount for longer than
the hold. A lying member can stand in for that terminal. The cluster cannot tell this from an outage, and every request then
expires until the true time has caught up. So banks should not share a time source, and should let it step the clock only at boot.

A new cluster has no earlier time to compare with. Its ledger time is 0 until every member's clock is within 30 s of the median, or half
of them are and the first request or query agrees. It is ready meanwhile, but takes no snapshot and does not become idle.
Check the clocks before the first start: if all are ahead, or half and a terminal's, the cluster executes nothing, and must be initialised again.

### Expiry

A request expires when *ledger time* passes its creation time by 30 s. No wall clock tells when that has happened: a block
that was proposed just before a stall may commit after it, with the ledger time of its proposal. A payment is safe to sign
again only after a receipt that rejects it, or a lookup that returns `never_executed`.

Other requests get the current time:

- After a start, 3 s without a block, or 1 s without hearing a quorum, a replica seals no request until ledger time is within 1 s of its clock. Since that clock may
  be wrong, it waits only until blocks have flowed for 1 s and four round trips.
- A block gets the current time as soon as it holds the heartbeats that half of the replicas sealed during the stall. Until then, its cut's timestamp applies.
