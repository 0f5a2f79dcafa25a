# Scrapes every member, as two gateways know them. Replace each URL's host and port with one's debug_address.
# With one URL, a Prometheus that starts while that gateway is down has no target, and ClassroomNoQuorum fires.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: classroom
    scrape_interval: 15s
    http_sd_configs:
      - url: http://10.0.0.1:7003/scrape-targets
        # A relay that has left must be gone from the list before ClassroomNodeDown fires.
        refresh_interval: 10s
      - url: http://10.0.0.2:7003/scrape-targets
        refresh_interval: 10s
