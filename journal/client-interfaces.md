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
