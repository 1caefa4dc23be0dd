# B1051: the upgrade made intact history below a gap unreadable

**Found by** a model that tested these fixes and had not written them.

**Symptom.** A cluster of 0.5.0 had a gap, and later replaced its keys. After the upgrade every block below the gap was `missing`, and the fault margin fell to -3.

**Cause.** The fix of B830 demanded a proof of each segment before a key change. Release 0.5.0 recorded none, and no header can give one across such a gap.

**Fix.** The heights of an inventory of 0.5.0 are *inherited*. They stay valid unless a proven block refutes them or the segment above them, since a forgery may span several. They prove and refute no other block, are repaired from their own footers, and are checked again when the gap above them is filled.

**Cost and limits.** A forgery that 0.5.0 stored just below a gap stays until the gap is filled. An archive that is restored, or that has lost its inventory, needs [f + 1 peers](b830-retired-key-forges-archive.md#below-a-gap) for such segments. The inventory has a new field, which 0.5.0 ignores.

**Tests.** `real_segment_of_an_earlier_release_outlasts_a_gap_and_a_key_change`, `forged_segments_of_an_earlier_release_are_refuted_once_the_gap_above_them_is_filled` and `forgery_of_an_earlier_release_discredits_the_segments_below_it`.
