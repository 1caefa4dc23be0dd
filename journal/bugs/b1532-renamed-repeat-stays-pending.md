# B1532: The repeat of one of two equal returns stays `PDNG` under another name

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A pacs.004 without `RtrId` has two equal returns, one with a UETR and one with a position. Its repeat with two positions gets `PDNG` for the first, which has settled. The first message's bytes still get `ACSC`.
- **Cause:** Two such returns may name one credit, and must then not count as copies. So their claims include the name, which the repeat lacks.
- **Fix:** A claim includes the name only if an equal return of the message selects the same credit. That needs no second lookup, as was first thought: a return compares its own credit's positions and reference with what the others state.
  Ignoring the name would report one movement for two returns, which was B813.
- **Cost:** None.
- **Test:** `test_the_repeat_of_two_equal_returns_may_name_a_credit_by_its_position`, which fails without the fix.
