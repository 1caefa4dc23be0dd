# B49: Padded approvals blocked another bank's statements

**Found by.** A model that tested authority and had not written that code, and independently one that tested the clients.

**Symptom.** After 34 issues whose approvals filled 128 KiB each, the victim's statements and feed timed out for good.

**Cause.** A page was bounded in rows, and clients drop a message above 4 MiB.

**Fix.** A page ends with the row that reaches 1 MiB, which also serves entries that are already stored. A `receipts` query stops reading
blocks after 16 MiB of entries.

**Cost.** Rows are measured while a page is built.

**Test.** `pages_of_the_largest_entries_fit_a_server_message`.
