---
# Each replica compacts its own data directory, so that only backups cross the network. The control
# machine trusts none of them: it verifies each, and selects the longest.
- name: Find the package
  ansible.builtin.import_tasks: inspect.yml

- name: Install the package, which a new host with a surviving disk lacks
  ansible.builtin.include_tasks: install_package.yml
  when: qlease_needs_package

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

    # Data that an earlier run moved aside is current only while the host has no trust bundle.
    - name: Stop the replica, and make a backup if it has a usable log
      ansible.builtin.shell:
        chdir: "{{ qlease_temporary.path }}"
        cmd: |
          set -e
          cat >trust-bundle.toml
          systemctl stop {{ qlease_replica_unit }}
          name=lost-{{ qlease_lost_cluster | quote }}
          for path in {{ qlease_state_directory }}/data {{ qlease_state_directory }}/data/"$name"* {{ qlease_state_directory }}/"$name"/data*; do
            test ! -d "$path" || set -- "$@" "$path"
            test ! -e {{ qlease_bundle_file }} || break
          done
          test -n "$*" || exit 0
          printf '%s\n' "$@" >directories
          qlease backup create --data-dir "$@" --trust-bundle trust-bundle.toml --out backup --output json
          chmod 644 backup
        stdin: "{{ lookup('file', qlease_lost_bundle_file) }}"
      register: qlease_whole_export
      changed_when: qlease_whole_export.stdout != ''
      failed_when: qlease_whole_export.rc != 0 and 'no data directory has a usable log' not in qlease_whole_export.stderr

    - name: Continue the backup, if the log is pruned
      ansible.builtin.import_tasks: continue_backup.yml
      when: qlease_backup_files != [] and 'log is pruned' in qlease_whole_export.stderr

    - name: Record the result
      ansible.builtin.set_fact:
        qlease_export: "{{ qlease_part_export if qlease_part_export.rc is defined else qlease_whole_export }}"
        qlease_export_suffix: "{{ 'part' if qlease_part_export.rc is defined else 'archive' }}"

    - name: Say why the data directory is not usable
      ansible.builtin.debug:
        msg: "{{ qlease_export.stderr_lines if qlease_export.rc != 0 else (qlease_export.stdout | from_json).directories }}"
      when: qlease_export.rc != 0 or qlease_export.stdout != '' and qlease_usable_directories == []

    # The name has the length, so that no run overwrites a longer backup.
    - name: Fetch the backup
      ansible.builtin.fetch:
        src: "{{ qlease_temporary.path }}/backup"
        dest: "{{ qlease_recovery_directory }}/{{ inventory_hostname }}-{{ qlease_decision_count }}.{{ qlease_export_suffix }}"
        flat: true
      vars:
        qlease_decision_count: "{{ (qlease_export.stdout | from_json).decision_count | int }}"
      become: false
      register: qlease_fetch
      when: qlease_export.stdout != ''

    - name: Delete the temporary directory
      ansible.builtin.file:
        path: "{{ qlease_temporary.path }}"
        state: absent

- name: Require every replica's result
  ansible.builtin.import_tasks: require_replicas.yml

- name: Select the longest backup
  delegate_to: localhost
  become: false
  run_once: true
  block:
    - name: List the replicas' backups of this and earlier runs
      ansible.builtin.find:
        paths: ["{{ qlease_recovery_directory }}"]
        patterns: ["*.archive", "*.part"]
      register: qlease_archives

    - name: Verify the replicas' backups
      ansible.builtin.command:
        argv: "{{ ['qlease', 'backup', 'verify', '--output=json', '--trust-bundle', item.trust_bundle_file] + item.files }}"
      loop: "{{ lookup('template', 'backup_sources.json.j2') | from_yaml }}"
      register: qlease_verification
      changed_when: false
      failed_when: false

    - name: Require a backup
      ansible.builtin.assert:
        that: qlease_verified_backups != []
        fail_msg: >-
          No data directory is usable. Set qlease_backup_files to the parts of your last backup, and
          qlease_backup_trust_bundle_file to the cluster's first trust bundle.
        quiet: true

    - name: Record the selection
      ansible.builtin.template:
        src: backup_selection.json.j2
        dest: "{{ qlease_selection_file }}"
        mode: "644"
