# B323: one bank exhausts the quota

Open. A replica ignores the f largest usage reports of other lanes. A refused client fails over, so each of f + 1 lanes gives one bank
four fifths of the remaining quota. A loop of plain `wulan transfer` commands took 96% of the quota with four members, 99.4% with
seven, and all of it with ten. The nine other banks were then refused as `busy`, as was a proposal to suspend the bank. The status
stayed `ready`. Without that loop, all nine paid. A bank over its quota cannot freeze its own accounts either.

Proposals about the retention still settle, so a quorum can raise or remove the quota. There is none by default.

Two fixes were considered, and neither was tried. A limit of 4 / (f + 1) times the free quota for each lane leaves at least 1.8%, but
refuses a large bank in its own lane much earlier. Clamping the f largest reports, instead of ignoring them, lets liars inflate a bank's usage.
