# Expects the scrape jobs qlease-replica and qlease-gateway of prometheus.yml, for clusters of seven
# replicas, which the label `cell` tells apart. docs/runbook.md has the response to each alert.
groups:
  - name: qlease-replicas
    rules:
      # Replicas that cannot follow the log, because they lack the rules version that three report as active.
      - record: qlease:outdated_replica_rules_version
        expr: >-
          qlease_replica_supported_rules_version < on (cell) group_left () (
            min by (cell) (topk by (cell) (3, qlease_replica_rules_version)) and count by (cell) (qlease_replica_rules_version) >= 3)
      - record: qlease:monitored_replicas
        expr: count by (cell) (up{job="qlease-replica"} or qlease_replica_attesting) or on () vector(0)
      - record: qlease:attesting_replicas
        expr: >-
          sum by (cell) (qlease_replica_attesting unless qlease_replica_connected_peers < 4 unless qlease:outdated_replica_rules_version)
          or qlease:monitored_replicas * 0
      - alert: QleaseReplicasUnmonitored
        expr: qlease:monitored_replicas < 7
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The scrape job qlease-replica has fewer than seven targets, so the other alerts may be wrong.
      # After Prometheus starts, every target has a sample by the time that one target has two.
      - alert: QleaseQuorumLost
        expr: qlease:attesting_replicas < 5 and on (cell) count_over_time(up{job="qlease-replica"}[5m]) > 1
        labels: { severity: critical }
        annotations:
          summary: Fewer than five replicas attest and reach their peers. Revocations may not commit, and robots slow down unless five still attest.
      - alert: QleaseNoFaultMargin
        expr: qlease:attesting_replicas == 5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: One more replica failure slows every robot down.
      - alert: QleaseReplicaDown
        expr: >-
          up{job="qlease-replica"} == 0 or qlease_replica_attesting == 0 or qlease_replica_ready == 0
          or qlease:outdated_replica_rules_version
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A replica is unreachable or not ready.
      - alert: QleaseReplicaClock
        expr: qlease_replica_clock_trusted == 0 and qlease_replica_connected_peers >= 4
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The peers of a replica do not confirm its clock.
      - alert: QleaseReplicaDiskLow
        expr: >-
          qlease_replica_disk_available_bytes / qlease_replica_disk_growth_bytes_per_day and (
            qlease_replica_disk_available_bytes / qlease_replica_disk_capacity_bytes <= 0.2
            or qlease_replica_disk_available_bytes < 30 * qlease_replica_disk_growth_bytes_per_day)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: 'A replica''s disk is 80% used, or will be full within 30 days. Days left: {{ printf "%.0f" $value }}.'
      # A faulty replica can report anything. Three reports include one from a correct replica.
      - alert: QleaseRevocationOverdue
        expr: count by (cell) (qlease_replica_overdue_sites > 0) >= 3
        labels: { severity: critical }
        annotations:
          summary: A revocation has not committed within 3 s, so its site gets no leases.
      - alert: QleaseHourlyLimitReached
        expr: count by (cell, operator) (qlease_replica_limit_refusals > 0) >= 3
        labels: { severity: critical }
        annotations:
          summary: The hourly limit of this key has refused changes, so those robots are unchanged. See `qlease status`.
      - alert: QleaseGrantsEndSoon
        expr: count by (cell, site) (qlease_replica_ending_grants + qlease_replica_ending_admissions > 0) >= 3
        labels: { severity: warning }
        annotations:
          summary: Grants or admissions end within 7 days. See `qlease robot list --ends-by 7d`.
      - alert: QleaseOperatorEndsSoon
        expr: count by (cell, operator) (qlease_replica_ending_operators > 0) >= 3
        labels: { severity: warning }
        annotations:
          summary: This key ends within 7 days. `qlease operator set-limits` extends it.
      - alert: QleaseReplicaMisbehaviour
        expr: count by (cell, replica) (sum by (cell, replica, instance) (qlease_replica_misbehaviour_total) > 0) >= 3
        labels: { severity: critical }
        annotations:
          summary: At least three replicas have seen this replica violate the protocol.
      # This needs an earlier report, because a cluster may be backed up by other means.
      - alert: QleaseBackupStale
        expr: >-
          count by (cell) (max_over_time(qlease_replica_backups_total[7d]) > 0) >= 3
          unless count by (cell) (increase(qlease_replica_backups_total[10m]) > 0) >= 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No backup has been stored for 15 minutes, so the loss of this cluster would lose the later decisions.
      # An outdated replica reports the valid blocks that it cannot decode.
      - alert: QleaseUnconfirmedMisbehaviour
        expr: >-
          count by (cell, replica) (sum by (cell, replica, instance) (qlease_replica_misbehaviour_total) > 0
            unless on (instance) qlease:outdated_replica_rules_version) < 3
        labels: { severity: warning }
        annotations:
          summary: Either this replica or those that report it violate the protocol.

  - name: qlease-gateways
    rules:
      # timestamp() is the time of the scrape. A lease is shorter than a scrape interval, so a
      # comparison with time() would find every certificate expired.
      - record: qlease:gateway_serving
        expr: >-
          qlease_gateway_certificate_expiry_timestamp_seconds
            > bool timestamp(qlease_gateway_certificate_expiry_timestamp_seconds)
          or up{job="qlease-gateway"} * 0
      # A new site has never had a grant.
      - alert: QleaseSiteWithoutLeases
        expr: >-
          sum by (site) (qlease:gateway_serving) == 0
          and on (site) count_over_time(up{job="qlease-gateway"}[5m]) > 1
          and on (site) max_over_time(qlease_gateway_grants[7d]) > 0
        labels: { severity: critical }
        annotations:
          summary: No gateway of this site has a fresh certificate, so its robots slow down.
      - alert: QleaseGatewayDown
        expr: qlease:gateway_serving == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A gateway is unreachable or has no fresh certificate.
      - alert: QleaseGatewayStorageFailed
        expr: qlease_gateway_storage_failed == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A gateway cannot use its state directory, so a restart can lose contact reports and make it trust replaced replica keys.
      # A renewal counts from its certificate's issue time, so it is at least as slow as this age.
      - record: qlease:late_certificate_ratio
        expr: >-
          min by (site) (1 - rate(qlease_gateway_certificate_age_seconds_bucket{le="0.3"}[5m])
            / ignoring (le) rate(qlease_gateway_certificate_age_seconds_count[5m]))
      - alert: QleaseRenewalsLate
        expr: qlease:late_certificate_ratio > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Over 1% of this site's renewals take longer than 300 ms.
      - alert: QleaseRobotKeyCloned
        expr: max by (site) (qlease_gateway_cloned_keys) > 0
        labels: { severity: critical }
        annotations:
          summary: Several agents use one robot's key. The console names the robot.
      # Each gateway counts its whole site. This takes the one with the fewest unknown robots, and
      # among equals one that serves leases, whose grants are current.
      - record: qlease:robots
        expr: >-
          sum by (site, mode, reason, has_grant) (
            qlease_gateway_robots and on (site, instance) bottomk by (site) (1,
              qlease_gateway_robots{mode="unknown"} - on (site, instance) qlease:gateway_serving / 2))
      # A revoked robot is expected to be slow.
      - alert: QleaseRobotsSlowed
        expr: sum by (site) (qlease:robots{mode="conservative", has_grant="true"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Robots that are not revoked move at the conservative speed.
      - record: qlease:reporting_robots
        expr: sum by (site) (qlease:robots{mode!~"silent|unknown"} or qlease:robots * 0)
      # Includes unknown robots, so that a gateway's restart does not look like the end of an outage.
      - record: qlease:unreported_robots
        expr: sum by (site) (qlease:robots{mode=~"silent|unknown"} or qlease:robots * 0)
      - record: qlease:silent_robots
        expr: sum by (site) (qlease:robots{mode="silent"} or qlease:robots * 0)
      # These two keep their previous value while the site has no counts, or has unknown robots.
      - record: qlease:last_known_reporting_robots
        expr: >-
          (qlease:reporting_robots unless on (site) qlease:robots{mode="unknown"} > 0)
          or on (site) qlease:last_known_reporting_robots and on (site) (up{job="qlease-gateway"} or qlease:robots)
      - record: qlease:last_known_silent_robots
        expr: >-
          (qlease:silent_robots unless on (site) qlease:robots{mode="unknown"} > 0)
          or on (site) qlease:last_known_silent_robots and on (site) (up{job="qlease-gateway"} or qlease:robots)
      # The loss of reporting robots in the third minute before now, if it is over three times that of the
      # two minutes on either side, unlike a gradual shutdown. The minimum excludes coincident shutdowns.
      - record: qlease:abruptly_lost_robots
        expr: >-
          qlease:last_known_reporting_robots offset 3m - qlease:last_known_reporting_robots offset 2m
            >= clamp_min(sqrt(qlease:last_known_reporting_robots offset 3m / 10), 10)
            > 3 * (max_over_time(qlease:last_known_reporting_robots[2m] offset 3m)
              - qlease:last_known_reporting_robots offset 3m
              + qlease:last_known_reporting_robots offset 2m - qlease:last_known_reporting_robots)
      # Exists during an outage, and is the count of unreported robots below which it has ended. The
      # first operand keeps the previous value. Robots that are switched off are silent too, so an
      # outage starts at once with a tenth of a site in one minute, or half of its running robots in two.
      # The third operand applies the same conditions to the counts before and after a gateway outage.
      - record: qlease:outage_threshold_robots
        expr: >-
          (qlease:outage_threshold_robots
            unless on (site) qlease:unreported_robots < qlease:outage_threshold_robots)
            and on (site) (up{job="qlease-gateway"} or qlease:robots)
          or on (site)
          min_over_time(qlease:unreported_robots[2m]) + clamp_min(qlease:reporting_robots offset 2m / 20, 5)
            <= qlease:unreported_robots
            and qlease:silent_robots - min_over_time(qlease:silent_robots[2m]) >= 5
            and (qlease:reporting_robots < qlease:reporting_robots offset 2m / 2 - 1
              or qlease:reporting_robots offset 1m - qlease:reporting_robots
                >= (qlease:reporting_robots + qlease:unreported_robots) / 10)
          or on (site)
          min_over_time(qlease:last_known_silent_robots[2m])
            + clamp_min(qlease:last_known_reporting_robots offset 2m / 20, 5) <= qlease:silent_robots
            and (qlease:last_known_reporting_robots < qlease:last_known_reporting_robots offset 2m / 2 - 1
              or qlease:last_known_reporting_robots offset 1m - qlease:last_known_reporting_robots
                >= (qlease:reporting_robots + qlease:unreported_robots) / 10)
      # The same for a smaller outage, which starts two minutes late.
      - record: qlease:small_outage_threshold_robots
        expr: >-
          (qlease:small_outage_threshold_robots
            unless on (site) qlease:unreported_robots < qlease:small_outage_threshold_robots)
            and on (site) (up{job="qlease-gateway"} or qlease:robots)
          or on (site)
          qlease:last_known_silent_robots offset 3m + qlease:abruptly_lost_robots / 2 <= qlease:silent_robots
            unless on (site) qlease:outage_threshold_robots
      # The label makes a large outage a new alert, even if robots that are switched off keep a small one firing.
      - alert: QleaseRobotsSilent
        expr: >-
          qlease:outage_threshold_robots
          or on (site) label_replace(qlease:small_outage_threshold_robots, "extent", "small", "", "")
        labels: { severity: warning }
        annotations:
          summary: Many robots of this site stopped reaching its gateways at once, and have not returned.
      - alert: QleaseRobotModesUnknown
        expr: sum by (site) (qlease:robots{mode="unknown"}) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: No gateway can read the reports of all others, so slowed and silent robots may be missed.
