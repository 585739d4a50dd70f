---
# A gateway that has failed above has no qlease_is_prepared. One that --limit excludes has no qlease_user_id.
- name: Require a gateway with the new radio protocol at every site
  ansible.builtin.assert:
    that: qlease_unserved_sites == []
    fail_msg: >-
      The sites {{ qlease_unserved_sites | join(', ') }} have no gateway that can serve the new agents, so nothing is restarted.
      Repair their gateways, or exclude those and their robots with --limit.
    quiet: true
  vars:
    qlease_gateways: "{{ groups.gateways | map('extract', hostvars) | selectattr('qlease_user_id', 'defined') | list }}"
    qlease_unserved_sites: >-
      {{ qlease_gateways | map(attribute='qlease_gateway.site')
         | difference(qlease_gateways | selectattr('qlease_is_prepared', 'defined') | map(attribute='qlease_gateway.site')) }}
  run_once: true

# The new gateways need a quorum of new replicas.
- name: Require the deferred replicas
  ansible.builtin.assert:
    that: qlease_old_replicas | length <= (qlease_replica_hosts | length - 1) // 3 - qlease_fault_margin_min | int
    fail_msg: The replicas {{ qlease_old_replicas | join(', ') }} are not prepared for the upgrade, so nothing is restarted.
    quiet: true
  vars:
    qlease_old_replicas: "{{ qlease_replica_hosts | difference(ansible_play_hosts) }}"
  run_once: true
  when: ansible_play_hosts | map('extract', hostvars) | selectattr('qlease_has_prepared_replica', 'defined') | list != []

# Ansible reaches only a few hosts at a time.
- name: Choose the time of the restart
  ansible.builtin.set_fact:
    qlease_restart_time: "{{ (now().timestamp() + 10 + 2 * ansible_play_hosts | length / ansible_forks) | int }}"
  run_once: true

- name: Restart the services
  when: qlease_units != []
  vars:
    qlease_units: >-
      {{ ([qlease_replica_unit] if qlease_has_prepared_replica is defined else [])
         + (['qlease-gateway'] if qlease_has_old_gateway | bool else []) + (['qlease-agent'] if qlease_agent_checksum is defined else []) }}
  block:
    - name: Schedule the restart
      ansible.builtin.command:
        argv: >-
          {{ ['systemd-run', '--on-calendar=@' ~ qlease_restart_time, '--timer-property=AccuracySec=10ms', 'systemctl', 'try-restart'] + qlease_units }}
      changed_when: true

    - name: Wait for the restart
      ansible.builtin.shell: | # noqa: command-instead-of-module
        set -e
        while [ "$(date +%s)" -le {{ qlease_restart_time | int + 1 }} ]; do sleep 1; done
        # A timer that was created too late never fires.
        for unit in {{ qlease_units | join(' ') }}; do
          start_time=$(systemctl show $unit --property ExecMainStartTimestamp --value)
          [ "$(date --date "$start_time" +%s)" -ge {{ qlease_restart_time }} ] || systemctl try-restart $unit
        done
      environment: { TZ: UTC }
      changed_when: true

- name: Record the agent's package
  ansible.builtin.copy:
    content: "{{ {'checksum': qlease_agent_checksum} | to_json }}"
    dest: /etc/ansible/facts.d/qlease_agent.fact
    mode: "644"
  when: qlease_agent_checksum is defined

- name: Record the replica once it is ready
  ansible.builtin.include_tasks: record_service.yml
  vars:
    qlease_service: replica
  when: qlease_has_prepared_replica is defined

- name: Record the gateway once it is ready
  ansible.builtin.include_tasks: record_service.yml
  vars:
    qlease_service: gateway
  when: qlease_has_old_gateway | bool
