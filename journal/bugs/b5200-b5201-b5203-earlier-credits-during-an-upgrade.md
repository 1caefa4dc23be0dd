# B5200, B5201, B5203: The search for an earlier credit during an upgrade (partly fixed)

**Found by** a model that tested the fixes of returns, and had not written them. In each case the bank's own replica ran 0.6.0, and the other three 0.5.0, which refuses without a search.

## B5201, B5203: A return that matched two credits paid the later one

**Symptom.** In a burst from four gateways, 62 of 3,000 such returns were paid (B5201). So were those after 3.3 s without messages from the replica's peers (B5203).

**Cause.** The search gave up on the only upgraded replica after 5 s of `busy` or 1 s of silence. A `not_ready` reaches it as a timeout, which got no wait.

**Fix.** Once a process has seen its home replica search, or refuse as `busy`, a denial needs that replica's final reply, unless n − f replicas of 0.6.0 deny. Otherwise the return is `PDNG`.

**Wrong first guess.** Always requiring the home replica let a dead or lying one of 0.5.0 stop every return by name, and failed `one_replica_can_neither_hide_nor_invent_an_earlier_credit`.

**Cost.** Unless n − f other replicas are upgraded and running, such a process settles no return by name while its own replica is down, behind or overloaded ([B5400](b5400-dead-home-replica-stops-returns.md)).

**Still open.** A process that has not seen that search, such as a new gateway, still gives up on its home replica, and every process does on the others (B814). `a_replica_that_is_not_ready_at_the_first_search_hides_no_earlier_credit` is expected to fail.

## B5200: One paused replica left half of 600 returns `PDNG`

**Cause.** Each search waited 1 s for that replica, and a message runs 12 at once.

**Fix.** For a second after such a wait has ended, a search that the home replica has answered with a denial of 0.6.0 does not wait for that replica. The 600 returns then settled in 3.3 s.
With that state in each client, it took 25 s, because a gateway uses several in turn. The clients of a cluster now share it.

**Cost.** A replica that returns after a second of silence can be skipped for one more second. That matters only if it alone retains the earlier credit, and the home replica has pruned it or lies.

**Still open.** With a home replica of 0.5.0, each search still waits, since the silent replica may be the only one that searches. That is a regression if the other three are upgraded: the finder of B5400 got 372 of 600 returns `PDNG`, and none with an earlier build. `a_silent_replica_does_not_delay_each_search_of_a_home_replica_of_0_5_0` is expected to fail.

## Tests

`refusals_of_0_5_0_are_inconclusive_without_a_home_replica_that_searches` and `a_silent_replica_does_not_delay_each_search_of_an_upgraded_home_replica` fail without the fixes.
The finder's three scripts pass, with and without their controls. That says little for B5201: its runs had at most 42 `busy` refusals, and the finder's failing ones over 1,400.
