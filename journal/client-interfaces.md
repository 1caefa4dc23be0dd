# The worst gap between the client interfaces

## Problem

The first timing of every interface, with the binary from `cargo install --git`, met all aims but one. `wulan transfer` took
71.8 ms where Python took 18.6 ms, and `wulan statement` 57.0 ms against 4.8 ms. `driver.md` has the cause: aws-lc gathers
CPU jitter before a process's first random number. Its fix is a build variable in `.cargo/config.toml`, and
`cargo install --git` ignores that file. So every build in a checkout was fast, and the one that users install was not.

## Options

| Option | Verdict |
|---|---|
| Name the variable in the install instructions | The plain command stays slow. |
| A cargo feature or a run-time switch | aws-lc-sys 0.48 has neither. |
| Seed the generator on another thread | The ClientHello needs it, and nothing precedes that. |
| The ring provider | Fast, but without a post-quantum key exchange. |
| X25519MLKEM768 from seeds that the operating system supplies | Chosen, for terminals only. |

aws-lc takes a seed for X25519 but not for ML-KEM, so that half comes from libcrux. The cost is one more dependency, and 60
lines that concatenate the two shares. Replicas still use aws-lc's implementation, so every connection checks them.

Medians of 100 transfers, installed binaries in alternation, on a shared machine:

| Round | Before | After | Python |
|---|---|---|---|
| 1 | 69.0 ms | 21.9 ms | 12.2 ms |
| 2 | 73.0 ms | 30.5 ms | 22.3 ms |
| 3, during a burst of other work | 96.6 ms | 93.0 ms | 48.8 ms |

That choice was later reverted. An assembled key exchange is code that every bank must audit, and it saved 50 ms once in each
process, only in builds that ignore `.cargo/config.toml`. Terminals and links now use the group of rustls, and the install
command names the variable. Links had negotiated plain X25519 until then.

## Python

Bulk submission is a blocking call that releases the GIL, not a coroutine for each request: 100,000 transfers cross into
Rust once, and no Rust thread ever calls into an interpreter that may be shutting down. There is no call that both signs
and submits, because an interrupted caller would not have the id. The extension shares the workspace's lock file but is not
a default member, so `cargo test` and `cargo install` need no Python.

## Benchmarks before release 0.5.0

Client interfaces and statements were measured during the development of 0.2.0, and returns and ISO 20022 during that of 0.3.0. Only the rerun of a payment file was measured again, with 0.5.0.

### Client interfaces

```sh
WULAN_BINARY=$(which wulan) python scripts/measure_clients.py
```

The script starts `wulan testnet`: four replicas on loopback, with disk syncs and no added delay. Each cell is the range of three
runs at commit 1875c60. **The 32-core virtual machine was shared, at a load average of 30 to 40**, so the spread is mostly other work.
A time for one call is the median of 100 in a row, and a command's includes its start and its TLS handshake.

| Interface | Input | Time | Aim |
|---|---|---|---|
| Python | One transfer: the commit latency | 7 to 14 ms | |
| HTTP | One transfer, on a new connection | 7 to 46 ms | |
| `wulan transfer` | One transfer | 19 to 52 ms, 12 to 38 ms above Python | Within 50 ms |
| `wulan transfer` | A repeated reference | 21 to 70 ms | |
| `wulan lookup --reference` | One settlement, with its remittance | 9 to 44 ms | |
| `wulan transfer --file` | 10 rows | 0.02 to 0.12 s | |
| `wulan transfer --file` | 100,000 rows | 3.2 to 5.6 s | 10 s |
| Its dry run | 100,000 unpaid rows | 0.5 to 1.3 s | |
| Its rerun | 100,000 settled rows, at a load average of 60 to 73 | 0.7 to 1.6 s | |
| `wulan feed --all` | 100,000 rows | 2.9 to 7.3 s; without receipts 0.6 to 0.7 s | |
| Python, one process | 100,000 transfers, signing and verification included | 3.8 to 4.6 s; with references 4.1 to 4.5 s; all repeats 4.7 to 6.2 s | 10,000/s |
| HTTP, one replica | 100,000 signed transfers, 4 calls of 1,000 in flight; receipts parsed, not verified | 5.2 to 7.4 s | 10,000/s |
| Python | A statement page with receipts, 400,000 transfers stored | 9 to 55 ms | 50 ms |
| `wulan statement` | The same | 15 to 41 ms | 50 ms |
| Python | A feed page of up to 1,000 rows with receipts, the same | 50 to 82 ms | |

