# The independent check

## Problem

The lab's checker shares types, authors and assumptions with the product. The promises needed a second check by a model that
had written none of the code, and the code needed a reading against its libraries.

## The client and the checker

They were written from `docs/` before any product logic was read. The one look at the source was the lab's key derivation,
which is now on the wire-format page. The first run against four real replicas passed, so the encodings on the page were
right. The page lacked rejection 13, who may sign each operation, the order of rejections, the quorum size, what a statement
row is, what `is_complete` means, and when a lookup gives `undecided` or `too_old`.

| Choice | Alternative | Reason |
|---|---|---|
| Fresh accounts and terminals | The lab's hot accounts | The model needs every entry that touches an account. The cost: the lab's model had to learn to follow opening, funding, freezing and enrolment. |
| Replay in the order of positions | Search for a linearization | Receipts name their position. Checking that order against the model and real time is linear, and stricter. |
| Record raw replies and verify them again | Record the client's conclusions | A bug in the client cannot hide a violation, and tampered records can carry real signatures. |
| Name the liars | Tolerate any f wrong replicas | One wrong absence or statement of a correct replica then fails the check. With a bare threshold it takes f + 1. |
| Backdate some requests by up to 90% of the window | Run longer | Retries then arrive after expiry, and after the id has left the duplicate table, within a short run. |

A record of 86 s with 7 replicas has about 1,900 requests and takes 1.0 MB. Under `learned` and `rotate`,
`scenarios/outside-check.toml` with 7 replicas at 600/s passed both checkers; the longest gaps between this client's receipts
were 1.2 and 2.2 s.

The first short run for CI let its liar equivocate and forge at once. In one run of six no forgery reached the client, which
the test requires. In two other records the liar forged for under a second, then answered `not_ready`. It now forges for 6 s
before it also equivocates for the same 5 s as before.

A harsher run had 7 replicas at 1,500/s, an 8 s validity window and 50 actions a second: two crashes of all replicas, a 12 s
pause of four, an isolation of three, two rollbacks and four wipes.

| Attempt | Result |
|---|---|
| Two runs, while the shared disk was under the reserve | Failed on `coverage` and `durability`: enrolment was refused as `busy` until it expired, so no transfer or final lookup ran. The client now signs its setup again after a proof of absence, and backs off. The cluster also stalled after the second wipe, which came while a rolled-back replica with a full disk had not rejoined: more than f faults. |
| `rotate` | Passed, with 4,190 requests and 497 proofs of absence |
| `learned`, pruning to 40 MB | No promise was broken, but the check failed as it should: no audit covered the history, and 18 requests ended with neither a receipt nor f + 1 absences. |

## At full scale

`scenarios/outside-check.toml` ran on 31 machines at 60,000/s with 8,900-byte packets. Besides its faults, two machines lost power, two were
partitioned one way for 5 s, and three clocks were off by 3 s for 20 s. Both checkers passed every run, with the audits of all 31 replicas.

| Commit | Policy | This client's requests | Invalid replies that it rejected | Its longest gap |
|---|---|---|---|---|
| d7a5944 | `learned` | 1,889 | 93 | 2.5 s |
| 0938e52 | `rotate` | 2,104 | 146 | 3.0 s |
| 4419fbb | `learned` | 2,187 | 151 | 4.2 s |
| bcdd140 | `rotate` | 1,911 | 202 | 3.4 s |

Service is not whole while ten replicas equivocate, corrupt and forge at once: in the last two runs 1.7% and 7.6% of that
phase's load was refused, and terminals that failed over raised a replica's open files to 18,000. We did not find the cause.

## References, remittances, service, keys and days

These checks were again written from the manual, before the code of those features was read. Their first runs passed, so the new encodings on the page were right.

| Choice | Alternative | Reason |
|---|---|---|
| A probe goes only to its bank's replica | Time the ordinary requests | Those fail over, which hides a censored lane. |
| The audits prove the lab's payloads | Fetch every remittance of the load | Any n − f − 2 complete shares cover all of them, at no cost in traffic. |
| The Byzantine members come from the lab's summary | An option | A fault on the leader hits an unforeseen replica, and the service bound needs the times too. |
| The lab installs a replica's next keys, and the client submits the replacement | The lab does both | The client then tests the proposal's encoding and the proof of the change. |
| The short run in CI does not assert the service bound | A longer bound there | It is real time on a shared machine. Tampered records test the check itself. |

