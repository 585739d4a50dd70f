---
- name: Inspect the control machine
  delegate_to: localhost
  become: false
  run_once: true
  block:
    - name: Compute the checksum of package_file
      ansible.builtin.stat:
        path: "{{ qlease_package_file }}"
        checksum_algorithm: sha256
        follow: true
      register: qlease_package

    - name: Require package_file
      ansible.builtin.assert:
        that: qlease_package.stat.checksum is defined
        fail_msg: package_file {{ qlease_package_file }} is not a readable file
        quiet: true
