---
# Replaces the cluster whose ID is qlease_lost_cluster, which has lost too many data directories, by
# a new one with the same decisions. It deletes no data, and a second run resumes the first.
# docs/backups.md describes its use.
- name: Select the user
  ansible.builtin.import_playbook: select-user.yml

- name: Fetch the backup from backup_host
  hosts: replicas:backups
  become: true
  gather_facts: false
  vars:
    qlease_guard: fetch_backup
  tasks:
    - name: Require the lost cluster's ID
      ansible.builtin.assert:
        that: qlease_lost_cluster | default('') | string is match('[0-9a-f]+$')
        fail_msg: Pass -e qlease_lost_cluster=CLUSTER_ID, with the ID that `qlease status` prints, or name this cell in qlease_lost_clusters.
        quiet: true
      any_errors_fatal: true

    - name: Fetch the backup, unless you have passed one
      ansible.builtin.include_tasks: tasks/fetch_backup.yml
      when: groups.backups | intersect(ansible_play_hosts_all) != [] and qlease_backup_files == []

    - name: Record the transfer's success
      ansible.builtin.import_tasks: tasks/record_guard.yml

- name: Require the result of backup_host
  ansible.builtin.import_playbook: require-guard.yml
  vars:
    qlease_guard: fetch_backup

- name: Make a backup from the surviving replicas
  hosts: replicas
  become: true
  gather_subset: ["!all", "!min", local]
  vars:
    qlease_guard: select_backup
  tasks:
    # Until the new cluster exists, the old one can have made decisions since an earlier run.
    - name: Find out whether an earlier run has created the new cluster
      ansible.builtin.set_fact:
        qlease_has_new_cluster: >-
          {{ qlease_selection_file is exists and (qlease_directory + '/trust-bundle.toml') is exists
             and qlease_lost_cluster_line not in lookup('file', qlease_directory + '/trust-bundle.toml').splitlines() }}
      delegate_to: localhost
      delegate_facts: true
      run_once: true

    - name: Check that the cluster is lost
      ansible.builtin.include_tasks: tasks/check_lost_cluster.yml
      when: not hostvars.localhost.qlease_has_new_cluster

    - name: Require that no replica has returned to the old cluster
      ansible.builtin.shell: |
        ! grep -qsxF {{ qlease_lost_cluster_line | quote }} {{ qlease_bundle_file }} ||
          { echo "this replica has the old trust bundle, but the control machine has that of a new cluster" >&2; exit 1; }
      changed_when: false
      any_errors_fatal: true
      when: hostvars.localhost.qlease_has_new_cluster

    - name: Verify your backup
      ansible.builtin.import_tasks: tasks/verify_backup_files.yml

    - name: Select the backup
      ansible.builtin.include_tasks: tasks/select_backup.yml
      when: not hostvars.localhost.qlease_has_new_cluster

    - name: Start the new cluster from the backup
      ansible.builtin.set_fact:
        qlease_backup_options: >-
          {{ ['--backup-trust-bundle', qlease_selection_bundle_file, '--backup'] + qlease_selection.files
             + (qlease_administrator_options + ['--approval-threshold=' ~ qlease_approval_threshold] if qlease_selection.replaces_operators else [])
             + ['--with-other-cells' if qlease_has_other_cells | bool else '--single-cluster']
             + ['--assume-no-later-revocations' if qlease_selection.keeps_active_robots else '--unconfirmed-out=' ~ qlease_unconfirmed_file] }}

    - name: Record the selection's success
      ansible.builtin.import_tasks: tasks/record_guard.yml

- name: Require a backup of a lost cluster
  ansible.builtin.import_playbook: require-guard.yml
  vars:
    qlease_guard: select_backup

- name: Remove the servers from the lost cluster
  hosts: replicas:gateways
  become: true
  gather_facts: false
  vars:
    qlease_guard: leave_lost_cluster
  tasks:
    - name: Stop the services, and move their files aside
      ansible.builtin.import_tasks: tasks/leave_lost_cluster.yml

    - name: Record the removal's success
      ansible.builtin.import_tasks: tasks/record_guard.yml

- name: Require that the lost cluster has no replica
  ansible.builtin.import_playbook: require-guard.yml
  vars:
    qlease_guard: leave_lost_cluster

- name: Create the new cluster, start the gateways and publish their addresses
  ansible.builtin.import_playbook: servers.yml

