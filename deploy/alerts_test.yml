# Run with `promtool test rules deploy/alerts_test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: only a new equivocation pages
    interval: 5s
    input_series:
      - {series: 'wulan_ready{instance="restored"}', values: 0x12 1x24}
      - {series: 'wulan_member_offences{instance="restored", member="3"}', values: 0x6 1x30}
      - {series: 'wulan_ready{instance="running"}', values: 1x37}
      - {series: 'wulan_member_offences{instance="running", member="2"}', values: 0x20 1x16}
    alert_rule_test:
      - eval_time: 3m
        alertname: WulanMemberEquivocated
        exp_alerts:
          - exp_labels: {severity: page, instance: running, member: "2"}
            exp_annotations: {summary: Member 2 signed conflicting statements.}
  - name: a target that leaves discovery pages
    interval: 5s
    input_series:
      - {series: 'up{job="wulan", instance="removed"}', values: 1x12 stale}
    alert_rule_test:
      - {eval_time: 1m, alertname: WulanReplicaDown, exp_alerts: []}
      - eval_time: 100s
        alertname: WulanReplicaDown
        exp_alerts:
          - exp_labels: {severity: page, job: wulan}
            exp_annotations: {summary: The replica does not answer.}
  - name: a clock that lowers the fault margin opens a ticket
    interval: 5s
    input_series:
      - {series: 'wulan_member_clock_offset_seconds{member="1"}', values: -1.75x37}
      - {series: 'wulan_member_clock_offset_seconds{member="2"}', values: 1.75x37}
    alert_rule_test:
      - eval_time: 3m
        alertname: WulanMemberClockSkewed
        exp_alerts:
          - exp_labels: {severity: ticket, member: "1"}
            exp_annotations: {summary: The clock of member 1 is -1.75s from the median.}
