---
- name: Apply qlease_confirm_robots to the selection of an earlier run
  when: qlease_confirm_robots | default(false) | bool and qlease_selection.is_complete
  block:
    - name: Count the active robots
      ansible.builtin.command:
        argv: "{{ ['qlease', 'site', 'list'] + qlease_operator_options }}"
      register: qlease_sites
      changed_when: false

    - name: Require that no robot is active
      ansible.builtin.assert:
        that: qlease_sites.stdout | from_json | map(attribute='active_count') | sum == 0
        fail_msg: >-
          qlease_confirm_robots is true, but an earlier run has restored robots as active.
          Revoke those that you cannot confirm, and run the playbook without the option.
        quiet: true

    - name: Record the option
      ansible.builtin.copy:
        content: "{{ qlease_selection | combine({'confirms_robots': true, 'is_complete': false}) | to_nice_json }}"
        dest: "{{ qlease_selection_file }}"
        mode: "644"

- name: Restore the backup, unless an earlier run has
  when: (qlease_recovery_directory + '/restored.json') is not exists
  block:
    # The list of an earlier attempt can be of a shorter backup, and name robots that were revoked later.
    - name: Restore each robot, as revoked unless the backup is complete
      ansible.builtin.shell:
        chdir: "{{ qlease_recovery_directory }}"
        cmd: >-
          rm -f unconfirmed-*.txt &&
          {{ (['qlease', 'backup', 'restore', '--yes', '--trust-bundle', qlease_selection_bundle_file,
               '--assume-no-later-revocations' if qlease_selection.is_complete else '--unconfirmed-out=unconfirmed-robots.txt']
              + qlease_selection.files + qlease_operator_options) | map('quote') | join(' ') }}
      register: qlease_restore
      changed_when: true
      # Exit code 3 with a summary means that only removals were skipped. A repetition would skip them again.
      failed_when: qlease_restore.rc not in [0, 3] or 'unconfirmed_count' not in qlease_restore.stdout

    - name: Record the skipped removals
      ansible.builtin.copy:
        content: "{{ qlease_restore.stderr }}\n"
        dest: "{{ qlease_recovery_directory }}/skipped-removals.txt"
        mode: "644"
      when: qlease_restore.rc == 3

    - name: Record the result
      ansible.builtin.copy:
        content: "{{ qlease_restore.stdout }}"
        dest: "{{ qlease_recovery_directory }}/restored.json"
        mode: "644"
