# B812: A retyped id, a new id or a new date paid every row again

- **Found by** a model that tested the command line and the Python package, and had not written them, and one that tested the known issues.
- **Symptom:** `wages-2027-01` ran again as `Wages 2027-01` with the next date, and paid 6,000 instead of 3,000. A refused edit paid again under a new id, beside its own results. So did a list with a new date after its lifetime.
- **Cause:** The ledger binds only the pair of id and date. Derived references hash the id's spelling, and no run read its results.
- **Fix:** No reference changes, since two releases must derive the same.
  - A new list looks up its id's declaration under every other date of the lifetime, and again after its own declaration. Of two concurrent lists, the one with the lower position proceeds. A list that has a row of its own in the ledger is not stopped, because 0.5.0 allowed such ids.
  - Results record the id and the date. A new list stops at equal rows of another list that has one of the two, unless `--repeat-list` names the latest such list.
    A run keeps numbered results while it pays, so that a killed one stops such a list too.
  - A refused edit offers its added rows, if the declaration confirms a guess of the others.
  - A new list without references first declares its id under a keyed hash of its payments and its date. That stops an unedited copy with a new id at any path, also a concurrent one.
  - Before that, it declares its tag key under a plain hash of its accounts and amounts, which the replicas see anyway. All such lists of the date then use that key for the claim, and a terminal that lacks it stops.
  - A new list without references looks its first row up in the retained history. A derived reference omits the date, so that finds a list with its id after the lifetime, and `--repeat-list` must then name it.
- **Wrong first guesses:** A plain refusal was worse than 0.5.0, whose redated copy at least renewed the records: a scheduled rerun would have paid once the first date had expired. So the refusal is recorded, as a declaration under a derived id.
  An id that hashed the added rows let two versions of one added row both settle. All files of added rows now share one id.
- **Cost:** A first run makes two more status queries, and writes its results twice. An id cannot be reused within the lifetime, and a recurring list under one id needs the option. A list without references takes a third query, and one more request and record, or two under encryption. Two such lists with the same payments and date need the option, even if the first was rejected. Its lookup reads the index of every retained segment, as an enquiry about an unknown payment does. That was not timed; the list proceeds if it fails or takes over 10 s.
- **What no fix can stop:** Each remaining copy is, byte for byte and with the same ledger and files, a list that 0.5.0 pays and its user wants paid. A check can only refuse both. Each has an expected failure.

  | The copy has | It equals | Test |
  |---|---|---|
  | A new id and a new date | The next list of the same standing orders | `a_copy_with_a_new_id_and_a_new_date_pays_nothing` |
  | A new date after the lifetime, no results, and a pruned first run | A first run, since nothing is left to compare | `a_late_copy_of_a_pruned_list_pays_nothing` |
  | A new date after the lifetime, no results, and its own references | A list with another id that reuses expired references, since no index finds an expired declaration | `a_late_copy_with_own_references_pays_nothing` |
  | A new id and an edit, and no results | Another list of the day with one equal payment, such as a fee | `an_edited_copy_with_a_new_id_at_another_path_pays_no_row_again` |

  On the day of `require-encryption`, a lookup of the plain claim would let replicas test guesses of the remittances. Treating plaintext as another tag key was tried, and refused a valid list in `test_retries_settle_once_under_any_keys_…`.
  `a_copy_with_a_new_id_pays_nothing_on_the_day_of_encryption` is expected to fail.

  Refusing both would need a statement of the accounts before every first run, as in [B1806](b1806-rejected-copy-pays-again.md). Recurring lists would then always run with the option, which would stop no copy of them.
- **Second reading.** A model that had not written the argument accepts it for a new id with a new date or an edit: nothing links such a copy to its original but equal payments, which valid lists have too.
  It rejected the argument for a new date after the lifetime. The manual asks for a unique id, the other checks already refuse its reuse, and the history had the evidence. The lookup of the first row is its fix. On four real replicas, such a copy paid again before it, and now stops.
  That still misses a copy with a retyped id, another tag key, or a first row that the first run did not send. Each further row or key would be one more search of the whole history.
  An index of declarations would close those and the case of own references, but needs a new disk format; it was not tried.
- **Test:** `renamed_lists::*`, of which `a_copy_with_a_new_date_after_the_lifetime_pays_nothing_at_another_path` fails without the lookup, `no_payment_is_made_twice_or_misreported`, `test_a_completed_list_pays_only_its_added_rows`.
