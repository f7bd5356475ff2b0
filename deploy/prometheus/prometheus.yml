# Replace the targets with the `listener.url` of every node. See docs/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: rookfl
    scheme: https
    tls_config:
      # The cluster's ca.pem. Append the system's CAs if a listener has a public certificate.
      ca_file: rookfl-ca.pem
    authorization:
      # The output of `rookfl secret show monitoring.token`.
      credentials_file: rookfl-monitoring.token
    static_configs:
      - targets:
          - coordinator-0.example.com:7000
          - coordinator-1.example.com:7000
          - coordinator-2.example.com:7000
          - aggregator-0.example.com:443
          - aggregator-1.example.com:443
          - aggregator-2.example.com:443
