---
# After a play fails, Ansible can continue with the hosts of other plays. This fails all of them, unless
# tasks/record_guard.yml has recorded qlease_guard.
- name: End the run if a guard has not passed
  hosts: replicas:gateways:backups:robots
  gather_facts: false
  tasks:
    - name: Require the guard {{ qlease_guard }}
      ansible.builtin.assert:
        that: hostvars.localhost.qlease_passed_guard | default('') == qlease_guard
        fail_msg: The step {{ qlease_guard }} has failed above, so the run ends.
        quiet: true
