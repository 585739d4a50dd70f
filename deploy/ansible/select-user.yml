---
# The other playbooks import this one first.
- name: Use sudo only where the SSH user is not root
  hosts: all
  gather_facts: false
  tasks:
    - name: Require a supported version of Ansible
      ansible.builtin.assert:
        that: ansible_version.full is version('2.14', '>=')
        fail_msg: ansible-core is {{ ansible_version.full }}, expected at least 2.14
        quiet: true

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
