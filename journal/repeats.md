# The result of a repeat

## Problem

A paid reference, repeated during an outage of over 30 s, ended as `rejected: expired` or `never_executed`. Both were true of the
request and false of the payment, and a bank would have refunded it. A read-only or narrowed key and a suspension did the same, because
they were checked before the reference. A repeated issue was `rejected: already_exists`, which invites a second proposal.

## In the ledger

One function runs after any rejection and asks whether the operation is in effect. Moving the reference check to the front would have
fixed today's causes only, and each new rule could break it again. Settled transfers pay nothing for it.

An administrative repeat needs the new outcome `already_applied`: with `applied`, statements would count an issue twice. It has no
position, since the ledger stores none for proposals and accounts. Actions whose repeat was `applied` keep that outcome.

A key with an account range can now confirm a guess of a whole payment of its bank, at one logged request for each guess. A key of
another bank cannot, and its `not_authorized` stays final.

## In the clients

Expiry happens before execution, and a request may never be ordered at all, so the ledger cannot help.

| Option | Why not |
|---|---|
| Sign the repeat again | A stored request that is older than the reference window would pay twice. |
| `never_executed` once f + 1 replicas call the reference unused | Also false after the window, and it needs a new signed statement. |
| Fetch the first receipt, and otherwise answer "not final" | Chosen. An unpaid request that expired loses its final answer; signing it again gets one. |

That left `lookup ID`, which the help text recommended after `unknown`, and which does not know the operation. So half of the nonce now
tags idempotent operations. The other 32 bits suffice: a collision also needs the same key and microsecond, and only yields "not final".

## A million requests from Python

`submit_requests` signed everything first, and what was not sent within 30 s expired.

| Option | Why not |
|---|---|
| Consume a generator as the window allows | It does nothing for a list. An exception in the generator would lose the results of what was already paid. |
| Sign again after proof of expiry | A caller that stored the first bytes would later see `never_executed`, and pay again. |
| Sign again before the first send, if neither the id nor the bytes were ever read | Chosen. A fork also copies a request, so it pins all of them. |

One run each, with a list of 1,000,000 transfers, a development build, four local replicas and a load average of 50 to 70 on 32 cores:

| Requests | Signing | `submit_requests` | Settled |
|---|---|---|---|
| Renewed | 18 s | 72 s | 1,000,000 |
| Pinned by reading each id, which is the former behaviour | 14 s | 153 s | 781,606 |

## Enrolments without a time

Rules version 1 recorded no enrolment time, and version 2 took such a terminal as the oldest, so `--keep-terminals-before` kept a
thief's. It now counts as the newest. Snapshots do not hold the time of the upgrade, which would be a tighter bound. A routine change
needs `--keep-all-terminals` for that reason.
