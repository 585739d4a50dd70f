---
- name: Read the addresses that the robots know
  ansible.builtin.command:
    argv: "{{ ['qlease', 'site', 'gateways'] + qlease_operator_options }}"
  register: qlease_known_addresses
  changed_when: false
  delegate_to: localhost
  become: false
  run_once: true

# A robot learns a new address only at a known one. A published host outside the inventory may be dead.
- name: Refuse to change the port of every published gateway of a site
  ansible.builtin.assert:
    that: >-
      qlease_published == [] or qlease_published | intersect(qlease_addresses) != []
      or qlease_published | map('regex_replace', ':[0-9]+$', '') | intersect(qlease_hosts) == []
    fail_msg: >-
      The robots of {{ qlease_gateway.site }} know only {{ qlease_published | join(', ') }}. Change one port at a time. For a site's only gateway, first run
      `qlease site set-gateways {{ ([qlease_gateway.site] + qlease_published + qlease_addresses) | map('quote') | join(' ') }} --skip-check`
      and wait until every robot has been running for a minute.
    quiet: true
  vars:
    qlease_published: "{{ (qlease_known_addresses.stdout | from_json).get(qlease_gateway.site, []) }}"
    qlease_addresses: "{{ ([inventory_hostname] + qlease_gateway.other_hosts) | map('extract', hostvars, ['qlease_gateway', 'address']) | list }}"
    qlease_hosts: "{{ qlease_addresses | map('regex_replace', ':[0-9]+$', '') | list }}"
  when: not ansible_check_mode
