---
- name: Install chrony
  ansible.builtin.shell: # noqa: command-instead-of-module
    # The apt module would need a reachable mirror even if chrony is installed.
    cmd: apt-get update && DEBIAN_FRONTEND=noninteractive apt-get install --yes chrony
    creates: /usr/sbin/chronyd
  register: qlease_installation
  until: qlease_installation is success or 'lock' not in qlease_installation.stderr | default('')
  retries: "{{ qlease_retry_count }}"
  delay: 5
  environment: { LC_ALL: C }

# Replaces the whole file: other sources and leapsectz would apply a smeared leap second again.
- name: Use only the cluster's time sources
  ansible.builtin.copy:
    src: "{{ qlease_chrony_directory }}/"
    dest: /etc/chrony/
    mode: "644"
    backup: true
  register: qlease_chrony_config

# qlease-set-clock runs once for each boot, and needs the clock for itself.
- name: Serve the cell's time
  when: (qlease_chrony_directory + '/qlease-time.conf') is exists
  block:
    - name: Stop chrony
      ansible.builtin.systemd:
        name: chrony
        state: stopped

    - name: Set the clock, and start the time server
      ansible.builtin.systemd:
        name: qlease-time
        enabled: true
        state: restarted

# A server runs these tasks only while its time sources are not recorded as applied.
- name: Apply the configuration of chrony
  ansible.builtin.systemd:
    name: chrony
    enabled: true
    state: "{{ 'restarted' if qlease_chrony_config is changed or qlease_service is defined else 'started' }}"
