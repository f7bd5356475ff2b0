# promtool test rules alerts_test.yml
rule_files:
  - alerts.yml

tests:
  - name: a healthy cluster with one leader change and one abandoned attempt raises nothing
    interval: 1m
    input_series:
      - {series: 'rookfl_leader{instance="a"}', values: 1x20 0x40}
      - {series: 'rookfl_leader{instance="b"}', values: 0x20 1x40}
      - {series: 'rookfl_events_total{kind="leader_elected"}', values: 0x20 1x40}
      - {series: 'rookfl_job_state{job_id="model",state="running"}', values: 1x60}
      - {series: 'rookfl_job_version{job_id="model"}', values: 0+1x60}
      - {series: 'rookfl_job_state{job_id="paused",state="running"}', values: 0x60}
      - {series: 'rookfl_job_version{job_id="paused"}', values: 7x60}
      - {series: 'rookfl_rounds_total{job_id="model",outcome="abandoned"}', values: 0x20 1x40}
      - {series: 'rookfl_check_ins_total{status="assigned"}', values: 0+2000x60}
      # A cache serves almost all downloads.
      - {series: rookfl_downloads_total, values: 0+20x60}
      - {series: 'rookfl_last_round_outliers{job_id="model",app_version="2.1",cause="norm"}', values: 2x60}
      - {series: 'rookfl_last_round_updates{job_id="model"}', values: 3600x60}
      - {series: 'rookfl_request_errors_total{code="non_finite_update"}', values: 0+10x60}
      - {series: rookfl_disk_free_bytes, values: 50x60}
      - {series: rookfl_disk_full_forecast_seconds, values: 3000000x60}
      - {series: rookfl_disk_size_bytes, values: 100x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 45m, exp_samples: []}

  - name: every rule fires on its condition
    interval: 1m
    input_series:
      - {series: rookfl_leader, values: 0x60}
      - {series: rookfl_etcd_connected, values: 0x60}
      - {series: 'rookfl_cluster_node_ready{node="aggregator-0"}', values: 0x60}
      - {series: 'rookfl_cluster_key_holder_ready{node="k0"}', values: 0x60}
      - {series: 'up{job="rookfl"}', values: 0x60}
      - {series: 'rookfl_events_total{kind="node_down"}', values: 0+1x60}
      - {series: 'rookfl_event_loop_lag_seconds_bucket{le="0.5"}', values: 0+200x60}
      - {series: 'rookfl_event_loop_lag_seconds_bucket{le="1.0"}', values: 0+240x60}
      - {series: 'rookfl_event_loop_lag_seconds_bucket{le="+Inf"}', values: 0+240x60}
      - {series: rookfl_overload_seconds_total, values: 0+50x60}
      - {series: rookfl_disk_free_bytes, values: 5x60}
      - {series: rookfl_disk_full_forecast_seconds, values: 86400x60}
      - {series: rookfl_disk_low, values: 1x60}
      - {series: rookfl_etcd_used_bytes, values: 80x60}
      - {series: rookfl_etcd_quota_bytes, values: 100x60}
      - {series: rookfl_etcd_out_of_space, values: 1x60}
      - {series: rookfl_disk_size_bytes, values: 100x60}
      - {series: 'process_open_fds{job="rookfl"}', values: 75x60}
      - {series: 'process_max_fds{job="rookfl"}', values: 100x60}
      - {series: 'rookfl_certificate_expiry_timestamp_seconds{table="tls"}', values: 86400x60}
      - {series: 'rookfl_log_records_total{level="error"}', values: 0x40 1x20}
      - {series: 'rookfl_job_state{job_id="model",state="running"}', values: 1x60}
      - {series: 'rookfl_job_version{job_id="model"}', values: 7x60}
      - {series: 'rookfl_job_state{job_id="other",state="blocked"}', values: 1x60}
      - {series: 'rookfl_rounds_total{job_id="model",outcome="abandoned"}', values: 0+1x60}
      - {series: 'rookfl_check_ins_total{status="assigned"}', values: 0+2000x60}
      - {series: 'rookfl_last_round_outliers{job_id="model",app_version="2.1",cause="norm"}', values: 36x60}
      - {series: 'rookfl_last_round_updates{job_id="model"}', values: 3600x60}
      - {series: 'rookfl_request_errors_total{code="wrong_tensor_shape"}', values: 0+500x60}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 45m
        exp_samples:
          - {labels: "{}", value: 22}

  - name: an app release reports invalid example counts
    interval: 1m
    input_series:
      - {series: 'rookfl_check_ins_total{status="assigned"}', values: 0+2000x60}
      - {series: 'rookfl_request_errors_total{code="invalid_example_count"}', values: 0+500x60}
    promql_expr_test:
      - expr: count(ALERTS{alertname="RookflUpdatesRefused",alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: "{}", value: 1}

  - name: an aggregator that is refused for its cluster.key never registers
    interval: 1m
    input_series:
      - {series: rookfl_leader, values: 1x10}
      - {series: 'rookfl_node_info{instance="a",node="aggregator-0"}', values: 1x10}
      - {series: 'rookfl_node_ready{instance="a"}', values: 1x10}
      - {series: 'rookfl_cluster_node_ready{node="aggregator-0"}', values: 1x10}
      - {series: 'rookfl_node_info{instance="b",node="aggregator-1"}', values: 1x10}
      - {series: 'rookfl_node_ready{instance="b"}', values: 0x10}
      # It logs its error before the first scrape.
      - {series: 'rookfl_log_records_total{instance="b",level="error"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="RookflNodeNotReady",node="aggregator-1"}', value: 1}
