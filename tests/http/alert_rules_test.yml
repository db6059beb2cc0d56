# For `promtool test rules`.
rule_files: [../../packaging/neroli.rules.yml]
tests:
  - name: one dead node fires one alert, with its own label
    interval: 1m
    input_series:
      - {series: 'up{job="neroli",instance="a"}', values: 1x20}
      - {series: 'neroli_healthy{job="neroli",instance="a"}', values: 1x20}
      - {series: 'up{job="neroli",instance="b"}', values: 0+0x20}
    promql_expr_test:
      - expr: &firing sum by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="NeroliNodeDown",instance="b"}', value: 1}]
  - name: a cluster without any metric is unavailable
    interval: 1m
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: [{labels: '{alertname="NeroliUnavailable"}', value: 1}]
  - name: a slow node is named, and an idle one is not
    interval: 1m
    input_series:
      - {series: 'neroli_healthy{job="neroli",instance="a"}', values: 1x20}
      - {series: 'neroli_search_thread_speed{job="neroli",instance="a"}', values: 100x20}
      - {series: 'neroli_search_thread_speed{job="neroli",instance="b"}', values: 90x20}
      - {series: 'neroli_search_thread_speed{job="neroli",instance="c"}', values: 10x20}
      - {series: 'neroli_search_thread_speed{job="neroli",instance="d"}', values: 0+0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: [{labels: '{alertname="NeroliNodeSlow",instance="c"}', value: 1}]
  - name: a straggler is named after it has left the search, and a recovered node is not
    interval: 1m
    input_series:
      - {series: 'neroli_healthy{job="neroli",instance="a"}', values: 1x20}
      - {series: 'neroli_search_thread_speed{job="neroli",instance="a"}', values: 100x20}
      - {series: 'neroli_search_thread_speed{job="neroli",instance="b"}', values: 90x20}
      - {series: 'neroli_search_thread_speed{job="neroli",instance="c"}', values: 90 10 0+0x18}
      - {series: 'neroli_search_thread_speed{job="neroli",instance="d"}', values: 90 10 90x18}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: [{labels: '{alertname="NeroliNodeSlow",instance="c"}', value: 1}]
      - {expr: *firing, eval_time: 15m, exp_samples: []}
  - name: a store error of a start fires an alert for ten minutes
    interval: 1m
    input_series:
      - {series: 'neroli_healthy{job="neroli",instance="a"}', values: 1x30}
      - {series: 'neroli_store_errors_total{job="neroli",instance="a"}', values: 1x30}
      - {series: 'neroli_start_timestamp_seconds{job="neroli",instance="a"}', values: -9000x4 300x25}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="NeroliStoreErrors",instance="a"}', value: 1}]
      - {expr: *firing, eval_time: 20m, exp_samples: []}
