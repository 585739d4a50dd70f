---
- name: Record that the guard has passed
  ansible.builtin.set_fact:
    qlease_passed_guard: "{{ qlease_guard }}"
  delegate_to: localhost
  delegate_facts: true
  run_once: true
