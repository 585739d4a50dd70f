# Run with: promtool test rules deploy/prometheus/alerts.test.yml
# Each check lists all firing alerts with their instance counts, so an extra alert fails it too.
rule_files: [alerts.yml]
evaluation_interval: 30s
group_eval_order: [qlease-replicas, qlease-gateways]

tests:
  - name: replicas fail one after another
    interval: 1m
    input_series:
      - { series: 'qlease_replica_attesting{instance="0"}', values: 1x15 }
      - { series: 'qlease_replica_attesting{instance="1"}', values: 1x15 }
      - { series: 'qlease_replica_attesting{instance="2"}', values: 1x15 }
      - { series: 'qlease_replica_attesting{instance="3"}', values: 1x15 }
      - { series: 'qlease_replica_attesting{instance="4"}', values: 1x11 0x3 }
      - { series: 'qlease_replica_attesting{instance="5"}', values: 1x7 0x7 }
      - { series: 'qlease_replica_clock_trusted{instance="5"}', values: 1x7 0x7 }
      - { series: 'qlease_replica_connected_peers{instance="5"}', values: 5x15 }
      - { series: 'qlease_replica_attesting{instance="6"}', values: 1x3 stale }
      - { series: 'up{job="qlease-replica", instance="6"}', values: 1x3 0x11 }
    promql_expr_test:
      - { expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 3m, exp_samples: [] }
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="QleaseReplicaDown"}', value: 1 }
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="QleaseReplicaDown"}', value: 2 }
          - { labels: '{alertname="QleaseReplicaClock"}', value: 1 }
          - { labels: '{alertname="QleaseNoFaultMargin"}', value: 1 }
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="QleaseReplicaDown"}', value: 2 }
          - { labels: '{alertname="QleaseReplicaClock"}', value: 1 }
          - { labels: '{alertname="QleaseQuorumLost"}', value: 1 }

  - name: ends are near and a limit refuses changes, according to three replicas
    interval: 1m
    input_series:
      - { series: 'qlease_replica_attesting{instance="0"}', values: 1x4 }
      - { series: 'qlease_replica_attesting{instance="1"}', values: 1x4 }
      - { series: 'qlease_replica_attesting{instance="2"}', values: 1x4 }
      - { series: 'qlease_replica_attesting{instance="3"}', values: 1x4 }
      - { series: 'qlease_replica_attesting{instance="4"}', values: 1x4 }
      - { series: 'qlease_replica_attesting{instance="5"}', values: 1x4 }
      - { series: 'qlease_replica_attesting{instance="6"}', values: 1x4 }
      - { series: 'qlease_replica_ending_grants{instance="0", site="north"}', values: 0 500x3 }
      - { series: 'qlease_replica_ending_grants{instance="1", site="north"}', values: 0 500x3 }
      - { series: 'qlease_replica_ending_grants{instance="2", site="north"}', values: 0 500x3 }
      - { series: 'qlease_replica_ending_admissions{instance="0", site="north"}', values: 0x4 }
      - { series: 'qlease_replica_ending_admissions{instance="1", site="north"}', values: 0x4 }
      - { series: 'qlease_replica_ending_admissions{instance="2", site="north"}', values: 0x4 }
      - { series: 'qlease_replica_ending_operators{instance="0", operator="eva"}', values: 0 1x3 }
      - { series: 'qlease_replica_ending_operators{instance="1", operator="eva"}', values: 0 1x3 }
      - { series: 'qlease_replica_ending_operators{instance="2", operator="eva"}', values: 0 1x3 }
      - { series: 'qlease_replica_limit_refusals{instance="0", operator="ids"}', values: 0 480x3 }
      - { series: 'qlease_replica_limit_refusals{instance="1", operator="ids"}', values: 0 480x3 }
      - { series: 'qlease_replica_limit_refusals{instance="2", operator="ids"}', values: 0 480x3 }
      - { series: 'qlease_replica_limit_refusals{instance="6", operator="eva"}', values: 9x4 }
    promql_expr_test:
      - { expr: *firing, eval_time: 0m, exp_samples: [] }
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="QleaseGrantsEndSoon"}', value: 1 }
          - { labels: '{alertname="QleaseOperatorEndsSoon"}', value: 1 }
          - { labels: '{alertname="QleaseHourlyLimitReached"}', value: 1 }

  - name: one of two cells loses its quorum
    interval: 1m
    input_series:
      - { series: 'qlease_replica_attesting{cell="north", instance="north-0"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="north", instance="north-1"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="north", instance="north-2"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="north", instance="north-3"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="north", instance="north-4"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="north", instance="north-5"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="north", instance="north-6"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="south", instance="south-0"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="south", instance="south-1"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="south", instance="south-2"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="south", instance="south-3"}', values: 1x3 }
      - { series: 'qlease_replica_attesting{cell="south", instance="south-4"}', values: 1x1 0x1 }
      - { series: 'qlease_replica_attesting{cell="south", instance="south-5"}', values: 1x1 0x1 }
      - { series: 'qlease_replica_attesting{cell="south", instance="south-6"}', values: 1x1 0x1 }
      - { series: 'up{job="qlease-replica", cell="south", instance="south-0"}', values: 1x3 }
    promql_expr_test:
      - { expr: *firing, eval_time: 1m, exp_samples: [] }
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="QleaseQuorumLost", cell="south"}', value: 1 }

  - name: replicas attest without their peers or the audit log
    interval: 1m
    input_series:
      - { series: 'qlease_replica_attesting{instance="0"}', values: 1x5 }
      - { series: 'qlease_replica_attesting{instance="1"}', values: 1x5 }
      - { series: 'qlease_replica_attesting{instance="2"}', values: 1x5 }
      - { series: 'qlease_replica_attesting{instance="3"}', values: 1x5 }
      - { series: 'qlease_replica_attesting{instance="4"}', values: 1x5 }
      - { series: 'qlease_replica_attesting{instance="5"}', values: 1x5 }
      - { series: 'qlease_replica_attesting{instance="6"}', values: 1x5 }
      - { series: 'qlease_replica_ready{instance="4"}', values: 0x5 }
      - { series: 'qlease_replica_connected_peers{instance="5"}', values: 0x5 }
      - { series: 'qlease_replica_connected_peers{instance="6"}', values: 3x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="QleaseReplicaDown"}', value: 1 }
          - { labels: '{alertname="QleaseNoFaultMargin"}', value: 1 }

  - name: two replicas report a false rules version, then an activation excludes two outdated ones, then a third stops
    interval: 1m
    input_series:
      - { series: 'qlease_replica_attesting{instance="0"}', values: 1x7 0 }
      - { series: 'up{job="qlease-replica", instance="0"}', values: 1x8 }
      - { series: 'qlease_replica_attesting{instance="1"}', values: 1x8 }
      - { series: 'qlease_replica_attesting{instance="2"}', values: 1x8 }
      - { series: 'qlease_replica_attesting{instance="3"}', values: 1x8 }
      - { series: 'qlease_replica_attesting{instance="4"}', values: 1x8 }
      - { series: 'qlease_replica_attesting{instance="5"}', values: 1x8 }
      - { series: 'qlease_replica_attesting{instance="6"}', values: 1x8 }
      - { series: 'qlease_replica_supported_rules_version{instance="0"}', values: 4x8 }
      - { series: 'qlease_replica_supported_rules_version{instance="1"}', values: 4x8 }
      - { series: 'qlease_replica_supported_rules_version{instance="2"}', values: 4x8 }
      - { series: 'qlease_replica_supported_rules_version{instance="3"}', values: 4x8 }
      - { series: 'qlease_replica_supported_rules_version{instance="4"}', values: 4x8 }
      - { series: 'qlease_replica_supported_rules_version{instance="5"}', values: 3x8 }
      - { series: 'qlease_replica_supported_rules_version{instance="6"}', values: 3x8 }
      - { series: 'qlease_replica_rules_version{instance="0"}', values: 3x3 4x4 }
      - { series: 'qlease_replica_rules_version{instance="1"}', values: 3x3 4x4 }
      - { series: 'qlease_replica_rules_version{instance="2"}', values: 3x3 4x4 }
      - { series: 'qlease_replica_rules_version{instance="3"}', values: 9x8 }
      - { series: 'qlease_replica_rules_version{instance="4"}', values: 9x8 }
      - { series: 'qlease_replica_misbehaviour_total{instance="6", replica="1", kind="invalid_block"}', values: 0x3 1x4 }
    promql_expr_test:
      - { expr: *firing, eval_time: 3m, exp_samples: [] }
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="QleaseReplicaDown"}', value: 2 }
          - { labels: '{alertname="QleaseNoFaultMargin"}', value: 1 }
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="QleaseReplicaDown"}', value: 2 }
          - { labels: '{alertname="QleaseQuorumLost"}', value: 1 }

  - name: Prometheus starts, and scrapes the targets one after another
    interval: 1m
    input_series:
      - { series: 'up{job="qlease-replica", instance="0"}', values: 1 1 }
      - { series: 'qlease_replica_attesting{job="qlease-replica", instance="0"}', values: 1 1 }
      - { series: 'qlease_replica_attesting{job="qlease-replica", instance="1 to 6"}', values: _ 6 }
      - { series: 'up{job="qlease-gateway", instance="a", site="north"}', values: 0 0 }
      - { series: 'qlease_gateway_certificate_expiry_timestamp_seconds{instance="b", site="north"}', values: _ 9999 }
      # The sample from before the start shows that the site has robots.
      - { series: 'qlease_gateway_grants{instance="b", site="north"}', values: 1 1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 30s, exp_samples: [] }
      - { expr: *firing, eval_time: 1m, exp_samples: [] }

  - name: a report is critical once three replicas make it
    interval: 1m
    input_series:
      - { series: 'qlease_replica_misbehaviour_total{instance="0", replica="6", kind="equivocation"}', values: 1 1 }
      - { series: 'qlease_replica_misbehaviour_total{instance="0", replica="6", kind="invalid_block"}', values: 9 9 }
      - { series: 'qlease_replica_misbehaviour_total{instance="1", replica="6", kind="equivocation"}', values: 1 1 }
      - { series: 'qlease_replica_misbehaviour_total{instance="2", replica="6", kind="equivocation"}', values: _ 1 }
      - { series: 'qlease_replica_overdue_sites{instance="0"}', values: 1 1 }
      - { series: 'qlease_replica_overdue_sites{instance="1"}', values: 1 1 }
      - { series: 'qlease_replica_overdue_sites{instance="2"}', values: 0 1 }
    promql_expr_test:
      - expr: *firing
        eval_time: 0m
        exp_samples:
          - { labels: '{alertname="QleaseUnconfirmedMisbehaviour"}', value: 1 }
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="QleaseReplicaMisbehaviour"}', value: 1 }
          - { labels: '{alertname="QleaseRevocationOverdue"}', value: 1 }

  - name: backups stop in a, although two replicas deny it, continue in b despite a restart, and never start in c
    interval: 1m
    input_series:
      - { series: 'qlease_replica_backups_total{cell="a", instance="0"}', values: 0+6x30 }
      - { series: 'qlease_replica_backups_total{cell="a", instance="1"}', values: 0+6x30 }
      - { series: 'qlease_replica_backups_total{cell="a", instance="2"}', values: 0+6x5 0x25 }
      - { series: 'qlease_replica_backups_total{cell="b", instance="3"}', values: 0+6x30 }
      - { series: 'qlease_replica_backups_total{cell="b", instance="4"}', values: 0+6x30 }
      - { series: 'qlease_replica_backups_total{cell="b", instance="5"}', values: 0+6x5 0+6x25 }
      - { series: 'qlease_replica_backups_total{cell="c", instance="6"}', values: 0x30 }
    promql_expr_test:
      - expr: &stale_backups count by (cell) (ALERTS{alertname="QleaseBackupStale", alertstate="firing"})
        eval_time: 17m
      - expr: *stale_backups
        eval_time: 21m
        exp_samples:
          - { labels: '{cell="a"}', value: 1 }

  - name: no replica is scraped and one gateway is down, then the certificate of the other expires
    interval: 1m
    input_series:
      - { series: 'up{job="qlease-gateway", instance="a", site="north"}', values: 0x5 }
      - { series: 'up{job="qlease-gateway", instance="b", site="north"}', values: 1x5 }
      - series: 'qlease_gateway_certificate_expiry_timestamp_seconds{job="qlease-gateway", instance="b", site="north"}'
        values: 3+60x3 183 183
      - { series: 'qlease_gateway_grants{instance="b", site="north"}', values: 10x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m30s
        exp_samples:
          - { labels: '{alertname="QleaseReplicasUnmonitored"}', value: 1 }
          - { labels: '{alertname="QleaseGatewayDown"}', value: 1 }
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="QleaseReplicasUnmonitored"}', value: 1 }
          - { labels: '{alertname="QleaseGatewayDown"}', value: 1 }
          - { labels: '{alertname="QleaseSiteWithoutLeases"}', value: 1 }

  - name: one of two gateways cannot use its state directory
    interval: 1m
    input_series:
      - { series: 'qlease_gateway_storage_failed{instance="a"}', values: 1 0 1 }
      - { series: 'qlease_gateway_storage_failed{instance="b"}', values: 1 1 1 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="QleaseGatewayStorageFailed", alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{instance="b"}', value: 1 }

  - name: one of two gateways sees a cloned key
    interval: 1m
    input_series:
      - { series: 'qlease_gateway_cloned_keys{instance="a", site="north"}', values: 0 0 0 }
      - { series: 'qlease_gateway_cloned_keys{instance="b", site="north"}', values: 0 0 1 }
    promql_expr_test:
      - expr: &cloned count by (site) (ALERTS{alertname="QleaseRobotKeyCloned", alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *cloned
        eval_time: 2m
        exp_samples:
          - { labels: '{site="north"}', value: 1 }

  - name: each robot counts once, and only lasting problems of robots with a grant alert
    interval: 1m
    input_series:
      - { series: 'qlease_replica_attesting{instance="0"}', values: 1x25 }
      - { series: 'qlease_replica_attesting{instance="1"}', values: 1x25 }
      - { series: 'qlease_replica_attesting{instance="2"}', values: 1x25 }
      - { series: 'qlease_replica_attesting{instance="3"}', values: 1x25 }
      - { series: 'qlease_replica_attesting{instance="4"}', values: 1x25 }
      - { series: 'qlease_replica_attesting{instance="5"}', values: 1x25 }
      - { series: 'qlease_replica_attesting{instance="6"}', values: 1x25 }
      - { series: 'qlease_gateway_certificate_expiry_timestamp_seconds{instance="a", site="north"}', values: 9999x25 }
      - { series: 'qlease_gateway_certificate_expiry_timestamp_seconds{instance="b", site="north"}', values: 9999x25 }
      # Gateway a cannot read gateway b, which stops exporting its counts after 10 minutes.
      - { series: 'qlease_gateway_robots{instance="a", site="north", mode="normal", has_grant="true"}', values: 4x25 }
      - { series: 'qlease_gateway_robots{instance="a", site="north", mode="unknown", has_grant="true"}', values: 6x25 }
      - { series: 'qlease_gateway_robots{instance="b", site="north", mode="unknown", has_grant="true"}', values: 0x10 stale }
      - { series: 'qlease_gateway_robots{instance="b", site="north", mode="silent", has_grant="true"}', values: 1x10 stale }
      - { series: 'qlease_gateway_robots{instance="b", site="north", mode="normal", has_grant="true"}', values: 9 7 9 9 7x6 stale }
      - { series: 'qlease_gateway_robots{instance="b", site="north", mode="conservative", has_grant="true"}', values: 0 2 0 0 2x6 stale }
      - { series: 'qlease_gateway_robots{instance="b", site="north", mode="conservative", has_grant="false"}', values: 1x10 stale }
    promql_expr_test:
      - { expr: 'sum(qlease:robots)', eval_time: 3m, exp_samples: [{ labels: '{}', value: 11 }] }
      - { expr: *firing, eval_time: 3m, exp_samples: [] }
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="QleaseRobotsSlowed"}', value: 1 }
      - expr: *firing
        eval_time: 22m
        exp_samples:
          - { labels: '{alertname="QleaseRobotModesUnknown"}', value: 1 }

  - name: one disk is 80% used, one fills within 30 days, and one has space
    interval: 1m
    input_series:
      - { series: 'qlease_replica_disk_capacity_bytes{instance="0"}', values: 1000x5 }
      - { series: 'qlease_replica_disk_available_bytes{instance="0"}', values: 200x5 }
      - { series: 'qlease_replica_disk_growth_bytes_per_day{instance="0"}', values: 0x5 }
      - { series: 'qlease_replica_disk_capacity_bytes{instance="1"}', values: 1000x5 }
      - { series: 'qlease_replica_disk_available_bytes{instance="1"}', values: 899x5 }
      - { series: 'qlease_replica_disk_growth_bytes_per_day{instance="1"}', values: 30x5 }
      - { series: 'qlease_replica_disk_capacity_bytes{instance="2"}', values: 1000x5 }
      - { series: 'qlease_replica_disk_available_bytes{instance="2"}', values: 210x5 }
      - { series: 'qlease_replica_disk_growth_bytes_per_day{instance="2"}', values: 7x5 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="QleaseReplicaDiskLow", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{instance="0"}', value: 1 }, { labels: '{instance="1"}', value: 1 }]

  - name: a new site and robots that are switched off gradually are quiet, and a radio outage is not
    interval: 1m
    input_series:
      - { series: 'up{job="qlease-gateway", instance="a", site="new"}', values: 0x12 }
      - { series: 'qlease:robots{site="imported", mode="silent"}', values: 100x12 }
      - { series: 'qlease:robots{site="north", mode="normal"}', values: 100-8x9 0x2 }
      - { series: 'qlease:robots{site="north", mode="silent"}', values: 0+8x9 100x2 }
    promql_expr_test:
      - expr: &sites count by (alertname, site) (ALERTS{alertname=~"Qlease(Site|Robots|Renewals).*", alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *sites
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="QleaseRobotsSilent", site="north"}', value: 1 }

  - name: an outage of a fifth of a site alerts until it ends, also across restarts of the gateways
    interval: 1m
    input_series:
      - { series: 'up{job="qlease-gateway", instance="a", site="north"}', values: 1x70 }
      # At 30 minutes the modes are unknown, at 40 there are no counts, and at 60 all but two robots return.
      - { series: 'qlease:robots{site="north", mode="normal"}', values: 90x4 70x24 0 70x8 stale 70x18 88x10 }
      - { series: 'qlease:robots{site="north", mode="silent"}', values: 10x4 30x24 0 30x8 stale 30x18 12x10 }
      - { series: 'qlease:robots{site="north", mode="unknown"}', values: 0x29 100 0x8 stale 0x29 }
      # Neither a restart of the gateways nor an import is an outage.
      - { series: 'qlease:robots{site="south", mode="normal"}', values: 90x3 0 90x65 }
      - { series: 'qlease:robots{site="south", mode="silent"}', values: 10x3 0 10x23 500x41 }
      - { series: 'qlease:robots{site="south", mode="unknown"}', values: 0x3 100 0x65 }
    promql_expr_test:
      - { expr: &silent 'count by (site) (ALERTS{alertname="QleaseRobotsSilent"})', eval_time: 4m, exp_samples: [] }
      - { expr: *silent, eval_time: 5m, exp_samples: &north [{ labels: '{site="north"}', value: 1 }] }
      - { expr: *silent, eval_time: 30m, exp_samples: *north }
      - { expr: *silent, eval_time: 40m, exp_samples: *north }
      - { expr: *silent, eval_time: 59m, exp_samples: *north }
      - { expr: *silent, eval_time: 60m, exp_samples: [] }

  - name: an outage of 90 or 10 of 1,000 robots alerts, unlike a shutdown or a retirement
    interval: 1m
    input_series:
      - { series: 'up{job="qlease-gateway", instance="a", site="north"}', values: 1x30 }
      - { series: 'qlease:robots{site="north", mode="normal"}', values: 1000x4 910x25 }
      - { series: 'qlease:robots{site="north", mode="silent"}', values: 0x4 90x25 }
      - { series: 'qlease:robots{site="north", mode="unknown"}', values: 0x30 }
      - { series: 'qlease:robots{site="repaired", mode="normal"}', values: 1000x4 990x9 998x15 }
      - { series: 'qlease:robots{site="repaired", mode="silent"}', values: 0x4 10x9 2x15 }
      - { series: 'qlease:robots{site="shutdown", mode="normal"}', values: 1000x4 970 940 910x23 }
      - { series: 'qlease:robots{site="shutdown", mode="silent"}', values: 0x4 30 60 90x23 }
      - { series: 'qlease:robots{site="retirement", mode="normal"}', values: 1000x4 910x25 }
      - { series: 'qlease:robots{site="retirement", mode="silent"}', values: 0x30 }
    promql_expr_test:
      - expr: *silent
        eval_time: 7m
        exp_samples: [{ labels: '{site="north"}', value: 1 }, { labels: '{site="repaired"}', value: 1 }]
      - { expr: *silent, eval_time: 20m, exp_samples: *north }

  - name: a large outage is a new alert while ten robots are switched off
    interval: 1m
    input_series:
      - { series: 'up{job="qlease-gateway", instance="a", site="north"}', values: 1x50 }
      - { series: 'qlease:robots{site="north", mode="normal"}', values: 1000x4 990x14 500x9 990x9 1000x9 }
      - { series: 'qlease:robots{site="north", mode="silent"}', values: 0x4 10x14 500x9 10x9 0x9 }
      - { series: 'qlease:robots{site="north", mode="unknown"}', values: 0x50 }
    promql_expr_test:
      - expr: &extents count by (site, extent) (ALERTS{alertname="QleaseRobotsSilent"})
        eval_time: 19m
        exp_samples: &small [{ labels: '{site="north", extent="small"}', value: 1 }]
      - { expr: *extents, eval_time: 20m, exp_samples: *north }
      - { expr: *extents, eval_time: 35m, exp_samples: *small }
      - { expr: *extents, eval_time: 41m, exp_samples: [] }

  - name: robots that fall silent while their gateways are down alert until they return
    interval: 1m
    input_series:
      # All gateways are down from 5 to 15 minutes, and then report unknown modes for a minute.
      - { series: 'up{job="qlease-gateway", instance="a", site="north"}', values: 1x4 0x9 1x20 }
      - { series: 'up{job="qlease-gateway", instance="b", site="south"}', values: 1x4 0x9 1x20 }
      # The robots of north return at 30 minutes.
      - { series: 'qlease:robots{site="north", mode="normal"}', values: 40x4 stale _x9 0x14 40x5 }
      - { series: 'qlease:robots{site="north", mode="silent"}', values: 10x4 stale _x9 0 50x13 10x5 }
      - { series: 'qlease:robots{site="north", mode="unknown"}', values: 0x4 stale _x9 50 0x19 }
      # Those of south return with their gateways, except the ones that were silent before.
      - { series: 'qlease:robots{site="south", mode="normal"}', values: 40x4 stale _x9 0 40x19 }
      - { series: 'qlease:robots{site="south", mode="silent"}', values: 60x4 stale _x9 0 60x19 }
      - { series: 'qlease:robots{site="south", mode="unknown"}', values: 0x4 stale _x9 100 0x19 }
    promql_expr_test:
      - { expr: *silent, eval_time: 15m, exp_samples: [] }
      - { expr: *silent, eval_time: 16m, exp_samples: *north }
      - { expr: *silent, eval_time: 29m, exp_samples: *north }
      - { expr: *silent, eval_time: 30m, exp_samples: [] }

  - name: renewals are late if every gateway's certificate is old for over 1% of the time
    interval: 1m
    input_series:
      - { series: 'qlease_gateway_certificate_age_seconds_count{instance="a", site="north"}', values: 0+600x15 }
      - { series: 'qlease_gateway_certificate_age_seconds_bucket{instance="a", site="north", le="0.3"}', values: 0+590x15 }
      - { series: 'qlease_gateway_certificate_age_seconds_count{instance="b", site="south"}', values: 0+600x15 }
      - { series: 'qlease_gateway_certificate_age_seconds_bucket{instance="b", site="south", le="0.3"}', values: 0+597x15 }
    promql_expr_test:
      - expr: *sites
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="QleaseRenewalsLate", site="north"}', value: 1 }
