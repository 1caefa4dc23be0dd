# B700 and B701: a false and a missing report of damage

A model that had not written the code found them on real processes. Neither loses anything.

**B700** is [fixed](b700-crash-reports-damage.md).

**B701.** The scrub does not report a flipped bit in `data/states/`, and `wulan audit` then exits with 6, since that chain state lacks a valid certificate.
