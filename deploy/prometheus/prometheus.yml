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

# With key holders, uncomment the rest. Each token is `secrets/monitoring.token` of that holder.
#   - job_name: rookfl-k0
#     scheme: https
#     tls_config: {ca_file: rookfl-ca.pem}
#     authorization: {credentials_file: k0-monitoring.token}
#     static_configs: [{targets: ["k0.example.org:9000"], labels: {job: rookfl}}]
#   - job_name: rookfl-k1
#     scheme: https
#     tls_config: {ca_file: rookfl-ca.pem}
#     authorization: {credentials_file: k1-monitoring.token}
#     static_configs: [{targets: ["k1.example.org:9000"], labels: {job: rookfl}}]
#   - job_name: rookfl-k2
#     scheme: https
#     tls_config: {ca_file: rookfl-ca.pem}
#     authorization: {credentials_file: k2-monitoring.token}
#     static_configs: [{targets: ["k2.example.org:9000"], labels: {job: rookfl}}]
#   - job_name: rookfl-k3
#     scheme: https
#     tls_config: {ca_file: rookfl-ca.pem}
#     authorization: {credentials_file: k3-monitoring.token}
#     static_configs: [{targets: ["k3.example.org:9000"], labels: {job: rookfl}}]
