# Prometheus alerts for one cluster whose scrape job is named "neroli". An alert about one node has
# that node's `instance` label; an alert about the cluster has none.
groups:
  - name: neroli
    rules:
      - alert: NeroliUnavailable
        expr: absent(neroli_healthy{job="neroli"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node is healthy. Start or reconnect a majority of the nodes."}
      - alert: NeroliNodeDown
        expr: up{job="neroli"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down. Start it or replace its machine."}
      - alert: NeroliNodeUnhealthy
        expr: neroli_healthy == 0 and on (job) max by (job) (neroli_healthy) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is unhealthy while others serve. Read its log."}
      - alert: NeroliNodeSlow
        # A straggler leaves the search, and soon reports no speed, so its last one counts.
        expr: >-
          last_over_time(((neroli_search_thread_speed > 0)
          / on (job) group_left quantile by (job) (0.5, neroli_search_thread_speed > 0))[5m:15s])
          < 0.25
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} searches at under a quarter of the median speed."}
      - alert: NeroliResultsDisagree
        expr: max by (job) (neroli_quarantined_jobs) > 0
        labels: {severity: critical}
        annotations: {summary: "Two searches of one job disagreed. Keep the logs and data directories."}
      - alert: NeroliStoreErrors
        # The errors of a start precede the first sample, so they show no increase.
        expr: >-
          increase(neroli_store_errors_total[10m]) > 0
          or (neroli_store_errors_total > 0 and time() - neroli_start_timestamp_seconds < 600)
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is full or failing."}
      - alert: NeroliPeersRejected
        expr: sum by (job) (increase(neroli_peer_rejected_connections_total[10m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Something connects with another cluster.toml, secret or version."}
      - alert: NeroliCertificateExpiring
        expr: min by (job) (neroli_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The HTTPS certificate expires within 30 days. Rotate it."}
