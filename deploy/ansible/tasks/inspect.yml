---
- name: Find the running services
  ansible.builtin.command: systemctl is-active {{ qlease_replica_unit }} qlease-gateway # noqa: command-instead-of-module
  register: qlease_unit_states
  changed_when: false
  failed_when: qlease_unit_states.stdout_lines | length != 2
  check_mode: false

- name: Find the package
  ansible.builtin.import_tasks: find_package.yml

- name: Record the state at the start of the run
  ansible.builtin.set_fact:
    qlease_running_services: "{{ ['replica', 'gateway'] | zip(qlease_unit_states.stdout_lines) | selectattr(1, 'eq', 'active') | map('first') | list }}"
    qlease_has_bundle: "{{ (qlease_directory + '/trust-bundle.toml') is exists }}"
    # genesis.bin exists only until every replica has been initialized.
    qlease_is_new_cluster: "{{ (qlease_directory + '/trust-bundle.toml') is not exists or (qlease_directory + '/genesis.bin') is exists }}"

# Only recover.yml sets qlease_backup_options, which start a new cluster from the backup.
- name: Refuse to create a cluster during an unfinished recovery
  ansible.builtin.shell:
    chdir: "{{ qlease_directory }}"
    cmd: |
      for directory in lost-*; do
        test -e "$directory/backup.json" || continue
        echo "the recovery in $PWD/$directory may be unfinished; run recover.yml again, or move that directory away to create an empty cluster" >&2
        exit 1
      done
  changed_when: false
  check_mode: false
  delegate_to: localhost
  become: false
  run_once: true
  any_errors_fatal: true
  when: qlease_is_new_cluster and hostvars[qlease_replica_hosts[0]].qlease_backup_options is not defined

- name: Refuse to create a second cluster (R6)
  when: not qlease_has_bundle
  any_errors_fatal: true
  block:
    - name: Look for a trust bundle on the host
      ansible.builtin.stat:
        path: "{{ qlease_bundle_file }}"
      register: qlease_host_bundle

    - name: Require a host that belongs to no cluster
      ansible.builtin.assert:
        that: not qlease_host_bundle.stat.exists and qlease_running_services == []
        fail_msg: >-
          {{ inventory_hostname }} already belongs to a cluster. Copy an operator's trust-bundle.toml
          to {{ qlease_directory }} and run the playbook again.
        quiet: true
