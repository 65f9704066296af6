# The end-to-end tests run these rules on metrics from real faults as well.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  # A relay is healthy for 100 minutes, and then everything goes wrong.
  # No alert may be raised before, and all must be firing just over an hour after.
  - interval: 1m
    input_series:
      - {series: 'tollgate_problems{instance="a",check="slot_missed"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="no_spare_region"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="disk_refusing"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="voter_down"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="beacon_node_down"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="simulator_down"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="disk_filling"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="clock_out"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="certificate_expiring"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="fork_unsupported"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="leaves_ending"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="leaves_unleased"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="payload_missed"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="settings_unagreed"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="stake_strayed"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="stake_running_out"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="b",check="builder_pending"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="stake_unusable"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="builder_suspended"}', values: '0x100 1x200'}
      - {series: 'tollgate_problems{instance="a",check="roster_not_reloaded"}', values: '0x100 1x200'}
      - {series: 'tollgate_slots_total{instance="a",outcome="empty"}', values: '0x162 1x200'}
      - {series: 'tollgate_repair_pending{instance="a"}', values: '0x100 1x200'}
      - {series: 'tollgate_roster_waiting{instance="a"}', values: '0x100 2x200'}
      - {series: 'up{job="tollgate",instance="a"}', values: '1x100 0x200'}
      - {series: 'tollgate_ready{instance="a"}', values: '1x100 0x200'}
      - {series: 'tollgate_header_seconds_bucket{instance="a",outcome="ok",le="0.2"}', values: '0+100x100 10000+90x200'}
      - {series: 'tollgate_header_seconds_bucket{instance="a",outcome="ok",le="0.3"}', values: '0+100x100 10000+100x200'}
      - {series: 'tollgate_header_seconds_bucket{instance="a",outcome="ok",le="+Inf"}', values: '0+100x100 10000+100x200'}
      - {series: 'tollgate_disk_write_seconds_bucket{instance="a",outcome="ok",le="0.2"}', values: '0+100x100 10000+90x200'}
      - {series: 'tollgate_disk_write_seconds_bucket{instance="a",outcome="ok",le="0.3"}', values: '0+100x100 10000+100x200'}
      - {series: 'tollgate_disk_write_seconds_bucket{instance="a",outcome="ok",le="+Inf"}', values: '0+100x100 10000+100x200'}
      - {series: 'tollgate_dropped_total{instance="a",queue="courier"}', values: '0x100 0+1x200'}
      - {series: 'tollgate_builders_digest{instance="a"}', values: '7x300'}
      - {series: 'tollgate_builders_digest{instance="b"}', values: '7x100 9x200'}
    promql_expr_test:
      - {expr: 'count(ALERTS)', eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 165m, exp_samples: [{labels: '{}', value: 29}]}
      - {expr: 'ALERTS{alertstate="pending"}', eval_time: 165m, exp_samples: []}

  # A restart, and a new builder on its way to every relay, raise nothing.
  - interval: 15s
    input_series:
      - {series: 'up{job="tollgate",instance="a"}', values: '1x8 0 1x60'}
      - {series: 'tollgate_ready{instance="a"}', values: '1x8 stale 0 0 1x60'}
      - {series: 'tollgate_problems{instance="b",check="region_unreachable"}', values: '0x8 1 1 1 0x60'}
      - {series: 'tollgate_problems{instance="b",check="no_spare_region"}', values: '0x8 1 1 1 0x60'}
      - {series: 'tollgate_builders_digest{instance="a"}', values: '7x8 7 7 7 9x60'}
      - {series: 'tollgate_builders_digest{instance="b"}', values: '7x8 9x63'}
    promql_expr_test:
      - {expr: 'count(count_over_time(ALERTS{alertstate="pending"}[15m]))', eval_time: 15m, exp_samples: [{labels: '{}', value: 5}]}
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 15m, exp_samples: []}

  # Each check that shares an alert with others raises it alone.
  - interval: 1m
    input_series:
      - {series: 'tollgate_problems{instance="a",check="link_lossy"}', values: '0x10 1x30'}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TollgateLinkCut"}', eval_time: 9m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TollgateLinkCut",alertstate="firing"})', eval_time: 30m, exp_samples: [{labels: '{}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'tollgate_problems{instance="a",check="edit_ignored"}', values: '0x10 1x30'}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TollgateRelaysDiffer"}', eval_time: 9m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TollgateRelaysDiffer",alertstate="firing"})', eval_time: 30m, exp_samples: [{labels: '{}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'tollgate_problems{instance="a",check="url_not_listed"}', values: '0x10 1x30'}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TollgateRelaysDiffer"}', eval_time: 9m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TollgateRelaysDiffer",alertstate="firing"})', eval_time: 30m, exp_samples: [{labels: '{}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'tollgate_problems{instance="a",check="beacon_node_outdated"}', values: '0x10 1x30'}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TollgateBeaconNodeDown"}', eval_time: 9m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TollgateBeaconNodeDown",alertstate="firing"})', eval_time: 30m, exp_samples: [{labels: '{}', value: 1}]}

  # The wait for a builder's deposit to be final pages nobody.
  - interval: 1m
    input_series:
      - {series: 'tollgate_ready{instance="a"}', values: '1x5 0x20 1x10'}
      - {series: 'tollgate_problems{instance="a",check="builder_pending"}', values: '0x5 1x20 0x10'}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[35m])', eval_time: 35m, exp_samples: []}
