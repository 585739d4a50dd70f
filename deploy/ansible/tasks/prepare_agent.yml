---
- name: Install the package
  ansible.builtin.include_tasks: install_package.yml
  when: qlease_needs_package

- name: Prepare the restart
  when: qlease_recorded.qlease_agent.checksum | default('') != qlease_package.stat.checksum
  block:
    - name: Clear the recorded checksum
      ansible.builtin.file:
        path: /etc/ansible/facts.d/qlease_agent.fact
        state: absent

    - name: Record that the agent needs a restart
      ansible.builtin.set_fact:
        qlease_agent_checksum: "{{ qlease_package.stat.checksum }}"
