---
# Replaces the cluster whose ID is qlease_lost_cluster, which has lost too many data directories, by
# a new one with the same decisions. It deletes no data, and a second run resumes the first.
# docs/backups.md describes its use.
- name: Select the user
  ansible.builtin.import_playbook: select-user.yml

- name: Make a backup from the surviving replicas
  hosts: replicas
  become: true
  gather_facts: false
  tasks:
    - name: Select the backup, unless an earlier run has
      ansible.builtin.include_tasks: tasks/select_backup.yml
      when: qlease_selection_file is not exists

    - name: Give the new cluster the backup's operators, sites and gateway keys
      ansible.builtin.set_fact:
        qlease_backup_options: "{{ ['--backup-trust-bundle', qlease_lost_bundle_file, '--backup'] + qlease_selection.files }}"

- name: Remove the servers from the lost cluster
  hosts: replicas:gateways
  become: true
  gather_facts: false
  tasks:
    - name: Stop the services, and move the replica's data and keys and the trust bundle aside
      ansible.builtin.shell: |
        set -e
        grep -qsxF {{ qlease_lost_cluster_line | quote }} /etc/qlease/trust-bundle.toml || exit 0
        systemctl disable --now qlease-replica qlease-gateway
        directory=/var/lib/qlease/lost-{{ qlease_lost_cluster | quote }}
        mkdir -p "$directory"
        for path in /var/lib/qlease/data /var/lib/qlease/keys /etc/qlease/trust-bundle.toml; do
          test ! -e $path || mv -v $path "$directory"
        done
      register: qlease_removal
      changed_when: qlease_removal.stdout != ''

    - name: Move the control machine's trust bundle aside
      ansible.builtin.shell:
        chdir: "{{ qlease_directory }}"
        cmd: "! grep -qsxF {{ qlease_lost_cluster_line | quote }} trust-bundle.toml || mv -v trust-bundle.toml {{ qlease_lost_bundle_file | quote }}"
      register: qlease_bundle_move
      changed_when: qlease_bundle_move.stdout != ''
      delegate_to: localhost
      become: false
      run_once: true

- name: Create the new cluster, start the gateways and publish their addresses
  ansible.builtin.import_playbook: deploy.yml

- name: Restore the robots
  hosts: replicas
  gather_facts: false
  tasks:
    - name: Restore the backup, unless an earlier run has
      when: (qlease_recovery_directory + '/restored.json') is not exists
      delegate_to: localhost
      run_once: true
      block:
        # Each attempt lists only the robots that it adds, so each has its own file.
        - name: Restore each robot, as revoked unless the backup is complete
          ansible.builtin.command:
            chdir: "{{ qlease_recovery_directory }}"
            argv: >-
              {{ ['qlease', 'backup', 'restore', '--yes', '--trust-bundle', qlease_lost_bundle_file,
                  '--assume-no-later-revocations' if qlease_selection.is_complete else now(fmt='--unconfirmed-out=unconfirmed-%s.txt')]
                 + qlease_selection.files + qlease_operator_options }}
          register: qlease_restore
          changed_when: true

        - name: Record the result
          ansible.builtin.copy:
            content: "{{ qlease_restore.stdout }}"
            dest: "{{ qlease_recovery_directory }}/restored.json"
            mode: "644"

- name: Give the robots the new trust bundle
  hosts: robots
  become: true
  gather_facts: false
  tasks:
    - name: Replace the trust bundle, unless it is that of a third cluster
      ansible.builtin.copy:
        src: "{{ qlease_directory }}/trust-bundle.toml"
        dest: "{{ qlease_destination }}"
        mode: "644"
        validate: >-
          sh -c 'grep -qxF -e "$2" -e "$(grep "^cluster =" "$0")" "$1" || { echo "$1 is missing or belongs to another cluster" >&2; exit 1; }'
          %s {{ qlease_destination | quote }} {{ qlease_lost_cluster_line | quote }}
      vars:
        qlease_destination: "{{ qlease_agent_bundle_file | default('/etc/qlease/trust-bundle.toml') }}"

- name: Report the result
  hosts: replicas[0]
  gather_facts: false
  tasks:
    - name: Say what the new cluster holds
      ansible.builtin.debug:
        msg: >-
          Restored the state after {{ qlease_selection.decision_count }} decisions.
          Usable data directories: {{ qlease_selection.hosts | join(', ') or 'none' }}.
          {% if qlease_selection.is_complete %}That includes every acknowledged decision, assuming that at most
          {{ qlease_selection.tolerated_fault_count }} of them were faulty, truncated or rolled back.
          {% else %}Later decisions may be missing, so all robots are revoked. Check the operators, review
          {{ qlease_recovery_directory }}/unconfirmed-*.txt, and pass it to `qlease robot reinstate --ids-from`.{% endif %}
          {% if not groups.robots | default([]) %}The inventory has no group `robots`, so copy the new trust-bundle.toml to each robot.{% endif %}
