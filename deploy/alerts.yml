# Example Prometheus rules for a job named "tollgate" that scrapes each relay's
# admin listener. docs/runbook.md says what to do about each.
# Test them with: promtool test rules deploy/alerts_test.yml
groups:
  - name: tollgate
    rules:
      - alert: TollgateDown
        expr: up{job="tollgate"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer" }

      - alert: TollgateRefusing
        expr: tollgate_ready == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is refusing: `tollgate status` says why" }

      - alert: TollgateDeliveryFailed
        expr: increase(tollgate_delivery_seconds_count{outcome="unavailable"}[5m]) > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} could not deliver a signed block" }

      - alert: TollgateNoSpareRegion
        expr: sum without (region) (tollgate_region_fresh) < count without (region) (tollgate_region_fresh) / 2 + 1.5
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot afford to lose another region" }

      - alert: TollgateVoterDown
        expr: max by (region) (tollgate_region_voters_up) < max by (region) (tollgate_region_voters)
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A voter in {{ $labels.region }} is down" }

      - alert: TollgateBeaconNodeDown
        expr: tollgate_beacon_node_up == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot follow {{ $labels.node }}" }

      - alert: TollgateSlowHeaders
        expr: histogram_quantile(0.99, sum without (outcome) (rate(tollgate_header_seconds_bucket[15m]))) > 0.2
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} takes over 200 ms for 1% of headers" }

      - alert: TollgateDiskRefusing
        expr: tollgate_disk_writable == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The disk of {{ $labels.instance }} is full or failing" }

      - alert: TollgateDiskSlow
        expr: histogram_quantile(0.99, sum without (outcome) (rate(tollgate_disk_write_seconds_bucket[15m]))) > 0.2
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} takes over 200 ms to sync 1% of payloads" }

      - alert: TollgateDiskFilling
        expr: predict_linear(tollgate_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.instance }} will be full within a week" }

      - alert: TollgateRepairStuck
        expr: tollgate_repair_pending > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has been repairing for an hour" }

      - alert: TollgateClockOut
        expr: abs(tollgate_clock_ahead_seconds) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The clock of {{ $labels.instance }} is out" }

      - alert: TollgateDropping
        expr: rate(tollgate_dropped_total{queue!~"data_queries|peer_control"}[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps dropping work at {{ $labels.queue }}" }

      - alert: TollgateBuilderSuspended
        expr: max(tollgate_builders_suspended) > 0
        labels: { severity: ticket }
        annotations: { summary: "A builder's winning block was invalid, and it is suspended: see `tollgate builders`" }

      - alert: TollgateBuilderListsDiffer
        expr: max(tollgate_builders_digest) != min(tollgate_builders_digest)
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Relays disagree on which builders may bid: see `tollgate builders`" }

      - alert: TollgateRosterNotReloaded
        expr: tollgate_roster_reload_failed == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has a bad roster file, and would not restart" }
