# B160: `upgrading` hid `retired_key`

- **Found by** a model that read the health checks, as a lead.
- **Symptom:** A replica that began an upgrade with replaced keys reported `upgrading`, so its operator was not told to install the new ones.
- **Cause:** The two problems were checked in the opposite order to the manual's.
- **Fix:** `retired_key` comes first. The status still has `upgrade_progress`.
- **Cost:** None.
- **Test:** `a_waiting_upgrade_does_not_hide_a_retired_key`.
