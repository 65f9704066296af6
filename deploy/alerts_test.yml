# A relay is healthy for 100 minutes, and then everything goes wrong.
# No alert may be raised before, and all must be firing just over an hour after.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'tollgate_repair_pending{instance="a"}', values: '0x100 1x200'}
      - {series: 'tollgate_region_fresh{instance="a",region="1"}', values: '1x300'}
      - {series: 'tollgate_region_fresh{instance="a",region="2"}', values: '1x300'}
      - {series: 'tollgate_region_fresh{instance="a",region="3"}', values: '1x300'}
      - {series: 'tollgate_region_fresh{instance="a",region="4"}', values: '1x100 0x200'}
      - {series: 'tollgate_region_fresh{instance="a",region="5"}', values: '0x300'}
      - {series: 'up{job="tollgate",instance="a"}', values: '1x100 0x200'}
      - {series: 'tollgate_ready{instance="a"}', values: '1x100 0x200'}
      - {series: 'tollgate_delivery_seconds_count{instance="a",outcome="unavailable"}', values: '0x162 1x200'}
      - {series: 'tollgate_region_voters{instance="a",region="1"}', values: '3x300'}
      - {series: 'tollgate_region_voters_up{instance="a",region="1"}', values: '3x100 2x200'}
      - {series: 'tollgate_beacon_node_up{instance="a",node="n"}', values: '1x100 0x200'}
      - {series: 'tollgate_header_seconds_bucket{instance="a",outcome="ok",le="0.2"}', values: '0+100x100 10000+90x200'}
      - {series: 'tollgate_header_seconds_bucket{instance="a",outcome="ok",le="0.3"}', values: '0+100x100 10000+100x200'}
      - {series: 'tollgate_header_seconds_bucket{instance="a",outcome="ok",le="+Inf"}', values: '0+100x100 10000+100x200'}
      - {series: 'tollgate_disk_write_seconds_bucket{instance="a",outcome="ok",le="0.2"}', values: '0+100x100 10000+90x200'}
      - {series: 'tollgate_disk_write_seconds_bucket{instance="a",outcome="ok",le="0.3"}', values: '0+100x100 10000+100x200'}
      - {series: 'tollgate_disk_write_seconds_bucket{instance="a",outcome="ok",le="+Inf"}', values: '0+100x100 10000+100x200'}
      - {series: 'tollgate_disk_writable{instance="a"}', values: '1x100 0x200'}
      - {series: 'tollgate_disk_free_bytes{instance="a"}', values: '1000x100 1000-400x2 0x200'}
      - {series: 'tollgate_clock_ahead_seconds{instance="a"}', values: '0x100 -1x200'}
      - {series: 'tollgate_dropped_total{instance="a",queue="courier"}', values: '0x100 0+1x200'}
      - {series: 'tollgate_roster_reload_failed{instance="a"}', values: '0x100 1x200'}
      - {series: 'tollgate_builders_suspended{instance="a"}', values: '0x100 1x200'}
      - {series: 'tollgate_builders_digest{instance="a"}', values: '7x300'}
      - {series: 'tollgate_builders_digest{instance="b"}', values: '7x100 9x200'}
    promql_expr_test:
      - {expr: 'count(ALERTS)', eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 165m, exp_samples: [{labels: '{}', value: 16}]}
      - {expr: 'ALERTS{alertstate="pending"}', eval_time: 165m, exp_samples: []}
