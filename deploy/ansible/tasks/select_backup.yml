---
# Each replica compacts its own data directory, so that only backups cross the network. The control
# machine trusts none of them: it verifies each, and selects the longest.
- name: Check that the cluster is lost
  delegate_to: localhost
  become: false
  run_once: true
  block:
    - name: Read the cluster's status
      ansible.builtin.command:
        argv: "{{ ['qlease', 'status'] + qlease_operator_options }}"
      register: qlease_status
      changed_when: false
      failed_when: qlease_status.rc not in [0, 5]

    - name: Require the right cluster, without a quorum
      ansible.builtin.assert:
        that: qlease_health.cluster_id == qlease_lost_cluster and not qlease_health.has_quorum
        fail_msg: >-
          Cluster {{ qlease_health.cluster_id }} has {{ qlease_health.ready_count }} ready replicas,
          expected cluster {{ qlease_lost_cluster }} without a quorum.
        quiet: true
      vars:
        qlease_health: "{{ qlease_status.stdout | from_json }}"

    - name: Keep the trust bundle
      ansible.builtin.copy:
        src: "{{ qlease_directory }}/trust-bundle.toml"
        dest: "{{ qlease_recovery_directory }}/"
        mode: "644"

# An unreachable replica could hold the last revocation, so it ends the run.
- name: Read every replica's data directory
  any_errors_fatal: true
  block:
    # It belongs to the login user, because `fetch` with `become` would load the file into memory.
    - name: Create a temporary directory
      ansible.builtin.tempfile:
        path: /var/tmp
        state: directory
      become: false
      register: qlease_temporary

    - name: Stop the replica, and make a backup if it has a usable log
      ansible.builtin.shell:
        chdir: "{{ qlease_temporary.path }}"
        cmd: |
          set -e
          cat >trust-bundle.toml
          test -d /var/lib/qlease/data || exit 0
          systemctl stop qlease-replica
          qlease backup create --data-dir /var/lib/qlease/data --trust-bundle trust-bundle.toml --out backup --output json
          chmod 644 backup
        stdin: "{{ lookup('file', qlease_lost_bundle_file) }}"
      register: qlease_export
      changed_when: qlease_export.stdout != ''
      failed_when: qlease_export.rc != 0 and 'no data directory has a usable log' not in qlease_export.stderr

    - name: Say why the data directory is not usable
      ansible.builtin.debug:
        var: qlease_export.stderr_lines
      when: qlease_export.rc != 0

    - name: Fetch the backup
      ansible.builtin.fetch:
        src: "{{ qlease_temporary.path }}/backup"
        dest: "{{ qlease_recovery_directory }}/{{ inventory_hostname }}.archive"
        flat: true
      become: false
      when: qlease_export.stdout != ''

    - name: Delete the temporary directory
      ansible.builtin.file:
        path: "{{ qlease_temporary.path }}"
        state: absent

- name: Select the longest backup
  delegate_to: localhost
  become: false
  run_once: true
  block:
    - name: Verify the replicas' backups, and yours
      ansible.builtin.command:
        argv: "{{ ['qlease', 'backup', 'verify', '--output=json', '--trust-bundle', qlease_lost_bundle_file] + item.files }}"
      loop: "{{ lookup('template', 'backup_sources.json.j2') | from_yaml }}"
      register: qlease_verification
      changed_when: false
      failed_when: qlease_verification.rc != 0 and item.host is none

    - name: Require a backup
      ansible.builtin.assert:
        that: qlease_verification.results | default([]) | selectattr('rc', 'eq', 0) | list != []
        fail_msg: No data directory is usable. Set qlease_backup_files to the parts of your last backup.
        quiet: true

    - name: Record the selection
      ansible.builtin.template:
        src: backup_selection.json.j2
        dest: "{{ qlease_selection_file }}"
        mode: "644"
