---
- name: Wait until the site's other gateways are ready
  ansible.builtin.uri:
    url: http://{{ hostvars[item].qlease_gateway.monitoring_address }}/readyz
    use_proxy: false
  loop: "{{ qlease_gateway.other_hosts }}"
  delegate_to: "{{ item }}"
  register: qlease_other_readiness
  until: qlease_other_readiness.status | default(0) == 200
  retries: "{{ qlease_retry_count }}"
  delay: 1
