# Expected to fail: known bug small-outage-raises-no-alert.
rule_files: [alerts.yml]
evaluation_interval: 30s
group_eval_order: [qlease-replicas, qlease-gateways]

tests:
  - name: an outage of 90 of 1,000 robots alerts
    interval: 1m
    input_series:
      - { series: 'up{job="qlease-gateway", instance="a", site="north"}', values: 1x30 }
      - { series: 'qlease:robots{site="north", mode="normal"}', values: 1000x4 910x25 }
      - { series: 'qlease:robots{site="north", mode="silent"}', values: 0x4 90x25 }
      - { series: 'qlease:robots{site="north", mode="unknown"}', values: 0x30 }
    promql_expr_test:
      - expr: 'count by (site) (ALERTS{alertname="QleaseRobotsSilent"})'
        eval_time: 20m
        exp_samples: [{ labels: '{site="north"}', value: 1 }]
