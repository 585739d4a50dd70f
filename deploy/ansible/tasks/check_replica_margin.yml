---
- name: Check the fault margin
  block:
    - name: Wait until the cluster keeps its fault margin without this replica
      ansible.builtin.command:
        argv: "{{ ['qlease', 'status'] + qlease_operator_options }}"
      register: qlease_status
      changed_when: false
      until: >-
        qlease_status.rc == 0 and (qlease_status.stdout | from_json).tolerable_failure_count
        - ((qlease_status.stdout | from_json).replicas[qlease_replica.id].state == 'ready') | int
        >= qlease_fault_margin_min | int
        and (qlease_status.stdout | from_json).ready_count >= (qlease_status.stdout | from_json).quorum_size
      retries: "{{ qlease_retry_count }}"
      delay: 1
      delegate_to: localhost
      become: false
  rescue:
    - name: End the run
      ansible.builtin.fail:
        msg: >-
          Restarting {{ inventory_hostname }} would leave a fault margin below {{ qlease_fault_margin_min }}.
          Repair the replicas that `qlease status` does not show as ready, and run the playbook again.
