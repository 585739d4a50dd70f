---
# A failed or unreachable host is not among ansible_play_hosts.
- name: Require every replica
  ansible.builtin.assert:
    that: qlease_replica_hosts | difference(ansible_play_hosts) == []
    fail_msg: A new cluster also needs {{ qlease_replica_hosts | difference(ansible_play_hosts) | join(', ') }}
    quiet: true
