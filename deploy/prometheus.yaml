# Scrapes every member, as gateway-1 knows them. Replace the URL's host and port with that node's debug_address.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: classroom
    scrape_interval: 15s
    http_sd_configs:
      - url: http://10.0.0.1:7003/scrape-targets
        # A relay that has left must be gone from the list before ClassroomNodeDown fires.
        refresh_interval: 10s
