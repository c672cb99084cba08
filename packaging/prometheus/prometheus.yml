# Scrapes the cluster that `neap up` starts by default. List each host's and worker's `http` address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: neap  # The rules depend on this name.
    # Off loopback, nodes use TLS:
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/neap-ca.pem}
    static_configs:
      - targets: ["127.0.0.1:7401", "127.0.0.1:7404", "127.0.0.1:7407", "127.0.0.1:7409", "127.0.0.1:7411"]
