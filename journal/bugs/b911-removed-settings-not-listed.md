# B911: `wulan start` omitted five removed settings

- **Found by** a model that tested the upgrade and had not written it.
- **Symptom.** The start that should list every setting to change passed over five. A later start then failed on one of them, during the common outage.
- **Cause.** `REMOVED_SETTINGS` lacked them, and could not express a removed value.
- **Fix.** It lists them, and `network.transport` if that is `udp`. A comparison of both releases' reference pages showed no further removed key.
- **Test.** `every_removed_setting_of_the_links_and_the_replica_is_listed`.
