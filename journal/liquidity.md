# The settlement agent, the calendar, alerts and the directory

Every funding and every close needed 21 approvals, and a treasury had to add up its feed to know its headroom.

**The agent's limit is gross, for each direction.** Under a net limit, a stolen key could defund one bank and fund another without end. The references of its orders never expire, because the
central bank's system may repeat an order at any time. 10,000 orders a day bound that memory.

**The calendar closes a day with a generated entry.** A daemon with approvals signed in advance was the alternative: it needs a quorum for every date, and some bank must keep it running.
The entry has a receipt like a proposed close, so certified positions and statements did not change.

**The report is an ordered read.** Balance, holds and cap must be of one instant, and f + 1 replicas seldom agree on figures that change with every block. An outcome has no room for them,
so they follow in an entry of their own.

**Alerts are evaluated once for each block**, for at most 32 rules a bank. A check in each transfer would slow every payment, and one block of crossings could fill a feed.

**A quorum changes the directory**, since a bank alone could take another's BIC and receive its payments. Clients resolve identifiers, so no payment's outcome depends on the directory.

**A recall is a payment that moves nothing.** It reuses references, encryption and feeds. The ledger does not verify the original: a camt.056 may name a payment whose result its sender does not know,
and the other bank has the code `NOOR` for one that it never received.
