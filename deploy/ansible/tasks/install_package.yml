---
- name: Create the directories
  ansible.builtin.file:
    path: "{{ item }}"
    state: directory
    mode: "755"
  loop: [/etc/ansible/facts.d, /var/cache/qlease]
  when: qlease_recorded.qlease_package is not defined

- name: Copy the package
  ansible.builtin.copy:
    src: "{{ qlease_package.stat.path }}"
    dest: /var/cache/qlease/qlease.deb
    mode: "644"

# The apt module would skip a different build with the same version. The package restarts no service.
- name: Install the package and record its checksum
  ansible.builtin.shell: |
    set -e
    # The replicas of a host, and the cells that back up to it, can all get here at once.
    exec 9</var/cache/qlease
    flock 9
    ! grep -qsF {{ qlease_package.stat.checksum }} /etc/ansible/facts.d/qlease_package.fact || exit 0
    echo '{}' >/etc/ansible/facts.d/qlease_package.fact
    dpkg --force-confold --install /var/cache/qlease/qlease.deb 9<&-
    echo '{"checksum": "{{ qlease_package.stat.checksum }}"}' >/etc/ansible/facts.d/qlease_package.fact
  changed_when: true
  register: qlease_installation
  # Unattended upgrades can hold the package manager's lock for minutes.
  until: qlease_installation is success or 'lock' not in qlease_installation.stderr | default('')
  retries: "{{ qlease_retry_count }}"
  delay: 5
  environment: { LC_ALL: C }

- name: Record the installation for later plays
  ansible.builtin.set_fact:
    qlease_installed_checksum: "{{ qlease_package.stat.checksum }}"
