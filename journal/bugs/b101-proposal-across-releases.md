# B101: one proposal file issues money twice across releases

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** A new proposal file was approved and submitted with the commands of 0.2.0, and later with newer ones. Both issues took effect.

**Cause.** 0.2.0 drops the unknown field `created_at`, so the file had two digests.

**Fix.** New files have the top-level field `has_created_at`, which earlier releases refuse. Files that 0.3.0 wrote cannot be protected.

**Cost.** The commands of 0.3.0 refuse new files too.

**Test.** `a_proposal_file_has_a_top_level_field_that_earlier_releases_refuse`.
