---
# `qlease config generate` writes the other variables to the inventory.
qlease_directory: "{{ hostvars[qlease_replica_hosts[0]].inventory_dir }}"
qlease_operator_options: ["--config={{ qlease_directory }}/{{ qlease_operator_file_name }}", --output=json]
# Health checks are repeated this often, one second apart.
qlease_retry_count: 120

# A host's second replica is an inventory host of its own, with its own unit and directories.
qlease_has_default_unit: "{{ qlease_replica.unit | default('qlease-replica') == 'qlease-replica' }}"
qlease_replica_unit: "{{ qlease_replica.unit | default('qlease-replica') }}"
qlease_state_directory: "{{ qlease_replica.state_directory | default('/var/lib/qlease') }}"
qlease_config_directory: "{{ qlease_replica.config_directory | default('/etc/qlease') }}"
qlease_bundle_file: "{{ qlease_config_directory }}/trust-bundle.toml"

qlease_chrony_directory: "{{ qlease_directory }}/hosts/{{ inventory_hostname }}/chrony"
# Changes when chrony needs another configuration, and is empty if it needs none.
qlease_clock_revision: >-
  {{ [] if not qlease_has_default_unit | bool
     else [lookup('file', qlease_chrony_directory + '/chrony.conf') | hash('sha256')] if qlease_has_own_timescale else qlease_time_servers }}

# These depend on qlease_service, which each play sets to replica or gateway.
qlease_server: "{{ lookup('vars', 'qlease_' + qlease_service) }}"
qlease_user: "{{ 'qlease' if qlease_service == 'replica' else 'qlease-gateway' }}"
qlease_config_file: "{{ qlease_directory }}/hosts/{{ inventory_hostname }}/{{ qlease_service }}.toml"
# Covers everything that needs a restart. A host records it once the restarted service is ready, so
# that an interrupted run is resumed.
qlease_revision: "{{ ([qlease_package.stat.checksum, lookup('file', qlease_config_file)] + qlease_clock_revision) | join(' ') | hash('sha256') }}"
qlease_recorded: "{{ ansible_local | default({}) }}"
qlease_record: "{{ qlease_recorded[qlease_server.record] | default({}) }}"
qlease_is_outdated: "{{ qlease_record.revision | default('') != qlease_revision }}"
qlease_needs_package: "{{ qlease_installed_checksum | default(qlease_recorded.qlease_package.checksum | default('')) != qlease_package.stat.checksum }}"

qlease_cluster_line: "{{ lookup('file', qlease_directory + '/trust-bundle.toml').splitlines() | select('match', 'cluster = ') | first }}"
# The configuration that covers all cells.
qlease_fleet_directory: "{{ qlease_directory }}{{ '/../..' if qlease_robot_group is defined and qlease_operator_file_name == 'operator.toml' else '' }}"
qlease_has_other_cells: "{{ qlease_cell_count | default(1) > 1 }}"
qlease_fleet_options: ["--config={{ qlease_fleet_directory }}/operator.toml", --output=json]
qlease_move_options: "{{ ['--to-cell', qlease_cell, '--reason=deployment', '--yes'] + qlease_fleet_options }}"
qlease_sites: "{{ groups.gateways | map('extract', hostvars, ['qlease_gateway', 'site']) | unique | list }}"

qlease_backup_directory: /var/lib/qlease-backup/{{ qlease_cell }}

qlease_lost_cluster: "{{ qlease_lost_clusters[qlease_cell] | default('') }}"
qlease_backup_files: "{{ hostvars.localhost.qlease_fetched_backups | default([]) }}"
# recover.yml keeps the old trust bundle and the backups of the cluster qlease_lost_cluster here.
qlease_recovery_directory: "{{ qlease_directory }}/lost-{{ qlease_lost_cluster }}"
qlease_lost_bundle_file: "{{ qlease_recovery_directory }}/trust-bundle.toml"
qlease_lost_cluster_line: cluster = "{{ qlease_lost_cluster }}"
qlease_unconfirmed_file: "{{ qlease_recovery_directory }}/unconfirmed-robots.txt"
qlease_selection_file: "{{ qlease_recovery_directory }}/backup.json"
# Before 2.19, Ansible expands every variable of an expression first. So each must be valid in every state.
qlease_selection: "{{ (lookup('file', qlease_selection_file) if qlease_selection_file is exists else '{}') | from_json }}"
qlease_selection_bundle_file: "{{ qlease_selection.trust_bundle_file | default(qlease_lost_bundle_file) }}"
qlease_usable_directories: "{{ (qlease_export.stdout | default('{}', true) | from_json).directories | default([]) | selectattr('problem', 'none') | list }}"
qlease_verified_backups: >-
  {{ (qlease_verification.results | default([]) + qlease_file_verification.results | default([]))
     | selectattr('rc', 'defined') | selectattr('rc', 'eq', 0) | list }}

# Replicas, gateways and agents work together only with equal versions of the feed and radio protocols.
qlease_radio_protocol: 3
qlease_has_old_gateway: >-
  {{ 'gateway' in qlease_running_services | default([]) and qlease_recorded.qlease_gateway.radio_protocol | default(0) != qlease_radio_protocol }}
qlease_changes_protocol: "{{ groups.gateways | map('extract', hostvars, 'qlease_has_old_gateway') | map('bool') is any }}"
# Old gateways need a quorum of old replicas, so only one replica tries the new package before them.
qlease_is_replica_deferred: "{{ qlease_changes_protocol | bool and qlease_replica.id | default(0) > 0 }}"
qlease_agent_hosts: "{{ groups.robots | default([]) if qlease_agent_package_file is defined else [] }}"
qlease_agent_package_path: "{{ [qlease_deployment_file | dirname, qlease_agent_package_file | default('')] | path_join }}"
