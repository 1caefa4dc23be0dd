# B323: one bank exhausted the quota

- **Symptom:** A loop of plain `wulan transfer` commands took 96% of the quota with four members, 99.4% with seven, and all of it with ten. The
  other banks were then refused as `busy`, as was a proposal to suspend the bank. A bank over its quota could not freeze its own accounts either.
- **Cause:** A replica ignored the f largest usage reports of other lanes. A refused client fails over, so each of f + 1 lanes gave one bank
  four fifths of the remaining quota.
- **Fix:** Those reports count, scaled down to what their lanes have carried. They may still be lies, so a bank that exceeds its limit only with them
  keeps 1/n of the free space in each lane. One bank then leaves at least 7% of the quota. A refused bank's own replica also orders its freezes, revocations and suspensions.
- **Cost:** Ten lanes that flood four fifths of the quota can blame one bank. It keeps about half of the remaining space, instead of four fifths.
- **Rejected:** A limit of 4 / (f + 1) times the free quota for each lane refuses a large bank early without any fault. Clamping the f largest
  reports to the next one leaves under 0.1% at n = 31, by calculation. Exact accounting needs each request's length in the compact form, and an owner could replay a bank's expired requests.
- **Tests:** `bank_that_fails_over_through_every_lane_leaves_space_for_the_others`, `ten_flooding_lanes_leave_the_bank_that_they_blame_a_share_of_each_other_lane`.
