---
# Installs, extends and upgrades a cluster. docs/deployment.md describes its use.
- name: Select the user
  ansible.builtin.import_playbook: select-user.yml

- name: Inspect the hosts
  hosts: replicas:gateways
  become: true
  gather_subset: ["!all", "!min", local]
  tasks:
    - name: Read the state of the hosts and the control machine
      ansible.builtin.import_tasks: tasks/inspect.yml

- name: Set up and start the replicas that are not running
  hosts: replicas
  become: true
  gather_facts: false
  vars:
    qlease_service: replica
    # New keys need the signature suite of the existing cluster, or of the one that recover.yml replaces.
    qlease_suite_bundle_file: >-
      {{ qlease_directory + '/trust-bundle.toml' if qlease_has_bundle else qlease_lost_bundle_file if qlease_backup_options is defined else '' }}
    qlease_keygen_options: >-
      {{ lookup('file', qlease_suite_bundle_file) | regex_findall('(?m)^suite = "(.+)"') | map('regex_replace', '^', '--suite=') | list
         if qlease_suite_bundle_file else [] }}
  tasks:
    - name: Generate the keys
      ansible.builtin.include_tasks: tasks/keys.yml
      when: qlease_service not in qlease_running_services

    - name: Create the cluster
      ansible.builtin.include_tasks: tasks/create_cluster.yml
      when: qlease_is_new_cluster

    - name: Start the replica
      ansible.builtin.include_tasks: tasks/update_service.yml
      when: qlease_service not in qlease_running_services

# With `serial: 1`, the first failure ends the run.
- name: Upgrade the running replicas one at a time
  hosts: replicas
  serial: 1
  become: true
  gather_facts: false
  vars:
    qlease_service: replica
  tasks: &upgrade_tasks
    - name: Upgrade the service if the others can replace it
      ansible.builtin.include_tasks: "tasks/{{ qlease_task_file }}"
      loop: ["check_{{ qlease_service }}_margin.yml", update_service.yml]
      loop_control:
        loop_var: qlease_task_file
      when: qlease_service in qlease_running_services and qlease_is_outdated and qlease_is_due | default(true)

- name: Set up the sites and start the gateways that are not running
  hosts: gateways
  become: true
  gather_facts: false
  vars:
    qlease_service: gateway
    qlease_keygen_options: ["--site={{ qlease_gateway.site }}", "--name={{ inventory_hostname }}"]
  tasks:
    - name: Generate the key
      ansible.builtin.import_tasks: tasks/keys.yml

    - name: Add the missing sites, zones and gateway keys
      ansible.builtin.command:
        argv: >-
          {{ ['qlease', 'site', 'apply', qlease_deployment_file, '--hosts-dir', qlease_directory + '/hosts',
              '--reason=deployment', '--yes'] + qlease_operator_options }}
      register: qlease_application
      changed_when: qlease_application.rc == 0 and (qlease_application.stdout | from_json).additions != []
      delegate_to: localhost
      become: false
      run_once: true

    - name: Keep an address that the robots know
      ansible.builtin.import_tasks: tasks/check_gateway_addresses.yml

    - name: Start the gateway
      ansible.builtin.include_tasks: tasks/update_service.yml
      when: qlease_service not in qlease_running_services

- name: Upgrade the running gateways one at a time
  hosts: gateways
  serial: 1
  become: true
  gather_facts: false
  vars:
    qlease_service: gateway
    qlease_is_due: "{{ not qlease_waits_for_agents }}"
  tasks: *upgrade_tasks

- name: Find the gateways that can serve the new agents
  hosts: "{{ 'gateways' if qlease_agent_package_file is defined else '!all' }}"
  gather_facts: false
  tasks:
    # A site's only gateway is upgraded after the agents.
    - name: Check the readiness of a gateway that has the new peer protocol
      ansible.builtin.uri:
        url: http://{{ qlease_gateway.monitoring_address }}/readyz
        use_proxy: false
      register: qlease_gateway_readiness
      failed_when: false
      check_mode: false
      when: not qlease_waits_for_agents or not qlease_gateway.other_hosts

- name: Upgrade the agents and restart them together
  hosts: "{{ groups.robots | default('!all') if qlease_agent_package_file is defined else '!all' }}"
  become: true
  gather_subset: ["!all", "!min", local]
  tasks:
    # A gateway that failed in an earlier play has no result. One that --limit excludes has no qlease_user_id.
    - name: Require such a gateway at every site
      ansible.builtin.assert:
        that: qlease_unserved_sites == []
        fail_msg: >-
          The sites {{ qlease_unserved_sites | join(', ') }} have no ready gateway with the new peer protocol, so no agent is upgraded.
          Repair their gateways, or exclude those and their robots with --limit.
        quiet: true
      vars:
        qlease_gateways: "{{ groups.gateways | map('extract', hostvars) | selectattr('qlease_user_id', 'defined') | list }}"
        qlease_unserved_sites: >-
          {{ qlease_gateways | map(attribute='qlease_gateway.site') | difference(qlease_gateways
             | selectattr('qlease_gateway_readiness.status', 'defined') | selectattr('qlease_gateway_readiness.status', 'eq', 200)
             | map(attribute='qlease_gateway.site')) }}
      run_once: true

    - name: Upgrade the agent
      ansible.builtin.import_tasks: tasks/update_agent.yml

- name: Upgrade the gateways that served the old agents one at a time
  hosts: gateways
  serial: 1
  become: true
  gather_facts: false
  vars:
    qlease_service: gateway
    qlease_is_due: "{{ qlease_waits_for_agents }}"
    qlease_agent_results: "{{ groups.robots | default([]) | map('extract', hostvars) | map(attribute='qlease_is_agent_current', default=false) }}"
  pre_tasks:
    - name: Require upgraded agents
      ansible.builtin.assert:
        that: qlease_agents_upgraded | default(false) | bool or (qlease_agent_results != [] and qlease_agent_results is all)
        fail_msg: >-
          {{ inventory_hostname }} still serves the old agents of its site. Upgrade them, with the group `robots` and
          qlease_agent_package_file, or by other means and then pass -e qlease_agents_upgraded=true.
        quiet: true
      when: qlease_is_due
  tasks: *upgrade_tasks

- name: Publish the gateway addresses
  hosts: gateways
  gather_facts: false
  tasks:
    # Otherwise robots could be sent from a working gateway to one that has failed to start.
    - name: Publish only if every gateway has been set up
      when: ansible_play_hosts | length == groups.gateways | length
      delegate_to: localhost
      run_once: true
      block:
        - name: Read the published addresses
          ansible.builtin.command:
            argv: "{{ ['qlease', 'site', 'gateways'] + qlease_operator_options }}"
          register: qlease_old_addresses
          changed_when: false

        - name: Publish the addresses that differ
          ansible.builtin.command:
            argv: "{{ ['qlease', 'site', 'set-gateways', '--skip-check', '--reason=deployment'] + qlease_operator_options }}"
          register: qlease_new_addresses
          changed_when: qlease_new_addresses.stdout != qlease_old_addresses.stdout
