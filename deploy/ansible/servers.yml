---
# The part of deploy.yml that recover.yml shares: the replicas, gateways and agents.
- name: Select the user
  ansible.builtin.import_playbook: select-user.yml

- name: Inspect the hosts
  hosts: replicas:gateways
  become: true
  gather_subset: ["!all", "!min", local]
  tasks:
    - name: Read the state of the hosts and the control machine
      ansible.builtin.import_tasks: tasks/inspect.yml

    - name: Require qlease_agent_package_file
      ansible.builtin.assert:
        that: qlease_agent_package_path is file
        fail_msg: qlease_agent_package_file {{ qlease_agent_package_path }} is not a file
        quiet: true
      any_errors_fatal: true
      when: qlease_agent_package_file is defined

    - name: Require the agents' upgrade if the radio protocol changes
      ansible.builtin.assert:
        that: not qlease_has_old_gateway | bool or qlease_agent_hosts != [] or qlease_agents_upgraded | default(false) | bool
        fail_msg: >-
          After this upgrade, {{ inventory_hostname }} serves only upgraded agents. List the robots in the group `robots` and set
          qlease_agent_package_file, or upgrade them by other means at the same time and pass -e qlease_agents_upgraded=true.
        quiet: true
      any_errors_fatal: true

- name: Set up and start the replicas that are not running
  ansible.builtin.import_playbook: start-replicas.yml

# With `serial: 1`, the first failure ends the run.
- name: Upgrade the running replicas one at a time
  hosts: replicas
  serial: 1
  become: true
  gather_facts: false
  vars:
    qlease_service: replica
    qlease_is_deferred: "{{ qlease_is_replica_deferred }}"
  tasks: &upgrade_tasks
    - name: Upgrade the service if the others can replace it
      ansible.builtin.include_tasks: "tasks/{{ qlease_task_file }}"
      loop: ["check_{{ qlease_service }}_margin.yml", update_service.yml]
      loop_control:
        loop_var: qlease_task_file
      when: qlease_service in qlease_running_services and qlease_is_outdated and not qlease_is_deferred | bool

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
    qlease_is_deferred: "{{ qlease_has_old_gateway }}"
  tasks: *upgrade_tasks

- name: Prepare the other replicas if the protocols change
  hosts: replicas
  serial: 1
  become: true
  gather_facts: false
  vars:
    qlease_service: replica
  tasks:
    - name: Prepare the replica
      when: qlease_service in qlease_running_services and qlease_is_outdated and qlease_is_replica_deferred | bool
      block:
        - name: Install the package and the configuration
          ansible.builtin.include_tasks: "tasks/{{ qlease_task_file }}"
          loop: [check_replica_margin.yml, prepare_service.yml]
          loop_control:
            loop_var: qlease_task_file

        - name: Record that the replica needs a restart
          ansible.builtin.set_fact:
            qlease_has_prepared_replica: true

- name: Prepare the gateways whose protocols change
  hosts: gateways
  become: true
  gather_facts: false
  vars:
    qlease_service: gateway
  tasks:
    - name: Install the package and the configuration
      ansible.builtin.include_tasks: tasks/prepare_service.yml
      when: qlease_has_old_gateway | bool

    - name: Record that the gateway can serve the new agents
      ansible.builtin.set_fact:
        qlease_is_prepared: true

- name: Prepare the agents
  hosts: "{{ groups.robots | default('!all', true) if qlease_agent_package_file is defined else '!all' }}"
  become: true
  gather_subset: ["!all", "!min", local]
  tasks:
    - name: Compute the checksum of qlease_agent_package_file
      ansible.builtin.stat:
        path: "{{ qlease_agent_package_path }}"
        checksum_algorithm: sha256
        follow: true
      register: qlease_agent_package
      delegate_to: localhost
      become: false
      run_once: true

    - name: Install the agent's package
      ansible.builtin.include_tasks: tasks/prepare_agent.yml
      vars:
        qlease_package: "{{ qlease_agent_package }}"

- name: Restart the agents and those servers together
  hosts: "{{ 'replicas:gateways:robots' if qlease_agent_package_file is defined else 'replicas:gateways' }}"
  become: true
  gather_facts: false
  tasks:
    - name: Restart at one instant
      ansible.builtin.import_tasks: tasks/restart_together.yml
      when: qlease_agent_hosts != [] or qlease_changes_protocol | bool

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
