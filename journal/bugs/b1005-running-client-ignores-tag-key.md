# B1005: A running client ignored the new tag key

**Found by.** A model that tested the clients and had not written them.

**Symptom.** For up to two minutes after a replacement, a repeat of a payment under the new key got `content_not_comparable`.

**Cause.** The key file was read again only for a key that the client's directory named. Comparisons used the loaded keys.

**Fix.** A comparison reads the file again.

**Cost.** One read of a small file for each comparison under another key.

**Test.** `test_a_running_client_compares_a_repeat_under_a_new_tag_key`.
