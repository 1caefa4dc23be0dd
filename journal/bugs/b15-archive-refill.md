# B15: the archive did not refill an emptied data directory

- **Found by:** A model that tested custody and the archive and had not written them.
- **Symptom:** `missing_height_count` never reached 0 after a restore, although the archive had the blocks.
- **Cause:** Only damaged heights were restored, not missing ones.
- **Fix:** The archiver restores missing heights, latest first, and custody checks their payloads. B6 and B12 had to come first, or foreign
  shards and blocks would have been copied.
- **Cost:** None known.
- **Tests:** `the_archive_refills_an_emptied_data_directory`.
