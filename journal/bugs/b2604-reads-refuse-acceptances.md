# B2604: one bank's liquidity reads refused another's acceptances

- **Found by** a model that tested the core on real processes and had not written it.
- **Symptom.** With over 8,192 reads of one bank in a block, a quarter of another bank's acceptances got `busy`.
- **Cause.** All banks spent the block's limit of generated entries in the order of the lanes.
- **Fix.** Under rules version 6, a block first reserves for each bank what its requests may generate. If that is too much, the largest banks share equally what the others leave.
- **Rejected.** Letting a bank use what remains free, as for the history quota: ten banks in a row would leave a thousandth.
- **Cost.** One more pass over a block's requests, which was not measured. Under version 5 the bug remains.
- **Test.** `one_banks_liquidity_reads_refuse_no_acceptance_of_another`. Its twin for version 5 is expected to fail. The finder's script passes.
