# For `promtool test rules`. Each case lists all that fires, so a rule that fires wrongly fails too.
rule_files: [../../examples/deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a busy cluster with passing troubles
    interval: 1m
    input_series:
      - {series: 'up{job="foresum", instance="c1"}', values: 1+0x90}
      - {series: 'up{job="foresum", instance="c2"}', values: 1+0x20 0+0x2 1+0x66}
      - {series: 'foresum_healthy{instance="c1"}', values: 1+0x90}
      - {series: 'foresum_workers{instance="c1", class="fast"}', values: 5+0x20 4+0x69}
      - {series: 'foresum_workers{instance="c1", class="slow"}', values: 5+0x90}
      - {series: 'foresum_tables{instance="c1", freshness="stale"}', values: 0+0x20 1+0x10 0+0x58}
      - {series: 'foresum_builds{instance="c1", state="building"}', values: 1+0x90}
      - {series: 'foresum_backlog_seconds{instance="c1", lane="early"}', values: 300+0x90}
      - {series: 'foresum_backlog_seconds{instance="c1", lane="sweep"}', values: 90000+0x90}
      - {series: 'foresum_ready_seconds_bucket{le="10"}', values: 0+99x90}
      - {series: 'foresum_ready_seconds_bucket{le="900"}', values: 0+100x90}
      - {series: 'foresum_ready_seconds_bucket{le="+Inf"}', values: 0+100x90}
      - {series: 'foresum_refusals_total{reason="overloaded"}', values: 0+0x20 50+0x69}
      - {series: 'foresum_refusals_total{reason="denied"}', values: 0+5x90}
      - series: 'foresum_network_bytes_total{process="workers", direction="in", path="network"}'
        values: 0+90000000000x90
      - {series: 'foresum_purge_pending_nodes{instance="c1"}', values: 0+0x9 1+0x30 0+0x49}
      - {series: 'foresum_short_files{instance="c1"}', values: 0+0x9 20+0x10 0+0x69}
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[90m])
        eval_time: 90m
        exp_samples: []

  - name: one that is in every trouble, but up
    interval: 1m
    input_series:
      - {series: 'up{job="foresum", instance="c1"}', values: 1+0x70}
      - {series: 'up{job="foresum", instance="c2"}', values: 0+0x70}
      - {series: 'foresum_healthy{instance="c1"}', values: 1+0x70}
      - {series: 'foresum_closed{instance="c1"}', values: 1+0x70}
      - {series: 'foresum_workers{instance="c1", class="fast"}', values: 10+0x50 7+0x19}
      - {series: 'foresum_tables{instance="c1", freshness="stale"}', values: 1+0x70}
      - {series: 'foresum_builds{instance="c1", state="delayed"}', values: 1+0x70}
      - {series: 'foresum_backlog_seconds{instance="c1", lane="early"}', values: 700+0x70}
      - {series: 'foresum_ready_seconds_bucket{le="300"}', values: 0+90x70}
      - {series: 'foresum_ready_seconds_bucket{le="900"}', values: 0+100x70}
      - {series: 'foresum_ready_seconds_bucket{le="+Inf"}', values: 0+100x70}
      - {series: 'foresum_refusals_total{reason="overloaded"}', values: 0+1x70}
      - {series: 'foresum_refusals_total{reason="denied"}', values: 0+120x70}
      - series: 'foresum_network_bytes_total{process="planners", direction="in", path="network"}'
        values: 0+9000000000x70
      - {series: 'foresum_purge_pending_nodes{instance="c1"}', values: 1+0x70}
      - {series: 'foresum_short_files{instance="c1"}', values: 1+0x70}
      - {series: 'foresum_short_shards{instance="c1"}', values: 1+0x70}
      - {series: 'foresum_unreachable_files{instance="c1"}', values: 1+0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="ForesumCoordinatorDown"}', value: 1}
          - {labels: '{alertname="ForesumWorkersLost"}', value: 1}
          - {labels: '{alertname="ForesumClosed"}', value: 1}
          - {labels: '{alertname="ForesumTableStale"}', value: 1}
          - {labels: '{alertname="ForesumBuildFailing"}', value: 1}
          - {labels: '{alertname="ForesumJobsSlow"}', value: 1}
          - {labels: '{alertname="ForesumQueueLong"}', value: 1}
          - {labels: '{alertname="ForesumOverloaded"}', value: 1}
          - {labels: '{alertname="ForesumManyDenied"}', value: 1}
          - {labels: '{alertname="ForesumCoordinatorFlooded"}', value: 1}
          - {labels: '{alertname="ForesumFilesShortOfCopies"}', value: 1}
          - {labels: '{alertname="ForesumShardsShortOfCopies"}', value: 1}
          - {labels: '{alertname="ForesumFilesUnreachable"}', value: 1}
          - {labels: '{alertname="ForesumPurgeUnfinished"}', value: 1}

  - name: one with no quorum, and then no workers
    interval: 1m
    input_series:
      - {series: 'foresum_healthy{instance="c1"}', values: 1+0x9 0+0x20}
      - {series: 'foresum_workers{instance="c1", class="fast"}', values: 10+0x9 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ForesumDown"}', value: 1}
          - {labels: '{alertname="ForesumCoordinatorDown"}', value: 1}
          - {labels: '{alertname="ForesumWorkersLost"}', value: 1}
