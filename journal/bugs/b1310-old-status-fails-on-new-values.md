# B1310: `wulan status` of 0.5.0 failed against a new replica

**Found by.** A model that tested the node and had not written it. A comparison of all 560 serialized types of 0.5.0 with the current ones found the second case.

**Symptom.** While a link between two other members was broken, the old command failed with "unknown variant `link_broken`". The warning `plaintext_ordered` had the same effect, for a day.

**Cause.** The fixes of [B846](b846-margin-ignores-broken-link.md) and [B869](b869-plaintext-is-not-reported.md) added variants to two enums of `GET /status`, which that release decodes strictly.

**Fix.** That command is recognised by its request, which has no header but `Host`. It gets such a member as `silent`, and no such warning, but prints both from the free text of `member_notes` and `summary`. The new command sends `Accept`.

**A wrong first fix** removed both values for every client. A monitor that watches `warnings` then missed the plaintext, and B869's script failed again.

The other differences from 0.5.0:

| Type | Why 0.5.0 is not affected |
|---|---|
| Messages between replicas, and between terminals and replicas | No type has changed. |
| New fields of the status and of an archive's `inventory.json` | It ignores unknown fields, and each has a default. |
| `RestrictToMember` on an archive's socket | The replica falls back to the old request ([B1052](b1052-old-archive-serves-no-peer.md)). |
| Three new items of a snapshot | They exist only under rules version 6. |
| The commands' own JSON output | No release reads it. |
| A `deadline` or `accepted_at` from 2^53 on is a string in JSON ([B907](b907-distant-deadline.md)) | It is affected: it cannot parse a stored receipt or statement with such a time, and says so. No spelling suits both it and parsers that round. |

**Cost.** Another client that sends only `Host` gets the old values too.

**Test.** `only_the_request_of_release_5_gets_a_broken_link_as_silent`. `the_status_has_no_health_or_warning_that_release_5_lacks` also fails for any variant that is added later.
