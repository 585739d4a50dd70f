---
- name: Read the cluster and the epoch of the host's trust bundle
  ansible.builtin.command:
    argv: [grep, -E, "^(cluster|epoch) = ", "{{ qlease_destination }}"]
  register: qlease_bundle_fields
  changed_when: false
  failed_when: false
  check_mode: false

# An older bundle would trust a replaced replica again, and its replacement could not start.
- name: Record whether it is newer than the control machine's
  ansible.builtin.set_fact:
    qlease_has_newer_bundle: >-
      {{ qlease_actual | length == 2 and qlease_actual[0] == qlease_expected[0]
         and qlease_actual[1].split()[2] | int > qlease_expected[1].split()[2] | int }}
  vars:
    qlease_actual: "{{ qlease_bundle_fields.stdout_lines | sort }}"
    qlease_expected: "{{ lookup('file', qlease_directory + '/trust-bundle.toml').splitlines() | select('match', '(cluster|epoch) = ') | sort }}"
