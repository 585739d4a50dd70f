---
# The part of deploy.yml and recover.yml that makes backup_host fetch each new decision.
- name: Back up on a timer
  hosts: backups
  become: true
  gather_subset: ["!all", "!min", local]
  vars:
    qlease_public_file: "{{ qlease_directory }}/hosts/{{ inventory_hostname }}/backup.pub"
    # A new host or key gets a new name.
    qlease_operator_name: backup-{{ (lookup('file', qlease_public_file) | hash('sha256'))[:8] }}
    qlease_addition: [qlease, operator, add, "{{ qlease_operator_name }}", --role=viewer, "--public-key={{ qlease_public_file }}", --reason=deployment]
  tasks:
    - name: Find the package
      ansible.builtin.import_tasks: tasks/find_package.yml

    - name: Install the package
      ansible.builtin.include_tasks: tasks/install_package.yml
      when: qlease_needs_package

    - name: Generate the missing private key on its host
      ansible.builtin.shell:
        cmd: |
          set -e
          install -d -o qlease-backup -g qlease-backup -m 700 {{ qlease_backup_directory }}
          runuser -u qlease-backup -- qlease keygen operator --out-dir {{ qlease_backup_directory }}
        creates: "{{ qlease_backup_directory }}/operator.pub"

    - name: Fetch the public key
      ansible.builtin.fetch:
        src: "{{ qlease_backup_directory }}/operator.pub"
        dest: "{{ qlease_public_file }}"
        flat: true

    - name: Copy the configuration and the trust bundle
      ansible.builtin.copy:
        src: "{{ qlease_directory }}/{{ item }}"
        dest: /etc/qlease/backups/{{ qlease_cell }}/
        mode: "644"
        directory_mode: "755"
      loop: [backup.toml, trust-bundle.toml]

    - name: Start the timer
      ansible.builtin.systemd:
        name: qlease-backup@{{ qlease_cell }}.timer
        enabled: true
        state: started

    - name: Register the key as a viewer
      delegate_to: localhost
      become: false
      when: not ansible_check_mode
      block:
        - name: List the operators
          ansible.builtin.command:
            argv: "{{ ['qlease', 'operator', 'list'] + qlease_operator_options }}"
          register: qlease_operators
          changed_when: false

        - name: Add the viewer
          when: qlease_operator_name not in (qlease_operators.stdout | from_json).operators | map(attribute='name')
          block:
            - name: Require that one administrator may add it
              ansible.builtin.assert:
                that: (qlease_operators.stdout | from_json).approval_threshold == 1
                fail_msg: >-
                  Backups start once administrators approve and submit the file of
                  `{{ (qlease_addition + qlease_operator_options[:1]) | map('quote') | join(' ') }} --propose FILE`.
                quiet: true

            - name: Submit the addition
              ansible.builtin.command:
                argv: "{{ qlease_addition + ['--yes'] + qlease_operator_options }}"
              changed_when: true

    # The first attempt can join a run that started before the key was added.
    - name: Require a successful backup
      ansible.builtin.command: systemctl start qlease-backup@{{ qlease_cell }}.service # noqa: command-instead-of-module
      register: qlease_backup
      changed_when: false
      until: qlease_backup is success
      retries: 2
      delay: 1
