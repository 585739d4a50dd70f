---
- name: Install the package
  ansible.builtin.include_tasks: install_package.yml
  when: qlease_needs_package

- name: Create the key directory
  ansible.builtin.file:
    path: "{{ qlease_server.key_directory }}"
    state: directory
    owner: "{{ qlease_user }}"
    group: "{{ qlease_user }}"
    mode: "700"

# For a gateway this also derives gateway.pub again, because the runbook replaces only gateway.key.
# A public file with another site or name is kept, and `qlease site apply` checks it.
- name: Generate the missing private keys on their host
  ansible.builtin.command:
    argv: >-
      {{ ['runuser', '-u', qlease_user, '--', 'qlease', 'keygen', qlease_service, '--out-dir', qlease_server.key_directory]
         + qlease_keygen_options | default([]) }}
    creates: "{{ qlease_server.key_directory + '/replica.pub' if qlease_service == 'replica' else omit }}"
  register: qlease_key_generation
  changed_when: qlease_key_generation.stdout.startswith('Wrote')
  failed_when: qlease_key_generation.rc != 0 and 'key belongs to gateway' not in qlease_key_generation.stderr

- name: Fetch the public keys
  ansible.builtin.fetch:
    src: "{{ qlease_server.key_directory }}/{{ qlease_service }}.pub"
    dest: "{{ qlease_directory }}/hosts/{{ inventory_hostname }}/{{ qlease_service }}.pub"
    flat: true
