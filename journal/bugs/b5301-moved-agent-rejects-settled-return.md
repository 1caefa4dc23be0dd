# B5301: A malformed copy of a settled return was rejected after its agent moved

- **Found by** a model that tested the latest fixes and had not written them. It is a regression of the fix of B4907.
- **Symptom:** A return without `RtrId` settled by `TxId` and position. Its `InstdAgt` then moved to a bank that had also credited this one under that `TxId`. A copy by `TxId` alone, with a malformed date, got `RJCT DT01` instead of `ACSC`.
- **Cause:** `list_named_credits` stopped at any credit of the agent's current bank, even one without a claim.
- **Fix:** It also searches each bank that the gateway has seen lose an identifier.
- **Cost:** One more search for each such bank and malformed return. If most of 31 banks have lost one since the gateway started, hundreds of malformed returns can stay `PDNG` again, as in B4907. We did not measure that.
- **Later:** A gateway that started after the move did not know it. From rules version 7 on, [the ledger keeps the moves](b6600-merger-pays-twice.md).
- **Tests:** `test_a_malformed_copy_finds_its_return_after_a_move` fails without the fix. So does `test_a_new_gateway_finds_the_return_of_a_malformed_copy` without the ledger's history.
