---
- name: Check qlease_backup_files
  delegate_to: localhost
  become: false
  run_once: true
  when: qlease_backup_files | default([]) != []
  block:
    # A backup that precedes the bundle's epoch is shorter than any log that the bundle authenticates.
    - name: Verify your backup
      ansible.builtin.command:
        argv: "{{ ['qlease', 'backup', 'verify', '--output=json', '--trust-bundle', item.trust_bundle_file] + item.files }}"
      loop:
        - files: "{{ qlease_backup_files | default([]) | map('realpath') | list }}"
          trust_bundle_file: "{{ qlease_backup_trust_bundle_file | default(qlease_lost_bundle_file) | realpath }}"
      register: qlease_file_verification
      changed_when: false
      failed_when: qlease_file_verification.rc != 0 and 'use an earlier bundle' not in qlease_file_verification.stderr

    - name: Say why your backup is not used
      ansible.builtin.debug:
        var: qlease_file_verification.results[0].stderr_lines
      when: qlease_file_verification.results[0].rc != 0

    - name: Require a backup of the lost cluster, which the new cluster can still use
      ansible.builtin.assert:
        that:
          - qlease_summary.cluster_id == qlease_lost_cluster
          - not hostvars.localhost.qlease_has_new_cluster or qlease_summary.decision_count <= qlease_selection.decision_count | default(0)
        fail_msg: >-
          qlease_backup_files has {{ qlease_summary.decision_count }} decisions of cluster {{ qlease_summary.cluster_id }},
          expected cluster {{ qlease_lost_cluster }}.
          {% if hostvars.localhost.qlease_has_new_cluster %}The new cluster was created from {{ qlease_selection.decision_count }}. Pass a longer
          backup to `qlease backup diff`, and run the playbook without qlease_backup_files.{% endif %}
        quiet: true
      vars:
        qlease_summary: "{{ qlease_file_verification.results[0].stdout | from_json }}"
      when: qlease_file_verification.results[0].rc == 0
