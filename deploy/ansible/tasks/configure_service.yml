---
- name: Create the directory of a host's second replica
  ansible.builtin.file:
    path: "{{ qlease_config_directory }}"
    state: directory
    mode: "755"
  when: not qlease_has_default_unit | bool

- name: Compare the trust bundles
  ansible.builtin.import_tasks: compare_trust_bundles.yml
  vars:
    qlease_destination: "{{ qlease_bundle_file }}"

- name: Copy the trust bundle, unless the host has a newer one or that of another cluster
  ansible.builtin.copy:
    src: "{{ qlease_directory }}/trust-bundle.toml"
    dest: "{{ qlease_bundle_file }}"
    mode: "644"
    validate: >-
      sh -c 'test ! -e "$1" || grep -qxF "$(grep "^cluster =" "$0")" "$1" ||
      { echo "$1 belongs to another cluster" >&2; exit 1; }' %s {{ qlease_bundle_file }}
  when: not qlease_has_newer_bundle | bool

- name: Copy the configuration, if the service can start with it
  ansible.builtin.copy:
    src: "{{ qlease_config_file }}"
    dest: "{{ qlease_config_directory }}/{{ qlease_service }}.toml"
    mode: "644"
    backup: true
    validate: qlease config validate %s
