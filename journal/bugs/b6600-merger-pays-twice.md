# B6600: A message paid again after its BIC had moved to another bank (fixed from rules version 7 on)

- **Found by** a model that played a consortium's first year.
- **Symptom:** A pacs.008 settled at bank 0. A quorum moved its `DbtrAgt` to bank 2, whose gateway then paid the same bytes again. A malformed copy, or the repeat of a return with its position, got `RJCT` there although it had settled.
- **Cause:** References belong to a bank, while a message names an agent. The ledger kept only the present directory.
- **Fix:** The ledger records when an identifier leaves a bank. The new bank neither pays nor rejects what is dated on or before that time, unless it has settled that itself. 30 s are added, for which the former gateway may use the old directory and a date may be ahead.
- **Rejected:** The moves that a gateway process has seen do not suffice, since a restart or a file run knows none. The time of the directory's last write, which rules version 6 has, would hold back every bank's payments of that day.
  Recording only moves, and no additions, could not tell whether a branch had followed its head office.
- **Asking for the rules version:** A replica of 0.6.0 closes the connection at an unknown query, and no answer of that release states the version. So the new query has the number and the encoding of a retired one, which 0.6.0 refuses as malformed.
- **Still open:** A move before the activation has no record. The new bank's payments under that BIC stay `PDNG` for the rest of the day, until a bank can read its predecessor's records.
- **Tests:** `python/tests/test_mergers.py`, and those of `agent_history.rs`.
