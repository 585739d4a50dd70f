---
# No replica starts before all are initialized, and none is initialized after one has started (R6).
- name: Initialize every replica, or end the run
  any_errors_fatal: true
  block:
    - name: Require every replica
      ansible.builtin.import_tasks: require_replicas.yml

    - name: Assemble the trust bundle and the genesis file
      ansible.builtin.command:
        chdir: "{{ qlease_directory }}/hosts"
        argv: >-
          {{ ['qlease', 'init', 'cluster', '--out-dir=..', '--replica']
             + qlease_replica_hosts | product(['/replica.pub']) | map('join') | list
             + qlease_backup_options | default(qlease_administrator_options + ['--approval-threshold=' ~ qlease_approval_threshold]) }}
      register: qlease_assembly
      changed_when: "'Wrote' in qlease_assembly.stdout"
      delegate_to: localhost
      become: false
      run_once: true

    - name: Install the configuration
      ansible.builtin.import_tasks: configure_service.yml

    # That of a restored cluster holds the audit log.
    - name: Copy the genesis file
      ansible.builtin.copy:
        src: "{{ qlease_directory }}/genesis.bin"
        dest: "{{ qlease_config_directory }}/genesis.bin"
        group: qlease
        mode: "640"

    # An interruption inside this command leaves an empty disk. `throttle` limits that to one replica.
    - name: Create the data directory
      ansible.builtin.command: >-
        runuser -u qlease -- qlease init replica
        --config {{ qlease_config_directory }}/replica.toml --genesis {{ qlease_config_directory }}/genesis.bin
      register: qlease_initialization
      changed_when: "'Created' in qlease_initialization.stdout"
      throttle: 1

    - name: Delete the control machine's genesis file
      ansible.builtin.file:
        path: "{{ qlease_directory }}/genesis.bin"
        state: absent
      delegate_to: localhost
      become: false
      run_once: true
