# B12: another cluster's archive was served

- **Found by:** A model that tested the operator's tools and had not written them.
- **Symptom:** `find-payment` denied a paid reference, and the feed listed 2,036 transfers of the other cluster.
- **Cause:** Only heights that the data directory also held were compared, and `find-payment` verified only matches.
- **Fix:** Opening a file verifies one parent link, whose digest covers the cluster id. A foreign file is not read, and stops pruning.
  `find-payment` verifies every block, and counts an invalid one as missing.
- **Rejected:** An identity file: it misses a single foreign file.
- **Cost:** `find-payment` verifies one certificate for each block. The replica cannot identify a file with one block and no archived
  neighbour.
- **Tests:** `another_clusters_file_of_a_pruned_bucket_is_not_served_and_stops_pruning`.
