# B305: a note beside the list id paid the list again

**Found by** a model that tested payments on real processes.

**Symptom.** After `list,wages,` became `list,wages,checked`, every row with a derived reference was paid again.

**Cause.** All cells of the line were joined into the id, as they are for a date such as `Jan 9, 2027`.

**Fix.** A further filled cell on that line is an error.

**Test.** `the_list_id_and_the_date_are_titles_or_columns`.
