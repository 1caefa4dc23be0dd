# B700 and B701: a false and a missing report of damage

Both are open. A model that had not written the code found them on real processes. Neither loses anything.

**B700.** A kill between the renames of a `.share` file and its `.blocks` file makes the next start log that the history is damaged. The replica repairs it.
Discarding a lone `.share` file is no fix, because a real loss of `.blocks` leaves the same.

**B701.** The scrub does not report a flipped bit in `data/states/`, and `wulan audit` then exits with 6, since that chain state lacks a valid certificate.
