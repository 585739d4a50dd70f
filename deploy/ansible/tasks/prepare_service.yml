---
# After a failure below, the host must count as outdated for the former deployment file too.
- name: Clear the recorded revision
  ansible.builtin.copy:
    content: "{{ qlease_record | combine({'revision': '', 'time_servers': qlease_clock_revision if qlease_has_time_servers else []}) | to_json }}"
    dest: /etc/ansible/facts.d/{{ qlease_server.record }}.fact
    mode: "644"
  vars:
    qlease_has_time_servers: "{{ qlease_record.time_servers | default([]) == qlease_clock_revision }}"
  when: qlease_record != {} and qlease_is_outdated

- name: Install the package
  ansible.builtin.include_tasks: install_package.yml
  when: qlease_needs_package

# A restart of chrony can step the clock, so it needs the same fault margin as that of the service.
- name: Configure chrony
  ansible.builtin.include_tasks: chrony.yml
  when: qlease_clock_revision not in [[], qlease_record.time_servers | default([])]

- name: Install the configuration
  ansible.builtin.import_tasks: configure_service.yml

# The keys, the trust bundle or the package can have changed without the configuration.
- name: Check that the service can start
  ansible.builtin.command: qlease config validate {{ qlease_config_directory }}/{{ qlease_service }}.toml
  changed_when: false
