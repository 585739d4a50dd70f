---
# The other playbooks import this one first.
- name: Use sudo only where the SSH user is not root
  hosts: replicas:gateways:backups:robots
  gather_facts: false
  tasks:
    - name: Require a supported version of Ansible
      ansible.builtin.assert:
        that: ansible_version.full is version('2.14', '>=')
        fail_msg: ansible-core is {{ ansible_version.full }}, expected at least 2.14
        quiet: true

    # Otherwise every cell would give its trust bundle and its time to all robots.
    - name: Require a group of robots for each cell
      ansible.builtin.assert:
        that: groups.robots | difference(groups[qlease_robot_group]) == []
        fail_msg: The group `robots` has hosts of its own, expected this cell's robots in `{{ qlease_robot_group }}`
        quiet: true
      when: qlease_robot_group is defined

    - name: Read the user ID
      ansible.builtin.command: id --user
      register: qlease_user_id
      changed_when: false
      check_mode: false
      ignore_unreachable: true

    - name: Turn sudo off
      ansible.builtin.set_fact:
        ansible_become: false
      when: qlease_user_id.stdout | default('') == '0'
