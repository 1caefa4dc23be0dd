# B804: excluding lost blocks deletes the intact ones of their segment

- **Found by** a model that tested storage and had not written it.
- **Symptom.** A quorum excluded 23 lost blocks. The watermark then passed their whole segment, and about 300 intact blocks were deleted while all archives ran.
- **Cause.** A segment with a lost block is never sealed, so `list_unarchivable_heights` exempted all of it. Archives take such a segment only after 10 to 20 minutes.
- **Fix.** Under rules version 6, only the excluded heights are exempt. Under either version, a member no longer attests to the others before its archive has them.
- **Cost.** After an exclusion, pruning waits up to 20 minutes for the archives. On four real members it resumed after 1,188 s, and every intact payment was readable.
- **Test.** `intact_blocks_beside_excluded_ones_are_pruned_only_once_archived`.
