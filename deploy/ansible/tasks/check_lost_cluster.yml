---
- name: Require a replica that belongs to no other cluster
  ansible.builtin.shell: |
    test ! -e {{ qlease_bundle_file }} || grep -qxF {{ qlease_lost_cluster_line | quote }} {{ qlease_bundle_file }} ||
      { echo {{ qlease_bundle_file }} is not of cluster {{ qlease_lost_cluster | quote }} >&2; exit 1; }
  changed_when: false
  any_errors_fatal: true

- name: Check that the cluster is lost
  delegate_to: localhost
  become: false
  run_once: true
  block:
    - name: Copy back the trust bundle that an interrupted run has moved aside
      ansible.builtin.copy:
        src: "{{ qlease_lost_bundle_file }}"
        dest: "{{ qlease_directory }}/trust-bundle.toml"
        mode: "644"
        force: false
      when: qlease_lost_bundle_file is exists

    - name: Require a command line that can restore
      ansible.builtin.command: qlease init cluster --help
      register: qlease_help
      changed_when: false
      failed_when: "'--single-cluster' not in qlease_help.stdout"

    - name: Require the administrators' public keys
      ansible.builtin.assert:
        that: item.split('=', 2)[2] is file
        fail_msg: "{{ item.split('=', 2)[2] }} is not a file"
        quiet: true
      loop: "{{ qlease_administrator_options if qlease_replace_operators | default(false) | bool else [] }}"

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

    # Replicas that are fetching the audit log, or are cut off from each other, are intact but not ready.
    - name: Try a read
      ansible.builtin.command:
        argv: "{{ ['qlease', 'site', 'list'] + qlease_operator_options }}"
      register: qlease_read
      changed_when: false
      failed_when: qlease_read.rc not in [0, 5]

    - name: Require that no quorum answers
      ansible.builtin.assert:
        that: qlease_read.rc != 0
        fail_msg: A quorum of replicas still has the state of cluster {{ qlease_lost_cluster }}. Repair what `qlease status` reports.
        quiet: true

    - name: Keep the trust bundle
      ansible.builtin.copy:
        src: "{{ qlease_directory }}/trust-bundle.toml"
        dest: "{{ qlease_recovery_directory }}/"
        mode: "644"

# An unreachable replica could hold the last revocation.
- name: Require every replica before any is stopped
  ansible.builtin.import_tasks: require_replicas.yml
