# B907: outputs broke their formats

**Found by** two models that tested the gateway and the links, and had not written them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A pacs.002 had `GrpSts` `PDNG` beside a `RJCT`, which its definition forbids. | Any pending transaction decided. | That report has no `GrpSts`. | `group_status_is_not_pending_beside_a_rejection` |
| Under `log_format = "json"`, a failed start printed plain text. | The command line printed the error. | A replica, an archive or a gateway with a JSON log logs it. | `the_reason_for_a_failed_start_has_the_format_of_the_log` |

**Limit.** An invalid `config.toml` names no format, so its error stays text.
