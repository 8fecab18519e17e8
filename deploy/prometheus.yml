# The password is from `drover certs password prometheus --role read-only`.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: drover
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: /etc/prometheus/drover-ca.crt}
    basic_auth: {username: prometheus, password_file: /etc/prometheus/drover-password}
    static_configs:
      - targets: [db1.example.com:7600, db2.example.com:7600, db3.example.com:7600]
