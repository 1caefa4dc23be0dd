# B275: a growing manifest stopped a start without space

**Found by** a model that tested storage and had not written it.

**Symptom.** With 25 or 28 members, an upgrade on a disk without a free byte exited at each start.

**Cause.** Without space the manifest is overwritten in place, which needs an unchanged page count. The new fields moved it past a page boundary,
and an earlier release has no `start-space`.

**Fix.** Such a save omits the previous snapshot's certificate, which is nearly half of a long manifest. The next save with space lists it again.
One copy across the whole file would fit too, but a crash during that write would lose the directory.

**Cost.** A restart before that save has no snapshot to fall back to, so it rejoins if the latest one is damaged.

**Limits.** A manifest with only one snapshot has nothing to omit. If it crosses a page boundary, the start still exits until some space is freed.

**Tests.** `manifest_grows_past_a_page_boundary_without_space`. `manifest_with_one_snapshot_grows_past_a_page_boundary_without_space` is expected to fail.
