# Prometheus rules for a job named "tollgate" that scrapes each relay's admin
# listener. docs/runbook.md says what to do about each.
# Test them with: promtool test rules deploy/alerts_test.yml
groups:
  # Each relay judges its own health, and these rules say only how long a problem
  # may last. So an alert always has its explanation in `tollgate status`.
  - name: tollgate-health
    rules:
      - alert: TollgateDown
        expr: up{job="tollgate"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer" }

      - alert: TollgateRefusing
        expr: tollgate_ready == 0 unless on (instance) tollgate_problems{check="builder_pending"} > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is not ready: `tollgate status` says why" }

      - alert: TollgateDeliveryFailed
        expr: max(tollgate_problems{check="slot_missed"}) > 0
        labels: { severity: page }
        annotations: { summary: "A proposer signed one of our blocks, and missed its slot: see `tollgate slot`" }

      - alert: TollgateNoSpareRegion
        expr: max(tollgate_problems{check="no_spare_region"}) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Losing another region would stop the network: see `tollgate status --all`" }

      - alert: TollgateDiskRefusing
        expr: tollgate_problems{check="disk_refusing"} > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The disk of {{ $labels.instance }} is full or failing" }

      - alert: TollgateVoterDown
        expr: max(tollgate_problems{check=~"voter_down|region_unreachable"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A voter or a region is out of reach: see `tollgate status --all`" }

      - alert: TollgateFollowerDown
        expr: max(tollgate_problems{check="follower_down"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A follower does not answer: see `tollgate status --all`" }

      - alert: TollgateLinkCut
        expr: max(tollgate_problems{check=~"link_cut|link_lossy"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A link between relays is dead or loses packets: see `tollgate status --all`" }

      - alert: TollgateRelaysDiffer
        expr: max(tollgate_problems{check=~"settings_differ|peer_mismatch|edit_ignored|url_not_listed"}) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Relays differ on their release or their settings: see `tollgate status --all`" }

      - alert: TollgateBidsRefused
        expr: max(tollgate_problems{check="bids_refused"}) > 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "Every bid is being refused: see `tollgate status --all`" }

      - alert: TollgateBidsSlow
        expr: max(tollgate_problems{check=~"bids_slow|disk_slow"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Bids take over 500 ms to save: see `tollgate status --all`" }

      - alert: TollgateBeaconNodeDown
        expr: sum without (check) (tollgate_problems{check=~"beacon_node_down|beacon_node_astray|beacon_node_outdated"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A beacon node of {{ $labels.instance }} is down, behind or on another fork" }

      - alert: TollgateSimulatorDown
        expr: tollgate_problems{check="simulator_down"} > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A block simulator of {{ $labels.instance }} is down" }

      - alert: TollgateDiskFilling
        expr: tollgate_problems{check="disk_filling"} > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.instance }} will be full within a week" }

      - alert: TollgateArchiveFailing
        expr: tollgate_problems{check="archive_failing"} > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot fill its archive, and so deletes no old bids" }

      - alert: TollgateClockOut
        expr: tollgate_problems{check="clock_out"} > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The clock of {{ $labels.instance }} is out" }

      - alert: TollgateCertificateExpiring
        expr: tollgate_problems{check="certificate_expiring"} > 0
        labels: { severity: ticket }
        annotations: { summary: "The TLS certificate of {{ $labels.instance }} expires within two weeks" }

      - alert: TollgateForkUnsupported
        expr: tollgate_problems{check=~"fork_unsupported|transaction_unsupported|gloas_not_set_up|builder_key_unread|simulator_unready|builder_key_ending"} > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot serve the next fork: see `tollgate status`" }

      - alert: TollgateLeavesEnding
        expr: max(tollgate_problems{check="leaves_ending"}) > 0
        labels: { severity: ticket }
        annotations: { summary: "The builder's post-quantum key is running out of leaves: see `tollgate status`" }

      - alert: TollgateLeavesUnleased
        expr: tollgate_problems{check="leaves_unleased"} > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} gets no leaves of the builder's key, so it signs no bid or envelope" }

      - alert: TollgatePayloadMissed
        expr: max(tollgate_problems{check="payload_missed"}) > 0
        labels: { severity: page }
        annotations: { summary: "A block went without our payload. Clients may ban the builder, and no stake is bid: see `tollgate status`" }

      - alert: TollgateSettingsUnagreed
        expr: max(tollgate_problems{check="settings_unagreed"}) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Relays' roster files differ on what decides money, so no stake is bid: see `tollgate status`" }

      - alert: TollgateStakeStrayed
        expr: max(tollgate_problems{check="stake_strayed"}) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A block that no relay sold took stake, so the builder's key may be stolen: see `tollgate status`" }

      - alert: TollgateBuilderPending
        expr: max(tollgate_problems{check="builder_pending"}) > 0
        for: 30m
        labels: { severity: page }
        annotations: { summary: "The builder's deposit is still not final, so nothing sells: check that the chain is finalizing" }

      - alert: TollgateStakeRunningOut
        expr: max(tollgate_problems{check="stake_running_out"}) > 0
        labels: { severity: page }
        annotations: { summary: "The stake will last under 300 slots: run `tollgate refill-stake`" }

      - alert: TollgateStakeUnusable
        expr: tollgate_problems{check="stake_unusable"} > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} refuses bids on the stake: see `tollgate status`" }

      - alert: TollgateBuilderSuspended
        expr: max(tollgate_problems{check="builder_suspended"}) > 0
        labels: { severity: ticket }
        annotations: { summary: "A builder's winning block was invalid, and it is suspended: see `tollgate builders`" }

      - alert: TollgateRosterNotReloaded
        expr: tollgate_problems{check="roster_not_reloaded"} > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has a bad roster file, and would not restart" }

  # These need a longer history than a relay keeps, or the metrics of several relays.
  - name: tollgate-trends
    rules:
      - alert: TollgateSlotEmpty
        expr: sum(increase(tollgate_slots_total{outcome="empty"}[10m])) > 0
        labels: { severity: ticket }
        annotations: { summary: "A header was served, and the slot has no block: see `tollgate slot`" }

      - alert: TollgateRosterChangeStuck
        expr: tollgate_roster_waiting > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has a roster that is not agreed: run `tollgate roster approve` or `withdraw`" }

      - alert: TollgateSlowHeaders
        expr: histogram_quantile(0.99, sum without (outcome) (rate(tollgate_header_seconds_bucket[15m]))) > 0.2
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} takes over 200 ms for 1% of headers" }

      - alert: TollgateDiskSlow
        expr: histogram_quantile(0.99, sum without (outcome) (rate(tollgate_disk_write_seconds_bucket[15m]))) > 0.2
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} takes over 200 ms to sync 1% of payloads" }

      - alert: TollgateRepairStuck
        expr: tollgate_repair_pending > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has been repairing for an hour" }

      - alert: TollgateDropping
        expr: rate(tollgate_dropped_total{queue!~"data_queries|peer_control"}[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps dropping work at {{ $labels.queue }}" }

      - alert: TollgateBuilderListsDiffer
        expr: max(tollgate_builders_digest) != min(tollgate_builders_digest)
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Relays disagree on which builders may bid: see `tollgate builders`" }
