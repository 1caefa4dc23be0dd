# A build profile for measuring

## The problem

A release rebuild after an edit in `mempool` took about 155 s, half of it in the final LTO. The aim was under 40 s, for a binary whose timings still mean something.

## Options

The profile `measure` inherits from `release`, and is incremental, without debug data and without LTO across crates.

| Setting | Rebuild on eight cores of a busy machine, one run each | The binary |
|---|---|---|
| `lto = "off"` | 19 s after an edit of a function in `mempool`, 45 s after a new field of `Mempool`, 47 s after an edit in `types` | On 31 hosts at 60,000/s, a replica took 3.35 cores instead of 2.72, and its signatures 1.26 instead of 0.81. It refused 13% of a peak that the release build held. |
| `lto = false`, which keeps LTO within each crate. **Kept.** | Not measured | Not measured |

## The wrong guess

Earlier runs had shown a gain of 0 to 6% from LTO, so `"off"` seemed free. But `"off"` is not the default, `false`. With `"off"`, an incremental build's 256 codegen units
cannot inline from each other, which is the probable cause. Figures of the journal that name the `measure` profile used `"off"`.

Compare a `measure` build only with another one, and publish only release builds.