Two rehearsals ran on two-core virtual machines, with one-way partitions, clock steps and a real power loss of every replica.

| Replicas, policy, load | Result |
|---|---|
| 7, `rotate`, 6,000/s, pruning to 400 MB | No promise was broken, but the check failed for two reasons of its own. Seven backdated requests fell into pruned history, and waiting for their absence used up the verification phase. And a resumed host forgot its earlier faults, so a probe to a paused replica counted. The wait is now a third of that phase, and the lab keeps its fault records. |
| 31, `learned`, 3,000/s, with the key replacement and three closed days | Passed. All 378,983 requests of the lab were saved, and all 31 audits passed. This client sent 7,835 requests, rejected 1,479 forged replies and proved all 896 remittances. The slowest of 1,999 probes took 1.3 s, against a bound of 25.6 s. The power loss cost 3.5 s. |

### Findings of the review beside it

| Finding | Effect | Fix |
|---|---|---|
| Acks of a compact form outlived the wiped holders | A saved payload was lost within f faults | [Payload custody](payload-custody.md#wrong-guesses) |
| An ack of a lost disk could execute after the rejoin | A wiped member counted as healthy without its share | The same page |
| The first ledger time could be one member's timestamp | A new cluster stood still for 25 hours | [Ledger time](ledger-time.md#the-first-block) |
| A lookup just after an expiry ran ahead of the index, and was refused as `too_old` | In 7 of 74 upgrade trials, the rerun of a payment file stopped | It is `undecided`, which clients repeat |
| f + 1 `too_old` refusals ended a query. We first took this for the cause of the previous row. | A lookup missed a receipt that another replica held | Every replica is asked |
| The upgrade script used ephemeral ports, and did not notice a replica's exit | It reported refused connections for 60 s. One trial repeated that, with `Address already in use` in the log. The two earlier cases left no log. | Ports outside that range, and the error shows the log |

The view-change reports and the safe-value rule were read against the corrected dual-path rule of SBFT, and the lag monitor and lane omission of `leaderless` against
its safety argument. Neither reading found a fault.

## Version 3: repeats, returns and coded remittances

A model that had written none of the product added these checks from the manual alone. The wire-format page had one error: it said that a
`leaderless` epoch's headers name `zyzzyva`. The checker had followed it, and so accepted a rotation with only six protocols.

| Choice | Alternative | Reason |
|---|---|---|
| Repeat payments during a freeze, and with keys that may not debit | Wait for a repeat to meet a rejection by chance | The record now has over 100 such repeats, and `coverage` requires some. |
| `--replication` selects the mode for most faults | Split one run between the modes | Losing a payload takes all wipes in turn under one mode. |
| An inconsistent request goes to one replica | Send it to all | Its execution then identifies the replica that admitted it. |

Sending inconsistent encodings to replicas with `skip_admission` or `withhold_full_forms` failed: they refuse them too. Nor was there one among 1,598
remittance proofs of the lab's load under those faults. So the verifier of these proofs has not yet read one that the product made.

The runs had 7 replicas on four cores of one busy machine, with data on tmpfs. Both checkers passed each. The service bound was 7.0 s.

| Policy, mode, load | This client's requests | Proven remittances; version 3 in `coded` epochs | Repeated returns | Slowest probe |
|---|---|---|---|---|
| `rotate`, `coded`, 600/s | 5,455 | 1,082; 685 | 213 | 370 ms |
| `learned`, `coded`, 3,000/s, also with a pause of four replicas and a crash of all | 5,655 | 1,078; 586 | 204 | 542 ms |
| `fixed:leaderless`, `partial`, 1,800/s | 6,287 | 1,177; 69 | 207 | 284 ms |
| `learned`, `coded`, 1,800/s, as eight lab hosts on loopback, seven of them killed and resumed | 6,314 | 1,205; 703 | 220 | 360 ms |

## Does it catch real bugs?

Tampered records test only the checker. To test the traffic too, seven bugs were put into the product, one at a time, and the
short run of `tests/outside/faults.toml` was repeated once for each. The same binary with no bug enabled passed.

| Bug | Checks that failed |
|---|---|
| One id in 20 is not entered in the duplicate table | `single_execution`, `finality`, `linearizability`, `durability` |
| An id that has left the table is `expired`, not `too_old` | `finality`, `linearizability` |
| Requests execute up to 200 ms after their expiry | `finality`, `linearizability`, `durability` |
| One credit in 50 is one unit too large | `linearizability` |
| Statements skip one block in 100 | `durability` |
| Lookups miss one block in 50, and sign an absence | `finality`, `durability` |
| Certificates have f signatures | `signatures`, `audit`, `coverage` |

An eighth, sending before the sync, needs a power loss to show. It was given to the simulator, which failed all 21 seeds tried.

## Second check of changed tests

A model that wrote neither the code nor the changes checked each changed fault or load test.

| Change | Verdict |
|---|---|
| `faults.toml`: the liar forges for 6 s before it equivocates | The faults and the assertions are as strict, and the forgery is longer. But the recording then ended 2 s after the last fault, not 5 s. It now lasts 30 s, which restores that. |
| `faults.toml`: the last phase lasts 900 s | Neutral: the suite ends the lab |
| Mempool: the largest bank's lane carries 60 to 120 requests a second, not 650 to 850 | The new share justifies it, and the bound on the other lanes is new. But the range was wide (the lane carries 90), and it tested only the floor of a sixteenth. The range now ends at 100, and a second test covers a bank that forwards only its excess. |
| Learner: interval ranges and golden vectors | As strict: the ranges keep their widths and move by 5 ms, for 31 × 150 µs more |
| `more_than_f_permanent_faults_fail_the_check` accepts either report of a fork | As strict about the result: the faults and the seed are the same, and both reports name two cuts or blocks for one position. But not about coverage: the votes now show the fork first, and no other test made the simulator's comparison of executed blocks fail. `second_header_at_one_height_is_a_fork` now does. The chain invariant is again exactly what it was before it was relaxed to durable blocks. |

The same reading covered the code of the [congestion changes](congestion-collapse.md#liars-beside-one-slow-link), and the
terminal's X25519MLKEM768 glue against rustls's own group. The order of the shares and of the secret was right, and a key of
small order was refused. The glue passed the rest of the server's share to aws-lc, which also parses a DER key there, while TLS
requires exactly 32 bytes. It now checks the length, and its test gives both implementations the same invalid shares.

## Reading the code against its libraries

| Finding | Effect | Fix |
|---|---|---|
| ZIP-215 accepts a signature with a torsion component; cofactorless verifiers such as OpenSSL do not | One liar's header signature enters correct replicas' certificates, and third-party terminals reject those receipts | Certificates follow a strict rule |
| ZIP-215 accepts any message for a key of small order, such as 32 zero bytes | A placeholder key in the genesis or in `enrol` lets anyone debit that bank | Both refuse such keys |
| Link keys were derived for whatever generation a packet claimed | A forged packet cost a key derivation, and a replayed one evicted the current key | Three generations, each derived once |
| quinn leaves the rate of handshakes to its caller | Anyone with a real address could occupy the link thread with key exchanges | One budget for each peer's address, and one for the rest |
| quinn tracks a packet until an ack or loss, bounded only by the window, which was 8 GiB | A peer that acks only at the link layer grows that list | The window closes at 131,072 packets |
| quinn drops packets from any address but the dialed one, and the code ignored `dst_ip` and `src_ip` | A host with several addresses and the default wildcard listener might never connect | Replies leave from the dialed address |
| An IPv6 socket reports IPv4 peers as mapped addresses | A member with an IPv6 address never connected to the IPv4 members that it dials (reproduced) | Addresses are made canonical |
| A new directory is durable only once its parent is synced | A power loss after `keygen` or `init` could lose the keys or `data/` | The parents are synced. No test can see this. |

The strict rule has no batch form: a random linear combination misses a torsion component of order 2 half of the time. The
best of 300 timings, for 11 signatures on a busy AMD EPYC core:

| Verifier | µs |
|---|---|
| ZIP-215, one batch (before) | 109 |
| ZIP-215, one by one | 172 |
| aws-lc, and a table of small-order points (chosen) | 349 |
| ed25519-dalek `verify_strict` | 495 |

The difference is 2.4% of a core at 100 blocks a second. Signatures are now verified as they arrive, so only the last one delays the
certificate. Telling terminals to use ZIP-215 would have been free, but the common libraries do not offer it.

Found sound: nonces (a counter for each key, and keys for each session and direction), the limit of 2^20 packets for a key
(RFC 9001 allows 2^23), reflection (the sender's index is in the key and the associated data), the replay window, pinning
(the key is compared and the handshake signature is verified), the order of sync, rename and directory sync in `storage`, and
the alignment of direct writes.

A later reading of the AVX2 batch equation found no fault. It follows ZIP-215: A and R are hashed as received, s is canonical, the
sum is multiplied by 8, and each coefficient is 128 fresh bits of a secure generator. Its cache is bounded and keyed by the key's
bytes, and the tests call it on every processor. The strict rule uses aws-lc on every path, and `hash_each` only groups inputs for
a library. One test was missing: the non-canonical vectors hold for any challenge, so none showed that R is hashed as received.
`hashes_the_commitment_as_received` does. No test can show that for A, as nobody can sign for a non-canonical key of large order.
The clearing of a full cache has no test, and a processor without IFMA does not test the other library's path.

Left as it is:

- A direct write repeats the last partial page, so it relies on a sector being written whole or not at all. A torn sector
  shows as damage or as a torn tail, and the start-up handshake covers both.
- With `direct_io = false`, a restart after a failed sync may read pages that never reached the disk. Their later loss is
  detected as damage.
- The `tcp` transport limits concurrent handshakes, but not their rate or a peer's receive rate.
- A replica that listens on IPv4 cannot reach a member that has only an IPv6 address.

## The workload and the checks as of release 0.5.0

| When | The client |
|---|---|
| 20 times a second, in bursts | Sends transfers of which a third overdraw, balance reads, freezes, retries before and after expiry, ids reused with another body, one reference under two keys at once and again during a freeze, payments that are dated, instant, postdated, about to expire or finally rejected, returns that together exceed their credit, inconsistent encodings, requests that are expired, too early or beyond a key's permissions, and lookups that race an expiry. It encrypts each request anew, and fetches remittances as the payee. |
| Every second, for each bank | Sends a *probe*: a request that goes only to that bank's replica |
| At fixed times | Pins each replication mode, or leaves it to the policy. Most faults meet `coded`. Closes three days, each too early and then twice at once. Replaces a bank's keys while a thief pays with the old admin key. |
| In the last phase | Pays every reference again, reads every balance, looks up every id at three replicas, and fetches every remittance, each day's positions, and every replica's statements with their signed summaries |

| Check | Fails if |
|---|---|
| `signatures` | An accepted receipt lacks f + 1 distinct signatures by the keys of its epoch, or its Merkle path; an accepted remittance, or proof of an inconsistent encoding, is wrong; a replica that was never Byzantine sent any invalid reply |
| `durability` | No final lookup finds a saved request at its position, unless f + 1 correct replicas have pruned it; two entries share a position; a correct replica's statement differs from the receipts |
| `linearizability` | A sequential ledger gives another outcome, or none because the key is revoked; a request precedes one that was saved before it was sent |
| `single_execution` | An id was consumed at two positions |
| `finality` | An executed request also has another outcome, or even one correct member signed its absence |
| `headers` | A height has two headers, an epoch has two protocols, or the headers do not form a chain |
| `feeds` | A page of a feed has a valid proof but differs from the receipts, whichever replica sent it |
| `references` | A reference settled twice in one bank, or a correct replica calls a settled one unused |
| `repeats` | A repeat of a settled payment is not `already_settled` with the first one's position, or any other request is; a payment outside its lifetime got a verdict |
| `returns` | A settled return does not reverse a settled transfer, or a credit's returns exceed it |
| `encodings` | A block holds an [inconsistent encoding](../docs/wire-format.md#inconsistent-encodings) that was sent only to correct replicas |
| `remittances` | At the end no replica proves a settled transfer's remittance, or its inconsistent encoding; fewer than n − f − 2 or k audits pass, so some payload of the lab's load may be lost |
| `service` | A probe took longer than the [stated bound](../docs/guarantees.md#progress), although its bank's replica and all but f others were correct. A round is the scenario's round trip and jitter, plus 10 ms. |
| `key_changes` | The certified keys differ from those of the applied replacements |
| `days` | A day closes twice; its certified positions do not sum to zero; even one correct member signed a summary that differs from the receipts |
| `lab` | The lab's own checker found a violation |
| `audit` | An audit fails, or none passes up to the last receipt |
| `coverage` | A request's fate is unknown, or the record has too few receipts, conflicts, retries, absences, lookups, repeats, inconsistent requests, days or key changes, or too few epochs and proven version 3 remittances of each replication mode. Every correct bank must have been served. Under `rotate` it needs all seven protocols. |
