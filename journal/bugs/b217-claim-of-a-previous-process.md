# B217: a member that returned with an empty disk was briefly healthy

**Found.** By a model that tested the operator's tools and had not written them. A member was stopped, erased and started within 3 s. For about 50 ms its peers showed it as
`healthy`, with the full margin, and only then as `rejoining`. A script that waits for `healthy` could have replaced the next disk.

**Cause.** Any message of the new process ended the silence, but the health came from the last `Progress` of the previous one.

**Fix.** A claim counts for the health only if it came after the latest silence and over the current link. Every new process has a new link. Until its first claim, the member stays `silent`.

**Cost.** After a new link to the same process, the member is `silent` until its next claim: 50 ms, or 600 ms while it is idle.

**Test.** `wiped_member_is_not_healthy_by_the_claim_of_its_previous_process`.
