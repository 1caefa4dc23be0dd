# B1061: a replica answers `damaged` while its archive is restored

- **Found by** a model that tested this release's fixes and had not written them. No release had the bug.
- **Symptom.** After a key change, a replica whose archive was being restored refused queries as `damaged`, although no byte was.
- **Cause.** The fix of [B830](b830-retired-key-forges-archive.md) withholds a segment from the own replica until a later block has proven it, and did so with the error of damage.
- **Fix.** That error is transient, so the replica answers `busy`.
- **Cost.** A segment that is never proven stays `busy` there. The archive's status lists it as missing.
- **Test.** The read of an unproven block in `crates/archive/src/archiver/tests/retired_keys.rs`, which expected `Damaged` before.