- name: Check the new cluster
  hosts: replicas
  gather_facts: false
  vars:
    qlease_guard: check_new_cluster
  tasks:
    - name: Read from a quorum
      ansible.builtin.command:
        argv: "{{ ['qlease', 'site', 'list'] + qlease_operator_options }}"
      changed_when: false
      delegate_to: localhost
      run_once: true

    # If another cell is lost too, the rest of this recovery must still run. The last play reports the failure.
    - name: Repeat the moves between cells that the backup lacks
      ansible.builtin.command:
        argv: "{{ ['qlease', 'cell', 'reconcile', '--cell', qlease_cell, '--reason=recovery', '--yes'] + qlease_fleet_options }}"
      register: qlease_reconciliation
      changed_when: qlease_reconciliation.rc == 0 and qlease_reconciliation.stdout | from_json != []
      failed_when: false
      delegate_to: localhost
      run_once: true
      when: qlease_has_other_cells | bool

    # A reinstatement of such an ID would lift a revocation in its new cell, or that of its reconciliation.
    - name: Remove the robots that have moved from the unconfirmed ones
      ansible.builtin.lineinfile:
        path: "{{ qlease_unconfirmed_file }}"
        regexp: "^{{ item.id | regex_escape }}$"
        state: absent
      loop: "{{ qlease_reconciliation.stdout | from_json if qlease_reconciliation.rc | default(1) == 0 else [] }}"
      when: item.kind != 'unfinished'
      delegate_to: localhost
      run_once: true

    - name: Record the check's success
      ansible.builtin.import_tasks: tasks/record_guard.yml

- name: Require a working cluster
  ansible.builtin.import_playbook: require-guard.yml
  vars:
    qlease_guard: check_new_cluster

- name: Give the robots the new trust bundle
  hosts: robots
  become: true
  gather_facts: false
  vars:
    qlease_destination: "{{ qlease_agent_bundle_file | default('/etc/qlease/trust-bundle.toml') }}"
    # After a move between cells, this names the robot's cluster.
    qlease_move_file: "{{ qlease_agent_state_directory | default('/var/lib/qlease-agent') }}/current-cell.toml"
  tasks:
    - name: Compare the trust bundles
      ansible.builtin.import_tasks: tasks/compare_trust_bundles.yml

    - name: Replace the trust bundle, unless it is newer or that of a third cluster
      ansible.builtin.copy:
        src: "{{ qlease_directory }}/trust-bundle.toml"
        dest: "{{ qlease_destination }}"
        mode: "644"
        validate: >-
          sh -c 'file=$1; ! grep -qsxF "installed_$(grep -s "^cluster =" "$1")" "$3" || file=$3;
          grep -qxF -e "$2" -e "$(grep "^cluster =" "$0")" "$file" || { echo "$file is missing or belongs to another cluster" >&2; exit 1; }'
          %s {{ qlease_destination | quote }} {{ qlease_lost_cluster_line | quote }} {{ qlease_move_file | quote }}
      when: not qlease_has_newer_bundle | bool

- name: Report the result
  hosts: replicas
  gather_facts: false
  tasks:
    - name: Say what the new cluster holds
      ansible.builtin.debug:
        msg: >-
          Restored the state after {{ qlease_selection.decision_count }} decisions.
          Usable data directories: {{ qlease_selection.hosts | join(', ') or 'none' }}.
          {% if qlease_selection.is_complete %}That includes every acknowledged decision, assuming that at most
          {{ qlease_selection.tolerated_fault_count }} of them were faulty, truncated or rolled back.
          {% else %}Later decisions may be missing; the backup ends at {{ qlease_selection.ends_at or 'an unknown time' }}.{% endif %}
          {% if qlease_selection.keeps_active_robots %}Its active robots are active{{ ' after the reconciliation' if qlease_has_other_cells | bool else '' }}.
          {% else %}Its active robots are revoked until confirmed. Review {{ qlease_unconfirmed_file }},
          and pass it to `qlease robot reinstate --ids-from`.{% endif %}
          {% if qlease_reconciliation.rc | default(0) != 0 %}No robot of the backup is active until you repeat `qlease cell reconcile --cell {{ qlease_cell }}`,
          which has failed: {{ qlease_reconciliation.stderr }}{% endif %}
          {% if qlease_robot_group is defined %}Run `qlease cell register`.{% endif %}
          Check the operators and gateway keys, because any that was removed after the backup is valid again.
          {% if not groups.robots | default([]) %}The inventory has no group `robots`, so copy the new trust-bundle.toml to each robot.{% endif %}
      run_once: true

- name: Start a new series of backups
  ansible.builtin.import_playbook: backups.yml
