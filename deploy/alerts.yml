# Example Prometheus rules for a scrape job named "wulan" with `scrape_interval: 5s`. The default of
# one minute misses shorter stalls. docs/operations.md has the runbook.
groups:
  - name: wulan
    interval: 5s
    rules:
      - alert: WulanReplicaDown
        expr: up{job="wulan"} == 0 or absent(up{job="wulan"})
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The replica does not answer."}
      - alert: WulanReplicaNotReady
        expr: wulan_ready == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Requests do not settle at this replica. `wulan status` names the cause."}
      - alert: WulanRequestsNotSettling
        expr: wulan_voting == 1 and wulan_ready == 0 and wulan_disk_full == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: >-
            The replica votes, but requests do not settle:
            {{ range printf "wulan_problem{instance='%s'}" $labels.instance | query }}{{ .Labels.problem }}{{ end }}.
      - alert: WulanClockJump
        expr: wulan_clock_jump_seconds > 0
        labels: {severity: page}
        annotations: {summary: "Most clocks are {{ $value | humanizeDuration }} ahead of ledger time. If they are wrong, correct them now."}
      - alert: WulanFaultMarginExhausted
        expr: wulan_fault_margin <= 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "One more faulty member stops the cluster."}
      # The gauge also rises while a restored replica catches up, so only its ready samples count.
      - alert: WulanMemberEquivocated
        expr: wulan_member_offences > min_over_time((wulan_member_offences and on(instance) wulan_ready == 1)[10m:5s])
        labels: {severity: page}
        annotations: {summary: "Member {{ $labels.member }} signed conflicting statements."}
      - alert: WulanDiskFull
        expr: wulan_disk_full == 1
        labels: {severity: page}
        annotations: {summary: "The disk is nearly full, and the replica refuses new work."}
      - alert: WulanDiskSpaceLow
        expr: wulan_disk_space_low == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The disk will soon be full. Enlarge it, repair the archives, or shorten the retention."}
      - alert: WulanArchiveFailing
        expr: wulan_archive_failing == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The archive is down or cannot write. `wulan status` names the cause."}
      - alert: WulanArchiveIncomplete
        expr: wulan_archive_incomplete_blocks > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The archive lacks data of {{ $value }} blocks. `wulan archive status` lists them."}
      - alert: WulanArchiveDamaged
        expr: increase(wulan_archive_damaged_segments_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Archived files were lost or damaged. Check the volume or the bucket."}
      - alert: WulanStorageFailing
        expr: delta(wulan_storage_failures[15m]) > 0
        for: 20m
        labels: {severity: page}
        annotations: {summary: "Sealing, pruning or the scrub keeps failing. The replica's log names the cause."}
      - alert: WulanReferencesNearLimit
        expr: wulan_member_reference_ratio > 0.8
        labels: {severity: ticket}
        annotations: {summary: "Bank {{ $labels.member }} or one of its keys is at {{ $value | humanizePercentage }} of its limit of payment references. At 100% its new references are rejected."}
      - alert: WulanHistoryDamaged
        expr: max_over_time(wulan_damaged_blocks[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Stored blocks were damaged. Check the disk, and that `wulan status` no longer lists them."}
      - alert: WulanHistoryIncomplete
        expr: wulan_missing_blocks > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The history lacks {{ $value }} blocks. `wulan audit` lists them."}
      - alert: WulanMemberUnhealthy
        expr: wulan_member_healthy == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Member {{ $labels.member }} counts as a fault. `wulan status` names the cause."}
      - alert: WulanPruningWaitsForArchives
        expr: wulan_expired_height offset 1h >= wulan_watermark_height
        labels: {severity: ticket}
        annotations: {summary: "Expired history is not deleted, because no quorum has archived it. `wulan status --json` has each member's archived_height."}
      - alert: WulanHistoryQuotaNearlyUsed
        expr: wulan_retained_bytes / (wulan_history_quota_bytes > 0) > 0.7
        labels: {severity: ticket}
        annotations: {summary: "The history is at {{ $value | humanizePercentage }} of the agreed quota. From 80% on, the largest banks can be refused."}
      - alert: WulanHistoryQuotaRefusesBanks
        expr: wulan_refused_banks > 0
        labels: {severity: page}
        annotations: {summary: "The quota of the history refuses {{ $value }} banks. `wulan status` names them."}
      - alert: WulanMemberClockSkewed
        expr: wulan_member_clock_offset_seconds < -1.5 or wulan_member_clock_offset_seconds > 2
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The clock of member {{ $labels.member }} is {{ $value | humanizeDuration }} from the median."}
      - alert: WulanSocketBuffersTooSmall
        expr: wulan_socket_buffer_ratio < 1
        labels: {severity: ticket}
        annotations: {summary: "The kernel limits the UDP buffers. Install deploy/sysctl.conf and restart."}
      - alert: WulanLogLinesDropped
        expr: increase(wulan_dropped_log_lines_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The replica cannot write its log."}
      # The threshold is a bound of a bucket, so interpolation cannot cross it.
      - alert: WulanHighLatency
        expr: histogram_quantile(0.99, rate(wulan_receipt_latency_seconds_bucket[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The p99 time to a receipt is {{ $value | humanizeDuration }}."}
      - alert: WulanOverloaded
        expr: rate(wulan_refusals_total{reason=~"busy|http_overload"}[5m]) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The replica refuses {{ $value | humanize }} requests a second as busy."}
      - alert: WulanSlowDisk
        expr: avg_over_time(wulan_sync_seconds[5m]) > 0.02
        labels: {severity: ticket}
        annotations: {summary: "A log sync takes {{ $value | humanizeDuration }}."}
      - alert: WulanFrequentViewChanges
        expr: increase(wulan_view_changes_total[10m]) > 20
        labels: {severity: ticket}
        annotations: {summary: "Leaders keep timing out."}
