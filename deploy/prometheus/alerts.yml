# The windows suit rounds of a few minutes. Every coordinator reports the jobs, hence the `max by`.
groups:
  - name: rookfl-cluster
    rules:
      - alert: RookflNoLeader
        expr: (sum(rookfl_leader) or vector(0)) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads, so no round advances.
      - alert: RookflEtcdUnreachable
        expr: rookfl_etcd_connected == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach an etcd majority."
      - alert: RookflArtifactStoreFailing
        expr: max by (node) (rookfl_cluster_artifact_store_failing) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} finds the artifact store down, slow or wrong."
      - alert: RookflNodeNotReady
        # The coordinators do not report a node that was never admitted.
        expr: |
          max by (node) (rookfl_cluster_node_ready) == 0
          or max by (node) (rookfl_node_info and on (instance) rookfl_node_ready == 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down or does not accept work."
      - alert: RookflKeyHolderNotReady
        expr: min by (node) (rookfl_cluster_key_holder_ready) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A coordinator cannot use {{ $labels.node }}. Secure jobs have no spare key holder."
      - alert: RookflKeyHolderQuorumLost
        expr: sum by (instance) (rookfl_cluster_key_holder_ready) < 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches fewer than three key holders, so secure jobs cannot advance."
      - alert: RookflScrapeFailing
        expr: up{job="rookfl"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or refuses the monitoring token."
      - alert: RookflFrequentFailovers
        expr: max by (kind) (increase(rookfl_events_total{kind=~"leader_elected|node_down"}[30m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "More than 5 {{ $labels.kind }} events in 30 minutes."
      - alert: RookflNodeSaturated
        expr: histogram_quantile(0.99, rate(rookfl_event_loop_lag_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} delays its heartbeats, and may be declared dead."
      - alert: RookflAggregatorOverloaded
        expr: rate(rookfl_overload_seconds_total[5m]) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a lasting backlog of requests. Add aggregators."
      - alert: RookflDiskAlmostFull
        expr: rookfl_disk_free_bytes / rookfl_disk_size_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 10% free. Prune old models or add space."
      - alert: RookflDiskFillingUp
        expr: min(rookfl_disk_full_forecast_seconds) < 7 * 86400
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A coordinator's disk will be full in {{ $value | humanizeDuration }}. Set a retention policy."
      - alert: RookflDiskLow
        expr: rookfl_disk_low == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has reached min_free_disk_bytes and takes no new work."
      - alert: RookflEtcdAlmostFull
        expr: rookfl_etcd_used_bytes / rookfl_etcd_quota_bytes > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The etcd member of {{ $labels.instance }} uses over 70% of its quota."
      - alert: RookflEtcdOutOfSpace
        expr: max(rookfl_etcd_out_of_space) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: etcd refuses writes (NOSPACE). The runbook has the steps.
      - alert: RookflDescriptorsAlmostExhausted
        expr: process_open_fds{job="rookfl"} / process_max_fds > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is near the descriptor count at which it refuses devices."
      - alert: RookflCertificateExpiring
        expr: rookfl_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The [{{ $labels.table }}] certificate of {{ $labels.instance }} expires within 14 days."
      - alert: RookflErrorsLogged
        expr: increase(rookfl_log_records_total{level="error"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has logged an error, such as a corrupt blob."

  - name: rookfl-jobs
    rules:
      - alert: RookflJobStalled
        expr: |
          max by (job_id) (rookfl_job_state{state="running"}) == 1
          and max by (job_id) (changes(rookfl_job_version[15m])) == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Job {{ $labels.job_id }} is running but publishes no version."
      - alert: RookflJobBlocked
        expr: max by (job_id) (max_over_time(rookfl_job_state{state="blocked"}[1m])) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Job {{ $labels.job_id }} is blocked. `rookfl job list` and the dashboard show why."
      - alert: RookflModelRegressed
        expr: max by (job_id) (rookfl_job_last_good_version)
        labels: {severity: critical}
        annotations:
          summary: "The metrics of job {{ $labels.job_id }} have regressed. Its last good version is {{ $value }}."
      - alert: RookflMetricWorsened
        expr: max by (job_id) (rookfl_job_unconfirmed_version)
        labels: {severity: warning}
        annotations:
          summary: "A metric of job {{ $labels.job_id }} may be worse at version {{ $value }}, and the guard cannot confirm a regression."
      - alert: RookflAttemptsAbandoned
        expr: max by (job_id) (increase(rookfl_rounds_total{outcome="abandoned"}[30m])) > 2.5
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.job_id }} abandons attempts. The dashboard shows why."
      - alert: RookflOutliersRejected
        expr: |
          sum by (job_id, app_version) (max by (job_id, app_version, cause) (rookfl_last_round_outliers))
          > on (job_id) group_left 0.005 * max by (job_id) (rookfl_last_round_updates)
          and on (job_id) rookfl_job_state{state="running"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.job_id }} rejects the updates of an app version. `rookfl job status` shows why."
      - alert: RookflUpdatesRefused
        expr: |
          sum by (code) (rate(rookfl_request_errors_total{code=~"non_finite_update|malformed_update|wrong_tensor_.*|invalid_encoding|invalid_example_count"}[15m]))
          > 0.05 * scalar(sum(rate(rookfl_check_ins_total{status="assigned"}[15m])))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the assignments end in an update that is refused as {{ $labels.code }}. Check the app's release."
