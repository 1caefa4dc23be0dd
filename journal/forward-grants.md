# Max-min fair grants for forwards

**Problem.** A lane offered one credit to all senders, and guessed from their declines who flooded ([K29](bugs/k29-tcp-handshakes.md)). The last commit with that design is e99b4fe.

**Choice.** The receiver counts each sender's unexecuted forwards exactly, and reports one level that none may exceed: the max-min fair part of what its own terminals leave of the window.
A sender knows its outstanding forwards, so the level needs no correction for the round trip. A newcomer always has room, since the level ignores what others hold above it.

Figures are from the mempool's test cluster, at n = 7 and a capacity of 2,000/s.

| Step | Small banks' refusals in a flood's first 4 s, of 4,000 |
|---|---|
| Before | 1,250 |
| Grants, and forwards do not count against the own window | 1,160 |
| Forwards stop as soon as the lane's oldest batch is late | 590 |
| The own terminals keep the forwards' recent peak as an allowance | 0 |

The first guess was wrong: fairness between senders did nothing for the start of a flood. The flood filled the lanes before any batch had executed late, and the own requests behind it then filled the smaller window.

Beside two members that adapt their rates to the declines, a large bank gets about 800/s, and an equal share is 566.
Pure max-min fairness would give a plain flood half of the spare capacity, so bytes beyond the grant count against their sender for about 250 ms.
`overload.toml`, simulated with 10 replicas and one seed, saved 169,000/s at twice the load, against 159,000, and 111,000/s at five times, against 119,000.

## What failed

| Attempt | Result |
|---|---|
| Only the receiver counts the excess | Correct senders retried against a grant that they no longer had. p99 in an overload reached 2.1 s, and was under 1 s once they counted it too. |
| The early stop also applies to the own terminals | A Byzantine lane ignores it: 3,460 refusals beside a flood, and 6,887 in an outage below capacity. |
| A target that has failed gets 4 KiB at a time | The backlog of a stall drained too slowly. |
| Windows of 16 MiB | Only the worst-case memory grew. The rate limit was what 21 lanes lacked for 300,000/s, and it rose by half. |

## Distance

Each lane reports its delay to the leader, or to a quorum. A sender uses the lanes with the shortest paths, as many as have room for its load, and the others only without credit there.
They are at least f + 1, or ten liars could attract every forward, and leave no correct lane against which their lag shows.

After an overload, the slowest 1% were requests of terminals that had moved to another bank's replica, and were forwarded from there: three extra hops. Such a request now
takes the lane's share first.
