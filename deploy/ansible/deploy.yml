---
# Installs, extends and upgrades a cluster or one cell. docs/deployment.md describes its use.
- name: Set up the servers
  ansible.builtin.import_playbook: servers.yml

# This is last, so that an unreachable backup_host stops nothing else.
- name: Set up the backups
  ansible.builtin.import_playbook: backups.yml
