---
- name: Wait until the service is ready
  ansible.builtin.uri:
    url: http://{{ qlease_server.monitoring_address }}/readyz
    use_proxy: false
  register: qlease_readiness
  until: qlease_readiness.status == 200
  retries: "{{ qlease_retry_count }}"
  delay: 1

- name: Record the revision
  ansible.builtin.copy:
    content: "{{ {'revision': qlease_revision, 'time_servers': qlease_clock_revision, 'radio_protocol': qlease_radio_protocol} | to_json }}"
    dest: /etc/ansible/facts.d/{{ qlease_server.record }}.fact
    mode: "644"
