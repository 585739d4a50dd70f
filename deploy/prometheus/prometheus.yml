# An example. Each target is the monitoring_address of one server.
# For certificates of a private authority, add `tls_config: { ca_file: FILE }` to each job.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml
  - proxy-alerts.yml

scrape_configs:
  - job_name: qlease-replica
    scheme: https
    authorization: { credentials_file: qlease.token }
    static_configs:
      - targets:
          - replica-0.example:7401
          - replica-1.example:7401
          - replica-2.example:7401
          - replica-3.example:7401
          - replica-4.example:7401
          - replica-5.example:7401
          - replica-6.example:7401
  - job_name: qlease-gateway
    scheme: https
    authorization: { credentials_file: qlease.token }
    static_configs:
      - targets: [north-a.example:7501, north-b.example:7501]
        labels: { site: north }
  # Only for a site with qlease-vda5050.
  - job_name: qlease-proxy
    scheme: https
    authorization: { credentials_file: qlease.token }
    static_configs:
      - targets: [north-broker.example:7601]
        labels: { site: north }
