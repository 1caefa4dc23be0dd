# Rules version 6

Banks install 0.6.0 one at a time, so a fix that changes a block's result waits for an activation. All such fixes share one version, and each has a flag in `Rules`.

| Flag | Bug | New replicated state |
|---|---|---|
| `retains_instant_records` | [B810](bugs/b810-uetr-settles-again.md) | One horizon for each bank |
| `checks_cap_after_close` | [B825](bugs/b825-reservation-exceeds-cap.md) | Each bank's cap at the latest close |
| `consumes_repeated_approvals` | [B865](bugs/b865-approval-undoes-revocation.md) | None |
| `expires_used_approvals` | [B1023](bugs/b1023-approvals-grow-state.md) | The used approvals that have not expired |
| `enforces_second_key` | [B1013](bugs/b1013-barred-admin-revives-agent.md), [B1014](bugs/b1014-approver-becomes-admin-key.md) | None |
| `moves_close_with_zone` | [B847](bugs/b847-close-in-wrong-zone.md) | None |
| `discounts_loaded_trials` | [B245](bugs/b245-load-during-trials.md) | The loads at which each protocol has had an error |
| `replaces_slowing_leaders` | [K30](bugs/k30-bounded-slowdowns.md) | Each member's usual latency, and a back-off |
| `archives_partial_segments` | [B804](bugs/b804-exclusion-deletes-intact-blocks.md) | None |
| `tolerates_clock_spread` | [B887](bugs/b887-permitted-clocks-fail-leaders.md) | None |
| `renews_reservations` | [B820](bugs/b820-unrenewed-reservation.md) | An open reservation's record in the other table |
| `separates_lane_excess` | [B1022](bugs/b1022-one-lane-fills-quota.md) | One more key among each period's bytes by lane |
| `confirms_first_time` | [K16](bugs/k16-wrong-majority-clocks.md), [B1702](bugs/b1702-b1703-unused-cluster.md) | None |

The new state has snapshot items or tags of its own, which only a block of version 6 creates. So a snapshot of version 5 keeps its bytes.

We first left the disk format at 5, since a snapshot begins with its rules version. The first rolling upgrade from the real 0.5.0 showed that its archive process then outlives the activation,
although the manual says that it exits: it watches only the manifest. So the log's writer raises the manifest to format 6 before it logs the first decision with those rules.

Both test models take the flags. The ledger's property test runs a quarter of its histories under version 5, and activates version 6 in the middle of another quarter.
Each test of a fix also runs version 5 and expects the released result, which shows that it fails without the fix.
