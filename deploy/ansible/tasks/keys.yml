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

- name: Generate the private keys on their host
  ansible.builtin.command:
    argv: >-
      {{ ['runuser', '-u', qlease_user, '--', 'qlease', 'keygen', qlease_service, '--out-dir', qlease_server.key_directory]
         + qlease_keygen_options | default([]) }}
    creates: "{{ qlease_server.key_directory }}/{{ qlease_service }}.pub"

- name: Fetch the public keys
  ansible.builtin.fetch:
    src: "{{ qlease_server.key_directory }}/{{ qlease_service }}.pub"
    dest: "{{ qlease_directory }}/hosts/{{ inventory_hostname }}/{{ qlease_service }}.pub"
    flat: true
