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
If 11 to 15 clocks are ahead by at most 2.25 s and the leader lies too, ledger time can reach those clocks. They cannot be told from permitted ones.

## Tests

`every_voter_accepts_a_correct_proposer_whatever_faulty_members_claim` enumerates clocks and claims for f up to 3. `permitted_clocks_and_one_faulty_member_fail_no_leader` simulates the lost links.