A replica ends a page after 20 ms of reading, so in a long history a page may hold fewer rows than its limit.
Bulk calls keep up to 8,192 requests in flight, so at a commit latency of 500 ms one process reaches at most 16,000 a second.

### Returns, currency and token keys

A release build at commit def9d02 ran `wulan testnet`, with four replicas and SoftHSM 2.6. **The 32-core virtual machine was shared, at a load
average of 40 to 120.** Each cell is the median, and in brackets the worst, of 21 single calls or of 3 bulk runs.

| Interface | Input | Transfer | Return | Transfer with a token key |
|---|---|---|---|---|
| `wulan transfer`, `wulan return --original` | 1 | 22 (47) ms | 26 (45) ms | 33 (56) ms |
| `wulan transfer --file` | 50,000 | 2.8 (2.8) s | | 11.5 (12.5) s |
| Python's `submit_requests` | 1 | 9 (15) ms | 9 (22) ms | 7 (9) ms |
| | 50,000 | 2.2 (2.4) s | 4.7 (4.8) s | 43 (46) s; in lists of 1,000, 16.7 s in one run |
| `POST /v1/requests/batch` | 1 | | 20 (62) ms | |
| | 2,000 | | 0.46 (0.46) s | |

Reading a currency that a quorum has set takes `wulan currency` 23 (46) ms, and 6 (30) ms once it is cached. Python takes 6 (17) ms, and one HTTP query 0.7 (5.6) ms.

### ISO 20022

`wulan transfer --file` of a release build at commit f160dae paid each format alternately, with four local replicas on tmpfs. **The 32-core virtual machine
was shared, at a load average of 28 to 61.** The time of a pacs.008 includes its pacs.002.

| Transactions | CSV | pacs.008 |
|---|---|---|
| 10; three medians of 11 runs | 67, 58, 34 ms | 86, 59, 34 ms |
| 1,000,000; three runs | 58.2, 48.5, 63.9 s | 62.7, 57.1, 59.7 s |
| Their file, and the peak memory | 63 MB, 0.53 GB | 453 MB, 0.52 GB |

### Statements and administration

`scripts/measure_statements.py`: four local replicas of a release build, on tmpfs, with requests of about 190 bytes. The machine is a
32-core AMD EPYC that other work overloaded, and large exports varied by up to a factor of 2. Seconds; the median of three, or one run above 0.5 s.

| Command line | Small ledger | 10 million transfers stored |
|---|---|---|
| Propose, approve and submit a close, a suspension or a key replacement (one run each) | 0.04 to 0.06 | 0.06 to 0.15 |
| `net-positions --day`, `admin list`, `admin enrol`, `admin set-addresses`, `members` | 0.02 | 0.02 to 0.03 |
| `statement --day` of 500 rows, before or after the 10 million | 0.02 | 0.04 to 0.06 |
| `statement --from`, which waits for a later block | 0.17 | 0.10 |
| `rebuild-statement` of the last day, from the genesis; with `--after` | 0.01 | 5.9; 0.4 |

Python and HTTP read a closed day, a list of 1,000 accounts or a small summary within 5 ms at either size.

| Statement of a day with 10 million transfers | 691 rows | 668,000 rows | 5 million rows |
|---|---|---|---|
| One replica's summary, over HTTP | 0.24 | 2.0 | 4.3 |
| `statement --without-receipts` | 0.55 | 8.7 | 26 |
| `statement`, with remittances | 1.3 | 25 | 59 |
| Python, with remittances | 1.1 | 18 | 72 |
| `verify-statement` of the CSV file | 0.02 | 3.1 | 20 |
