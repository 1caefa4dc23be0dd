# K13: the status missed own copies and lost large packets

**Found.** The authors recorded both. After a restart the backlog was 0 while the bank lacked remittances, and an idle cluster was
healthy on paths that drop large packets.

**Cause.** Only the scrub found copies that were missing before the snapshot. Heartbeats are small.

**Fix.** The manifest records up to which height the payloads are complete, and a start queues the rest. An idle replica sends a
probe of 1,200 bytes every 10 s, and members report whose probes they miss.

**Cost and limits.** The first start of this release scans all partial blocks, and is `missing_payloads` meanwhile. A lost path
shows after 35 s of idleness.

**Tests.** `custody::restart_does_not_forget_the_missing_requests_of_the_own_bank`,
`health::path_that_drops_large_messages_is_named_without_any_request`.
