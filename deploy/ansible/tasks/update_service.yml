---
- name: Install the package and the configuration
  ansible.builtin.import_tasks: prepare_service.yml

- name: Restart the service
  ansible.builtin.systemd:
    name: "{{ qlease_server.unit }}"
    enabled: true
    state: restarted

- name: Record the service once it is ready
  ansible.builtin.import_tasks: record_service.yml
