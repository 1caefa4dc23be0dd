# B1086: Below a gap, one archive does not suffice for a return or a lookup

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** After three key changes, only one archive has a payment below a gap in the history. A pacs.004 with its position gets `PDNG NOOR` instead of `ACSC`. `lookup ID` and `accept` exit with 4, "history does not cover the request", although the receipt has arrived. `wulan return` works. With four archives, without a gap, or under 0.5.0, all succeed.

**Cause.** Since [K24](k24-retired-keys.md) and B1040, a receipt of retired keys needs a confirmation. No block proof crosses a gap, so f + 1 members must have the block. B1080 adds the entries that enquiries and payment files read.

**Fix.** Open, and not tried. Keep such blocks in f + 1 archives.

**Test.** None yet.
