# B73: a repeated enrolment with limits moves the enrolment time

**Found by** a model that tested authority and had not written it.

**Symptom.** The second `admin enrol --max-amount 500` was `applied` without `is_repeat`. A key replacement that kept the terminals of before
that second run then revoked the terminal.

**Cause.** An enrolment with limits always replaced the existing one, and only a rejected operation is examined for a repeat.

**Fix.** In rules version 4, only different limits replace an enrolment. **Cost:** none.

**Tests.** `repeated_enrolment_with_limits_is_a_repeat_from_version_4`. The ledger's property test runs each seed under both versions.
