# Timeouts and failed leaders

**Problem.** A killed leader should cost under 500 ms at a 50 ms round trip, and a jump from 5 to 200 ms should change no
leader. Figures are from `crates/consensus/tests/protocols/leader_change.rs`, on virtual time.

## Two detectors

One timer cannot do both. The jump opens a gap of three new delays (300 ms) before any measurement shows it, and an idle leader
may wait another 100 ms. A timeout of 400 ms and a view change of five delays exceed the goal. So the progress timeout keeps that floor,
and a second detector compares the leader's silence with that of a quorum. A jump or a local pause silences all peers
alike. A killed leader costs 110 to 300 ms, and no more with two dead successors, which the request skips.
A leader that sends heartbeats but no proposals still costs the progress timeout.

Back-off is linear, at half of the timeout for each view. With doubling, ten faulty leaders in a row would cost 1,023 timeouts, against 33
(computed). The timeouts follow measured round trips, so back-off only covers what those miss.

## Prime

The paper's bound only falls within a view, so a jump evicts a correct leader. Sliding windows alone do not fix that,
because the turnaround time rises before the first slow ping returns. The bound therefore also uses the age of the newest
echo, which grows as soon as answers are late. At a 5 ms round trip, a leader that proposes every 100 ms is replaced within 200 ms.

The first version stopped monitoring whenever the newest cut claimed to close the epoch, which a faulty leader can claim of
every cut. It also flooded only proposals that came directly from the leader, which an accomplice could bypass. Both were found by reading.

## HotStuff-2 with one failed member

Blocks in 4 s with 10 members and a 50 ms round trip. A healthy cluster commits 78.

| Version | Silent member | Member that only sends heartbeats |
|---|---|---|
| Skip silent and timed-out leaders; view requests carry votes | 78 | 53 |
| The next leader does not wait for the lock of a suspected member | 78 | 62 |
| Shorter timeouts while a proposal is due | 78 | 69 |

- The first version paid the lock wait (80 ms) on every rotation, for the member that it had just skipped.
- Leaders at first proposed empty cuts to commit their ancestors sooner. That bypassed the host's pacing, and would have hidden
  the lab's slow leader from this protocol alone. It was removed.
- After voting, a replica could time out straight into the view after the next, and save one timeout. That was rejected: a
  faulty leader that sends its block to a subset could then make the others skip its correct successor.
- With one vote in a view request, a faulty leader can make some replicas replace the vote that completes a commit. So it carries two.
- A seeded run found a stall. A lost fetch was repeated only when the replica stalled, and a replica that votes in every view
  never does. Fetches now have their own timer.

## In the whole system

One simulated run for each fixed protocol, with 31 replicas and 300 requests a second. The jump from 5 to 200 ms and 2% loss
caused no view change. Killing the leader at 50 ms gave a longest gap between receipts of 118 to 276 ms (`hotstuff2`: 52 ms)
and a p99 of 287 to 404 ms over the five seconds around it.

## With exactly a quorum

On 31 hosts with ten down, pauses of the slowest survivor caused five view changes. We first multiplied two timeouts by four while only a quorum responded.
That also gave a mute leader four timeouts, and did not apply while the ten were connected but catching up.

The timeouts now add three times the *quorum lag*: the time by which the certification of f + 1 lanes is overdue. No leader is involved in certification, and the
value rises during a pause, not after it. We rejected the measured commit time, which a slow leader can raise.

The time for recovering coded batches followed the epoch's mode, although lanes also fall back to `coded` by themselves. It now follows the pending batches.
Its test showed that it had ended at the new leader's first proposal, when the shorter progress timeout took over. It now extends both.

Three runs of `close-outage.toml` at 6ad88cc show how little of the dip after the kill is the view change. Two lost their leader, and replica 0 was in the next
view 0.41 s after the kill. The third had no view change, and its first three seconds saved 225,000 requests, against 178,000 and 250,000.
For four seconds, requests waited about 400 ms for their proposal and 570 ms for their commit, on hosts that were 6 to 40% idle.

While every vote is needed, leaders propose only certified tips, so the slowest member is waited for twice. Optimistic tips lowered the simulated p99 with four
of 13 down from 369 to 328 ms, and from 426 to 365 ms with two slow hosts (one run each). On 31 hosts they lost, in one run each: 2.7% and 17.9% were refused with ten
killed and at their return, against 0.6% and 0.1%. The wait only moved from the proposal to the vote and the commit. So the rule stayed, until [a bounded form of optimism](bare-quorum.md) replaced it.
