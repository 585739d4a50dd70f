---
# The control machine verifies these files with its own trust bundle, so backup_host is not trusted.
- name: Fetch the lost cluster's backup
  when: "'backups' in group_names"
  vars:
    qlease_fetch_directory: "{{ qlease_recovery_directory }}/off-site"
  block:
    # It belongs to the login user, because `fetch` with `become` would load the file into memory.
    - name: Create a temporary file
      ansible.builtin.tempfile:
        path: /var/tmp
      become: false
      register: qlease_temporary
      changed_when: false

    - name: Pack the parts, if the host has any
      ansible.builtin.shell:
        executable: /bin/bash
        cmd: |
          set -eo pipefail
          shopt -s nullglob
          cd {{ qlease_backup_directory }}/{{ qlease_lost_cluster | quote }} 2>/dev/null || exit 0
          days=(*.archive)
          [[ $days ]] || exit 0
          parts=("${days[@]}" "after-${days[-1]%.archive}"/*.archive)
          tar --create "${parts[@]}" | dd of={{ qlease_temporary.path | quote }} conv=nocreat status=none
          printf '%s\n' "${parts[@]}"
      environment: { LC_ALL: C }
      register: qlease_parts
      changed_when: false

    - name: Fetch and unpack the parts
      when: qlease_parts.stdout_lines != []
      become: false
      block:
        - name: Fetch the parts
          ansible.builtin.fetch:
            src: "{{ qlease_temporary.path }}"
            dest: "{{ qlease_fetch_directory }}/parts.tar"
            flat: true
          changed_when: false

        - name: Unpack the parts
          ansible.builtin.command: # noqa: command-instead-of-module
            cmd: tar --extract --no-same-owner --no-same-permissions --file parts.tar
            chdir: "{{ qlease_fetch_directory }}"
          changed_when: false
          delegate_to: localhost

    - name: Delete the temporary file
      ansible.builtin.file:
        path: "{{ qlease_temporary.path }}"
        state: absent
      changed_when: false

    - name: Record the parts
      ansible.builtin.set_fact:
        qlease_fetched_backups: >-
          {{ [qlease_fetch_directory + '/'] | product(qlease_parts.stdout_lines | select('match', '(after-[0-9]+/)?[0-9a-z]+[.]archive$'))
             | map('join') | list }}
      delegate_to: localhost
      delegate_facts: true

- name: Require the result of backup_host
  ansible.builtin.assert:
    that: hostvars.localhost.qlease_fetched_backups is defined
    fail_msg: backup_host {{ groups.backups[0] }} has failed. To recover without its backup, pass --limit '!backups'.
    quiet: true
