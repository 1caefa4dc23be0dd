# B887: with permitted clocks, one member makes correct leaders fail

- **Found by** a model that tested the core and had not written it.
- **Symptom.** With clocks at ±0.9 s, one member that lost two links caused 72 view changes in 25 s. One that stepped its clock removed every correct leader, and then led.
- **Cause.** A voter accepted a timestamp up to 1 s from the median that it heard. A faulty member chooses that median for each receiver, between correct clocks that may be 2 s apart.

## Fix

Under rules version 6, each replica takes the range from the (f + 1)-th slowest clock to the (f + 1)-th fastest. Whatever faulty members claim, it lies within the correct clocks and contains their median.
It is at most 2 s long, so its midpoint is within 1 s of that median. The proposer uses the midpoint, and voters allow the old margins around their range.

| Other design | Why not |
|---|---|
| A margin of 2.5 s around the median | `advance_time` must subtract it, so a receipt could be 2.5 s behind its proposal, and requests would exceed `MAX_BACKDATING`. |
| The range for voters, with the median for the proposer | The proposer's median can still be 2 s below a voter's range. |
| The plain midpoint | It was built first. A model that tested it moved ledger time 0.11 s ahead with 2 of 5 clocks at +2.24 s. So a proposer now stays within 1 s of its median. |
| No limit on the range | 11 to 15 wrong clocks would move ledger time. So an end counts only within 2.25 s of the median. |

## Cost

A receipt's time keeps its bounds: a block is still at most 1 s behind its timestamp, which is still between two correct clocks.

## What remains

If 11 to 15 clocks are ahead by at most 2.25 s and the leader lies too, ledger time could reach those clocks. But two correct replicas' midpoints are within 1.125 s of each other,
so a voter now measures the lead from its own midpoint. That refuses no further correct proposer, and the error is at most 1.25 s.

No rule on unsigned clocks removes the rest. Take six correct members at −1 s, 15 at +1 s, and ten liars that tell each replica its own time, and do not vote. The six hear 16 clocks at their time and 15 that are 2 s ahead.
So they would if their time were true and those 15 wrong, and then they may permit only their time plus the lead of 1 s. A proposer among the 15 hears 25 clocks at its time and six that are 2 s behind.
So it would if those six were wrong, and then a timestamp that they permit could date a receipt 2 s early. Thus a correct leader fails, a receipt is over 1 s behind, or ledger time can be ahead.
Signed readings of a majority in each cut would decide it, at 16 signatures for each block and a new format of cuts. That was not built.

## Tests

`every_voter_accepts_a_correct_proposer_whatever_faulty_members_claim` enumerates clocks and claims for f up to 3. `permitted_clocks_and_one_faulty_member_fail_no_leader` simulates the lost links.
`a_lying_proposer_moves_ledger_time_only_halfway_…` failed without the bound by the midpoint, and `a_lying_proposer_cannot_move_ledger_time_towards_…` is expected to fail.
