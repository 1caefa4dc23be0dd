# The cost of execution

Every replica executes every payment. `execution_benchmark` times that for instant payments, with 40,000 terminals, a million accounts and
up to 5 million records. These are nanoseconds for each payment, from single runs on a shared Xeon with AVX-512.

| | Prefetch job | Execution | Tree and bank hashes | Total, with the commit |
|---|---|---|---|---|
| e99b4fe, two runs | 419; 481 | 1,356; 1,531 | 283; 319 | 2,081; 2,357 |
| The four changes below | 246 | 776 | 257 | 1,301 |
| And a reference without an allocation | 237 | 724 | 250 | 1,233 |
| And prefetches of the logs' ends | 249 | 665 | 265 | 1,203 |

The last two rows are within the noise. The four were timed together; the percentages are shares of the first profile.

- **Locked instructions, 10%.** `Arc::make_mut` of the standard library has one, so each write to a paged array waited twice for all pending stores. `triomphe` has none.
- **The index, 11%.** `hashbrown` reads a control line and a slot line, and could be prefetched only by a real load. Linear probing over 8-byte slots needs one line.
  Tables now also start at the size of their predecessors.
- **Serial hashes, about 8%.** References, contents and the banks' rows are hashed 16 at a time where the processor allows it.
- **Loads as prefetches** held the reorder buffer. They are prefetch instructions now.

The floor is about 500 ns by estimate: nine blocks of SHA-256, and ten cache misses that overlap. What remains is flat. The duplicate table stays beside the
references, since it answers by request id and covers requests without a reference. A table of 135 million records was not measured again.
