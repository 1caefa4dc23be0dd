# B862: An observer counted as a member, and hid the own one

**Found by.** A model that tested feeds, statements and lookups and had not written them.

**Symptom.** With `--observer`, the observer and one member could omit a credit, or supply false encryption keys. The own archive was never asked, and `admin confirm` counted the observer.

**Cause.** The client dialled the observer under the home replica's id.

**Fix.** The observer has a client of its own, which gets only queries whose answers have a proof. Its refusals, its silence and its failures have no effect on the members' thresholds or breakers. A feed's retry goes to the member.

**Cost.** An account's rows need f + 1 members. A silent observer delays each such query by a second.

**Test.** `crates/client/tests/observer.rs`.
