---
- name: Compare the trust bundles
  ansible.builtin.import_tasks: compare_trust_bundles.yml
  vars:
    qlease_destination: /etc/qlease/trust-bundle.toml

- name: Copy the trust bundle, unless the host has a newer one or that of another cluster
  ansible.builtin.copy:
    src: "{{ qlease_directory }}/trust-bundle.toml"
    dest: /etc/qlease/trust-bundle.toml
    mode: "644"
    validate: >-
      sh -c 'test ! -e "$1" || grep -qxF "$(grep "^cluster =" "$0")" "$1" ||
      { echo "$1 belongs to another cluster" >&2; exit 1; }' %s /etc/qlease/trust-bundle.toml
  when: not qlease_has_newer_bundle | bool

- name: Copy the configuration, if the service can start with it
  ansible.builtin.copy:
    src: "{{ qlease_config_file }}"
    dest: /etc/qlease/{{ qlease_service }}.toml
    mode: "644"
    backup: true
    validate: qlease config validate %s
