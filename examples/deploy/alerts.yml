# Prometheus alert rules. They expect the scrape job to be named `foresum`, with one cluster in it.
# Every coordinator reports gauges for the whole cluster, hence `max`. Counters are added up.
groups:
  - name: foresum
    rules:
      - alert: ForesumDown
        expr: absent(foresum_healthy == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator is healthy, so no job can be submitted.

      - alert: ForesumClosed
        expr: max(foresum_closed) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Clients are refused, as a restore has not ended or the ledger is missing.

      - alert: ForesumCoordinatorDown
        expr: up{job="foresum"} == 0 or foresum_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or unhealthy. Its /health says why."

      - alert: ForesumCoordinatorSlow
        expr: foresum_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is far slower than the others, which do its work."

      - alert: ForesumWorkersLost
        expr: |
          (max(sum by (instance) (foresum_workers)) or vector(0))
            < 0.8 * max_over_time(max(sum by (instance) (foresum_workers))[1h:1m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over a fifth of the last hour's workers are gone.

      - alert: ForesumTableStale
        expr: max(foresum_tables{freshness="stale"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A table differs from its files. `foresum system tables` says which, and why.

      - alert: ForesumBuildFailing
        expr: max(sum by (instance) (foresum_builds{state=~"failed|delayed"})) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A table's synopses cannot be built. `foresum system tables` says which, and why.

      - alert: ForesumJobsSlow
        expr: histogram_quantile(0.95, sum by (le) (rate(foresum_ready_seconds_bucket[10m]))) > 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over one job in twenty takes five minutes to be ready.

      - alert: ForesumQueueLong
        expr: |
          max(foresum_backlog_seconds{lane="early"} / on (instance) sum by (instance) (foresum_workers))
            > 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Each worker has over a minute of urgent work queued. Add workers.

      - alert: ForesumOverloaded
        expr: sum(rate(foresum_refusals_total{reason="overloaded"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Submits keep being refused for overload. Add workers.

      - alert: ForesumManyDenied
        expr: sum(rate(foresum_refusals_total{reason="denied"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over one call a second is denied. The audit log says whose.

      # Set this to about half of what a coordinator's network can take in.
      - alert: ForesumCoordinatorFlooded
        expr: |
          sum by (instance) (
            rate(foresum_network_bytes_total{process!="workers", direction="in", path="network"}[5m])
          ) > 100e6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes in over 100 MB a second from other nodes."

      - alert: ForesumFilesShortOfCopies
        expr: min(foresum_short_files) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Lost copies are not being made again. Look at system.tables, and at workers' free disk.

      - alert: ForesumShardsShortOfCopies
        expr: min(foresum_short_shards) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: One more lost worker may make jobs scan files. Look at system.tables, and at workers' free disk.

      - alert: ForesumFilesUnreachable
        expr: min(foresum_unreachable_files) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Some files have no live copy, so jobs wait or fail. system.tables names the absent workers.

      - alert: ForesumPurgeUnfinished
        expr: max(foresum_purge_pending_nodes) > 0 or max(foresum_purges_left) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A node may still hold purged data. `foresum tables purge NAME --status` says which.
