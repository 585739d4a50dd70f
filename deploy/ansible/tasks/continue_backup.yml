---
# A pruned data directory can only add a part to qlease_backup_files, which its host needs for the replay.
- name: Pack the backup
  ansible.builtin.command: # noqa: command-instead-of-module
    argv: [tar, --create, --absolute-names, --verbatim-files-from, --files-from=-, "--file={{ qlease_recovery_directory }}/{{ inventory_hostname }}.tar"]
    stdin: "{{ qlease_backup_files | map('realpath') | join('\n') }}"
  changed_when: false
  delegate_to: localhost
  become: false

- name: Copy the backup
  ansible.builtin.copy:
    src: "{{ qlease_recovery_directory }}/{{ inventory_hostname }}.tar"
    dest: "{{ qlease_temporary.path }}/parts.tar"
    mode: "600"
  become: false

- name: Delete the packed backup
  ansible.builtin.file:
    path: "{{ qlease_recovery_directory }}/{{ inventory_hostname }}.tar"
    state: absent
  delegate_to: localhost
  become: false

- name: Write the decisions that follow the backup
  ansible.builtin.shell:
    executable: /bin/bash
    chdir: "{{ qlease_temporary.path }}"
    cmd: |
      set -eo pipefail
      mkdir parts
      tar --extract --no-same-owner --directory parts --file parts.tar 2>/dev/null
      mapfile -t parts < <(sed 's|^|parts|')
      mapfile -t directories <directories
      cat >trust-bundle.toml <<'END'
      {{ lookup('file', qlease_backup_trust_bundle_file | default(qlease_lost_bundle_file)) }}
      END
      qlease backup create --data-dir "${directories[@]}" --after "${parts[@]}" --trust-bundle trust-bundle.toml --out backup --output json
      chmod 644 backup
    stdin: "{{ qlease_backup_files | map('realpath') | join('\n') }}"
  register: qlease_part_export
  changed_when: qlease_part_export.stdout != ''
  failed_when: qlease_part_export.rc != 0 and 'no data directory has a usable log' not in qlease_part_export.stderr
