---
# The part of servers.yml that split.yml shares. It needs the facts of tasks/inspect.yml.
- name: Set up and start the replicas that are not running
  hosts: replicas
  become: true
  gather_facts: false
  vars:
    qlease_service: replica
    # New keys need the signature suite of the existing cluster, or of the one that recover.yml replaces.
    qlease_suite_bundle_file: >-
      {{ qlease_directory + '/trust-bundle.toml' if qlease_has_bundle else qlease_lost_bundle_file if qlease_backup_options is defined else '' }}
    qlease_keygen_options: >-
      {{ lookup('file', qlease_suite_bundle_file) | regex_findall('(?m)^suite = "(.+)"') | map('regex_replace', '^', '--suite=') | list
         if qlease_suite_bundle_file else [] }}
  tasks:
    - name: Generate the keys
      ansible.builtin.include_tasks: tasks/keys.yml
      when: qlease_service not in qlease_running_services

    - name: Create the cluster
      ansible.builtin.include_tasks: tasks/create_cluster.yml
      when: qlease_is_new_cluster

    - name: Start the replica
      ansible.builtin.include_tasks: tasks/update_service.yml
      when: qlease_service not in qlease_running_services
