# Example Prometheus rules for a scrape job named "wulan". docs/operations.md has the runbook.
groups:
  - name: wulan
    rules:
      - alert: WulanReplicaDown
        expr: up{job="wulan"} == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The replica does not answer."}
      - alert: WulanReplicaNotReady
        expr: wulan_ready == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The replica is behind, its disk is full, or the cluster has stalled."}
      - alert: WulanClusterStalled
        expr: wulan_stall_seconds > 10 and wulan_voting == 1
        labels: {severity: page}
        annotations: {summary: "No block has been certified for {{ $value | humanizeDuration }}."}
      - alert: WulanFaultMarginExhausted
        expr: wulan_fault_margin <= 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "One more faulty member stops the cluster."}
      - alert: WulanMemberEquivocated
        expr: delta(wulan_member_offences[10m]) > 0
        labels: {severity: page}
        annotations: {summary: "Member {{ $labels.member }} signed conflicting statements."}
      - alert: WulanDiskFull
        expr: wulan_disk_full == 1
        labels: {severity: page}
        annotations: {summary: "The disk is nearly full, and the replica refuses new work."}
      - alert: WulanMemberUnhealthy
        expr: wulan_member_healthy == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Member {{ $labels.member }} is silent, lagging or proven to lie."}
      - alert: WulanHighLatency
        expr: histogram_quantile(0.99, rate(wulan_receipt_latency_seconds_bucket[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The p99 time to a receipt is {{ $value | humanizeDuration }}."}
      - alert: WulanOverloaded
        expr: rate(wulan_refusals_total{reason="busy"}[5m]) > 1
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
