---
# Needs the generated inventory, and one of yours with the group `robots`, or `robots_CELL` for each cell.
- name: Select the user
  ansible.builtin.import_playbook: select-user.yml

- name: Give the robots the cluster's time sources
  hosts: robots
  become: true
  gather_facts: false
  vars:
    qlease_chrony_directory: "{{ qlease_directory }}/robots"
  tasks:
    - name: Require time servers
      ansible.builtin.assert:
        that: qlease_time_servers != []
        fail_msg: time_servers is empty in the deployment file, expected at least one host

    - name: Configure chrony
      ansible.builtin.import_tasks: tasks/chrony.yml
